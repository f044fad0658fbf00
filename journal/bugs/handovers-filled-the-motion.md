# A fleet stopped for good at its 38th replacement

**Found by** an independent test of stress over a long season. Twelve rovers on a fence were replaced two at a time, with no fault. From about the 34th replacement new hardware stayed excluded, and from the 38th every run aborted with `motion-too-long`. With run numbers from GPS time, the trouble began by the 20th.

**Cause.** The book kept its last 64 handovers, of 8 to 16 bytes each, and every motion carried them. A motion of 12 rovers has room for 224 bytes, and may have 448. The drafter first left the state out, so that new hardware could not open the motion, and then gave up. Only a motion can shorten the book, so nothing could end that. The adopted runs, of which a book lists 32, had the same fault.

## The fix

- Handovers have a budget in bytes: an eighth of the motion's room, which the spread has time for, and at least 160. The newest stay.
- A book is cut to that as it is loaded. So one that 0.10.0 left is short enough to hand to the relays, and a fleet that had stopped runs again.
- If a motion still does not fit, the drafter forgets the older half of both lists, as often as it takes, before it leaves the state out. It never forgets the run that the motion follows, since that entry tells one epoch's run from another's of the same number.

So no list that grows with a fleet's history can keep a motion from the air.

| Option | Verdict |
|---|---|
| Give 64 handovers room in the class | Not built. It adds 1 kB to a motion of 224 bytes, and changes the length of every released fleet's run |
| Forget handovers only when a motion is too long | Not enough. Each replacement is an epoch, in whose first run the whole book must fit the parcels |
| A least budget of 64 bytes | The first version. An independent test of the fix showed an input left `unknown` after only four further replacements, and a resend that counted twice once its handover was forgotten. `finds/guards` has both. A resend now rests on its date, and on no handover |
| Write a row's run of 0 in fewer bits | We took it for a second cause under GPS time. A test showed 1,289 bytes against 1,286 for 200 rovers, since a column names its commonest value once |

**Cost.** No air time and no format. A fleet of 12 keeps 10 to 20 handovers, and one of 800 from 42 to 64. Hardware that returns after more replacements than that says `unknown` of its dropped inputs where it said `lost`. They stay listed.

**Tests.** `the_fullest_lists_keep_no_rover_out_in_any_class` and `a_book_that_was_saved_with_too_many_handovers_is_short_enough_to_hand_in`, in `crates/core/src/book/tests_of_sealing.rs`. Both failed before the fix.
