# What a station tells its crew and its rover

## Taking a glitch back

Four billion that a counter added by mistake stayed in `season_sum` through a wipe and a retirement.

| Option | Verdict |
|---|---|
| `set` on a tally | It needs no new kind of change, but erases whatever is added between reading the tally and setting it |
| Undo an input by its key | A disk keeps keys for a day, and a wipe takes them |
| A negative `add`, with a key | Built. It commutes with other inputs, and has their receipts |

A disk that may be old cannot tell whether a correction fits, so a recovering rover asks its client to wait. A retired rover's tally
cannot be corrected, since a row has one owner.

## A stream that resumes

The obvious id of an event is its run. But a rover learns a missed run's result, and the orders in it, up to 32 runs later, so a
client that resumed from a later run would never see them. A log of events on the disk would fix that, at one more record a run,
and would start again after a wipe. Instead the id is the next run and a bitmap of the 64 before it that had no result. The station
keeps nothing for a client, and an id holds across restarts.

## Which relay to mend

With 49 of 54 decoys dead, 0.1.3 raised no alarm. A run now brings the list of relays that it did not hear of, and the rest follows
from public places, so nothing more goes on the air.

A station is not told the floor, and cells serve ground well beyond it. Trying all served ground would send a crew after losses
where no rover drives, and provisioning the floor would make every epoch's announcement longer. Listeners stand on the floor, so the
station tries the lines between them. On a fence with one row of listeners that sees only the middle of the floor.

The list does not tell a dead relay from one behind a break. Only those with a link to a relay that was heard are called down. The
work is done when a client asks: in the status it would fall on every station in every run.
