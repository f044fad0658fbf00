# A second attempt with its own acceptors

**Problem.** A flood of 1.5 km on the fence's centre, at any moment of a run, counted 93.4% of 800 rovers and lost 7 runs of 144. In every one of them the live relays were still joined, so none had to be lost.
All figures are from `phases --loss 0.1 --mid-run --flood 1500 --central 16`, with 5% of all stations failing too.

## What the bad runs had in common

| Runs of 144 | What happened | Cause |
|---|---|---|
| 4 lost | No draft was locked, or its launch died | The list was named before the flood. The two shores' acceptors could not hear each other in their 22 slots |
| 2 lost | The acceptors lacked the snapshot | The run before had been flooded too. We did not trace these further |
| 1 lost | Too few votes | The flood came after the last watch, so the count had no detour |
| 8 at 56 to 88% | One side's rows were missing | Every distance led to the dead root, so rows on the far shore seemed to have arrived |

A flood from before the run counted 99.7%. So the trouble was not the gap, but that the run had committed itself to a place before the flood took it.

## The options

| Design | Verdict |
|---|---|
| Mend each cause in place: a nearer proposer, longer retries, a retry of the pool | An earlier trial gave 96.4% and 4 lost. Each retry's idle time is a new moment for a flood, with no retry left after it. Not built |
| Two proposals a run, told apart by a ballot | A snapshot is named by its run alone, on every disk and in every entry. Not built |
| Every relay is an acceptor | It needs a crossing in and one out before the spread, and still has one proposer. Not built |
| The old list hands over to a new one by a lock | It needs the majority that the flood has parted. Not built |
| **Voters bind themselves late, and a retry names the acceptors afresh** | Built |

The uniqueness of a proposal rests on the fixed stations' entries alone. Nothing made them enter early but the order of the blocks. So the gather and its watch now come first, and the voters enter on the root's summons, 50 ms before the locks.
A root that is dead, or has heard of a fault, gives no summons. Nobody then has a text, so everybody asks for the retry, and no request need cross the gap. That retry begins with a naming, which makes the flood one from before the run.

### Why it is safe

A station is `Open`, `Named` or `Bound`. It enters, takes others' entries and locks only when bound, and a bound station never takes another list. So each still enters under one list, and the three invariants are as they were.
The summons decides only *when* a station binds itself, and any moment would be safe. An acceptor may now draft once in each attempt, but it still locks once. The model of the lock has that second draft, and offers that begin again.

Rovers' rows now outlive the list under which they were sent. They always could reach a rover's own list and be reported on by another. Their marks, which say who holds the root's announcement, are dropped if the new root has another.

A rover may thus hear one list's report while its row is in another's proposal, and then does not record that it may have endorsed the run. That record only keeps a station out of earlier runs after a wrong clock, and no fate rests on it. An earlier run would need a voter of the proposal's quorum, which keeps its own record. This is an argument, and no test plays it. A voter that hears only another list's report drops its record too, as it did before.

Whether there is a summons, and who is the new root, follow from the watch and from who had the last run's text. No rover bears on either, and the twins' tests play both.

## Each step

| Step | Seeds | Members | Lost |
|---|---|---|---|
| Before | 93000, 144 runs | 93.4% | 7 |
| The new order, one gather and one spread of twice the length, a watch before the count, and a root that had the last text | The same | 98.6% | 2 |
| The next acceptor summons if the root has died alone, and two thirds suffice for the first locks | 93200, 216 runs | 95.7% | 8 |
| That with retries of the old length | The same | 90.4% | 17 |
| **The retry in legs, with a watch before each** | 93200, 240 runs | 99.5% | 1, a true break |

The first seeds flattered us. On the second set, far shores heard half of the text or none. We guessed at guards that nobody had listed as down, and designed a bitmap of who is up.
The traces showed something else: one of the two or three speakers that carry the detour had died *during* the retry, among the 5%. A longer retry only gives that more time. A fresh watch before each leg cured it.

With only the root to give the summons, and four fifths needed for the locks, 6 of 96 runs with no flood played the retry. A flood that came then had no retry left, and both runs that were lost in the second row were such.

## What a list that is already bound does

A flood in the 50 ms from the summons to the locks finds the voters bound. Four rules keep that list usable:

- The first attempt locks only a draft that two thirds of the list have heard of. Otherwise the shores would each lock their own.
- In the retry every station near the list passes offers and locks on, in a slot of its own. A locked draft beats any other.
- The first acceptor that is up takes the lead, and the retry's naming measures the distances to it.
- The first round of the voters' entries serves as a watch. An acceptor that finds a flood in it leaves the choice to the retry. Without this, a root on the shore gave the summons, missed the other shore's entries and reported too few relays: 7 of 24 floods as the retry requests began.

Floods as the summons, the entries, the pool, the offers, the launch, the locks, the spread, the count or the decision begin lost none of 216 runs, and counted 99.9% or more.

## The proposer

An acceptor far from the root could outbid it by hearing a few more frames, and then lacked rows. Hearing now counts only up to what the waves bring from one side, so the root proposes unless it has slept or is deaf.
A root that missed the last run used to hand the draft to a senior further out, with the same result. It now yields the root itself to any senior within half a reach of the centre. If there is none, the retry has time for the snapshot.

## The cost

| | Before | After |
|---|---|---|
| Air, 800 rovers | 1.196 s | 1.199 s |
| Retries | 0.41 s | 1.13 s, or 0.66 s where the period is short |
| A relay on the air in a run with a flood | 1.27 s | 1.51 s |
| Retries on `sx1262-sf5`, on the denser fence | Under 39 s | 101 s |

The deadline is later by what the retries have grown. A run has about 25 more blocks, which are idle in a calm one.

## Lasting floods

Floods of 2 km that stood from before the run were played in 246 runs, and lost none in which a quorum was still joined. The test of such floods had failed because nearly all of its floods part the fence, and it counted the rovers beyond them as a cost. It now demands every rover of a side that has a quorum, and plays two narrower floods too. We did not play that form on the old design, so this work may not be what closed it.

## What stands between it and no lost run

On 20 new grounds (`--seed 120000 --fleets 20 --runs 12`), before the fourth rule above, central floods counted 98.6% and lost 3 runs of 240.

- **Two were true breaks.** The flood and the 5% left no link across the middle, so neither half had a quorum. That is the floor, and only more guards would lower it. By the geometry of 32 grounds it is 1.7% of central floods. Six other grounds had 6 such breaks in 144 runs, and counted 94.7%.
- **One was not.** The retry's proposer died, among the 5%, just as it was to launch. A long retry now launches before its locks too, as the first attempt does, for 34 ms more.
- A flood as the voters enter left out one side in one run, which counted 79%. Its lead stood behind the other shore. It is not traced further.
- A flood during the roll call or the raises shuts the cells on its shores, which costs that run 4 to 7%.
- A run that follows an abort can have a root that had the reason and lacks the snapshot. No relay may ask for a retry on its snapshot's account, so the snapshot then takes the rows' time.
- A fleet whose period has no room for a retry still loses runs to floods in mid-run.

## A run that is not explained

A day of 800 rovers on real processes had one run of 46 that counted 295 of 758, left out evenly along the fence but for the root's own kilometre. It had only the usual 5% of faults, the root among them, and it was the first after a change was given.

The simulator shows that pattern when a snapshot takes the rows' time in the quick gather, as after an abort. So we guess at an acceptor that passed for having the last run's proposal and did not. We found no way for that to happen by reading.
Cutting the root's power at seven moments on real processes counted all 800 each time, and 192 simulated runs with crashes and pauses counted every rover that they owed.

That run's faults were later [played again](a-day-on-new-grounds.md). They repeat it on that day's build, and leave nobody out once two lists of acceptors no longer jam each other.
