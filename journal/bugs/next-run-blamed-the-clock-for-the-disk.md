# `/v1/runs/next` blamed the clock for a full disk

**Found** by an independent test of the leads on loss, by a model, on 0.3.0: `next-run-on-a-full-disk` got `no-time-lock` from a station
whose status showed its clock.

**Cause.** One wait covered both the radio's answer and the save of the last outcome, and either timing out counted as no clock.

**Fix.** The station is current if it has seen the deadline that the radio names. An unsaved outcome is only pending. An order that a
failing disk holds up now names the failure too, where it said "the disk is slow".

**Test.** `a_full_disk_holds_up_neither_the_next_epoch_nor_the_erasure_of_keys`. It costs nothing.
