# The gateway's test messages harmed base camp

The mechanism of this fix [was replaced](../a-broker-only-carries.md) in 0.15.0.

**Found by** an independent test of the fixes to the gateway. No release had it.

**How it showed.** In three ways, each at a broker that was set up by the manual of 0.11.0:

- A recorder with a lasting session on `quiet-mesh/#` came back to a queue full of `{"probe":true}`, and no results. One gateway would fill Mosquitto's default queue in 25 minutes.
- A broker that hangs up at a denied PUBLISH ended every connection, so no result or answer got through.
- An access list that let the gateway only read `input` raised an alarm, and following its advice raised a false alarm of loss.

**Cause.** To see [whether it may read them](a-broker-s-other-losses-were-silent.md), the gateway published on `input` and `order` every 3 s. Those topics are the crew's, and it had never needed to write them.

**Fix.** It sends no such tests. The subscription to `$SYS/broker/uptime` had the same fault, since it too asks for a right that the manual of 0.11.0 did not name. If a connection ends there, the next does without it.

| Considered | Why not |
|---|---|
| Tests at QoS 0 | A broker may queue those too, as Mosquitto does with `queue_qos0_messages`. Programs that read `input` still hear them |
| An alarm only after a test has once come back | Taking away the right to write looks the same as taking away both rights |
| One retained test, read by subscribing again | It replaces an input that a sender has retained |

**Tests.** `test_an_idle_gateway_fills_no_subscriber_s_queue` and `test_a_broker_that_hangs_up_at_each_denial_serves_with_the_least_rights`.

**Cost.** As in 0.11.0, an access list that denies the gateway only `input` or `order` raises no alarm. That takes an operator's mistake, and every sender sees it, since none gets an answer. `test_known_issue_a_list_that_denies_only_inputs_is_an_alarm` shows it.
