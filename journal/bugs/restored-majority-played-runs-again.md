# A restored majority had the channel play committed runs again, and a channel with no folder could stay behind for ever

Both were known, and were shown by an independent test of time and the stand-in, by a model.

## How it showed

- `known-30-restored-majority-replays`: with the channel's folder and 7 of 8 stations put back, the sound station was refused. Run 4 then had sum 5 at one rover and 0 at another.
- `known-30-channel-stays-behind`, `empty-channel-counts-retired`: with half of the roster down or retired, a channel with an empty folder refused every station.

## Cause

A station's only word on the time was its latest reading, which one wrong radio can put years ahead. So the channel took the median of the whole roster,
in which a retired or absent station knows nothing. [That rule](../one-station-must-not-drag-the-fleet.md) could not tell a sound station among restored ones from a wrong clock among sound ones.

## Fix

A hello also has the last run that the station knows to be decided, and an id of the fleet that no epoch changes. A decision takes a quorum, so no wrong clock gives one,
and one such station is enough to move the channel. Retired ids are left out of the median. A channel that has seated nobody after its patience goes by the stations that have asked, if there are two.

| Option | Why not |
|---|---|
| Follow any one station for up to 1,000 runs | One wrong clock would erase the fleet's keys again |
| Stand still while any station is ahead | One wrong clock would stop the fleet |

## Tests

`a_restored_majority_does_not_play_again_what_one_sound_station_has_committed`, on processes. In `timekeeping`: `one_station_that_knows_a_decision_…`, with three controls, `an_empty_folder_takes_the_time_…` and `one_wrong_clock_does_not_move_…`.
Each fails with its rule taken out: the decided run, the retired ids, the deserted channel, and that it takes two.

## Cost

The channel's protocol has two more fields. If the folder is old and the station that shows it also has a wrong clock, the fleet skips up to 1,000 runs.

## When every witness is gone

If every station that knew of a decision was down or restored, the run was still played again. That was left open in 0.4.0, with the words "nothing can show it". On the real clock that was wrong: the computers' clocks show it.

- An old `clock.json` ties air time to the system's clock as well as a new one does. A lone channel threw that away if a run had fallen due, so as to play it late. It now goes on as a shard does, and the special case is gone.
- With no folder, or one that is over 1,000 runs old, the channel goes by the stations. Each has saved when its last run began, and its hello says how long ago that was. The channel takes the latest time that over half reckon,
  and keeps them waiting until then, since they would doubt a leap.

`on_the_real_clock_a_whole_fleet_that_is_restored_plays_no_run_again` and `on_the_real_clock_a_restored_fleet_tells_…` show it on processes. `a_real_clock_with_an_empty_folder_goes_by_most_…` has five wrong computers of twelve.
Each was seen to fail with its fix taken out. The channel's protocol is now version 6.

My first fix had the restored rovers call the skipped runs `aborted`, though they had committed them. The channel took the gap for its own absence, and told them each deadline, as a restored shard already did.
It now tells only a process that lived through the gap, and the rest have no record. Both tests on processes failed until it did.

**No fix is possible on the virtual clock, or on one that is held.** It has no tie to any other clock. A restored fleet gives it the very bytes that a fleet gives which was switched off when the images were made, and that one must go on from there.

| Option | Why not |
|---|---|
| Wait for the whole roster | One dead station would stop the fleet, and a fleet that is all restored still replays |
| A second mark outside the folder | An image of the machine takes that back too, and the same seed played twice would no longer start at run 0 |
| Skip ahead by a safe margin | A virtual clock plays any number of runs in a given time |

Two results need a quorum of restored rovers, which is far beyond the 5% of disks that the promises allow. `known_issue_on_the_virtual_clock_…` shows the replay.
