# The gateway's queue lost its order and its dates

**Found by** independent tests of the clients and connectors.

**How it showed.** A correction of −36 that waited at the gateway while a season ended took from the next season. An older reading that was resent went over a newer one. A correction was refused because the input that it corrected had been lost and not yet resent. An order that had waited, or was repeated after a lost disk, arrived as the newest, after the order that countermanded it.

**Cause.** Readings, corrections and orders mean something only at their place in time, and the gateway gave them the time at which the station happened to take them. Later additions could also overtake any correction that was held up, and so make it fit.

**Fix.** A correction is dated when the gateway takes it. One from the broker's backlog is dated when the gateway was last connected, since it may have waited from then. An order that has waited is sent with that run as its `given`. The broker's keys now have their epoch, and include orders, so a repeat keeps its date too. Of two lost readings of one field, the later is resent first. Only a lost correction may be overtaken, and one that does not fit waits while an addition before it is overdue.

The first fix dated such an order by the last run that the gateway knew of. An independent test showed the other side of that: an order that came at the end of a long outage was dated at its start. The gateway now notes its own clock's time, and places that between the last reading before the outage and the first after it. A correction at the end of an outage was refused in the same way. That clock is no proof, so it dates a correction only if additions from the same outage cover it.

In Python, a second `Gateway` on one broker client took the first one's callback, whose calls then never ended. They now share one table of calls.

**Tests.** `python/tests/test_gateway_state.py`.

**Cost.** A correction that waited at the broker while a season began is refused as `superseded`, even if it was meant for the new one. MQTT does not say when a message was published.
