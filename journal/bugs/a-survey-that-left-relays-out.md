# A survey that left relays out passed for a whole one

A fence of 41 relays was laid by the manual, and one waypoint was left out of its survey. `plan --built` warned on stderr, but its "Crew" line
said "No relay has to be moved or added", and `provision` took the folder without a word. A relay that is not where the fleet believes can let posts hear rovers.
After a whole survey, the report still told the crew to walk and survey the fence.

The cause of both: a folder kept only whether `--built` had made it.

| Option | Verdict |
|---|---|
| Refuse a survey that leaves a relay out | No. A long fence takes days to survey, and a second survey lists only what was moved |
| Name the relays that this file leaves out | No. The second day's report would ask for the first day's relays |
| Keep in `plan.json` the relays that no survey has listed at their present places | Chosen, as `crew.unsurveyed` |

Each survey takes relays off that list, and a plan that moves or adds one puts it on. `provision` warns until it is empty. An older folder has no list, and counts as wholly surveyed if `--built` made it.
`tests/provision.rs` surveys a fence in two days. `fleet move --built` does not use the list.
