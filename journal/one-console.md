# One console, and a history that only grows

## The problem

Tried as a field lead would, 0.14.0 was a count to trust and nothing to run a crew on. The page had no map, no day and no way to answer anyone. Rows were the latest only, and a new season zeroed them, so the day's data by rover could not be had.

## One set of findings

`Console` is drawn from the station's last word and a summary of the history. The page, `rovers`, the topic and the metrics only lay it out. It holds times and no ages, so it changes only when the fleet does: a broker gets it again only then, and each reader works out the ages.

| Choice | Taken | Not built, and why |
|---|---|---|
| Who draws the page | The gateway. A script fetches it every 3 s, and swaps the parts that differ | A page drawn from JSON needs the wording twice, and a dozen tests that an alarm is absent would have passed on an empty shell |
| How `rovers` gets it | From a file beside the history, whose time is the gateway's heartbeat | Over HTTP it needs the port and the secret, and says nothing once the gateway is dead. A lock stays held by a gateway that hangs |
| The ground | From the scenario, at the gateway | A fenced station has none, and giving it one would lengthen every move over the air. The fence does come from the station, by `/v1/map` |
| A run with no members | Everyone is missing, and the totals hold | The old page kept the last list, which is wrong for a night with every rover off |

A run's end reaches the status before its report reaches the history. For up to 3 s the run before therefore still counts as the last, or each run would flash a false alarm.

A cause of absence is only a hint, since the runs have the same trace of a rover that is off and one that has strayed. The hints use what they do have: a parked rover's battery, relays that fell silent in the same run while floor is unserved, and how many left together.

## Who may order, and who sees tallies

The reader's secret is in Prometheus' settings, so it must not command the fleet, nor newly show who found most. The operator has a second secret, which is refused on a network without TLS. With no secret the gateway's own user is the operator, since that user can run `order` anyway.
Another site can borrow the operator's browser, so an order must be JSON, which needs a preflight, and must name no other origin. A name that is rebound to the machine fails the test of `Host`. A token in the page would add nothing to these.

The topic `rows` keeps every tally, as 0.14.0 documents. The topic `console` has none by default, so that an access list which denies `rows` still holds.

## The history

| Layout for 13,000 runs of 800 rovers | Verdict |
|---|---|
| A line for each rover and run | Not built. Ten million lines, where a day's totals need only two runs |
| Only the changes | Not built. Smallest, but a run could not be read or merged by itself |
| **A JSON list for each run and field** | 117 MB with the reports. `sqlite3` alone can read it |
| The gateway's own redb file | Not built. One process holds it, so nothing could export while the gateway runs |

The history is filled from the archive by a thread of its own, so a damaged one raises an alarm and holds up no input. It uses a rollback journal, and so is one file at rest.

A backup was first meant to be a copy. But a nightly copy of a history that has just been lost destroys the only good one. Every write only adds, so a backup is a merge, and a restore is the same merge the other way. That also joins two gateways' histories, and needs neither to stop.

**The station keeps no past rows.** They would fill the gaps of a gateway that was off, but each stolen rover would then hold every rover's whole season, and each would write 6 kB more a run. Tallies are running sums, so a gap loses only when samples were counted, and the end of a season that closed in it. Each result names the one that it follows, which shows exactly where runs are missing. A period is `exact` only if nothing is missing at its edges.

| `benches/history`, once, in a debug build at opt-level 2 on a machine with a load of 60 | Seconds |
|---|---|
| The gateway starts | 0.27 |
| The page | 0.10 |
| `export` by day; by rover and day; as GeoJSON; as GPX | 0.22; 0.34; 0.84; 1.49 |
| By rover and run, ten million lines | 29.7 with `Display` for each number, and 17.7, under a greater load, with the `csv` crate's own |
| The first backup; the next; a restore | 0.57; 0.34; 0.67 |

The summary is made afresh from the whole file after each run, at about 0.2 s a season. That was simpler than keeping it in step with restores and with results that come late.

## Wrong guesses

- The first `rovers` put its lines together in Rust, in 265 lines. A second template beside the page's does it in 42.
- `rovers` first read the console from the history. The browser's test stopped a gateway in the middle of a commit, and `rovers` failed on the lock after a minute. A write-ahead log would mend that for `export` too, but one that is left after a power cut damages a backup that is copied into the history's place. So the console has a file of its own, and `export` and `backup` still wait for a gateway that hangs in a write.
- The order form showed for a fleet with no orders, since its `display` outranked `hidden`. Only a screenshot showed it.
- "Planned to start at this place, 51 s ago" read as a fix of 51 s ago. It now says when the plan was written.

Reports, records and urgent messages [came later](records-at-base-camp.md).

## At 800 rovers

`console.mjs` passed with 800 rovers on 998 real processes, in 8 minutes on six shared cores. That is too long for CI, and `ROVERS=800 .ci/steps/live-page` plays it. The screenshots and a profile at a phone's width showed three faults:

- A rover with an alarm or a low battery was drawn in the order of its id, so it could lie under the others. It is now larger and on top. The first guess was that missing rovers had this fault too, but their test passed without the fix.
- "799 of 800" took two lines.
- The map asked for its own size once for each mark, which laid the page out again. Six zooms took 23 layouts and 0.34 s of CPU, and now take 6 and 0.27 s.

The page is 528 kB, takes the gateway 0.09 s, and is fetched every 3 s. It would compress to 54 kB. It is not compressed, since its length could then tell a rover's tally to someone who can put a message on it.

## Not tested

No test cuts the power under the history, which rests on SQLite's `synchronous = EXTRA`. The phone is Chromium's emulation of one, and no spreadsheet was run.
