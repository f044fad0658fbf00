# `plan` and `audit` refused sound requests, and passed an unsound one

**Found by** models that used the tools as a new user would.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A relay's range of 4 km was said to fit a radio that reaches 3.5 km in free space | Only the rovers' range was held against the radio | The same two laws, with one end on a mast. The report names the mast, and none is over 30 m | `a_relay_s_range_needs_a_mast_…` |
| The crew's own waypoints were refused after a map program had converted them | Their description says "a listener", which looked like a column of duties under another heading | That guard protects a roster, where a duty would be lost. A survey's duties are in the plan, so it has no such guard | `the_crew_s_waypoints_come_back_…` |
| Rovers in a camp were "out of range of this floor" | The ground was judged as it was read, before any area | The floor is judged once it is whole, `--area` included | `rovers_may_all_stand_in_an_area` |
| New rovers in degrees were refused beside rows in metres | The choice was made for the table | Beside a stated origin it is made for the row | `beside_an_origin_each_row_…` |
| `audit A B --posts searched` had no posts | Only the audit that makes its own meshes could search | Both use one search. It plays runs that are never scored | `posts_are_searched_for_two_given_meshes` |
| Under shadowing, one report said both that posts hear rovers and that the fence hides from "posts anywhere" | The table's words followed the schedule alone | They follow the shadowing too | `under_shadowing_no_fence_…` |

For the waypoints I first thought of skipping a column called `desc`. Each converter has another name for it, so the guard itself was what had to go.

A second model put the crew's files through GDAL and GPSBabel, and three more sound ones were refused. GDAL's CSV heads its degrees `X` and `Y`, which were read as metres: a survey now takes them
as degrees if that puts most rows near the origin. A shapefile cuts `tolerance_m` to `tolerance_`, which looked like a slip. And rows could mix metres and degrees only under `x_m` and `y_m`, not under `easting`.
A CSV with its points as WKT is still not read.

**Cost.** A search for two meshes plays twice the runs. The limit of 30 m on a mast is a judgement.

**Bare `x,y` in feet** that make one mesh either way [cannot be told from metres](feet-and-split-cells.md). That is now one of the promises' assumptions, and its test pins the warning.
