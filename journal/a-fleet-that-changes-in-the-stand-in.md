# A fleet that changes in the stand-in

**Problem.** No run should be lost to a change of the fleet. In the stand-in that held only if whoever steered the channel helped it. `tests/changes.rs` has a test for each row, and each failed on 0.9.0's code.

| Fault | Cause | Fix |
|---|---|---|
| The virtual clock played an epoch's first run while the stations reopened their radios | A closed connection looked like a crash | A station sends `Retuning` first. The clock waits for it while its process lives, up to `--patience` |
| A rover that was cut off over a change of timing said `pending` past the deadline | The channel gave it no time, which a real radio would have | The channel tells it when its own runs start and end |
| A moved relay also needed `steer move`, and a shifted floor's scenario was refused | The channel knew only the first places | A relay states its place as it attaches. The epoch's scenario puts its rovers on the floor |
| An added rover's first start raised the alarm of a missing store | Only a first epoch's stations were taken for new | So are those that an epoch adds |

The first had been seen once, by luck. Its test makes it certain: it renames the channel's socket until every radio is down.

**A test that hung.** That test lets the channel wait without limit, and leaves the added rovers off. A channel that takes up an epoch waits for its whole roster, until the next hold.
So the test hung whenever its last hold came before the stations were back. Our first guess was a stale `Retuning`, and one more hold by hand showed otherwise. The last hold now comes after they have attached.

**Left open.** Hardware that is shut out and still runs keeps its id's seat, so the channel refuses its replacement. Real air has no seats.
The seat cannot simply go to the later epoch: a running station states its epoch only as it attaches, so any copy of its folder would unseat it.
