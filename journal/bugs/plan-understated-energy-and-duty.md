# `plan` understated a rover's energy, and two duties

**Found by** the test that holds `plan` to `simulate`, and by reading the duty limits.

**How it showed.** For 100 rovers with no faults listed, `plan` gave 52 ms of listening a run. With 5% failing in each, 20 runs take 74 ms. A period of 50 minutes was taken to put 1.2 runs in an hour, which can have two. Two bursts 0.92 s apart could miss each other's second.

**Cause.** The energy was that of the scenario's first four runs. A first run follows no other, and a file of positions lists no faults. Both duties were averaged over too short a window.

**Fix.** A fresh share fails in each of the four runs, and the first is not counted. An hour has every run that can start in it, and a second every tenth that it can touch.

A row for another radio also overstated a rover's transmissions by a tenth on LoRa, whose cells are smaller. They are now scaled by the root of that ratio, which fits the one fleet that was measured.

**Tests.** `a_rover_s_energy_allows_for_faults_…`, `an_hour_s_duty_has_every_run_…` and `a_burst_ends_only_…` failed before. So did `each_radio_s_figures_…`, which now compares with 20 runs and not four.

**Cost.** None in time. The busiest second can be overstated by a tenth.

**Left.** With over 3,000 stations a rover is still metered in a first run, since a second would double a plan of minutes. `plan` checks no law of the United States but its limit on power, as the manual says.
