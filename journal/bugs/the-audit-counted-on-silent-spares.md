# The audit counted on spares that could not be at work

**Found by** an independent test of the radio, by a model, as `audit-counts-on-silent-spares`. A listener lost power, and its spares were moved, deaf or cut off. `audit` passed two meshes that one post told apart in every real run.

**Cause.** The audit gated only the relays that take turns by their fixes, and ignored cuts and links. That is the safe side for a rover, which could only fall silent. A spare that falls silent bares ground.

**Fix.** A spare is gated by its fix as a relay is. It rests after a roll call at which a cut parts it from its relay. With listed links, it rests for a run as often as it would lose all of its relay's answers to some roll call.

**Test.** `a_spare_that_is_moved_deaf_or_cut_off_is_not_on_the_air`, with two sound spares as controls.

**Cost.** Nothing. A real spare that hears only other relays still covers, so the audit errs toward a leak there.
