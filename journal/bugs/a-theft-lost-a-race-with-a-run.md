# A theft lost a race with a run

**Seen** once in CI: three `fleet` commands overlapped, `fleet stolen fleet 3` exited 0, and rover 3 stayed counted.

**Cause.** A theft takes the place of a change that only its station holds. The command read that from the station, and handed its own epoch over some time later.
If a run started in between, it spread the first change, and the next run committed that. The theft was then a child of an epoch that had ended. On a real clock the window is the time that the command takes to sign, once in each period.

**Fix.** After the hand-over the command reads the clock again. If a run has started, it stays until one of the two has committed, and signs again if it has lost.

**Test.** `a_theft_is_signed_again_if_a_run_spreads_its_rival_before_it_is_handed_over` holds the command at the lock on its new folder, and plays a run meanwhile. It failed every time before the fix.
