# A deferred theft left the thief in

**Found by** an independent test of changes, as a lead. Twelve cuts had not shown it, and the model of commands did in three runs.

**Seen.** A theft commits, and only a minority hears that. The rest are a quorum only with the stolen relay. They deferred the theft and went on in the old epoch, while a repeated `fleet stolen` via the minority would exit 0.

**Cause.** Deferral took no account of what the change was. It also ended by accident with the change's last run, so a deferred replacement stopped its fleet after about 22 runs, and until then held up any theft with no way on.

**Fix, cost and tests.** [How long a change may be deferred](../how-long-a-change-may-be-deferred.md).
