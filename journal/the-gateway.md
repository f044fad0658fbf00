# The gateway

Results could be read only at a rover's own socket. Base camp needs them on a broker, and needs to send inputs and orders back, while the broker, the gateway and the rover each fail.

## Where results wait

| Option | Verdict |
|---|---|
| The MQTT library's queue | Not built. It is in memory, and rumqttc clears it when the broker has lost the session |
| The station's records, with cursors into its event stream | Built, at 6a3bae67. It passed every single fault. But a wipe during an outage of the broker lost results, and a gateway that started while its rover was off had an empty page |
| An archive in the gateway's own store | Chosen, at e5547d8a. It needs one event stream in the place of three |

An acknowledgement shows little. A broker with no persistence forgets at a restart, and one with persistence goes back to its last snapshot and still says that the session is present. So each run is also retained under `runs/N`, and that topic's cursor is retained at the broker, behind them. What the broker forgets of the runs, it forgets of the cursor. Sending the whole season on each connection would be simpler, but that is 26,000 messages after half a year. `result` has its cursor in the store, so that a dashboard does not see the season replayed.

MQTT 3.1.1 was chosen since every broker has it. It acknowledges what an access list drops, so the gateway waits for the echo of `online`. That does not catch a list which forbids only some topics. MQTT 5 would.

Inputs go to a topic with the station's id. On a shared topic, two gateways would each count every input at their own rover.

## Counting once through wipes

The trial: four rovers, and 80 steps that each send 15 keyed inputs and repeat the unanswered ones. Each step then plays a run, or kills the gateway, the broker or the rover, or wipes the rover's store and log, which is about one step in seven. Five seeds give 6,000 inputs.

| Design | `unknown` |
|---|---|
| Ask after each input in turn, with a sync for each, and pause for ten times as long as that took | 925 |
| Ask after all as soon as the station's run or recovery changes, with one sync for a pass | 144 |
| Also save that nothing was sent since the receipt, and go on with `Delivery::follow` | 15 |

The rest were `counted`. With the last two designs, each sum was exactly that of the counted inputs. The broker ended with every result in every trial.

The wrong guess was that asking is only for news, and so can wait. A receipt collects marks as it is asked with, and after two wipes only those say whether a row had the input. `Delivery::resume` has to throw some of them away, since its caller may have resent. The last 15 are one step's inputs, which met two kills of the gateway and then two wipes. [They were traced later](base-camp-as-a-new-user.md), and `follow` is gone.

`no-room` was first taken for a full outbox, and waited out. It means a fleet with no `orders`, so such an order stayed queued for ever. It is now refused.

## What it costs a station

Every station loads the same program. In a dev build the gateway and its libraries add 3.2 MB of code, and 8,000 relocations to 48,000. A station's peak over 1,000 runs rose to 16,292 KiB, over the test's bound of 15,872. The loader read 1.3 MB of relocations at each start. `build.rs` now packs them where glibc is 2.36 or later, and the peak is 14,796 KiB. A second program would have cost stations nothing, but `cargo install` is to give one.

TLS is rustls with `ring`, which rustls deprecates for having no post-quantum key exchange. AWS-LC has one. It is a far larger C library, and was not tried.

## Smaller choices

- promtool refuses a gauge that ends in `_sum` or `_count`, so the names end in their units.
- The book keeps a row through a new season until its rover is counted again. `rows` first showed those old tallies, and now leaves them out.
- A battery is a file in the station's folder, and no option. So it works for `cluster` and for a user's own `run_station` too.
- The page is drawn on the server, with no script.
