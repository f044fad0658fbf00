# On apertures, a rover with a stale fix jams its neighbours

The manual has long said that such a rover can get its neighbours excluded. A model measured it for 0.5.0, and it is worse than that. **It is open.**

One rover in the middle of a canyon of 60 planned by a fix that was so far behind it, in one run on each of 8 meshes:

| Error | 0 to 100 m | 200 m | 300 m | 500 m | 900 m |
|---|---|---|---|---|---|
| Runs that counted all the others | All | 7 | 0 | 1 | 8 |
| Runs that nobody committed | 0 | 0 | 7 | 2 | 0 |

**Cause.** A rover within 350 m of an open aperture covers up to its edge. If it is in truth inside, it jams every listener there, and so every link across that stretch.

**Why it stays.** The jammed hear nothing, so only the rover can stop it. All that it has besides its fix is what it hears, and it already raises an alarm when that is too little. But a rover that is
alone, or has poor links, hears just as little. If it then fell silent, posts would hear where the mesh is thin, which is what covers are there to hide, and anyone with a jammer could strip the covers from a place.
On a fence the relays answer a roll call whatever the rovers do, so there the gate shuts. A driver must give no fix once its receiver has lost it.

**Test.** `known_issue_a_fix_that_is_300_m_off_costs_the_others_nothing` is expected to fail, beside its control at 100 m.
