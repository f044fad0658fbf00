# On `802.15.4`, one relay that was down left rovers with no cell

**Found by** the project's [fault test of 96 rovers](../the-fleet-of-96-on-one-machine.md), which counted 98.8% of members.

**Cause.** A cover ends up to a step of power short of its listener, and a step of 4 dB is a quarter of the range. The rows of `sides` were spaced for steps of 1 dB, so nearly a quarter of the floor hung on one relay.
Reinforcing added a relay only where much hung on the same one, and gave up with the fence still frail.

**Fix.** If the steps are 2 dB or more and the usual rows do not make a sturdy fence, `plan` tries closer ones, with guards further out. We laid 3.6 km of straight floor for `802.15.4`, and judged 3,000 places:

| Fence | Relays | Colours | Floor that hangs on one relay | Served with 5% down |
|---|---|---|---|---|
| The usual rows | 68 | 4 | 23% | 96.0% |
| The same, reinforced wherever anything hangs on one relay | 95 | 6 | 0.1% | 99.6% |
| Rows 0.82 ranges apart, guards 0.6 out | 79 | 5 | 0.4% | 99.4% |
| Rows 0.77 apart, guards 0.44 out | 83 | 5 | 2.8% | 99.7% |
| **Rows 0.77 apart, guards 0.6 out** | 84 | 5 | 0 | 99.8% |

We tried 16 such pairs, on this floor and a winding one. Steps of other sizes were not tuned for.

**A wrong turn.** At first any radio could get the closer rows. A short fence has frail ends, so most small fleets then got a quarter more relays, which they did not need.

**Test.** `on_802_15_4_a_rover_has_a_cell_with_any_one_relay_down`, which was an expected failure before. The fault test then counted every member, with spares.

**Cost.** A quarter more relays on such radios, and 2% more air on this floor. A fence that stands is not changed until it is laid again.
