# The live page and the run reports said what was false

Found in Chromium by an independent test of the pages, by a model.

| It showed | Cause | Now |
|---|---|---|
| "4 of 69 relays were down" with 12 dead, and a list of them cut at 24 ids | Relays behind dead ones were called cut off | They are "down or cut off". A long list shows its length, and the row's tooltip has it all |
| An old run's fence, with advice | A report stood until a newer one came | It says that the last run brought no news |
| Unserved floor as one bar over rock | It joined a stretch's two ends | It tries tiles along the ground |
| A committed run as aborted, for good, also in `cluster` | No answer was read as an abort | "No answer". Rovers that were down are asked when they are back, and the summary is corrected |
| A run with no members as an ordinary result | | "Committed with no members" |
| Rovers that had voted as gathering | A station forgets its progress when it closes a run | The page remembers, and one that it never saw vote awaits the deadline |
| The last run's outcomes at the next run's places | One map served both views | Two do |
| Rover 7 for the name 7 | Its own rule for ids | The commands' rule, and names are compared in one Unicode form |
| "100 silent" and "its last whole run" with no run, the last run's frames as this one's, "from relay 104 to 104", and no greying under SIGSTOP | Fixed wording, and no timer | Each has its own words, and 5 s of silence greys it |
| A `map.svg` that was not XML | A name held U+FFFF | Such characters are replaced |

The browser test covers these but the heading of the frames and the one relay's stretch. `a_run_is_not_called_aborted_for_want_of_an_answer` and `a_name_puts_nothing_on_the_map_that_xml_cannot_hold` cover the rest.
The cost is more `outcome` lines in a history in which runs abort while rovers are down.

**Seen to fail.** Ten of these faults were later planted in the page's script, one at a time, and the browser test failed at the step for each. None was planted for the unserved floor. The test of the map's XML fails without its fix.
`a_run_is_not_called_aborted_…` failed without the new words, but passed when rovers were not asked on their return, since all are asked at the end. It now demands the correction before run 3, and fails.
