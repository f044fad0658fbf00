# Exchanging the reports

**Problem.** The window for 128 bytes took 4.5 s, of which 2.8 were its crossings. Every report went in to the root, was launched, and went out again: 4.7, 1 and 3.5 slots a frame, one after another.
Past a flood the worst-placed base camp read as little as 12%. Figures are for 800 rovers on 30 km, with 5% of the stations down and a tenth of all frames lost.

## The floor

A speaker deafens all within a reach, and moves a frame one reach at best. So at most one frame crosses any place in two slots, whatever the powers.
A row from the west must cross that place eastward, and one from the east westward. **Together that is each row once,** wherever the rovers stand. The old window took the rows of one side across twice, and waited for the last before it began on the first.

| For 800 rows of 226 bytes | ms |
|---|---|
| Each byte once in two slots | 482 |
| With a slot's overhead and a frame's head, two rows a frame | 564 |
| With the waves that a real fence allows. A listener hears 0.44 of all slots from each side | 640 |
| With a tenth lost | 712 |
| With the queues that losses build over 18 hops, about 2√(frames × hops × loss) frames, and the hops themselves | 830 |
| A model of the design, until 99.5% of all is read | 910 to 1,000 |
| **Built** | **1,100 to 1,160** |

The rest of the time is for the worst place in the worst run, and for the delay that hides how far a row has come.

## What needs a proposer

Nothing. The census must agree on one table, but two rovers may hear different reports. So the window has lost its gather, pool, offers, locks, launch and spread. It has no centre that a flood could take.

## The design

A frame is two XORs of rows from one **generation** of up to 56. Coding is for the rovers, which cannot ask: one hears an uncoded row about twice, and at an end once, so it would miss from 1 to 10%.

A relay has a **target** in each direction, the furthest listener that it and its neighbours serve well. It keeps the span of all sums that were sent in that target's reach, and sends what is not in it. That one rule covers both directions, junctions, hairpins, the ends and the shores of a flood. It needs no acknowledgement, and it sends nothing back.

We tried each part on a model with the real fences' links. These are the milliseconds until the worst-placed reader has 99.5%, for four spreads of the rovers on two winding grounds. Rows of one block are comparable.

| Choice | Winding | A side canyon | Verdict |
|---|---|---|---|
| The census's waves, which leave the centre both ways | 1,040 to 1,390 | 1,160 to 1,390 | Only 14 slots of 64 carry a frame across the centre |
| **Waves from one end, through the centre** | 940 to 1,100 | 1,000 to 1,250 | No place has under 24 |
| One row a frame, or three | 1,010 to 1,170, and 930 to 1,000 | | The timetable takes the quickest, which is two |
| No word of a shortfall | 940 to 1,320 | | Kept, since it costs 12 bits |
| | | | |
| Spare turns stay empty | Up to never | | Rovers at an end hear no more sums than they need |
| A sender says that its generation is whole | The same within 2% | The same | Not built. It had gained a fifth until targets were chosen by their turns |
| A quarter of all frames lost | 1,040 to 1,210 | | |
| 15% down | 940 to 1,160 | | |
| | | | |
| A listener's own rows wait their turn | Camps 1,100 | Camps 1,170 | |
| **They go first** | Camps 960 | Camps 1,050 | |
| Generations of 24, or 112 | A tenth slower, and the same | | 56 fit one word |
| The furthest listener is always the target | 1,060 to 1,190 on rough ground | | One long link held its relay up. **1,010 to 1,060** with a least count of turns |

Two ideas lost on paper. An XOR of the two directions halves the time when the rovers are spread out, and gains nothing when they are at one end, which sets the length. Fixed times for each generation need no state, but one slow place would then leave every generation short, and a generation that is one sum short gives nothing.

## What a stolen relay sees

The first design named the rows of each sum by a bit for each rover. A thief in the model then told the nearer of two far rovers in 75 to 97% of pairs, by when each first showed. The gather allows 51%.

| Cure | Result |
|---|---|
| Inward sums go first, and generations fall due later nearer the centre | 58 to 87% |
| Outward, a relay passes on only what came from the centre until it has all | 56 to 85%, and 15% slower |
| Numbers that are shuffled in each run | On paper, it hides who, but shows how many stand how far |
| **The coefficients are secret** | Nothing marks any row. Relays need only to tell whether a sum is news, and that is the same in any basis |

So a row begins with a **label** of 64 bits, from a basis that the rovers draw in each run. Its tag has 8 bytes for 16, as a frame's has, so the row is no longer, and a sum needs no head.
What is left is when sums come. With rovers 3 to 5 reaches out, or over 6, their mean time differed by up to 6 slots when a generation fell due 5 slots a hop later. At 8 it differs by 0 to 2, and in the gather by 0 to 1, while runs differ by 2. That costs 21 ms. It was measured only in the model, and many runs would still show such a difference.

Two copies of one rover would put different bytes under one label, and garble 55 other reports for as long as both were on. So eight labels of each generation are nobody's, and a row adds those that its tag chooses. The copies are then independent, and both open. Once in 256 runs they choose alike, and that generation is lost.

## The retry

A relay cannot ask because it lacks rows, since that follows the rovers. It asks after a flood, or if a target has been sent fewer frames than the fleet's rows fill. Relays send a frame in every turn, so that count follows from fixed stations alone.
The retry takes the census's waves and detours. Rovers sleep through it unless relays rouse them, which takes 3 ms.

## Wrong guesses

- **That better waves were the gain.** A search that moved speakers until each listener heard 27 slots of 64 from each side gained 5% outward and 12% inward. It made a side canyon twice as slow, since its measure missed the real bottleneck. Waves from one end gave as much in ten lines.
- A word of a shortfall first went by the inward sums alone. The centre hears no more of those once a generation has turned, so it asked for ever, and halved the pace.

The losers were only ever in the model, which is not kept.

## What it gave

These are from the `phases` example, with eight readers from one end to the other, on 3 to 6 grounds. With the [polls](the-contests-at-their-floor.md), the window takes 2.3 s. What is not read is nearly all of rovers that no cell heard.

| Case | Runs | Reports read | The worst reader |
|---|---|---|---|
| Spread out | 12 | 99.8% | 99% |
| Packed camps at one end | 12 | 99.0% | 95% |
| A standing flood of 1,500 m | 16 | 99.4% | 98% |
| The same on the centre | 24 | 99.5% | 98% |
| The same with packed camps | 12 | 98.4% | 95% |
| A flood in mid-run, with the 5% | 30 | 99.5% | 45%, and the next 98% |
| The same on six more grounds | 42 | 98.7% | 37%, in one run |
| A side canyon | 9 | 99.8% | 98% |
| Hairpins, in camps | 9 | 99.4% | 95% |
| 15% shadowing, in camps | 9 | 99.2% | 95% |
| LoRa, in 256 s with no retry, for 405 | 9 | 99.0% | 98% |

We traced both poor runs. In one the flood and a dead neighbour left a gap of 1,983 m, which no relay spans, and each side read its own reports. In the other a listener on the far shore died as the retry began, and was likely the detour's bridge.
A second leg of the retry, after another watch, would mend that. It would add 2.1 s to every flooded run for about 0.2 points, and was not built.

`plan` meters real plans, so its figures follow: the window takes 0.28 J of a rover and 1.2 J of a relay.
