# Hardware that came back voided corrections as if a season had closed

**Found by** an independent test of the operator's tools, by a model, as `returning-hardware-voids-corrections`, in 0.6.0.

**How it showed.** A rover with 100 acknowledged corrections of 1 and 60, and was replaced. The replacement was corrected by 60, and taken back. Both corrections were `lost`, with an alarm about a closed tally.

**Cause.** The returning hardware added its corrections to the other's tally, where they no longer fitted together.

**Fix.** Nothing is added to the other's tally any more. Both are `lost` by [the rule for replaced hardware](new-hardware-says-waiting-once-more.md), and the alarm names that cause. The finder expected the 1 to count, which that entry shows to be unsafe.

**Test.** `the_seasons_add_up_to_the_inputs_of_both_machines_when_a_replacement_is_taken_back` plays such corrections, and `a_rover_whose_replacement_was_counted_has_its_uncounted_input_sent_again` reads the alarm.

**Cost.** The client must send the 1 again.
