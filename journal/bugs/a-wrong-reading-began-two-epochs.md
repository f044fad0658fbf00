# A station could not return from two epochs, or from one whose new field had an input

Found by an independent test of [the return](a-wrong-reading-ended-an-epoch.md), by a model.

**How it showed.** A station was off while the fleet began one epoch, and held another that says `--has-committed` of it. One reading past both first runs began both. With the right clock the station stayed in the second,
silent until its first run, and kept the keys of the epoch that it had stopped in. A rover that began one epoch too soon, and took an input to a field that the epoch adds, stayed there too.

**Cause.** A station remembered only the earliest epoch that it might return to, and the fleet was in neither that nor the last. And it took an input that no earlier epoch can hold, on the word of one reading.

**Fix.** Until its clock is proven a station does nothing that it cannot take back. It keeps every epoch that it has left, and returns to the one that the right reading falls in. Each calendar tells only when its own
epoch begins and ends, so it asks them one after another. An input to a field that any of them lacks is refused with `no-time-lock`, which the clients send again. A repeat still gets its first answer.

**Options that lost.** We asked again whether an epoch should begin on an unproven clock at all. The quickest proof is the fleet's own motion, and only the new epoch's keys open that. Without it, every station that was off
across a change of epoch would miss two more runs. To take the input and set it aside needs a second ledger, with its own fates, backups and own entry, so it risks a lost input to spare a refusal.

**Tests.** `a_rover_that_began_two_epochs_too_soon_returns_to_the_first`, `a_rover_returns_to_the_middle_one_of_three_calendars_and_erases_the_first` and
`an_input_to_a_new_field_waits_for_the_clock_s_proof_and_does_not_bar_the_return`, each seen to fail without the fix. `a_rover_that_slept_through_a_change_of_epoch_takes_inputs_to_a_new_field_after_one_run` bounds the cost.
Three tests hold a rover that has such an input to keeping it. They now hide the earlier epoch while it takes the input, which leaves its folder as 0.5.0 would.

**A second fault.** One of those three then hung now and then. A return that had failed in a run barred any other in that run, also the step back within the epoch that had begun by then, which cost one more run.
It now bars another only until the next deadline, and the test waits for the rover to attach, so that it always meets the fault.

**Cost.** A rover that was off across an epoch that adds a field refuses inputs to that field until it has heard one run, or has been on through two starts of a run. Its other fields take inputs at once.
