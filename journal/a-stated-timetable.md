# A stated timetable

A roster now states its period, and the few choices of its timetable. Stations expand and check them.

## The problem

A run's number is time divided by the period. Up to 0.14.0 a roster stored only the `period_s` that was asked for, and each station
worked out the true period: the least multiple that holds a run. So each change to a run's length could renumber a fleet. Each release
guarded against that with one more fallback in `Class::timetable`, which came to build up to seven timetables and compare them.

Voting relays changed every run's length at once. Take 11 fences, 10 radios, 3 sets of algorithms and 8 pairs of `period_s` and `save_ms`,
most of them short on purpose. Of the 2,153 classes that 0.14.0 accepts, **837 would have had another period** if they were chosen anew.
The changelog asked for a manual step.

## The options

| Option | Verdict |
|---|---|
| Read the period from what is stored | A station's keys and the firmware's link have it. The operator's roster and an announcement do not, and all must agree. Only the firmware does this, since it has no converter |
| Write the true period over `period_s` | A scenario still says 1, so its next epoch would seem to ask for another period. Nor could a reader tell a converted class from an old one |
| Keep 0.14.0's timetable in the converter | About 900 lines with its frames |
| **Freeze only the sum of its air** | About 240 lines, which take no size from the core. Chosen |

The period needs only the shortest run that a station would have played: second crossings, longer rows and the beacon never changed it.
The frozen sum gives 0.14.0's period for all 2,144 of those classes that this release accepts. The cores of 0.11.0, 0.12.0 and 0.13.0 give the same periods as
0.14.0 for all 2,153. That of 0.9.0 differs for 52, and 0.10.0 was not compared. `crates/upgrade/tests/periods-of-0.14.0` pins 41 answers of the released program,
six of them with no fence, where today's run is still that release's.

## The design

`Class::stated` has the period and the `Choices`: the time of a save, five flags, two lengths of frame and the beacon's size. It travels at the end of the
announcement, since a class lies in the middle and its bytes cannot grow. A class that states nothing is chosen for when it is used, so scenarios and the planner need no extra step.

**A retuning takes the next `Choices::REVISION`.** Choices of another revision are dropped unread, and made again for the stated period by the same function that the
operator uses. So a new field or a new size needs no fallback, and cannot change a number. It can only fail to fit.

| Earlier fallback | Now |
|---|---|
| No shared blobs, if they need one more period | A new fleet takes that period, which closes a leak. No change may give them up |
| No room for salts; a save of five sixths | Only in a stated period that is too short. A new fleet has both in full |
| Second crossings and the beacon cost at most a save each | Stays, as a limit on air. Without it a slow radio's run would be much longer |
| A fence's `travel_m` against two more timetables | Against the run that is played, which may exceed the shortest invitation by 0.1 s as before |

## A wrong guess

We took the new run for shorter everywhere, and deleted the choice to leave out the salts' room. It is shorter for small fleets. But for 10,000 rovers on a made-up fence it took
4.51 s of air where 0.14.0 took 3.31, and with orders on a slow radio 800 rovers took a few percent more. So that choice came back.

| Of 2,153 classes | Outgrow their period | Get a shorter save than before, under five sixths of `save_ms` |
|---|---|---|
| Saves take whatever is left | 142 | 39 |
| The salts' room goes first, and a save keeps half of `save_ms` | 103 | 7 |

A save of 19 ms would start and never commit, so half is the least, and below it a station refuses.

## The firmware's heap

The peak in KiB through `firmware/run`'s theft, one play each, on an emulated board with more memory and a deeper stack so that no play ends early. The real board has 211.

| Rovers | Comparing timetables | Expanding one |
|---|---|---|
| 100 | 122 | 70 |
| 800 | 193 | 158 |
| 2,000 | Not played | 324 |

With 203 KiB of heap and 48 of stack, the whole play passes at 800. So the search was part of the cause. The rest grows by about 135 bytes a rover, and was not traced.
The code grew by 2.9 kB, since the firmware still chooses for an epoch that an earlier release made.

## What is left

The first two were [mended later](quick-crossings.md#periods-of-0140).

- Of the 103 that outgrow their period, 96 have 10,000 rovers. With the default `save_ms`, the other two have 800 rovers with a state of 1,500 bytes on LoRa, at a `period_s` of 1 or 2. A shorter run removes these with no change to the converter.
- In 17 classes on LoRa an invitation is more than 0.1 s longer than it was, which a fence's `travel_m` may not allow. Nine classes of 10,000 rovers with wide rows no longer fit frames of 125 or 127 bytes.
- A fence of 0.4.0 to 0.8.0 is silent and is read as taking one `period_s`, as it has been since 0.9.0.
- An epoch that was placed beside an earlier one's air was placed by the old lengths. A station that is still on the earlier epoch after the upgrade may overlap it.
