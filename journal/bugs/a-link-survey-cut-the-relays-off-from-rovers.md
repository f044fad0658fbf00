# A link survey cut the relays off from rovers

**Problem.** With a `links.csv` of exactly the links that work both ways, 17% to all of the rovers aborted every run, with no warning. The attack on the hiding from outside met it.

**Cause.** A rover hears a relay at 1,500 m and is heard back at 250, so no survey of two-way links can list the longer paths, on which a run depends.
They went by distance only if no row of any relay was long. The rows between relays were, so the list was taken for complete.

**Fix.** For paths to rovers, only rows to rovers show that the list is complete.

We did not let those paths always go by distance: a list with `one_way` rows can state them, and one that it leaves out is then meant to be missing.

**Test.** `a_list_of_two_way_links_leaves_relays_their_longer_paths_to_rovers`.
