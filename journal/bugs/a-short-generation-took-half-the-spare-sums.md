# A short generation took half the spare sums

**Found by** an independent test of base camp.

**Seen.** With 1.2 km of a 3 km fence flooded, a third of the runs brought base camp no report, though each committed.

**Two wrong guesses.** The window had no retry, but a fence so short has none for the census either. It was launched only once, but a second launch changed nothing.

**Cause.** On the detour one relay spoke for base camp's whole shore. With nothing new to send, it picked one of the text's generations by an even lot. They had 32 and 6 pieces, so the first got about 35 of its 71 frames, which often did not solve it.

**Fix.** It picks by the generations' sizes. The census of 800 now has two generations too, so that gains as well.

**Test.** `a_short_last_generation_gets_only_its_share_of_the_spare_sums`.
