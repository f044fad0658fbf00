# A broker had more ways to lose inputs in silence

**Found by** an independent test of the gateway's fixes against Mosquitto, and by the author of [the first fix](bug-a-broker-dropped-inputs-in-silence.md).

**How it showed.** The broker acknowledged an input, the gateway never got it, and there was no alarm.

**Cause.** The probe shows one thing: a queue that is full and drops its newest message. In each case below, the gateway gets the same packets as if nobody had published.

**Fix.** Two of the cases now raise the alarm. The others are [still silent](#what-is-still-silent).

| The broker | The gateway | Test in `test_broker.py` |
|---|---|---|
| Crashes back to its last save | Sees the restart in `$SYS/broker/uptime`. It has also left a will with a delay of years, which Mosquitto publishes as it stops and forgets in a crash. A restart without that will raises the alarm | `…went_back_to_an_old_queue…` |
| Speaks only 3.1.1, and overflows in a burst | Took the gap in the packets' ids for messages that the next connection would bring, and forgot the probes that had been dropped. They are now owed by the next backlog | `…of_3_1_1_is_an_alarm` |

A denial used to be judged by ten seconds with no request, so steady requests hid it, and every correction was dated as part of a backlog. It is now judged by three round trips that find the queue empty.

## What did not work

- [Test messages on `input` and `order`](bug-the-gateway-s-tests-harmed-base-camp.md) showed a denial of those two. They crowded results out of other subscribers' queues, and were removed.
- [A second connection](bug-a-second-connection-erased-the-session.md) showed a queue that had lost its oldest message, and took a burst under 3.1.1. It could erase the gateway's session, and was removed.
- An empty test message is what every release ignores, but subscribers to `#` expect JSON.
- The delayed will alone could show a crash, if a clean start under its id made the broker publish it, as MQTT 5 provides. Mosquitto 2.0.11 does not.
- The session's own will could head the queue, but Mosquitto sends none when a session is resumed over a half-open connection. Each power cut would be a false alarm.
- Acknowledging before the write would keep up with a burst, and lose inputs in a crash that a long queue keeps today.

## What is still silent

A denial of only `input` or `order`, any denial of under 3 s, a full queue that drops its oldest message, a message that its sender lets expire, and a crash if `$SYS` is denied, or if it follows an orderly restart in the same absence. A sender that repeats until it has a final answer is safe from all of them.

**Cost.** Under 3.1.1, or where the broker ties ids to logins, no delayed will stands. An orderly restart then raises the alarm too, so it says only that there is no sign of a save.
