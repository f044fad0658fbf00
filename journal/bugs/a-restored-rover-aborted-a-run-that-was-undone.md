# A restored rover aborted a run that was undone

**Found** by `on_the_real_clock_a_restored_fleet_tells_a_channel_with_no_folder_the_time`, which failed once on a machine with over ten busy threads a core. A rover said `aborted` of a run that the restore had undone.

**The trace.** The failure took 17 s, so nobody's patience had run out. A channel with no folder learns the time from rovers, each of which counts on from the last run whose start it has saved. There were three ways for that to come out early, so that the channel played a run again:

- A busy rover stamps a run's start late. The channel then resumed inside the last run, and played the rest of it. Played 23 times under load, the old release failed once in this way, with `run 6 is played again`.
- The first stations to attach can be relays, and rovers that have timed no run. With nothing reckoned, the channel took its own guess for sure.
- A rover looked only at its last note of a run. That of a run which it slept through has no time.

Which of them the first failure took is not known.

**Fix.** A channel that resumes waits for the other stations while none has reckoned the time. It ends a run that they reckon to be under way. A rover goes back to the last start that it has timed.

The test had a race too. It made its image once a rover had told an outcome, and an abort is told before it is saved. It now waits for the saved start, and for the last run to have begun by the image's own reckoning. What it asserts is the same.

**Cost.** A channel that has lost its folder, in a fleet that has timed no run, waits out its patience for absent stations.

**Tests.** `a_station_that_has_timed_no_run_is_told_no_old_time_for_coming_first` and `a_clock_that_the_stations_reckon_to_be_in_mid_run_plays_no_more_of_that_run`.
