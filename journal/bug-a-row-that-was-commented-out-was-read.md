# A row that was commented out was read as data

**Found by** an independent test of the clients and the tools, by a model.

**How it showed.** `# R7,280.5,20.5` became a rover called `# R7`. In a survey, `#22,…` became relay 22's place, and in `links.csv`, `#3,0` stayed a link. Nothing warned of it.

**Cause.** A line was a comment only if it had one cell, since `#7` may be a station's name or id.

**Fix.** A line that starts with `#` and a space, or with `##`, is a comment. One such as `#7,…` is a row if all rows start so. Among others it could be either, so it is an error.
To skip them all would have dropped rovers that are really called `#7`.

That first fix skipped comments in silence. A test of it, by a model, then lost sound rows whose first column was `notes`, with `# of samples` or a spreadsheet's `########` in it.
No reader can tell those from rows that were struck out, so each skipped line that has several cells now gets a warning.

**Test.** `a_row_that_is_commented_out_is_skipped_or_refused`.

**Cost.** A table whose first column mixes `#7` with other names or ids is refused until another column is put first.
