# Detours round a flood

**Problem.** A flood of 1.5 km takes the listeners and spares the guards. In 17 such runs of 80, rovers that were invited were not counted, and 3 aborted. Only 2 of those fences were parted.

**Wrong guess.** [The carrier's entry](the-thin-carrier.md) blamed stations that disagree on who is down. But rows nearly always crossed, and the motion did not. A spread needs about a sixth of all slots at every hop,
and a turn went to whichever guard stood as far along the fence, whether or not it reached both shores.

**Choice.** Each frame of the naming lists the 24 nearest stations that are down, for 2 ms. A station is listed once two verdicts miss it, since one in a hundred misses a live one.
Those near a gap then each play the same flow of pieces over their live links, and keep the turns that it gives them. In the runs that we looked at, their lists agreed.

| Flow | Runs that lose rovers | Abort |
|---|---|---|
| Turns go to the nearest | 17 of 80 | 3 |
| Backpressure, at `ab253450`. It gave a bridge 6 to 9 turns of 64 | 5 of 80 | 1 |
| The oldest piece first | 13 of 80, nearly all at the centre | 8 |
| **The same, with speakers far apart** | 2 of 200, one of them parted | 0 |

The first row's fence has 12 colours, and the others' 10, with more guards. The third failed inward: stations on both sides of the root shared a slot, which is harmless outward and deafens the root when played backward.
A listener with no speaker near it also gets two turns, since a test lost 20 rovers without that.

In a model that counts pieces, over 283 floods, 26 pieces cross in 128 slots at the median and 173 at the 97th percentile. With no turns taken over they need 432.
Shores from 0.8 to 2.2 reaches, and the best of five cycles, changed the median by under 10%. Speakers 1.2 reaches apart gained 10% outward, and doubled the time inward at the 90th percentile.

**Not built.** One list for the whole fence must cross the gap twice before it can help, and every relay would lay all waves in every run.

**Since then,** [short fences showed](bugs/a-detour-deafened-the-root.md) that a detour must be needed, and must leave slots for the way in.

**Limits.** A flood after the naming has no detour in that run: `known_issue_nor_does_a_flood_in_mid_run`. Laying them again at the muster would come after the spread. And about five cells on the shores shut for want of covers, which no route mends.
