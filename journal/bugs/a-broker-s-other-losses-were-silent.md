# A broker had more ways to lose inputs in silence

The mechanism of this fix [was replaced](../a-broker-only-carries.md) in 0.15.0.

**Found by** an independent test of the gateway's fixes against Mosquitto, and by the author of [the first fix](a-broker-dropped-inputs-in-silence.md).

**How it showed.** The broker acknowledged an input, the gateway never got it, and there was no alarm.

**Cause.** The probe shows one thing: a queue that is full and drops its newest message. In each case below, the gateway gets the same packets as if nobody had published.

**Fix.** Three of the cases now raise the alarm. The others are [still silent](#what-is-still-silent).

| The broker | The gateway | Test in `test_broker.py` |
|---|---|---|
| Crashes back to its last save | Sees the restart in `$SYS/broker/uptime`. It has also left a will with a delay of years, which Mosquitto publishes as it stops and forgets in a crash. A restart without that will raises the alarm | `…went_back_to_an_old_queue…` |
| Speaks only 3.1.1, and overflows in a burst | Took the gap in the packets' ids for messages that the next connection would bring, and forgot the probes that had been dropped. They are now owed by the next backlog | `…of_3_1_1_is_an_alarm` |
| Drops the oldest message of a full queue | Subscribes to its own will at QoS 1, so that heads the queue of each absence. The alarm is for a backlog that has requests and no will, though `online` was retained as `false` | `…lost_its_oldest_is_an_alarm` |

That test was expected to fail until this fix. RabbitMQ 3.10.8 with `max-length` 50 also kept 69 of 100 inputs: 0.12.0 was silent, and this gateway raised the alarm. Neither did for 20 inputs. A broker that never queues a client's will for that client would raise it falsely. Only Mosquitto and RabbitMQ were tried.

A denial used to be judged by ten seconds with no request, so steady requests hid it, and every correction was dated as part of a backlog. It is now judged by three round trips that find the queue empty.

## What did not work

- [Test messages on `input` and `order`](the-gateway-s-tests-harmed-base-camp.md) showed a denial of those two. They crowded results out of other subscribers' queues, and were removed.
- [A second connection](a-second-connection-erased-the-session.md) showed a queue that had lost its oldest message, and took a burst under 3.1.1. It could erase the gateway's session, and was removed.
- An empty test message is what every release ignores, but subscribers to `#` expect JSON.
- The delayed will alone could show a crash, if a clean start under its id made the broker publish it, as MQTT 5 provides. Mosquitto 2.0.11 does not.
- The session's own will could head the queue, but Mosquitto sends none when a session is resumed over a half-open connection. Each power cut would be a false alarm, so the fix asks for the will only if the broker has retained it.
- Acknowledging before the write would keep up with a burst, and lose inputs in a crash that a long queue keeps today.

## What is still silent

Each of these has a twin in which nobody has published. The gateway gets the same packets in both, whatever it asks with the rights that the manual gives it.

| Loss | Why nothing shows it |
|---|---|
| A denial of only `input` or `order`, or any of under 3 s | Mosquitto grants the subscription, and filters each message. Only a message on that topic could test it, and the gateway may not write there |
| A message that its sender lets expire | The broker deletes it, and tells nobody |
| A crash while the gateway is away, if `$SYS` is denied or an orderly restart came first | A save from after the gateway left has its session, its will and all that it retained |
| An oldest message that is dropped before the broker has noticed a power cut | No will is ahead of it |

A sender that repeats until it has a final answer is safe from all of them.

**Cost.** The will takes one place in the queue, and each connection two more writes. Under 3.1.1, or where the broker ties ids to logins, no delayed will stands. An orderly restart then raises the alarm too, so it says only that there is no sign of a save.
