# A broker had more ways to lose inputs in silence

**Found by** an independent test of the gateway's fixes against Mosquitto, and by the author of [the first fix](bug-a-broker-dropped-inputs-in-silence.md).

**How it showed.** The broker acknowledged an input, the gateway never got it, and there was no alarm.

**Cause.** The probe shows one thing: a queue that is full and drops its newest message. In each case below, the gateway gets the same packets as if nobody had published. So it now arranges that something always is published.

| The broker | The gateway | Test in `test_broker.py` |
|---|---|---|
| Lets it read all but `input` or `order` | Sends itself `{"probe":true}` on both every 3 s. One that does not come back names its topic in an alarm. The start and the end of a denial each raise the alarm of loss | `…denies_only_requests…` |
| Drops the oldest message of a full queue | Holds a second connection, the sentry, whose last will is the first message in the queue whenever the gateway goes. A backlog without it has lost its head | `…lost_its_oldest…` |
| Crashes back to its last save | Sees the restart in `$SYS/broker/uptime`. It has also left a will with a delay of years, which Mosquitto publishes as it stops and forgets in a crash. A restart without that will is a crash | `…went_back_to_an_old_queue…` |
| Speaks only 3.1.1, and overflows in a burst | Has the sentry subscribe at QoS 0, which waits for no acknowledgement, and takes whichever of a request's two copies comes first. The alarm stays, since QoS 0 proves nothing | `…beyond_the_queue_of_3_1_1…` |

The last test showed one more. An overflow leaves a gap in the packets' ids, which the gateway took for messages that the next connection would bring. It connected again, and forgot the probes that had been dropped. They are now owed by the next backlog.

A denial used to be judged by ten seconds with no request, so steady requests hid it, and every correction was dated as part of a backlog. It is now judged by three round trips that find the queue empty.

## What did not work

- An empty test message is what every release ignores, but subscribers to `#` expect JSON.
- The delayed will alone could show a crash, if a clean start under its id made the broker publish it, as MQTT 5 provides. Mosquitto 2.0.11 does not.
- The session's own will could head the queue, but Mosquitto sends none when a session is resumed over a half-open connection. Each power cut would be a false alarm.
- Acknowledging before the write would keep up with a burst, and lose inputs in a crash that a long queue keeps today.

## What is still silent

A denial that begins and ends between two tests, a message that its sender lets expire, and a crash if `$SYS` is denied, or if it follows an orderly restart in the same absence. A sender that repeats until it has a final answer is safe from all of them.

**Cost.** A third client id, a second connection, and two small messages every 3 s. The access list must let the gateway write `input` and `order`, or an alarm stands. A program that listens to those topics now hears the tests.
