# `check` passed a record whose events were gone

**Found by** [saving each file in other ways](../files-saved-in-other-ways.md).

**How it showed.** With `events.jsonl` emptied, `check` said that all three promises held. An early outcome or a false fate shows only there.

**Cause.** A history may be judged with no such file, and the judge took no events for that. It failed a file that had lost all but one line.

**Fix.** Only a missing file stands for a history alone.

**Test.** `nor_can_one_whose_file_of_events_has_been_emptied`, which failed before.

**Cost.** None.
