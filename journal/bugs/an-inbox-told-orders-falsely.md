# An inbox told orders falsely

**Found by** independent tests of the core, of the guards on access, and of the clients and connectors.

**How it showed.** After a first reading of run 500 in the place of 4, the inbox called an order expired, with an age of 499, and a new order was refused for good as too late. An event called an order current while the radio's link was frozen. On a full disk, the inbox and the events stopped at the last saved run, though the station knew of a later order. Hindi and Thai orders were printed as escapes.

**Cause.** The inbox took "the radio has answered" for "the time is right", and the events did not even ask the radio. Both looked for runs only in the store. The text was printed with Rust's debugging format.

**Fix.** While a step of the clock is unproven, orders are `stale`, and are aged by the last run that is sure. An order that only such a step makes late gets `no-time-lock`, which may be tried again. An event with an order asks the radio first. The inbox and the events include the outcomes that wait for the disk. One function prints users' text, and escapes only controls and the marks that reorder a line. `result`, which printed those raw, uses it too.

**What failed.** The first attempt put unsaved outcomes in the pages of `/v1/runs`, and marked the latest run `stale`. Clients take a page for what a restart keeps, and that mark for a radio that does not answer, so two tests rightly failed.

**Tests.** `a_wrong_clock_neither_ages_an_order_nor_calls_one_too_late`, `an_inbox_has_the_orders_that_wait_for_a_full_disk` and `a_text_keeps_its_marks_and_loses_its_controls`.

**Cost.** A rover that wakes from a long sleep says `stale` until it has heard a run.
