# A large shift erased an unread result

**Found by** the author of [the first fix](a-committed-run-had-no-result.md), who left it open.

**Seen.** All 400 rovers of a shift missed the end of a run, and the other 400 came next. That run never had a result.

**Cause.** Its `season_sum` needs the rows of the absent rovers, and the next run wrote over those. A proposal has no room for 400 copies, and leaving rovers out for them had cost members at every change of shifts.

**Fix.** Those rows are the next shift's own, so its rovers have them in their snapshots. With no room, the step keeps only a sum of the hashes of the rows' names. A rover takes the rows from its snapshot, and tells the result if their names give that sum. The others learn it as any missed result.
That result is worked out on a copy of the snapshot, so rovers that can tell it and those that cannot are left with the same states.

**Cost.** No air, and no rover is left out for it. The firmware does not work such a result out, and learns it from the others.

**Left.** A run that repeated an order, or whose receipts have changed since, still has no result. Whether it carried an order depends on when each rover was last heard, which later runs write over. A result with the wrong `orders` would be worse than none.

**Tests.** `another_large_shift_gets_the_result_that_the_first_has_missed`, `a_rover_whose_snapshot_lacks_a_row_of_that_shift_tells_no_result`, and `known_issue_an_unread_run_that_repeated_an_order_has_a_result`.
