# Scenario, plan and audit, read whole

[Searches](a-third-search-for-lines-to-cut.md) had found little to cut. So we read these 29,000 lines, all but `pooled`, for a simpler design with the same outputs.
We hoped for 6,000 lines and got 678, not counting 18 that it took to break two circles of files.

| Part | Change | Lines, about |
|---|---|---|
| `audit` | It takes a run's faults and inputs, and its vectors, from `scenario`. One type plays a run with no fence. The thief's table is a `Listing` | -350 |
| `scenario` and `generate` | One `geometry` and one `script`, which also took in the others' copies. One type for a layout of posts, where there were two | -155 |
| `plan` | The same `script`, and one pass over the posts | -95 |
| Tests | One binary and one fixture for the three commands | -70 |

Of those, 83 were comments that restated a name, and went with the lint that forced them. Many others were expressions over four lines that now have a name.
We ran 49 commands with 0.9.0 and with the result. Every file that they wrote was the same, maps and exported features too.

## What would not pay

These are estimates from reading. None was built.

| Idea | Why not |
|---|---|
| A new reader of scenario files | Every format already becomes one table, and CSV, XML, GeoJSON, projections and polygons are libraries. The rest is a rule for each documented refusal, such as feet, totals, stray points and rounded degrees. Only refusing more formats would shrink it |
| One generator for `generate` and the audit's rivals | They draw differently, so every seed would give another mesh and score |
| One recorder | The model of cells, the packed channel and the real frames check each other. They already share the counts |
| A library's diameter, cut and spanning tree | They cost the whole graph for each station, or break ties otherwise and so move relays |
| `Scenario` itself as the settings' serde type | The attributes are nearly as long as the conversions |

Wrong guess: that the audit had several worlds and reports that did one job.

## `generate` is still slower than 0.7.0's

In a release build a winding canyon takes about 1.6 s of CPU and a straight one 2.9, where 0.7.0 took 0.6 and 0.5. That release laid 1,530 relays on the straight one, and this lays 270.

| Share of 0.9.0's time | Winding | Straight |
|---|---|---|
| The search's moves | 42% | 26% |
| The rule's verdicts | 27% | 43% |
| The thinnest covers | 9% | 16% |

The moves alone take as long as all of 0.7.0. So to beat it takes fewer moves and verdicts, which gives other fences, or a forecast and a rule that are both several times faster.

| Tried, with the same fences | Gain on the straight canyon | Kept |
|---|---|---|
| Weak points tested sixteen at a time (39b9e532) | None seen: the branch for each point stayed the hottest | No |
| Weak points marked in a word with no branch, and a fixed array of speakers (564e758a) | A sixth of `decide`, which is 4% of all | Yes |
| A cover over a whole column of posts counted once (39b9e532) | 1% | No |
| Stations priced on all cores, each with a copy of the forecast (564e758a) | A tenth of the wall time. On the winding one none, for more CPU | No |

The machine was busy, and runs varied by a fifth, so the 4% shows only in a profile.
