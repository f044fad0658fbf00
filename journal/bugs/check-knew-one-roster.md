# `check` called sound results wrong after an epoch

**Found by** a model that mended [who is owed a run](progress-was-owed-by-the-first-epoch.md). It was a known issue of 0.5.0.

**How it showed.** After an operator retired a rover of a running `cluster`, `check` said "counted 7 members, but excluded 0 of 8 rovers", and owed that rover its runs.
New hardware and a new season failed too, and the results of an added algorithm were not looked at.

**Cause.** A record had one roster, one list of algorithms and one season, all in its summary.

**Fix.** The record has an `epoch` event, and each rule goes by the epoch of its run. The launcher reads the stations' folders in each run. Only one epoch can commit a run, so it takes that of a
rover that committed, and otherwise that of most rovers. The live page follows it.

| Change | What `check` holds it to |
|---|---|
| A retired rover | It is neither member nor excluded, and commits nothing. Its last counted tally stays in `season_sum` |
| An added or reinstated rover | It is counted or excluded from that run on |
| New hardware | It is recorded as a lost disk, until the folder that `cluster` runs is the hardware of the epoch in force |
| A new season | The tallies are the inputs that no run had counted, and the states are empty. Only then may a correction be `lost` on a sound disk |
| An added algorithm | Its results are worked out from that run on |
| An epoch that has not committed | A run is owed only with the old quorums too |

**Tests.** `tests/stand_in/epochs.rs` plays each on real processes, under load. `crates/check/tests/verdicts/epochs.rs` has a sound record and wrong ones for each rule.
The retirement was the known issue's test. The other two plays were seen to fail on 0.5.0.

**Cost.** The launcher lists each station's `identity` folder twice in a run.

**Not done.** `cluster` starts no process for an added row, so such a rover is judged by what others tell of it. The search still records a retired rover as an excluded one.
