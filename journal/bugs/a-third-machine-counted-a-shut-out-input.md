# A third machine called an input counted that the first had taken out of reach

**Found by** an independent test of the ledger's fixes, by a model, as `third-machine-counts-a-shut-out-input`. Release 0.6.0 has it too.

**How it showed.** A rover was out of reach, was replaced, and went on to acknowledge a 5. Its replacement was replaced in turn. The third machine called the 5 `counted`, though no run had it.

**Cause.** Any firsthand receipt whose first run was in the row's term passed for the work of the term's owner.

**Fix.** On hardware that joined after the first epoch, the receipt must name that term, or be one that the owner could have issued while it recovered. Any other is `unknown`.

**Test.** `a_third_machine_does_not_call_counted_what_the_first_took_out_of_reach`, which fails without the fix.

**Cost.** If such hardware has neither its store nor its own entry, and a motion that was cut to fit has moved the row's term, some counted inputs are `unknown`.

## What stays open

A rover that is recovering names no term in its receipts. So if the first machine restarted out of reach, and took an input for the very run in which the second's term began, that receipt looks like the second's.
To call both `unknown` would give up the fate of inputs that any replacement takes in its first run. A receipt that named its hardware would cure it, and was not built.
The test is `known_issue_a_third_machine_tells_apart_two_that_were_recovering_at_once`.
