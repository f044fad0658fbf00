# Timetables that take turns

## The problem

After a break, the two sides of a fence can be on different timetables, each in its own part of the period. The channel played one. The other side was refused, and overheard every beacon whether or not it searched.
So no test on processes saw that side's runs, its tap or its search, and a rule of four fifths of the relays chose who kept the channel.

## The options

| Design | Why, or why not |
|---|---|
| A conductor for each timetable | It would play runs that overlap. But each would find the time, keep a mark and obey holds by itself, and every changeover would hand all that on. Not built |
| **One conductor, which changes timetable between runs** | A run is played by the same code, whoever's it is. Only the order of runs is new |

Controllers, the launcher and the folder's mark go by one time, so the timetable with most stations is the **main** one. That choice changes nothing on the air.

## What had to be decided

- **A hold comes after that run of every timetable** on the virtual clock, so a test can ask both sides. On the real clock that could take a period, so the hold stands at the main deadline.
- **A station that changes over between two turns has played that run.** It stands aside until the next, or it would be told a time that it has passed.
- **A hello in another timetable's turn is answered at once** unless it would move the clock. We first meant to put them all off. But a new timetable starts at the old one's deadline, so on the real clock all but the first to change over would have missed their first run.

On real processes and the real clock, with a period of 12 s, two rovers and a relay were off for a `fleet add`. They played run 6 on the old timetable, were tapped, heard the beacon, and committed run 7 with the rest.

## What is left

The channel still chooses one timetable, by its relays and then its rovers, where two cannot take turns. That is on shards, which would have to agree on each turn, for runs that overlap on the real clock, for two periods, and across an epoch by hand.
Two timetables that share air never collide here.
