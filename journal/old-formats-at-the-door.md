# Old formats stay at the door

## The problem

Nine formats were read by live code. The ledger was generic over its past, and a fate looked at the format of each outcome. The log has no such branches, and still every released store must open whole, and its receipts get true answers.

## Options

| Option | Verdict |
|---|---|
| Keep the old tracer, and send old receipts to it | The old records and 800 lines stay live for good, and a lost store still takes those fates with it |
| Call every old receipt `unknown` | True, but a client that waits across an upgrade would never be done |
| Decide each fate once, and write it as the log would have | Built, as the crate `upgrade` |

The converter is a function from three files to records. The station holds those in memory until its first write, and then renames a new store into place, then the log, and last removes the files of keys.
So a conversion that is cut short is done again, and an export reads an old folder without changing it.

## What old stores did not keep

| Missing | What stands in |
|---|---|
| The entries between the last one known to have counted and the last one made | One stint over those runs. The log keeps the ledger's totals, so a row from the middle costs nothing |
| Any record of an input with no key | Its receipt has its first run, and the log takes a number with no record for held. What such inputs add up to becomes one pending input for each run |
| A key's text | Its hash. A dropped input of that time is listed with no key |
| Format 5: which run ended a season for a rover | A learned result, or `unknown`. Release 0.7.0 could name a run that lacked the input |
| Format 5: how much of a correction a new season cut off | It is `unknown` only if a season may have begun before it counted, and its own session's keys do not cover it. The book's count of seasons, and any `season_sum` above 0, rule most runs out |
| Formats 1 to 7: a birthmark | A rover that was never counted owns only its last entry's row, and only if the values match. Any other row is a gap, so it drops and lists its inputs, and displaces nothing |

## How it was checked

A fleet that 0.7.0 left, with a season, new hardware, lost stores and a rover that was counted unawares, is a test: each receipt must get the answer that 0.7.0 went on to give.
A script also played 56 random histories under 0.7.0 or 0.3.0, and went on from each with both 0.7.0 and the log. In 43 every fate and tally was the same. Of the others, those that we read differed because a restarted
rover now counts a run sooner, because the log says `unknown`, or in one case by a fault.

## What we got wrong

- **A false `lost`.** We raised the horizon wherever a recovery said `disk_was_old`. Format 5 said that only if the totals differed, so a wipe just after a new season passed for a sound disk. The random histories found it.
- **A false `counted`.** Pending inputs must lie at the log's end, and we left a held copy under each old number. Once the input was dropped and sent again, the old receipt found that copy. An independent test, by a model, found it.
- **Two tallies that crossed a season.** We had judged it too rare to matter that a row may have part of the sum of inputs with no key. A further 24 random histories met it: 177 was counted in both seasons. Before it replays, the log
  now trims such a sum to what its totals have beyond the row. The other was an own entry of format 5, which names no season, and which we took for the fleet's latest.
- **A false clone.** Before format 7 a rover may have entered a run that it did not save. With a stint for that run, its own next claim looked like another's.
- **Keys that alone were left.** With the store and the own entry gone we converted nothing, and removed `taken-keys`. A second reader, a model, found it.
- **A test that passed by waiting.** For such a key a first sending is `unsettled`. The client then asked as if it had first sent it just now, heard `lost`, and had it counted twice. Its test ran out of patience before the run that would have shown that. The client now asks from run 0.

A tester found a false `lost` that those histories missed. A recovering rover of 0.7.0 put inputs of several first runs in one batch, so a converted input can be due before the run that it was told.
Its new receipt named the earlier run, and no longer found it. Its first sending is now no later than the run in which it is due.

## What it costs

- After a store was lost under an old release, an input with no key from that start is `unknown` if others of the start may have been lost. Release 0.7.0 told them apart by the receipt.
- An input of formats 1 to 3 whose key had left their ring of 4,096 is `unknown`.
- The inputs with no key in entries that no known run counted are one sum. If a gap drops that, the receipt of one whose first run is after the gap's row said `counted`. That is mended since: `no_part_of_a_dropped_sum_is_called_counted`.
- The converter holds the old store in memory, twice over.
