# One bad cell made a move drop every stated width

**Found by** an independent test from outside, by a model, as `move-drops-stated-widths`. With `200 m` in one cell of `width_m`, `fleet move` fenced the old ground's 100 m, and said nothing.

**Cause.** It read the file once for its widths, and on any error read it again with the old width.

**Fix.** The old width serves only for a file with no column of widths. Any other error names its cell.

**Test.** `a_width_that_cannot_be_read_is_refused`.

**Cost.** None. `--floor-width` still overrides a column.
