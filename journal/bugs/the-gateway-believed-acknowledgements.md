# The gateway believed the broker's acknowledgements

**Found by** independent tests of the gateway against Mosquitto, and of the clients and connectors.

**How it showed.** While a reloaded access list denied the gateway's writes, three runs were acknowledged and dropped. They were never published, and there was no alarm. Three smaller faults had the same root, which is that the gateway assumed more of a broker than MQTT promises:

- The refusal of a 6 kB input quoted it twice, and was over the broker's packet limit. The broker hung up, the input came again, and nothing else was ever done.
- An input that had been published with the retain flag counted again in the next fleet that used the broker.
- A gateway that exited on a full disk stayed `online`.

**Cause.** A broker may acknowledge what it denies. The gateway knew that, but checked only the first message of each topic on a connection. It answered a message before it acknowledged it. It did not look at the flag that marks a replayed message. And it said goodbye with a DISCONNECT, which cancels the last will.

**Fix.** Every message must now come back before a cursor moves past it or a request is closed. A topic that loses one is named in an alarm and tried every three seconds, and once it works, all is published again from the store. A list that denies reading loses inputs, so every three seconds the gateway asks for a retained message, and raises an alarm if none comes. Messages are acknowledged before they are answered, a refusal's text is cut to 400 characters, and an answer that the broker cannot take leaves its request out. A replayed message with an unknown key is refused as `retained`, unless no gateway has ever used the topics. The gateway closes its socket with no DISCONNECT.

Two gateways of one rover also fought for ever if they had two names for their broker. Each now retains its own random name there, and holds a socket of that name. One that finds the last name alive on its machine exits. The same message has the epoch of its station's last commit, so the gateway of replaced hardware, on another machine, leaves the broker alone until its own station has reached that epoch.

**An attempt that would have failed.** Mosquitto's `message_size_limit` is not announced to a client, and under MQTT 5 it is reported with a code that the library cannot parse, which ends the connection. So the gateway learns the limit from that, and does not send so long a message again.

**What the first fix broke.** An independent test found four things. A broker that refused the subscription to `probe` stopped the gateway, which now goes on under an alarm. The limit that was learned stayed for good, and is now forgotten when the broker goes away, and after a minute. A gateway that restarted while its station was off took its own retained message for a spare's. And the first probe after an upgrade raised a false alarm, since the old session had no subscription to it. The Python client ignored an answer with no request, and a denial of reading at a start raised no alarm; both are mended. It also showed that a list which denies only `input` raises no alarm. That stays: the gateway gets the very same packets as when nobody publishes.

**Tests.** `python/tests/test_broker.py`. The access list and the long answers are played under both versions of the protocol.

**Cost.** Each report under `runs/` comes back once, and takes a subscription for that moment.
