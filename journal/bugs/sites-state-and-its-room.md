# `sites` outgrew the room for its state, in a fleet and in `check`

Found at 89fbf0b by a model that did not write the code, in independent tests of the algorithms and of the judge.

| Case | Seen | Cause | Fix |
|---|---|---|---|
| `sites-state-outgrows-its-room` | Six rovers with ids from 132 asked for sites from 20,001, and every run aborted | A holder's id was sized by the number of rovers, but ids run over the relays too | It is sized by the largest roster |
| `check-fails-every-held-site` | `check` failed any record in which a site was held | It gave states the room of a fleet with no rovers, and took the failed step's `null` for the answer | It gives the most room. A step that outgrew the real room left no result to check |

Tests: `the_state_of_sites_fits_whatever_ids_the_rovers_have` and `a_site_that_is_held_is_no_breach`. A fleet with `sites` gets a byte more in each motion's room for each rover, or two if it has under 128, from its next epoch on.

**Cost.** The larger room for `sites` in each motion, which takes air. Other fleets pay nothing.
