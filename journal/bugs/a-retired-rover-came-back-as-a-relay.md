# A retired rover's id came back as a relay, and lost its tally

Found by an independent test of the operator's tools, by a model: retired-tally-lost-as-relay. `season_sum` fell from 507 to 7.

**Cause.** A roster forgets what a retired id was, so the check of roles skipped it. A relay has no row in the book.

**Fix.** `provision` looks the id's last role up in the history. If 0.3.0 retired it and the folders that would tell are gone, it may not be a relay.

**Test.** `a_retired_id_keeps_its_role`. It costs nothing.
