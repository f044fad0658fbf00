# The hiding, attacked from outside

The README's scores come from the audit, which shares its code with the stations, and only 200 rovers had been scored on real frames.
So a model that wrote none of the product attacked release 0.9.0 (`3edaecf2`) at full size, with numpy and scikit-learn. It read the source for ideas, and used only the command line and the CSV taps.

It found **nothing that shows a mesh, an input, an order or a commit.** Posts do hear that a fixed station has lost its store.

## Method

Two meshes of 800 rovers shared 30 km of winding floor, the default fence of 256 relays, and one class. We played two grounds, with seeds 6101 and 7202. On the first:

| Mesh | Floor worked | Degree | Depth | Chokepoints | Top rover finds, in a run |
|---|---|---|---|---|---|
| As generated, with camps | All | 5 to 31 | 134 | 3 | 500 |
| With a pass, and rock that blocks links | Three quarters | 2 to 9, which is outside the class's bound | 201 | 2 others | 150 million |

Each mesh played 500 runs in `simulate`, as 20 fleets of 25 runs with their own keys and faults. In every run 5% of all stations failed.
Either they crashed or paused, three in four of them while the air was busy, or they lost power in the first slot of the contests. We checked that slot by cutting every relay's power, and hearing the rovers speak bare.

A run gave about 3,800 features for 50 posts: frames by post, phase and slot, frames that neighbouring posts shared, lags, repeats, and the bits of each frame's first 7 bytes.
The five classifiers were logistic regression on all features and on the best ten, boosted trees, a forest, and a count of rare values.
Each run was guessed by a model that had met no run of its fleet, in ten folds, so it had 450 runs of each mesh. Features were chosen and scaled inside the fold. Both kinds of fault together, in halves, gave 500 to train and 500 to test.

## Scores

Each cell has the best of the five classifiers, in percent, on the two grounds. With the fleets' labels shuffled, the two logistic models had a deviation of 1.8, and the best of 96 scores was 53.4.

| 50 posts | Crash or pause | Lost power | Both, in halves |
|---|---|---|---|
| At random | 51.3, 53.2 | 51.2, 51.9 | 50.5, 50.8 |
| Where the meshes' crowds differ most | 50.2, 52.8 | 52.0, 53.1 | 51.5, 53.0 |
| Where covers are thinnest | 50.9, 52.4 | 51.9, 52.5 | 50.4, 51.7 |
| Control: one post misses 2% of one mesh's frames | 95.6, 97.6 | | |
| Control: posts at random that are 9 dB deafer, 30 runs of each | 95.0, 98.3 | | |

**In those 4,000 runs no post heard a frame in the slots where rovers speak.** So the scores are luck in the relays' faults. The count of rare values was weak: it reached only 56 to 68 on the controls.

We found the thin places by cutting the power of many stations, and seeing which of 1,500 posts then heard the meshes differ. We had guessed that a quarter would do, and it bared none in 16 runs, though it struck one block early.
A third bared one, so the first ground's thin posts are nearly random. On the second, 60% bared 264.

The second ground was played twice. The first play counted some of the relays' slots among the cells', by our mistake, and its best was 53.5. All nine scores of one classifier were over 50 there, which looked like a faint leak.
So the second play also repeated 200 runs with the meshes exchanged, under the same keys and faults. No feature changed but the ciphertext.

## Where posts do hear rovers

There only the law of speaking hides them, which the scores above never test.

| Case | Result |
|---|---|
| `--rule plain`, 100 rovers in one half of the floor or the other, posts beside the listeners, 500 runs of each | Scores of 43.4 to 49.1, so luck may be wider than the 1.8 above. Posts heard 3,630 frames of the cells in a run, and a crowd changed that by 0.5 ± 0.5% |
| 800 rovers, `shadowing = 0.5` with `shadows = "places"`, 3,000 random places on the floor | 58 heard twins differ, and 36 of 60 draws of 50 posts held one. From 100 runs of each, those draws scored 41.5 to 58.0 on their counts of frames, where the deviation is 3.5. No place's mean differed by over 2.2 standard errors |
| The same at 0.15 | No place heard twins differ, in three runs |

## Twins

Twins shared their fence and their relays' faults. One's rovers stood still. The other's drove, strayed, crowded into one cell, counted up to 30 million, and were killed, paused, wiped, rolled back or cut off, so that about a third of its runs aborted.
At 400 posts we compared each row's slot, post and length, and which frames were equal. Fleets had 150 rovers unless stated.

| What both had | Runs | Differed |
|---|---|---|
| No faults; crashes and pauses of 5% or a third of the relays, or of ten round a cell or at the centre; ten wiped; two that lose power | 350 | 0 |
| Posts 3 dB deafer, or 6 dB keener | 110 | 0 |
| Branches, hairpins, a wide floor, less reach, parked rovers, LoRa, lossy and one-way links, relays cut off, coarse power | 120 | 0 |
| Shadowing of 0.15 in all three kinds, and of 0.5 by pairs and smooth | 50 | 0 |
| 800 rovers, with the whole 5% spent on relays: 52 crash or pause, or lose power | 20 | 0 |
| Real processes, one twin under clients' load, mostly with relays that restart | 40 | 0 |
| Control: posts 9 dB deafer | 20 | 20 |
| Control: half of the relays lose power | 20 | 10 |

Provisioned fleets of 40 rovers, as processes, played 9 runs beside one that did nothing. Their taps agreed through orders, a waiting epoch, a new season, a theft, a replacement and twelve retirements.
So did two whose relays missed an epoch, and whose runs then committed in one and aborted in the other. One relay that was cut off, the control, showed in every run from then on.
In their whole frames no 8 bytes came twice, and the bytes were uniform.

## The real clock

[An earlier check](the-raised-fence-checked-from-outside.md#hiding) left open whether relays are more often late when they carry more. We played 48 fleets of 100 rovers for 12 runs each, on `lr2021` and an overloaded machine, three at a time.

| Rovers stood | Runs | Committed | Frames lost | Runs unlike the simulator's |
|---|---|---|---|---|
| In the west | 192 | 192 | 0.94% | 53 |
| In the east | 192 | 191 | 0.87% | 51 |
| Nine in ten out of reach | 192 | 0 | 0.81% | 56 |

A post cannot tell filler from a frame. It hears a loss only when a relay that missed the frame later speaks otherwise, and a loss in the roll call can show for several runs.
Given exactly those rows, four classifiers scored 43.5 to 51.0 on the three pairs, where the deviation is at least 2.6. Of 19 phases, the least p between the three was 0.02, as luck would give.
The share of frames that are lost may rise with the load. This test would miss a leak of a few points, and says nothing of a real relay's processor.

## What was found

**A lost store is heard.** Twins in which fixed stations are wiped in one, and only crash in the other, differ in who hears their orders and acknowledgements. We take the cause to be the saved steps of power, which start again.
That holds for a parked rover too. With the same wipes in both twins, nothing else showed.

**A rover needs relays that cannot hear it.** This is no leak. With a `links.csv` of exactly the links that work both ways, 17 to 34 of 100 rovers aborted each run, with no fault and no warning. On another ground all 150 did.
With links between relays and rovers listed out to 500 m, both grounds committed as usual.

## Not tried

Receivers with capture or that measure energy, `sinr`, fleets with no fence, mapped hollows, and three failures of power aimed at one cell's covers, all of which the manual gives as lost.
Relays off their surveyed places, `fleet move` and `add`, copies of a station, wrong clocks, slow disks, shards and the modem.
No classifier pooled many runs into one guess, and none was trained on 800 processes.

## Repeated on 0.10.0

The same scripts played `bab9f19b` with the new seed 8401: 800 rovers, 260 relays, and 500 runs of each mesh for each kind of failure.

| Test | Result |
|---|---|
| 45 scores of five classifiers and three placements | 46.8 to 54.7. With shuffled labels the deviation was 2.0, and the best 53.9 |
| Runs in which a post heard a rover's frame | 0 of 2,000 |
| The meshes exchanged under the same keys | Nothing but ciphertext changed, in 200 runs |
| The plain rule, with posts in its holes | At most 50.6 |
| 17 pairs of twins | None differed |
| Five controls | All were told apart |
