# An announcement that superseded another did not leave its rover

Found by an independent test of epochs, by a model: superseding-announcement-starved.

**How it showed.** A new season was announced by mistake, and taken back in time at a rover. Eight runs later 1 of 66 stations had the news, so the fleet began the season, and every tally was cleared.

**Cause.** A rover asked urgently for its cell's parcels only while the roll call said that the relays had no announcement. That bit does not say which one they have. So the new announcement
ranked with the other rovers' confirmations of the old one, and lost to every higher id, one in each run.

**Fix.** The courier keeps the serial of the latest announcement that it has heard from a relay. A rover's own is urgent until it is that one. No frame has changed.

**Test.** `an_announcement_that_supersedes_another_leaves_its_rover_before_the_others_have_confirmed`, seen to fail on 0.5.0.

**Cost.** A rover that restarts with an announcement waiting asks urgently for one run, until it hears that the relays have it.
