# A true date passed for a wrong clock's

**Found by** `search --disks --epochs --own-entries`, in about one seed of 250. Seed 7003097 was traced.

**How it showed.** A rover took an input in run 4, and a start then had to choose between that log and one from run 1. No run had counted the rover since run 0, yet the input ended `unknown`, and so was never sent again.

**Cause.** The start took the older log, and listed the other's input. Its run was ahead of the taken log's last write, which passed for proof of a wrong clock, so it lost its date.

**Our first guess was wrong,** and was another bug of the same kind. A station that has missed an epoch may count fewer runs than the fleet, and gave a later receipt back with no date. Mending that left the seed as it was.

**Fix.** A listed input keeps a date that its own log had proven, and both runs of one that it had not, unless the taken log has gone back since. Seed 7003403, the only one of the next 1,000 to fail, showed the need for the second. And a station judges no run of an epoch that it has yet to enter.

Seed 7004861, one of 1,500 more, had a third cause. A listed input kept the doubt about its key that any input gets which comes during a recovery, since only pending ones were held against the gap. That doubt now counts only within the watermark.

**Cost.** None.

**Tests.** `an_older_log_that_has_the_only_snapshot_…`, the two after it, and `an_image_from_an_earlier_epoch_…`.

**What stays.** One of 2,000 seeds of `search --machines --stations 4 --runs 16` ends with an `unknown` that its judge does not allow. That was seed 788, which had [another cause](a-season-s-first-commit-left-an-input-unknown.md).
