# A repeated move gave every relay a new place, or freed none

**Found by** independent tests, by models, of a survey's work by the manual and of the hiding, as `repeated-move-uproots-every-relay` and `repeated-move-frees-no-relay`.
In one, the repeat that `fleet move` asks for moved all 52 relays by a median of 2.2 km, from 70 minutes later. Every run then aborted while they stood where they stood. In the other, the repeat retired nothing.
A test of the operator's tools found that a move on `apertures` dropped the old ground at once, which silenced every rover.

**Cause.** `fleet move` used the planner's way of changing a fence, which takes relays to be where the plan puts them. That dropped the relays between a camp and the new floor, found the rest in pieces, and preferred a whole new fence.
It also left alone any fence that met its aim, however many relays it had to spare. The stand-in hid the first fault, since it carries relays to an epoch's places at once.

**Fix.** A move has two steps of its own, and neither gives a relay another place. The first only adds relays. The repeat only retires them, and keeps as guards those that join the pieces of the floor.
Each step is played on the real protocol first, without the relays that are down or in their crates. The rovers of that trial are spread evenly over the floor, since a fence must not follow from where the real ones are.
A repeat that comes before the new relays are up changes nothing, and says why. `plan --out` tries its fence in the same way. On `apertures` the old ground now stays until the repeat.

**Tests.** `tests/epochs/moves.rs` takes a fleet of processes through whole moves, with a camp and without. Every rover must be counted in every run, and no relay's place may change.

**Cost.** A few simulated runs for each move. A move needs spare relays for the new floor, since it no longer takes any from the old.

**What failed.** At first a repeat was any move whose lines the ground had already. But two lines that meet are read back as one, so a move to the next stretch could never be repeated. The epoch's scenario now notes the unfinished move.

An independent test of this fix, by a model, found three more faults, each of which now has a test in that file:

- A `move` that was killed while it waited, and run again, counted as the repeat. A repeat now waits until the last change has begun, and until 98% of the new floor is served.
- The repeat stranded rovers that were parked on the old floor. It now names them, and refuses if a quorum needs them.
- For a fleet on an area, a move with no width fitted the floor to the rovers, so the fence showed where they stood. It now asks for a width.

The test of the parked rovers showed a fourth. A short new floor could just miss its aim without the old relays, and the repeat then freed none. It now holds that floor to the aim that it was laid for.
