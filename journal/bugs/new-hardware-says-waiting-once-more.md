# New hardware said `waiting` of a lost input until a run after the first question

**Found by** the project's own test of a cluster whose rovers are replaced under load.

**How it showed.** A rover took 5 and 13, and was replaced before a run counted them. The new hardware was a member of ten runs. Asked then for the first time, it called both `waiting`.
Promise 3 has a station tell a lost input's fate once it has committed as a member, so `check` owed the sum both inputs, and failed the record.

**Cause.** Release 0.6.0 let replaced hardware [add its uncounted inputs](returning-hardware-dropped-its-inputs.md) whenever it came back. So new hardware could say `lost` only once a committed run had
[given those up](a-lost-input-came-back-with-its-hardware.md), and only a question made it ask for that. Adding one machine's ledger to the other's row also caused four more open bugs.

**The two cannot both be had.** Let new hardware commit a run as a member, and then fail for good. In one history a client asks it just before, and is told `lost`, as promise 3 requires. In another nobody asks.
The book and the earlier hardware are the same in both. The earlier hardware must not count the input in the first, so it cannot in the second.

| Option | Why not |
|---|---|
| Give the inputs up at the first question, as 0.6.0 did | This bug |
| Say `lost` at once, and give them up in the next entry | If that entry is never counted, an input is both `lost` and counted, and twice if it has no key |
| Keep them for a number of runs | The same bug for those runs |
| Let new hardware that hears of its own end vouch that it has told nobody | It must then say `waiting` again, and know what every earlier start and store has told. It does nothing if that hardware is off. All the adding of ledgers would stay, with its bugs |
| Keep nothing in the book, as 0.5.0 did | Hardware that was out of reach cannot tell which of its entries were heard, so its inputs are `unknown` |

**Fix.** The first run that counts other hardware settles the earlier one's inputs: they are `lost`, at either machine, with no question needed. Hardware that is back before that keeps them all, by an ordinary recovery.
Nothing is added to another machine's row any more. The book still notes the row whenever it changes hands, but only fates depend on the note, and no sum does. The fourth caveat of an entry is gone, and so is the flag that a question set.

**Tests.** `new_hardware_is_owed_runs_once_the_cluster_runs_it_in_its_epoch` has its load again. `either_machine_calls_an_uncounted_input_lost_at_the_first_question`, and the random histories of `a_machine_on_its_own_disk_tells_each_of_its_inputs_counted_or_lost`, fail without the fix.
Six tests that asked for a sound disk's input to count after the replacement had been counted now ask for `lost`, which the proof above forces.

**Cost.** Such an input counts only if its client sends it again, as `submit --wait` does. Release 0.6.0 counted it if nobody had asked. The rover raises an alarm, and `known_issue_hardware_that_is_back_after_its_replacement_was_counted_keeps_its_input` shows the loss. New hardware no longer sits out a run after the first question.
The store's format is 9, for one more number in the ledger, and the frames are version 16.

**What is left.** Without the note the fate is `unknown`. A motion that is cut for length drops the notes, since they must not stall a fleet. Hardware that was counted on the earlier one's store may have had any part of its inputs, and no row says which.
That is `known_issue_hardware_that_is_back_after_its_store_was_counted_elsewhere_tells_the_fate`.
