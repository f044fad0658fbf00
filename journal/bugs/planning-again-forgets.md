# Planning a folder again dropped its polygons and its span of power

**Found by** an independent test of planning from the manual, by a model.

**How it showed.** In `second-area-drops-first`, a second camp replaced the first, whose rovers were then excluded. In `built-resets-power-span`, 21 dB became 28
in the folder that is provisioned.

**Cause.** `--area` and `--keep-out` assigned where they should add. The antennas' height was not saved, so its default came back.

**Fix.** Polygons are added, once each. `antenna_m` is a setting, and is taken from `plan.json` in a folder of 0.3.0. A span that `plan` worked out is
worked out anew, and one of the user's is kept unless the radio has less. Reading the code showed the reverse fault too: a span stayed when a higher antenna left none.
`--park` with `--fence none` was dropped in silence, and is refused. So are options that would make a folder which does not load.

**Test.** `planning_a_folder_again_keeps_its_polygons_and_its_antennas` and `plan_writes_no_folder_that_it_would_refuse`.

**Cost.** 0.3.0 does not read a folder that has `antenna_m`.
