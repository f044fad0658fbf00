# An unread run that repeated an order had no result

**Found** as a known limit. If every rover missed the end of a run that committed, a later run works its result out. It gave up if the run had carried an order that was already on record. At the end of a season that run's inputs were then in no result.

**Cause.** Whether a repeat is taken depends on its record, and on the rows of absent rovers, which later runs write over. The rule gave up on all repeats.

**Fix.** The first unread step begins with exactly the records that its run had. So `admits_as_then` asks whether the rows that have changed could bear on this letter, and gives up only then.

**What stays.** A run with orders whose proposal lacked the receipts of the run before. Its `orders` rest on receipts that came at a time which nothing records.

**Tests.** `an_unread_run_that_repeated_an_order_has_a_result_also_at_the_end_of_a_season`, and `the_result_of_a_run_with_repeats_is_exact_or_is_not_told`, which compares with a rover that read the run. `known_issue_an_unread_run_with_orders_has_a_result_though_its_receipts_come_late` is the rest.
