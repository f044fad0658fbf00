# `plan --built` moved relays to their rounded degrees

**Found by** reading the code, by a model.

**How it showed.** A spreadsheet that shows four decimals saves the crew's sheet so. Every relay then moved by up to 7 m, and a correction of 2 m to its metres was dropped. A relay that is not where the rovers think lets posts hear them.

**Cause.** The two positions of a row were compared to their last digits, and then the degrees were always taken.

**Fix.** Of two that agree on the scenario's plane, the finer is taken. Metres that are still the planned ones give way to degrees that are more than their rounding, since those are a correction. Posts and stations are read by the same rule.

**Test.** `degrees_that_a_spreadsheet_has_rounded_move_no_relay`, which was written first and failed. The fix costs nothing.
