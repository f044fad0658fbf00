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
