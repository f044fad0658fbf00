# A beacon before the entries

## The problem

The beacon ended a run. So a rover that was off while a change committed heard it only after the entries, and lost its first run. After a new timetable it lost up to seven.
With shifts that is every rover of the other shift, at every change. The judges excused it, in [the day](judging-a-fence-that-votes.md#the-day) and in each season.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where does the beacon go? | A second one at the start. The same one, in the idle time before the run. The same one, inside the run | The last. It adds no air, and a rover that wakes just before the run still hears it. Radios plan no block outside a run |
| Where is the time to change over? | A fourth silence. None, with the beacon in slot 0. The first silence in two parts | The last, a quarter before and the rest after. A fourth would outgrow the periods of upgraded fleets. Slot 0 is where every station makes its run's keys, too late for a plan |
| What of the run that the old epoch has begun? | Begin no run until the beacon is over. Drop it if it is untouched, and begin it again | The second. The entry's save keeps its whole time, and a rover with a slow card can change over until the invitations |
| Where does a new timetable go? | Later in the period, as before. Earlier | Earlier. With a later one the rover plays the run alone first, tells it as aborted, and may never commit it. That needs half of the period idle, or it goes later |
| When does a rover listen? | Always. If it lacks the last proposal, or that named a command | The second, so one that plays every run pays nothing. It searches between runs from a start on the same terms |
| A week's sleep | Every station follows any first reading. Only one that is cued | The second. It speaks only where invited, which a wrong clock never is. The first failed two tests of stations that speak unasked |

**Wrong guess:** that one beacon has one epoch. A relay that has missed a change sends the one before, and rovers that were two behind took that and lost the run. They now take the latest, and keep the other's pieces through a changeover.

The last beacon of an epoch no longer carries the next one, which removes the only case in which a decision bore on a frame under the lasting key.

## Two leaks

**A relay that was paused before a decision** played the next run on old keys. It now hears the beacon. If it misses that too, it sits the run out.
The first draft did so only while it held a command that was due. Its silence would then have shown the command, so the rule takes no notice of one. It costs a relay that was away for a run, and returns in mid-run, the rest of that run.

**A parked rover whose algorithm overran** held no command, since its standby carrier had none. The cure looked like teaching that carrier to follow changes, which would still have failed at a second change.
But the node need not wait at all. At the next run's start it now gives the algorithm up, and aborts. The standby carrier's vote and its copy of the replica went with that. It remains for a disk that is slow to begin an epoch.

## A night with no disks

| Every relay, at night | Before | Now |
|---|---|---|
| Has both files put back | Committed on the old snapshot, with no alarm | Is behind, and says so |
| Is wiped | Waited for every rover, since none had heard the last run | Waits for one rover of the last run that had any |

A relay notes two things with its link estimates, which have a third file: its last vote, and since when it has voted only for **idle** proposals. Those have no rover's entry, command or joint step. No rover tells an idle run, so to lose one undoes nothing.
The note is written without a sync, and its second part counts only if it is as late as the relay's keys. The model check of the vote does not have this rule.

**Wrong guess:** that the keys alone could show a log to be old, as they do for a rover. They also move on beside a full disk, and a fence that was restarted to mend that would have waited for every rover.

## A theft behind another change

It took four runs: one to commit the other, then its own three. It is now signed at once as a child of that change, and the fence spreads it unread in the run that commits the parent. So it takes three, and the lock by which other commands yielded to it has gone.

A child that could commit in place of its parent would end all rivalry, but it carries both changes in one run's 750 bytes, and every station would hold two commands. It was not built. Two changes that enter at two stations in one period still take four runs.

## What is left

- Every rover sits out its first run of a season, since only that commit tells it what the old season counted. One with no entry in doubt could work that out alone, but its entry has no bit to say so. [It needed none](a-season-s-first-run.md).
- With no fence the beacon stayed at the end of the run. [One now opens it](a-beacon-that-opens-gossip.md).
- On a real clock the changeover has three quarters of a save, and the time until the invitations. That was not measured on a card.
