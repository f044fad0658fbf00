# A row with a wider salt and a check

## The problem

Two known faults had been left in to keep the census under 0.95 s of air. A start's salt had 16 bits, so two starts drew the same once in 65,536, and a lost input could be told `counted`. A sealed row had no redundancy, so any altered block opened as some tally. The rules for totals also needed two more bits for each tally. The row's format could change only once, and three things that cannot be converted had to stay valid:

- receipts, which clients keep, and which name salts of 16 bits;
- relays' tables, which no relay can open or seal again;
- fences in the field, whose `travel_m` and period were chosen for the old lengths.

## Old salts

| Option | Verdict |
|---|---|
| Widen each old salt at the door | Receipts are not behind the door |
| Take an old salt for the top 16 bits of a new one | The old rule for the next salt wraps at 16 bits, so the two kinds must be told apart anyway |
| **Draw new salts only from 65,536 up** | Every stored number keeps its meaning, and postcard writes both widths alike. Nothing is converted. It gives up one salt in 32,768 |

A first proposal that lacked room used to cut its salts, to as few as 7 bits. That is gone: it puts claims off instead, and a new fleet always has the room.

## Old rows

| Option | Verdict |
|---|---|
| Drop the relays' tables, and have rovers hand one in | The first commit would need rovers, which posts can hear, and which stalls |
| Try the check, and fall back on the old length | An old row passes once in 65,536, which is 1.2% of upgrades of 800 rovers, with a wrong tally |
| Checks from the next epoch on | A theft would then change the timetable, and could be refused |
| A flag in each row | Displaced rows and handed snapshots would each need it too |
| **Cycle walking** | A full row is enciphered until its last bytes are not all zeros, where an old row has only zeros. So each block says which kind it is, wherever it lies |

A thief can cut the check off a row of an earlier run. It could as well erase that row, or put an older one back, which no check bits show. Rows of the run itself must have their check, and [so must all](bugs/a-row-opened-with-its-check-cut-off.md) in a season that this release has begun.

What should a rover do with a row that fails? Opening it as 0 gives a wrong `season_sum`. Refusing for good would let a thief stop the fleet after it is shut out. So a proposal with such a row gives no result until the rover writes it again or the season ends.

## Old timetables

Full rows did not fit every period that 0.15.0 had filled. The first cut is now `short` rows, which have exactly the old lengths, so every old fleet fits. With no room for salts either, 200 rovers that all restart are counted in three runs, where 16 bits took two.

The first draft let invitations grow with the rows. On LoRa that is beyond what the fence was laid for, and the station would have refused its own roster. Invitations are now measured by short rows, and a contest gives up rounds until it lasts no longer. That left no slack for the retries' frames, so the census on LoRa lost its retries and took 78 s. It now gives up rounds for them too, and takes 63 s.

## The cost

| Census of 800 rovers | Before | With these rows |
|---|---|---|
| A row's values, and the longest row | 5 and 15 bytes | 8 and 23 |
| Air on 30 km of winding floor | 0.94 s | 1.16 s |
| Retries | 0.25 s | 0.33 s |
| Air on the fence of 11 colours | 0.72 s | 0.94 s |
| That on LoRa | under 65 s | 72 s |

The round's other fixes brought the census to [1.19 s and 0.41 s](../docs/air-time.md).

`AIMED_AIR_SECONDS` took contests away from any fleet that would have passed 0.949 s, and fences of 11 colours never got theirs. Both rules are gone, and are part of these figures. A cell now has time for a whole camp unless the run would take over half its period.

The gather first kept its allowance of 2 bytes beside a row's values. A first run with a flood then counted 476 of 481, since every row had a claim. With 3 bytes it passes.

For whoever wants the air back: each byte of the longest row costs 6 ms of contests, and each byte of a row's values about 25 ms in all. The census uses 2 bits of its byte of makeup, so 14 check bits would save one. The room for a third start's salt is 3 bytes.
