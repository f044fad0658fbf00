# A jammed run shut the next

**Found by** an independent test of faults in the field, as three cases.

**Seen.** After a run in which the relays heard nothing, the next counted 15 of 160 rovers. So did the run after one whose roll call they had missed by starting late. Relays whose receivers had really failed were shown as sound.

**Cause.** A relay called itself deaf if no verdict came, for whatever reason, and then offered no raise for a whole run. Listeners took any answer, a deaf relay's too, as attendance.

**Fix.** A relay is deaf only if it played a whole run and opened no frame. The listener now decides what that means: if it was deaf itself and now hears, it counts on the others. A deaf relay is not reported by those who hear it. It reports itself, which it can do only once it hears the naming.

**Cost.** None.

**Tests.** `the_run_after_a_jammed_one_counts_every_rover` and `a_relay_is_named_as_down_for_as_long_as_it_is_deaf`.
