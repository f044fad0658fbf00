# Seeded twins

## The problem

Each leak through a change had been found by someone who thought of it, and each test of twins played one story. None drew changes and faults together.

## The design

`crates/search/src/changes/twins` plays one history on three fleets, through the world that `search --changes` has, so announcements are signed, carried and opened. One fleet has no roaming rover on. The others draw their own.

| Shared | Each twin's own |
|---|---|
| One of three fences, the algorithms, a window for reports, a parked rover, and a first vote as after an upgrade | Which rovers are on, run by run |
| Lost power, floods, breaks, lost frames, and hung or failing disks | Where they stand, and crowds round base camp or the root |
| Lost stores and marks, and old backups | Inputs, orders, urgent orders and records, also at base camp and the parked rover |
| Thefts, replacements with their spares, new timetables, rests, seasons, voters and `force`, via a relay or base camp | Restarts in mid-run, lost stores and hung disks |

Every slot and power of every fixed station is compared, and so is every frame that 60 posts hear near the stations. A command that any twin would refuse is given to none. A history ends early if a theft has begun in only one twin, since their keys then differ, or at one of [three known issues](a-change-never-waits-for-a-rover.md#what-stays).

The controls give each change to a rover that may be off, and cut every relay's power as the rovers begin to speak.

| Option | Why not |
|---|---|
| Real processes | A restart draws a random salt, so lost frames make the taps differ by luck |
| The simulator's own changeover | It has no announcement, and so nothing that could be late |

## The first long play

Seeds 1000 to 1499 are 1,000 pairs of twins. Five of those 500 histories differed.

| Seeds | Cause | Now |
|---|---|---|
| 1247, 1425, 1483 | The stores were lost in the run that a change was put off in | A known issue, at which a history ends |
| 1296 | [Rovers decided whether a relay was deaf](bugs/rovers-decided-whether-a-relay-was-deaf.md) | Fixed |
| 1321 | Most relays lost their stores, the fence broke, and a change was signed just after it was mended. It began only where rovers had been on. The cause was not traced | Open. `TWINS=1321..1322` shows it |

## Wrong guesses

- The first 40 histories were all alike, though the leak through a recovery was known to be there. Commands and faults were drawn apart, and seldom met. Now six commands in ten have a fault within three runs.
- Half of the relays losing power was no control. The other half still covered every post.
