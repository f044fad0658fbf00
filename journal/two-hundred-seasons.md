# Two hundred seasons

**The problem.** Only 30 [seasons](../faults/README.md#a-season) had been played on one build, and 200 were wanted. So new seeds were played without a break, on a machine whose load was 100 to 700, and each failure was traced.

## The batches

Each has new seeds, one build and one judge, and spares no fault.

| Build | Seeds from | Passed |
|---|---|---|
| d783f3ea | 170000001 | 36 of 45 |
| d9fbcb0b, before it landed | 170001001 | 18 of 20 |
| aae4b125, the same | 170002001 | 31 of 35 |
| 448a9c92, the same | 170003001 | 45 of 56 |
| f1306591, the same | 170004001 | 44 of 52 |
| 1b189f61, the same | 170005001 | 16 of 16 |
| dea8ac64, the same | 170006001 | 17 of 21 |
| 96e40306 | 171000001 | 48 of 55. Three more pass the corrected judge |
| **86c257f9** | 172000001 | **178 of 200** |

## The last 200

None had a wrong sum, a double count, or a thief who stayed in. None of these is mended, and the judge excuses none.

| Seeds, less 172000000 | What was seen | Cause |
|---|---|---|
| 69, 111, 125, 183, 184 | An order is `delivered`, and names a run that the judge cannot check | Relays committed it, but its rovers were killed or restored in mid-run, and in 125 and 183 the fence was cut. So no rover has its result. The judge of inboxes passed |
| 25, 174 | Five additions by MQTT end `unknown` | They were sent as the rover's hardware was replaced. Not traced further |
| 73, 180 | An addition by MQTT ends `unknown` | It was taken just before or after an old image came back. Not traced further |
| 96 | A reading by MQTT is refused, and a rover sits out one run too many | The gateway had been paused, so its date was older than a reading by socket. The second was not traced |
| 18, 101 | A theft is a run late | Another change was spreading, or the theft had waited for a move |
| 42, 70 | Rovers come back a run late | They had missed the end of a rest. A station searches between runs, and not in a run that its own epoch rests in |
| 39 | A second run goes to `fetching-book` | Nearly every relay had lost its disk. Not traced further |
| 56, 60, 124, 172 | With no fence, a rover sits out a run too many. In 60 a change is also a run late | In 124 a season began just after all were killed in mid-run. In 172 a rover slept through a change. The others were not traced |
| 127, 139 | On a fence, rovers sit out a run too many | In 127 they had been paused through a change. Not traced further |
| 186 | Faults left only 46% of the runs owed | The season tested too little |

The two batches before it had the same kinds, and three more. Rovers that woke just as a moved run began were a run late, in 171000006. In 171000051 a gateway's state was restored, and it called a correction `unknown` that it had refused. In 170006003 the stand-in kept an id from old hardware that had restarted, which is mended.

## The search

`search --changes --runs 10` takes about 0.9 s of CPU a seed on a fence, and 0.6 s without. On e97f76d1, **19,997 of 20,000 new seeds passed**: 9100000 to 9119999, half of them on a fence, with no excuse for third starts. In 9100006, 9104414 and 9118341, all on a fence, a forced change brought no commit. They were traced later, in 9100006: a guard had been given the change, and no other relay ever heard it, as when [an heir jammed the delivery](bugs/the-heir-of-a-dead-end-jammed-the-delivery.md). Since that was mended, a vote that was forced via each station of 40 remnants has always committed in the third run, and 1,500 seeds with 393 forced votes have passed. Of 3,000 on earlier builds, one failed: 5000041, the forced change that is [left](#what-is-left). Two sweeps of 4,500 on 86c257f9 were cut off at ten minutes. A sweep gives its verdict only at its end, so they show nothing.

## What failed

| Seeds | What was seen | Cause | Mend |
|---|---|---|---|
| 170000019, 170001005 | **A theft exited 0, and the thief stayed in** | It took a late change for one that no quorum holds, and went ahead. But that had spread in the last run, and won the race | It goes ahead only after it has seen two runs commit without the other |
| 170000028, 170003039, 170003049 | **A command spun for ever** | It had been killed between writing a change to the station's folder and telling the station. Its repeat read the folder, and waited on the station. A repeated theft would have exited 0 unsent | A command first has the station read a change that it holds alone |
| 170003002 | **An MQTT reading displaced two later ones** | It had no date, and had been sent in doubt. Its repeat brought the date, but the gateway dated it afresh, as if the others had waited | It keeps the sender's date once it has been sent |
| 170000012, 170000039 | An MQTT reading ended `unknown` | An old image is sure only of an old run, and so was the date that it gave. Additions had a cure, and readings none | A reading with the latest date needs none. The station orders a first date by its clock's run |
| 170002007 | A correction ended `unknown` | The gateway asked for a repeat, was killed, and at its start took the wait to be over | It waits again |
| 170000010, 170000038, 170004017 | A rover that restarts between runs never found a moved timetable | A search began only at a deadline, which the earlier start had passed | A start searches if it lacks the last proposal |
| 170002027, 170003019, 170003035 | A change began a run late | The root had been away while it spread, and entries speak only of the root's announcement | If the root has none, they speak of any |
| 170002018 | The first theft after an epoch by hand took four runs | It had no earlier announcement to be abridged by | It is also abridged by the table's history |
| 170004019, 170004043 | A rover that never restarted was left out | Each dated input changes its salt, and a claim names only two or three | An owner's claim covers all its own runs |
| 170003017 | The stand-in refused the whole fence | Two retired rovers outnumbered the one that was on | An earlier epoch must have more stations too |
| 170003051, 170004014, 170004022 | The stand-in gave an id to a spare too soon | It went by the first run, and did not wait for the old hardware's deadline | It waits for both |
| 170000002 | `fetching-book` with one relay's disk left | Not traced further, since the carrier's way to fetch a snapshot changed | It did not come again |
| 170000006, 170000011, 170004014 | The crew went wrong | It lost a signed change, went back to an old scenario, and took hardware away before its change was in force | [Listed](tests-that-changed-in-0.15.0.md#the-last-changes) |
| 170001001, 170003003, 170003015, 170003024 | The judge was wrong | The same list | |

Two more mends came from the known issues. A station that has missed a change now gets it with a later epoch by hand. One that is cut off searches in each of its first six periods, and the judge no longer excuses a cut on a fence.

## Wrong guesses

- **That one commit without the other change proves it stuck.** The first mend of the theft counted run numbers, and two failed runs then looked like two commits. Seed 170001005 showed that within minutes.
- **That the reading which displaced others came from the mend before it.** It had never carried a date, and the bug was older.
- **That a root which was away should rank lower.** A root that depends on who holds an announcement would show posts that a change is under way. One that depends on who was away would stand far from the middle after a flood.

## What is left

- **With no fence the beacon ends a run.** A rover that catches up in the run that commits the next change is behind again. The judge excuses the first run, and not the second. A beacon at the start needs gossip that can start over in mid-run.
- **A guard at the end of a fence has few turns,** and beside a gap none. A change that is given to it can be a run late, and a forced one then spreads only by its beacon, in five runs.
- With two rivals and a root that has missed both, a run may now name one that no quorum holds, and abort. That was read, and not seen.
- A theft behind another station's change still takes four runs. To take three it must win the race for one run's 750 bytes, and a loss takes five.
- The first run after a heal can still abort. The relays that have just heard the beacon stay on their old keys for a run, to tell the others, and those are the ones in reach of the other side.
