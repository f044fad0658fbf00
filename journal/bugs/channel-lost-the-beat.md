# The real clock lost its beat at every restart and every new period

Found by two independent tests, of the stand-in and of epochs, by models.

## How it showed

| Case | Fault |
|---|---|
| `channel-restart-starts-run-early` | Run 1 ended 2.9 s after run 0, with a period of 30 s |
| `restarted-shard-starts-run-early`, `restarted-shard-misses-the-deadline` | A restarted shard read the next run's start, or stood in mid-run, for the rest of the period |
| `known-30-shards-meet` | Its stations took its skip for a leap, and four runs were lost |
| `new-period-starts-first-run-early` | An epoch's first run began 18.6 s early |
| `shard-on-old-period-runs-clock-away` | The fleet was at run 200 where its calendar said 22 |

## Cause

Air time was the run times the present period, and was kept nowhere. So it meant something else in each epoch, and a clock that had stood could only take its next block as due.
Shards learned the time from offers, which nobody makes between runs, and compared air times of different calendars.

## Fix

Air time includes the epoch's shift, so all of a fleet's epochs share it. `clock.json` ties it to the system's clock, and `fleet.json` has the timing. A shard's beat has its fleet and its reading.
A shard takes the others' air time whether or not it runs, and skips to it before it seats a station. One with no station takes their fleet too. A running shard neither waits for nor follows another calendar's offers.

`fleet.json` also cures `cluster-hangs-with-fleet-down`, where a restarted channel had no timing until a station came. For 2 s after a restart, absent stations count for that fleet,
so a stranger that comes first does not end the run. A shard with an empty folder and few stations learns the fleet, and so the time, from the others. Both were leads, and now have tests.

## Wrong guesses

With the time right, `known-30-shards-meet` still excluded the shard's rovers from one run. A rover that misses two runs sits one out, since a copy may have played them. No copy can have played on a shard that was dead,
so the shard now tells its stations those runs' deadlines, up to 32. A memory image of a station, on a shard whose folder is exactly as old, would be told them too.

That first fix also made a shard that was stopped and woken worse: its clock stood, told the old time, and then leapt. A shard's air time now goes on through a stall.

## Tests

The restart, epoch and shard tests in `crates/testbed/tests/channel/timekeeping.rs`, and `a_new_channel_plays_on_while_the_whole_fleet_is_down`.

Each was later seen to fail with its part of the fix taken out: the saved fleet, the wait for its stations, the tie to the system's clock, the shift, the counting out, and the other shards' fleet.
`a_restarted_shard_reads_…` fails only with both the saved time and the others' time taken out, since either will do. No test fails if a running shard heeds another calendar's offers, not even with the periods swapped.

## Cost

A restart in mid-run loses the slots that went by, and so more often the run. A restarted shard keeps its stations waiting for up to 1 s if another is away.
Two more costs were [cured later](the-real-clock-stayed-late.md).
