# A changing Wi-Fi address locked a relay out

**Found by** an independent test against real boards' habits. Some drivers draw an address at each boot under the maker's prefix, and Linux calls it permanent. The relay then said "bound to another machine" after every power cut, though its board, its card and its given serial agreed.

**Cause.** Any one kind of serial could veto all the others.

**Fix.** [The best kind decides](../what-names-a-machine.md). The same test's notes had a lead beside it: a start that could read no serial erased those in the binding. It now keeps them.

**Cost.** None.

**Tests.** `a_machine_is_told_by_what_no_image_carries` and `a_start_that_can_read_no_serial_forgets_none`.
