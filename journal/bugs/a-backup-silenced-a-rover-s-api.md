# A backup at base camp silenced a rover's API

**Found by** an independent test of base camp. After a backup, a rover under load gave no answer for 10 s.

**Cause.** A rover keeps up to 16,384 delivered records until a backup has them, and then lets go of all but 1,024 at once. It removed both files of each on the API's thread. So did a start that found such files.

**Fix.** A thread of its own removes them, in order, after the progress that names the first kept record has been written. A start that finds some left passes over them, and has them removed in the same way.

**Cost.** One more thread while it erases.

**Test.** `neither_a_note_nor_a_start_waits_for_forgotten_records_to_be_erased`. The 10 s were not measured again.
