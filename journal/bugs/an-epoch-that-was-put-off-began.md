# An epoch that was put off began all the same

Found by an independent test of the operator's tools, by a model, on 0.4.0: superseded-epoch-without-old-quorum-still-begins. The second cause was its lead, from the code.

**How it showed.** An epoch `--without-old-quorum` was put off by a later one, since the other rovers turned out to be running. Four rovers began it on time, and committed on their own.
And a second `rekey` on a stopped station marked a waiting epoch as begun, runs before its first.

**Causes.** A station took it that an epoch has committed if a later one counts no roster before it. That is also so if the epoch itself counted none.
`rekey` reckoned the present from the time of the keys of the epoch in force. After it had marked one as begun, that was the time of its installation.

**Fix.** A roster says when the oldest epoch that it counts may not have begun. `rekey` reckons from the epoch in which the station last had the time, and from its entry if the keys have not moved since.

**Tests.** `an_epoch_without_the_old_quorum_is_put_off_like_any_other` and `a_stopped_station_counts_the_runs_that_it_has_missed_from_when_it_last_had_the_time`, each seen to fail first.

**Cost.** An announcement is a byte longer. An epoch that 0.4.0 made is read as before.
