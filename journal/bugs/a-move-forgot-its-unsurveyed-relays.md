# Poor surveys passed, and a move forgot which relays had none

**Found by** an independent review of the journal, by a model. A relay that is not where the fleet believes can let posts hear rovers.

**`fleet move --built`** said "No relay has to be moved or added" of a survey that left new relays out. Its warning named every relay that this one file lacked, surveyed or not, so a crew learned to ignore it. The cause was that only `plan` kept [the list of unsurveyed relays](a-survey-that-left-relays-out.md).
Each epoch's copy of its scenario now keeps that list too. A move adds its new relays, a survey takes its own off, and the crew's steps name the rest. A move also names the relays that it retires. A fleet from an earlier release has no list, so its crew is asked once for all of them.

**A receiver's notes** were missed under headings such as `Error (m)`, `sdn(m)`, `GDOP` and `numSV`. A poor fix was known only as a whole cell, so `GPS 2D` and `no GPS signal` passed. And any word that ended in `r` or `ce` made the number after it a confidence. All of those are now read.
An independent test then found that `Network RTK` was refused for its first word, and that codes such as `V` passed in columns that had been warned of before. Both are mended.
A list of words is never whole: `plan` still warns of each column that it has not read, and a file that hides its error passes.

**Tests.** `surveys_add_up_and_the_crew_is_asked_for_each_relay_that_none_has_listed`, and 21 more rows in `a_receiver_s_doubt_is_read_under_its_own_headings_and_units`.

**Cost.** None.
