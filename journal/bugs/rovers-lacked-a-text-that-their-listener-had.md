# Rovers lacked a text that their listener had

**Found by** `nor_does_one_that_dies_as_it_is_ordered`, when a longer proposal changed the draws.

**Seen.** One listener died, and two rovers beside it aborted a run that counted them.

**Cause.** They had heard 19 random sums of 12 pieces, which did not give them all. A listener asks for the retry only if it has heard under six sums more than there are pieces. At that margin one rover in 64 lacks the text, which is more than progress allows, and rovers that stand together lack it together.

**Fix.** It asks under eight more, where that is one in 256.

**Cost.** None that we could measure: no run of 20 with 800 rovers, nor of 64 with 160, used a retry before or after, with 5% down and a tenth of all frames lost.

**Test.** That one, unchanged.
