# Each frame is a type, and a relay is split by phase

## The problem

A review of 0.14.0 found each frame in four files: its width in the timetable, its writer and its reader in two matches of `Relay`, and its key in `voices.rs`.
`Relay` had 32 fields, 26 stages and no assertion. The bit reader gave zeros past the end, and safety leant on that: a frame of the watch went to the code that
can replace the list of acceptors, and did not replace it only because those zeros failed to parse. Frames were dropped through `Option<()>`, uncounted.
The reviewer swapped `count` and `sum` in a missed result, and changed two constants of the layout, and no test failed.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| How a reader fails | A flag that the caller checks at the end, or a `Result` from every read | A `Result`. The flag was there already, as `is_past_end`, and one of the fence's readers checked it |
| How a writer fails | A panic, a `Result` from every write, or one from `finish` | `finish`. A panic silences a radio, and no caller can mend a frame halfway. A frame that outgrows its size asserts in tests, and goes as filler in a release |
| When a frame takes effect | As it is read, or once it is parsed whole | Whole. A list of rows then costs two allocations, where it had one |
| Sizes that the timetable chooses | Left to each frame's body, or stated in a `Format` | Stated. Every block is then `push::<Frame>(stage, slots)`, and every frame has an exact `bits` |
| The relay's phases | One state that each phase consumes and replaces, or parts side by side | Side by side. The phases interleave: reports come between contests, raises come twice, and a paused station skips any block. What a part leaves to later ones is borrowed, and the list of acceptors is asserted closed |
| Where discards are counted | In the carrier, or in the node | The node, since each epoch has a new carrier |

Four places did rest on zeros past the end, or on a writer that dropped bits. Each now says how much it takes: an ask at the end of an entry, a bid at the
end of a sealed row, a short block of values as words, and the salt that fills what a frame of gossip leaves over.

**A count can leak.** Filler does not open, and rovers send filler in the blobs and the poll. So a listener's count of unopened frames would have told whoever
reads its metrics whether it has rovers. Frames that do not open in an open cell are not counted.

**For relays that vote,** the poll is `take_votes` in `timetable/blocks.rs`, `Vote` and `PollInvitation` in `frames/cell.rs`, and one arm each in the relay and
the rover. `tally.rs` counts numbers and does not know whose they are.

## No byte changed

`simulate --seed 1 --tap csv` with the release of 0.14.0 and with this change gave the same tap and the same history for each of these. In the generated ones 12% of the
stations crash or pause in each run, and 20% of the rovers move.

| Scenario | Runs | Frames in the tap |
|---|---|---|
| 60 rovers | 14 | 1,979,931 |
| The same with wipes, rollbacks, a cut and an outage | 14 | 1,915,982 |
| 80 rovers with `sites` and `orders` | 14 | 1,703,323 |
| 60 rovers on `sinr` | 10 | 2,285,612 |
| 40 rovers under the plain rule | 10 | 789,742 |
| 800 rovers and 278 relays | 5 | 629,144 |
| 40 rovers with no fence | 8 | 3,116,636 |

A scenario cannot give orders. So a scratch test gave one in each of 14 runs, with an announcement and two rovers that missed three results, to fleets of 8, 60 and
330 rovers, before and after. The hashes of all 438,826 receptions were equal.

## What it costs

`simulate` of 8 runs of 800 rovers, in release builds by turns on an idle machine, took 12.20 s before and 12.24 s after, at the median of five. The ranges were 11.60 to 13.26 s and 11.53 to 13.27 s.
The firmware has about 4 kB more code, at 654 kB.
