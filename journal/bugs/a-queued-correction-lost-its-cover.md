# A queued correction loses its cover

**Found by** an independent test of the clients' dates, as `finds/dates/queued-correction-is-refused-despite-its-cover`. It is open.

**How it shows.** A rover is off as a season begins, and its gateway queues 50, -30 and -10. The -10 is refused as `superseded`.

**Cause.** The -30 holds the queue until the rover's first commit of the season. The gateway then dates the -10 by the first run of the 50, which is no later than that commit.

**An attempt that failed.** The gateway took a fresh pass over its queue, and dated a correction by the run after the one that had counted its cover. The case still failed. Probably that first commit only claims the rover's row, so the 50 is still `waiting` when the queue moves.

**Not tried.** A date from the runs that excluded the 50. That needs proof that no earlier run counted it, or a safe refusal becomes a correction of the wrong season.
