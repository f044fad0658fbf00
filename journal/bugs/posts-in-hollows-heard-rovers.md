# Posts in hollows heard rovers, on ground that was known to be rough

**Found by** the audit, and raised again by an independent review, by a model. Under shadowing of 0.15 that belongs to places, posts that had mapped the terrain scored 85 to 93%.

**Cause.** A hollow makes a post deafer to every cover. [A wider margin cures that](../margins-against-hollows.md), but `plan` laid the same fence whatever the scenario said of its ground, and `provision` only warned.

**Fix.** The margin follows from the shadowing: 2.4 dB, and 2.6 deviations. `plan` lays for that with no option, and `provision` refuses less. Any kind of shadowing counts, since real ground has hollows whatever the stand-in draws.
Soundings count too, by the deviation of their paths from the survey. Under 1 dB of that is taken for unlike radios. A fence is refused only for 85% of what they show, or each new sounding would ask for another quarter of a dB.

These are the trials that gave the line. Each is four pairs of 800 rovers, 4,880 runs in all, with k = 3:

    quiet-mesh audit pairs --pairs 4 --train 10 --test 600 --seed 9340 --population strays --posts slivers --with failing=entries --shadows places --shadowing S --deaf-posts DB --colours N

| Shadowing | Margin, dB | Muffle, dB | Colours | Relays on one ground | Runs that bare a rover |
|---|---|---|---|---|---|
| 0.05 | 3.25 | 3.5 | 11 | 275 | 0.08% |
| 0.1 | 5.5 | 5.75 | 11 | 299 | None |
| 0.15 | 8 | 8.25 | 11 | 392 | 0.04% |
| **0.15** | **8** | **8.25** | **13** | **358** | **None** |
| 0.15 | 5 | 8.25 | 11 | 310 | 0.41% |
| 0.15 | 6.5 | 9.25 | 13 | 330 | None |

The last two rows took a patch that sets the muffle apart from the margin. The last is cheaper, but it rests on covers that the rule does not insist on, and the row above shows what becomes of those.

**What failed.** A margin in proportion to the shadowing left 0.05 to the default fence, which the first row rules out. Adding relays to a fence for flat ground took 440, since its cells of one colour stand too close. So the colours grow with the margin, and a fence whose colours change is laid anew.

**Cost.** Relays and air time, which [the manual](../../docs/planning.md#rough-ground) lists. Both grow steeply beyond 0.15. Releases up to 0.11.0 refuse a fence whose margin is over 10 dB.

**Tests.** `posts_in_hollows_hear_rovers_only_through_a_fence_for_flat_ground`, and `tests/tools/flaws.rs`.
