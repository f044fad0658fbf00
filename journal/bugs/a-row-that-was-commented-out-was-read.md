# A row that was commented out was read as data

**Found by** an independent test of the clients and the tools, by a model.

**How it showed.** `# R7,280.5,20.5` became a rover called `# R7`. In a survey, `#22,…` became relay 22's place, and in `links.csv`, `#3,0` stayed a link. Nothing warned of it.

**Cause.** A line was a comment only if it had one cell, since `#7` may be a station's name or id.

**Fix.** A line that starts with `#` and a space, or with `##`, is a comment. One such as `#7,…` is a row if all rows start so. Among others it could be either, so it is an error.
To skip them all would have dropped rovers that are really called `#7`.

That first fix skipped comments in silence. A test of it, by a model, then lost sound rows whose first column was `notes`, with `# of samples` or a spreadsheet's `########` in it.
A warning for each skipped line (9f6cbdc) did not bring them back, and it also refused names such as `Base`, `#1` and `#2`. Release 0.6.0 read all of these rightly.
Now a `#` is the cell's own if it is quoted, or in a column that is not read, or before a number in a column that has no plain numbers. Such a row is read, with a warning in case it was struck out.

**Tests.** `a_row_that_is_commented_out_is_skipped_or_refused` and `a_sound_row_that_starts_with_a_hash_is_read`.

**Cost.** A first column that mixes `#7` with `6`, or `#R7` with `R6`, is refused until those cells are quoted. In a table whose first column is not read, a row cannot be struck out with `#`.
