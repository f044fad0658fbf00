# Sound degrees were refused, and three small things were dropped in silence

**Found by** rewriting ten sample files in 445 ways that people save them, and by reading the code, both by a model.

**How it showed.** `37.501` under `lat` in a file with semicolons "may have a thousands separator". No variant was misread. The reading showed that of a feature's
`Role` and `role` the last won, that `Main` and `main` were two lines with a gap between them, and that a parked rover's moves were dropped.

**Cause.** The decimal mark was judged without regard to the column. The others each took one of two values and said nothing.

**Fix.** A mark in degrees proves itself. Two spellings that differ are refused, and dropped moves get a warning.

**Test.** `degrees_have_no_thousands`, `two_spellings_of_a_property_must_agree`, `a_ground_with_a_slip_or_unnamed_lines_is_refused` and `what_a_plan_cannot_keep_is_named`.

**Cost.** A file with two spellings that differ is refused, where it used to be read.
