# `provision` signed a statistic of `priority` that every station refused

Found by an independent test of the operator's tools, by a model: algorithm-on-priority. All 24 stations said that the epoch lacked a field, so any retirement in it was not made either.

**Cause.** A statistic makes its field optional, which stores hold in another way. Stations compared fields, and `provision` only the algorithms' names.

**Fix.** The roster lists the fields that were plain before an algorithm came to share them, and they stay so. No stored value is converted, and a priority of 127 stays one. `provision` then
checks the fields with the function that stations use, and refuses one that is narrowed.

**Test.** `a_statistic_of_the_priority_is_added_and_keeps_every_priority`.

**Cost.** Such a statistic counts a priority that was never set as 0. In a fleet that had it from the start, that rover is left out.
