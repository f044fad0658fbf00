# A station that a wrong reading took through two epochs does not return to the first

Found by an independent test of [the return](bug-a-wrong-reading-ended-an-epoch.md), by a model. It is open, and no fix has been tried.

**How it shows.** A station was off while the fleet began one epoch, and holds another that says `--has-committed` of it. One reading past both first runs begins both. With the right clock the station stays in the second,
and is silent until its first run. It keeps the keys of the epoch that it stopped in for as long. No input is lost.

**Cause.** A station remembers only the earliest epoch that it may return to. It tries its radio on that one and on the one in force, and the fleet is in neither. A fix needs it to try each one between.

**Test.** `known_issue_a_rover_that_began_two_epochs_too_soon_returns_to_the_first`.
