# Each file, saved in other ways

On 0.12.0 we rewrote 26 sample files in about 1,000 ways, as spreadsheets, editors and people do, and compared what each command then made of them.

| Command | Files |
|---|---|
| `simulate` | `scenario.toml`, and the tables of stations, ground, posts, inputs, faults and moves |
| `plan` | Rovers, a ground and a survey as CSV, GeoJSON and GPX; areas and keep-outs as CSV and GeoJSON; links as CSV and an edge list; soundings |
| `check` | The summary, the history and the events |

No file of `simulate` or `plan` was misread. Each variant gave the same output, or an error with its file and cause, or had lost data on purpose. A soundings file with a heading and no row passes for none, with no warning.
The one bug was [`check` passing emptied events](bugs/check-passed-an-emptied-record.md). The gateway's files of secrets were not rewritten.
