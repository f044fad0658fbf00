# Changes in the core, one at a time

## The problem

On 0.14.0 a station could hold any number of waiting epochs, which cancelled each other, changed the period and began by the clock alone. The rules were spread over the station's folder code, the daemon
and a second version in the firmware, and no search played them. Four failures had cases:

| Case | Cause |
|---|---|
| A break just after `fleet add` left 240 of 800 rovers out for good | The small side began the change alone, in another part of the period, and the large side never searched |
| A theft exited 0, and never took force | Behind a waiting longer period, the station of `--via` began it alone |
| A returning rover told runs as aborted before they started | It counted up to the next epoch in its old, shorter periods |
| A change at night locked the fleet out of the stand-in | The channel played what most rovers asked for, even with no relay |

## The design

[The rules](../crates/core/src/change/README.md) are in `core/src/change`. `Holdings` is a pure function of what a station has saved, so `rekey` can ask it from outside the daemon. `Changeover` is the running part.

The plan was to keep the clock as the only trigger, and to mend a split afterwards by searching on both sides. Working through rivals changed that.

## Why a change needs a confirmation

Two copies of the operator's folder can each sign a child of one epoch. With the clock alone, both begin if the fence is broken, and one side then has to cross to the other's line. Three things stand against that:

- **Voters.** A snapshot names its voters by an epoch's number and a quorum. Rivals share a number, so after a crossing the same words mean two sets of rovers. Their quorums are sure to meet only if the sets differ by less than the 5% of spare disks.
- **Keys.** Opening an epoch overwrites the station's keys at the forks that it renews, and a rival encrypts for the old ones. The station would have to keep its parent's keys, which open its own announcement again.
- **Leaves.** Rivals give one leaf to two machines.

So no station crosses, and the rules make it rare that two rivals begin.

| What confirms | Verdict |
|---|---|
| Nothing: the clock | The small side of each break leaves alone |
| Another station has it, as 0.14.0 asked of `--via` | The small side has other stations too |
| A relay delivered it, and most relays are up | It costs no run. But a cut in mid-run leaves most relays without it. Not built |
| Most relays say that they hold it | Built, in 768e323e. The root's preface already had a bit for each. But the side that commits may have fewer relays, and then goes on with a thief |
| The same, and a commit for a theft | Built, in 41d88bc1. Both sides of one break confirmed, and after the heal every run aborted for good |
| A run commits it | Exact. But while rovers vote, a night would hold a theft up, and every change would show posts whether a run had committed |
| **A run commits, or four fifths of the fence hold it** | Both sides of a break pass only if most rovers are in one fifth of the fence. An announcement of over 750 bytes needs one run more, for the relays' answers |

Only `Changeover::is_confirmed` knows the trigger. Once the proposal names the change and relays vote, `Busy`, the rule for gossip and the count of relays all go.

Only the last two runs confirm. If any did, an epoch that is planned for next week would hold up every theft, or need cancelling.

**Wrong guess: half of the fence is always up.** The upgrade test of 0.9.0 has a move whose 17 new relays were never put up, beside 14 old ones, and no theft took force there. That is plain use. For a while two thirds of the oldest relays also stood for the fence, and the rule of the commit made that needless.

## What the search found

`search --changes` signs real announcements, and carries them in real frames. In ten runs it makes about 30 moves, a quarter of them changes, which is far beyond any field. Each row was a bug in the new code.

| Found | Mend | Seeds that failed on a fence |
|---|---|---|
| The first version | | 13 of 440 |
| An epoch that was late ranked below a fresh rival, so those who had answered for it dropped it just after others had begun it | The rank is fixed: the earlier first run | |
| A search in every sixth run never met a fleet that plays every second | 18 searches in 101 runs | |
| A resting rover's snapshot never counted as the newest, so its announcement lost its cell | Ages count played runs | 1 of 400, with the two above |
| A station that had lost touch dropped an epoch that the others had counted it for | It is `Busy` until it hears its fleet | |
| A rival was taken at the cutoff slot, before the deadline could confirm a late epoch | What is heard waits for that deadline | 1 of 600 |
| At rest no relay was senior, since none had played the run before, and the fence could stay without its snapshot for good | Seniority counts played runs | |

Between the fourth row and the fifth the search's operator began to refuse a station that had lost its fleet, as the `fleet` commands do, so the figures before and after do not compare exactly.
Reading for more of the last kind showed that at a rest of 2, half of the batteries would never have been reported.

Six bugs were planted in the code as it now is, and 24 seeds found each: a fence for which one relay stands (9 seeds), a start one run early (24), no ranking of rivals (7), no search (12), a beacon that confirms nothing (11) and a rest in the wrong runs (9).

## What an independent test found

| Found on real processes | Mend | Its price |
|---|---|---|
| A rover had kept an old `rename` while it was off. On its return that outranked a fresh theft | A theft outranks all else | A theft that is signed while another change is late can displace it where it is about to begin |
| The side of a break with a quorum of rovers and under half of the relays went on with the thief. The first mend let both sides confirm | The rule above | With over a fifth of the fence down, a new timetable shows posts that a run has committed |
| The stand-in gave the channel to rovers that had no fence | Four fifths of the relays keep it. Counting new relays too let those of a move take it early | |
| With a change every two runs, a straggler stayed one epoch behind | The last beacon carries the confirmed epoch, as on 0.14.0. Removing that was a wrong guess | |

The firmware overflowed its flash by 67 kB for one commit, since making a `Fountain` links RaptorQ's encoder.

## A commit must not start a new timetable

The third rule let a commit confirm any change while over a fifth of the fence was down. A post hears a new timetable begin, so it then learned that a quorum of
rovers was on that side. That is one bit, but it breaks the rule that nothing a rover does may change what a post hears, and 0.14.0 kept that rule here.

So a commit now confirms only an epoch with the same shift and the same rest. An `add` or a move waits for four fifths of the fence. The test that pinned the old rule
shows the difference: the committing side was in epoch 1 during the break, and now stays in epoch 0 until the heal. The independent test of changes came before this step.
The way in which a station follows a beacon still asks whether its last run committed. Nobody has compared the taps of twin fleets through a break and a heal.
A second reader confirmed that this shows posts the same bit, inverted: `could_confirm` should ask only `is_whole_fence` for a new timetable. A commit can also confirm a rival that
blocks such a timetable, and parked rovers count toward the four fifths. None of the three is mended.

## What is left

- **Two rivals can still both begin.** `search --changes` found that in 4 of 1,000 seeds on a fence, and in 15 of 400 with none. The fence's figure, like those above, is from before the last rule for confirming, which has had only 24 seeds. None has had the 20,000 that were wanted. No other check failed, but for one seed in which the search itself took a fleet for settled too soon. Those that chose the loser need new folders. A commit closes it.
- **The stand-in played one timetable.** It now [plays both](timetables-that-take-turns.md), except on shards.
- **A side that has to follow does so one hop a run,** after up to six runs to its next search. By arithmetic that passes two hours beyond about 9 km. Delivering the epoch in the old run first would take three runs at any length, but needs a mark that it has begun.
- **A folder of a change that loses** is void. Its hardware begins that epoch alone, and acknowledges inputs that no run will count, until it hears the winner's beacon. If the winner has the same number it never stops.
- **A station that has missed an epoch, and holds a later one by hand,** takes no announcement under the old key. It is out until that one begins.
- **With over a fifth of the fence down and no quorum,** only an epoch by hand takes force.
- **The search has its own driver,** of 200 lines. It does not play the daemon's files or the firmware's flash, new hardware, epochs by hand, or a clock that is wrong by more than three runs.
- **The folder code still has several waiting epochs,** for a return from a wrong clock, for a round by hand behind another, and for folders of 0.14.0. The rules see only the first.
- **A rest's numbers are aborts** to every client, export and counter, and they age orders. Nothing tells them from runs that failed.
- **`Numbering` stays,** read-only, for the numbers that earlier releases skipped.
