# A restored majority had the channel play committed runs again, and a channel with no folder could stay behind for ever

Both were known, and were shown by an independent test of time and the stand-in, by a model.

## How it showed

- `known-30-restored-majority-replays`: with the channel's folder and 7 of 8 stations put back, the sound station was refused. Run 4 then had sum 5 at one rover and 0 at another.
- `known-30-channel-stays-behind`, `empty-channel-counts-retired`: with half of the roster down or retired, a channel with an empty folder refused every station.

## Cause

A station's only word on the time was its latest reading, which one wrong radio can put years ahead. So the channel took the median of the whole roster,
in which a retired or absent station knows nothing. [That rule](one-station-must-not-drag-the-fleet.md) could not tell a sound station among restored ones from a wrong clock among sound ones.

## Fix

A hello also has the last run that the station knows to be decided, and an id of the fleet that no epoch changes. A decision takes a quorum, so no wrong clock gives one,
and one such station is enough to move the channel. Retired ids are left out of the median. A channel that has seated nobody after its patience goes by the stations that have asked, if there are two.

| Option | Why not |
|---|---|
| Follow any one station for up to 1,000 runs | One wrong clock would erase the fleet's keys again |
| Stand still while any station is ahead | One wrong clock would stop the fleet |

## Tests

`a_restored_majority_does_not_play_again_what_one_sound_station_has_committed`, on processes. In `timekeeping`: `one_station_that_knows_a_decision_…`, with three controls, `an_empty_folder_takes_the_time_…` and `one_wrong_clock_does_not_move_…`.

## Cost, and what is left

The channel's protocol has two more fields. If the folder is old and the station that shows it also has a wrong clock, the fleet skips up to 1,000 runs.
If every station that knows of a decision is down or restored, nothing can show it, and the run is played again.
