# `check` failed a sound record that spans an epoch with another length of run

**Found by** reading the code, by a model, and then shown with `cluster --keep-running` and an epoch over the air that changes the radio.

**Cause.** A record had one deadline, in its summary. Every outcome of the new epoch was late or early by it.

**Fix.** `cluster` records a `retimed` event when the channel takes up another timing, and the judge holds each run to its own deadline. The event is the channel's word, so a fleet that is late all together still fails.
The channel changes over at a deadline, and cannot say whether the run that has just ended was of the old epoch or the new. For that one run the first outcome decides, and all others must agree.

**Wrong guesses.** I first changed `save_ms` in the test, which alters no count of slots. And my first fix still failed a shorter run: the clock goes from the old last block to the new deadline, which is a lower slot, so outcomes looked early.

**Test.** `a_record_that_spans_epochs_with_other_lengths_of_run_passes`, on processes, and `each_run_is_held_to_the_deadline_of_its_own_epoch`, with its controls. Both fail if the event is ignored.

**Cost.** An older `check` cannot read a record that has the event.
