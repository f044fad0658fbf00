# The live page lost clicks, and painted live relays dead

**Found by** a model that used the page in a browser, as a base camp would.

| Fault | Cause | Fix |
|---|---|---|
| Half of the clicks on a relay's link were lost, and so was any selection | Both lists were built again every 400 ms | A row that has not changed stays in place |
| The last run's view painted live stations behind a break as dead, and after an abort dead ones as up | It guessed at power from what a run had missed | The run says who was missed, and the launcher who has power. A third colour is for "up but not heard" |
| The panel named one dead relay | | It lists up to 24 |
| No band on unserved floor in an area, or at a canyon's end | The page tiled the ground's lines by a rule of its own, with square ends | It takes squares from the same outline that the fence is laid on, which is less code |
| `steer cut` and `steer move` did not show | The page asked the launcher, and `steer` goes straight to the channel | It asks the channel |
| The next cluster on a port had the old zoom; a phone scrolled sideways | | The view is reset with the stream, and the bar may shrink |
| In the audit's report, 50 posts' ranges added up to a blot | Each had an opacity of 0.13, which leaves 0.1% of the floor showing | Overlapping ranges share 0.4 between them |

**Cost.** A station that was moved by hand is drawn there in the last run's view too.

**Tests.** The browser test has a new assertion for each of the page's faults but the bands. It stops at its first failure, so only the first was seen to fail on the old page.
The bands and the blot have `a_floor_s_tiles_reach_…` and `the_ranges_of_many_posts_…`.
