# A keep-out in feet was read as metres

**Found by** an independent test of the planner.

**How it showed.** The rovers and the ground were headed `x_ft,y_ft`, and a cliff's outline on the same grid only `x,y`. `plan` read the cliff as metres, 3.3 times too far out, said nothing, and put relays on it.

**The cause.** Only the stations' file was checked for a missing unit, and nothing remembered that it had been in feet. The ground, areas, posts, moves and a survey as built had the same fault. So had a bare `width` beside `x_ft`, which made a floor 3.3 times too wide.

**The fix.** One function, in `places/units.rs`, now sees every column of lengths. The frame keeps the stations' unit. A length with no unit is refused if its own table or the stations speak of feet, and so is a file in feet beside stations with no unit. Elsewhere it is metres, with a warning that names the file.

**The test.** `files::units` tries each kind of file in each of those ways. Four of its five tests failed before. The fifth is the control, in which files that name different units are read together.

**The first attempt** spared GeoJSON the warning, since a geometry has no heading. An independent test of the fix then added a cliff in feet to a folder that `plan` had saved in metres, and nothing was said. It also saw `plan --ground` swallow the error of a bare `width`, and fit its own. The exception is gone, and widths are checked before any is fitted.

**What it cost.** GeoJSON in metres always gets the warning. A GeoJSON file with no `crs` can no longer stand beside stations in feet, since it cannot name its unit. It must be given as a table.

**What is left.** A survey that is in feet throughout, and says so nowhere, is the same bytes as one in metres. Refusing every bare `x,y` would catch it, and would break each script that follows the manual with metres. We kept the warning.
