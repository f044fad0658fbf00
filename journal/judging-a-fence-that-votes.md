# Judging a fence that votes

**The problem.** Every judge took the rovers for the voters. A run was owed only if 421 of 800 were there, and lost disks of rovers excused both a stall and a run that was undone.
With relays that vote, such judges would pass a fence that aborts all night, and never look at a relay's disk. They were rewritten from the promises, by a model that wrote none of the voting code, before that code existed.

## The rule

| | While rovers voted | On a fence now |
|---|---|---|
| A run is owed if | One part serves a quorum of rovers | One part has a quorum of fixed stations. One rover is enough |
| A rover's lost disk excuses | Its own next run, the quorum that it is missing from, and with 5% of them a run that is undone | Its own next run |
| A relay's lost disk excuses | Nothing, and was never played | Its own vote, until it has been there for a commit. Not that either, if a station there has the run before, or every voter is there |
| A told run may be undone | With over 5% of the rovers' disks | With over 5% of the relays' put back, or with a quorum's wiped and every rover's copy too |
| A run that nobody told | May have counted any rover, so sums after it had only bounds | Has counted no rover that was off. So `season_sum` and the states are exact after a night |

There is one new excuse. If so many relays have lost both their files that none need have the last commit, the run that fetches it from a rover may have no members.
The run after a heal and a shift's first run have none, though the design allowed for both.

**Which relays have caught up** is not in a record of a night, since nobody tells those runs. Counting only told commits would excuse each relay that lost a disk until the morning.
So a run that a quorum was there for, with no rover on, is taken to have committed.

## The nine seasons that missed commits

Nine of [twenty seasons](the-operator-keeps-only-a-key.md#twenty-seasons-after-those-fixes) had failed, untraced. All nine failed again on f9cb4fe5, from the same seeds.

| Seeds, from 150100000 | Cause |
|---|---|
| 4, 8, 12, 16, 20, all with no fence | A rover was back for just the last run before an epoch, and committed it. It had not held the announcement for a whole run, so it stayed behind while the others changed over |
| 2, 5 | A rover that had missed a run was counted, but the proposal had come without the algorithms' state, and opened only for those that held its base |
| 14 | A rover that was an epoch behind was given a later one by hand. It then read the beacon with that one's operator key, and called it damaged |
| 18 | Every relay had restarted, and two runs went to fetching the snapshot from the rovers |

**Wrong guess:** that the fence was at fault. Five of the nine have none.

An input also ended `unknown` in seed 150000103, and the judge was wrong to object. Its rover had lost its log while its gateway was put back, and the only date that its sender could have was from before the run that the lost log had entered.
No station can tell that message from a repeat. The two refused corrections of seeds 150000108 and 110 did not come again.

## What a season cost

Of 93 s of CPU, the driver took 39. Nearly all of that was one line, which took a range from a set: `reports.keys() - range(last + 1)` walks all 2.5 million run numbers since the start of GPS time.
The first guesses were the judge, which takes 0.2 s, and the Python clients, which take 8.

## What the judges found in the new code

| Found by | What |
|---|---|
| Two of the first three fenced seasons, and then 300 simulated runs of nine rovers | A relay that came back with an old snapshot was sent the new one in the rows' turns, and one to three rovers were left out |
| Season 1015 | Counted inputs were lost. Every relay had lost both files, started, and then been given an old store, which it took for sound |
| `search --cells`, one seed in 150 | Committing a run with no members unseated the coordinator |
| Two seasons in 25 | The stand-in's clock stood for ever. A relay that had caught up with a new timetable was told an earlier time than it had seen, left, and came back, 84,000 times |
| The day | A shift that is off while a change commits loses its first run. After a heal, relays on old keys can jam the proposal for a run. Neither is mended |

Most other failures were the judges' own. They still took a change to begin by the clock, and some rover to hear every commit. [Each change to them](tests-that-changed-in-0.15.0.md) is listed.

Eight bugs were planted in the vote. The search found six within a minute each. It missed two in 300: a relay that saves nothing, and a fence with no disk that needs no rover.
Any rover that has heard the last commit shows the relays their loss, which hides both. So a scripted history keeps that rover off.

## The day

On cd81ea93 the whole day passed at its one play: 101,418 acknowledged inputs, 62,703 of 62,706 owed commits, and each change in force within three runs. The 26 inputs that were lost went with both copies of a log.
The day of 40 rovers passed on the fence of 11 colours, and on the thin one lost the run after the heal. **Neither shift was counted in its first run,** since each had been off for a change, and the judge excuses that.

## The trade

Both kinds of voter played the same scenarios in `simulate`: f9cb4fe5 with voting rovers, and cd81ea93 with voting relays. They are `generate canyon --seed 1` of f9cb4fe5, with 800 rovers and 279 relays on 30 km, and 5% of each down in every run.
The shares are of the rovers that were on, served or not.

| Rovers on, drawn afresh for six runs each | Commit if rovers vote | If relays vote | Members, if relays vote |
|---|---|---|---|
| 800 | 100% | 100% | 99.7% |
| 480 | 100% | 100% | 100% |
| 280, and then another 280 | 0% | 100% | 99.9% |
| 30 | 0% | 100% | 99.4% |
| 1 | 0% | 100% | 100% |

A flood then took every relay on a stretch, at each of 12 evenly spaced places, for two runs. The rovers were spread out, or in the last quarter (`--stretch 0.75 1`), which is too dense for its class.

| Rovers | Flood | Commit if rovers vote | If relays vote | Runs that any rover committed, of 24 | Commit in the run after the heal |
|---|---|---|---|---|---|
| Spread out | 1.5 km | 59.7% | 64.5% | 18, and 20 | 100%, and 100% |
| Spread out | 3 km | 56.8% | 56.8% | 18, and 18 | 100%, and 100% |
| In the last quarter | 1.5 km | 89.6% | **54.0%** | 22, and 16 | 91.7%, and 100% |
| In the last quarter | 3 km | 82.8% | **49.1%** | 20, and 16 | 83.3%, and 100% |

So shifts gain everything, a spread fleet loses nothing, and a fleet at one end loses about 35 points while the fence is broken. The design's geometry had foretold 86% and 46% for the last row.
`fleet voters` can give the vote to the relays of one end, but that is public, and shows where the work is.
