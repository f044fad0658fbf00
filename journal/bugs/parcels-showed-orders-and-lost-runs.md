# Where powers add, posts heard who sent an order, and that a run was lost

**Found by** [the first audit of that channel](../hiding-where-powers-add.md), and raised again by an independent review, by a model.

**Cause.** No cover hides a rover there. A listener granted its parcels to the seat that wanted them most, so the sender of an order was the one that spoke. After a lost run the grants moved to the rovers that had the book.

**Fix.** On a fence with no callers, each seat has its own turns in the parcels, and sends filler in those that it does not need. Who speaks then follows from the seats alone. A rover with an announcement no longer seeks a second seat there, which showed too.

| Option | Verdict |
|---|---|
| Grant the parcels to a rover at random if none wants them | Not built. A rover that sends an order in every run would still be granted in every run |
| Let the other seats send noise | Not built. They would jam the one that has the grant |
| Share the old block among the seats | Not built. An order must arrive whole in one run, and in a camp it would not |
| Give each seat as many turns as a grant had | Chosen |

**Cost.** 800 rovers on that channel take 1.41 s of air for 0.62, and a rover takes 0.094 J a run for 0.050. A class for camps of 40 takes 1.7 s. Other fences are unchanged, but for the plain rule with k = 0, which has no callers either.
A class whose period is too short for the longer run keeps the grant and its leak, since another period would renumber a fleet's runs.

**What it broke.** An independent test of this fix found that no station of an upgraded fleet on that channel would start. The longer block counted toward the distance that an invited rover may drive, which its fence was not laid for, and it shrank the cells of new fences on slow radios. That distance only keeps a rover under covers, so shared parcels no longer count. `shared_parcels_ask_no_more_of_a_fence_that_was_laid_before_them` tests that.

**Test.** `nor_who_sends_an_order_nor_that_rovers_hand_over_the_book` has a post at every rover, and compares the taps slot by slot.
