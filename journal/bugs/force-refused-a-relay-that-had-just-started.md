# `fleet force` refused a relay that had just started

**Found by** season 301001001.

**How it showed.** After a flood the relays that were left were restarted. The command said that its relay had heard no fence, and asked for another, though each would have said the same.

**Cause.** It gives the vote to the relays of the last roll call, and a start has none.

**Fix.** It waits for up to two deadlines, which hold one whole run. A dry run does not wait, and says why it cannot tell.

**Test.** `a_vote_that_is_forced_via_a_relay_that_has_just_started_…`.
