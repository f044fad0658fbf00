# A survey passed with a fix of "45 m (95%)"

**Found by** an independent test of the planner, by a model, as `poor-survey-passes`. That relay counted as surveyed to 5 m.

**Cause.** The reader took the text from a cell's first digit to its last for one number, and took a cell that did not parse for 0.

**Fix.** It judges each number in the cell, with the unit that follows it. A confidence, as in `95%` or `CEP95`, is left out.

**Test.** Four more rows of `a_receiver_s_doubt_is_read_under_its_own_headings_and_units`. It failed before the fix.

**Cost.** None.
