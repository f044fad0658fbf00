# A parked rover's input was heard

**Found by** an independent test of the hiding.

**Seen.** A parked rover crashed after a run's decision, and started again in the next run. It sat that run out, unless it had taken an input just before the crash.

**Cause.** A fixed station sits out if it may have missed a change. It judged that by the time of its store's last write, which a client moves.

**Fix.** It goes by the time of its link estimates, which only the end of a run writes.

**Test.** `a_parked_rover_s_input_does_not_decide_whether_it_transmits_after_a_crash`.
