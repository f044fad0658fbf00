# A broker dropped inputs in silence

The mechanism of this fix [was replaced](../a-broker-only-carries.md) in 0.15.0.

**Found by** an independent test of the gateway against Mosquitto.

**How it showed.** Of 3,000 inputs that were published at once, with the gateway up, about 1,040 counted. The broker had acknowledged them all, and there was no alarm.

**Cause.** The gateway acknowledges a message only once it is on the disk. Under MQTT 3.1.1 the broker decides how many messages may be unacknowledged. Mosquitto allows 20, queues 1,000 more, and drops the rest without telling anybody. The gateway synced its disk once for each input, so a sender easily outran it.

**Fix.** The gateway now speaks MQTT 5, in which the client names that number. It names 30,000, so a burst waits in the gateway's memory, still unacknowledged, and is saved in a few large writes. A broker that refuses MQTT 5 gets 3.1.1.

No client can keep a queue from overflowing while it is down, but it can find out. A queue that has overflowed stays full until somebody takes from it. So before the gateway resumes its session, it connects under a second id and publishes a probe to itself. If a later probe arrives and that one does not, the queue was full, whatever its length. The same is done before each batch is acknowledged. A dropped probe, a session that the broker has forgotten, and keys at the broker that the gateway's state lacks each raise an alarm for a day.

MQTT 5 also lets a client refuse long packets, so a message of 200 MB no longer takes that much memory.

**What the first fix broke.** It was tested on Mosquitto 2.0.11. Version 2.0.20 also limits the packets that wait for a socket, and beyond 1,000 it leaves out any, even its own acknowledgements. Behind a slow link, a burst of 13 MB left the gateway waiting for an answer that never came. The messages stay in the session, though. So the gateway now watches for a gap in the packets' ids, or a missing answer in a flood. It saves what came before the gap and connects again, which brings the rest in its order.

**What was rejected.**

- Acknowledging before the write is fast, and loses inputs in a crash.
- One write for each 20 messages only moves the race. An SD card loses it.
- A second subscription at QoS 0 is not held to 20, but the broker may drop that too on a slow link.
- Calling any backlog of 1,000 an overflow is wrong for every other setting. It is used only if the probe could not be sent.

**Tests.** The first four in `python/tests/test_broker.py`, and `test_a_huge_message_takes_no_memory`. The burst has 10,000 inputs. The overflow has a queue of 50, and a backlog of 40 as its control.

**Cost.** One more topic, `probe`, and a second client id. A broker that drops its oldest message got past the probe, and so did one that crashed back to an old copy of its queue. [Those came later](a-broker-s-other-losses-were-silent.md).
