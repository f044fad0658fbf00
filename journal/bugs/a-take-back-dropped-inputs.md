# Taking an epoch back dropped the inputs to its fields, and the tallies of its rovers

Listed as a cost of [the history of epochs](a-take-back-forgot-the-epoch.md), and read in the code by a model.

**How it showed.** An epoch added an algorithm, a rover took 70 for its field, and the epoch was taken back. When the algorithm was added again, the field held 0.
An epoch added a rover, runs counted 1,000 for it, and the epoch was taken back. `season_sum` fell from 1,255 to 255.

**Cause.** A store and a book were cut to the fields and the ids of the epoch in force, and the replacement had only those of its scenario.

**Fix.** `provision` keeps every field of an epoch that it takes back, with no algorithm to read it. The book keeps the row of any id that was ever counted, as it does a retired rover's.
That needs nothing from `provision`, so it holds for a take-back that no history shows.

Release 0.2.0 did leave a trace of a take-back: a note of the latest successor, with no list of their calendars beside it. Such a folder now counts as one whose successors are unknown.
If 0.3.0 has since made an epoch directly after the same folder, that trace is gone.

**Options that lost.** To pad the roster with retired rows changes the class, and so the length of a run, even if the epoch never left the desk. To fold the rows into one sum loses
the tally of a rover that the replacement adds again. To shelve a field in each store alone would lose it with a disk.

**Tests.** `an_input_to_a_field_that_only_a_taken_back_epoch_had_is_kept`, `the_tally_of_a_rover_that_only_a_taken_back_epoch_had_is_kept` and
`an_epoch_that_0_2_0_made_and_took_back_gives_up_its_number_and_its_keys`. Each was seen to fail first. The last one's folder is that of 0.3.0 with its notes as 0.2.0 wrote them.

**Cost.** A kept field takes room in every run for good, and one of the 16 places. No later algorithm can use its name for another kind or width. `provision` must know the algorithm that is taken back.
After any take-back a motion is a byte longer, and a row longer for each such rover. The announcement has layout 4, which is a byte longer.
What a replacement of 0.4.0 drops is still dropped.
