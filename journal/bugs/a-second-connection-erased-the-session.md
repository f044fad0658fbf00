# A second connection erased the gateway's session

The mechanism of this fix [was replaced](../a-broker-only-carries.md) in 0.15.0.

**Found by** an independent test of the fixes to the gateway. No release had it.

**How it showed.** At a Mosquitto with `use_username_as_clientid true`, inputs worth 530 gave a sum of 4, with no alarm. At any broker, a gateway that came back from a power cut within 45 s raised a false alarm of loss.

**Cause.** To see [more of a broker's losses](a-broker-s-other-losses-were-silent.md), the gateway held a second connection. Its last will was to be the first message in the queue whenever the gateway went, so a backlog without it had lost its head. That assumed two things that MQTT does not promise. One was an id of its own: this broker gave it the session's, and its clean start erased the queue. The other was that the will comes before any input, but a broker notices a power cut only when the keep-alive runs out.

**Fix.** The second connection is gone.

| Considered | Why not |
|---|---|
| No clean start | Under one id, the two connections still end each other |
| Detecting a shared id first | It leaves the false alarm |
| Waiting for a late will | An input can then be ahead of the will and be dropped unseen, so the will proves nothing |

**Tests.** `test_a_broker_that_ties_ids_to_logins_keeps_the_gateway_s_queue` and `test_a_power_cut_that_the_broker_has_not_noticed_is_no_alarm`.

**Cost.** Two faults of 0.11.0 are open again, each with a test. A queue that drops its oldest message raises no alarm, and under MQTT 3.1.1 a burst beyond the queue is lost under an alarm. Both need a full queue, while this bug lost inputs in plain use.
