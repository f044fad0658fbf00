# The thin fence, read by a second reader

A model that wrote none of it tried to break the rule, the laws, the carrier and the placer, at `c23269b5`.

**Against posts with the rovers' receiver, on flat ground, nothing broke.** No path leads from a rover to a fixed station's plan, and the law's two weights do add to 1.
Against deafer posts the fence is stronger than 0.7.0 in pairs, and **weaker with single posts.** It also needs a rule that the brief's channel lacks.

**Recommendation:** muffled listeners, k = 2 and 12 colours, **with two loud callers.** Keep the callers' code. [Six things](#before-it-becomes-the-default) come first.

## Method

The fence is the placer's, from `thin_runs colours=12 fence=FILE`: 198 stations on 30 km of winding floor. A model in Python, which shares no code with the product and was not kept, takes covers as discs with
an exact survey, and counts them on grids of 1 to 10 m. It plays 32 or 48 rounds of the contest for 800 rovers, with no echoes, and trains naive Bayes on 500 runs of each mesh to score 500 more. So its scores are
lower bounds, and are not from real frames. Those of 0.7.0 are from its released `audit pairs --seed 9190 --with reach=H`, which has other meshes and classifiers. A post's **hearing** H is its range over a rover's.

## 1. Single deaf posts hear rovers when one listener dies

| Accuracy in %, by hearing | 0.95 | 0.9 | 0.85 | 0.8 |
|---|---|---|---|---|
| **50 single posts beside listeners, and 5% lose power as the entries begin:** thin | | 50.0 | **86.5, 84.8** | **86.4, 86.4** |
| 0.7.0: `holes`, `stretches`, `failing=entries`, 1 pair | | | 51.8 | 53.1 |
| 25 pairs at random within 30 m of listeners: thin | | | 48.1 | 93.0, 84.1 |
| 0.7.0: the same as `own`, 1 pair | | | 99.7 | 100 |
| 25 pairs, placed by a rival that knows both meshes: thin | | 50.0 | 99.8 | 100 |
| 0.7.0: `corners`, the median of 3 pairs | **100** | **98.8** | | 85.7 |

Two figures are two seeds. Covers go 17% past a listener, so a post whose hearing is under 0.855 finds a hole there. Only the listener calls in it. Once that dies, its rovers go on for two contests or the whole poll,
and any frame proves that they are there. That takes one failure, where 0.7.0 takes three. So "callers are not needed" holds only down to that hearing.

The callers that are built do not mend it, since each takes the lowest step that reaches the hole. These are the cells with bare ground near the listener that no other caller reaches:

| Two callers, by hearing | 0.9 | 0.85 | 0.8 | 0.7 |
|---|---|---|---|---|
| The plain rule, of 139 | 11 | 138 | 139 | |
| Muffled, at the rule's steps, about 236 m, of 145 | 0 | 2 | 145 | |
| **Muffled, at nine tenths of the way to weak ground,** about 590 m | | 0 | 0 | 0 |

**So a caller should take the highest step that is clear, as the listener does.** This is geometry with all stations up, and was not played. Two callers cost [6 stations](thin-fence-muffled-listeners.md) on straight rows,
and about 0.1 s of air: the plain rule's run takes 846 ms at 10 colours, against 745.

Pairs of deaf posts beat both fences. The README gives 0.7.0 63% against "much deafer" posts, which is from a fence with no spares. In truth 0.75 dB gives 100%, so there the thin fence is a gain.
But its table's "0 / 0" at 0.85 is for blind pairs beside straight rows. On the placer's fence the median hole then reaches 28 m, and a rival that chooses wins. The tolerance is the 1.5 dB that the rule checks, and no more.

## 2. A muffled listener is outside the brief's channel

The brief has one rule of reception. The default needs a second: a listener hears only to 0.825 of each range. **In every contest, 12 to 18 covers reach each listener by the first rule,** so every frame that it takes from a rover is
a collision to a post on the same spot. The hiding rests on that difference, and a rival can buy the same attenuator. With it, blind pairs scored 68.7% and 82.3%, and chosen pairs 100%.

| An outside judge | Finds |
|---|---|
| Replays the tap: a post hears a slot if exactly one transmitter is in range | The same tap. Nothing in a cell is heard, since every place that a rover on the floor reaches has 4 covers or more |
| Also takes a lone cover for a frame | One cover's margin less. The best 50 posts are left under one cover 0.6 times in 300 runs. By calculation, ground under one relay of 0.7.0 and its spares gives about 107 |
| Holds the stations to that rule too | **No rover is heard, and no run commits** |
| Gives posts the listeners' receiver | The scores above |

Only the plain rule passes the third: 286 stations and 846 ms at 10 colours. It lets the leak of lost power add up as 0.7.0 does, and loses to single deaf posts from a hearing of 0.9 down.
Hiding comes first, so it is the fallback, and must stay a choice of `plan`.

## 3. A crash is a loss of power, until the radio keeps its promise

In 0.7.0 a radio plays out the cells whose roll call it answered, even if its station crashes or pauses. A `Duty` plans one block at a time, and [what is left to build](the-thin-carrier.md#what-is-left-to-build) has no such pledge.
Without it the first find needs only the brief's own faults. Covers and calls are both known once a cell has opened, so they can be handed over then. For the same reason k counts the failures of a whole phase, which is 0.46 s, and not of a block.

## 4. The placer spends the margin that the figures of hiding rest on

Every such figure is for straight rows. The placer asks only that cells open, which takes three covers. Here all stations answer, and then 5% die:

| Fence, and where rovers are | Fewest covers that a rover's frame lies under | Times that one of 50 posts is bared in 300 runs |
|---|---|---|
| Straight rows, anywhere that they are invited | 6 | 0.0002 |
| The placer's, the same | **3**, in 19 cells of 145 | **0.3**, or 0.8 in the best 50 cells |
| The same, if the true exponent of path loss is 4 | **2**, in 4 cells | 1.8, or 4.7 |
| The placer's, on the floor only | 4, in 4 cells | 0.003, or 0.008 |
| The same, if the exponent is 4 | 4, in 5 cells | 0.004, or 0.01 |

The journal's 0.01 for straight rows also has 5% down beforehand, which accounts for the difference from the first row. A bared post tells only as one of a pair while the listener lives, so these are upper bounds.
On a floor of 100 m the leak does not add up. But a rover needs no map, and is invited 205 m from a listener in every direction. Wide floors and basins were not measured.

The third row also shows that an answer proves its cover only given the exponent, which is an estimate.

## 5. No real radio is known to do this

Nor is one known to do what 0.7.0 asks. These are calculations, and nothing was tried on hardware.

- The covers at a listener **sum to 13 to 15 dB** over its threshold, and a rover at the edge of the invitation is 2.8 dB over. An attenuator lowers both alike, so where powers add it gains nothing and no rover is heard.
- Even if they did not add, they end 0.5 to 0.75 dB under a sharp threshold. A jitter from slot to slot with a deviation of 0.25 dB jams 11% of slots, and one of 0.5 dB jams 81%.
- `thin_fence day` drifts only the stations' powers, and all in phase. A listener that gains sensitivity pulls all its covers in, which makes every post that much deafer.
- Unlike powers pass for rough ground. If each station swings by 3 dB in a phase of its own, 31% of cells on flat ground count covers for more than they are, by up to 1.8 dB. At 1 dB none does. Whether those cells leak was not checked.

## 6. Where the parts disagree

| Matter | One part | Another |
|---|---|---|
| Travel | The rule allows 1 m, and the carrier's entry says that it must last 35 ms | One invitation lasts the whole poll: 90 ms, and about 2 s on `sx1262-fsk`. Nothing checks `travel_m` against the timetable |
| Service | The placer lays for 99% with no frame lost, no drift and no limit on a cell's crowd | The carrier counts 96.3% of packed camps at 12 colours |
| Air | 835 ms at 12 colours | That has no parcels, notice or callers. With the carrier's estimate for the first two and 0.1 s for callers it is about 0.98 s, so 11 colours may be needed |
| Tests | Whole runs check the law only with the plain rule's callers | The default's one caller is heard only by deaf posts, and `air.rs` has none |

## The figures that were played again

`thin_runs` gave the carrier's stations and air time at 8, 10 and 12 colours. `thin_fence failing` gave the default's row of lost power, and `thin_fence rough` its rows for deafer posts and for 15% shadowing. All agree with the journal.
The rivers, the placer's failures, `day`, the hardware and the lock's model check were not played.

## Before it becomes the default

1. Give the default two callers at their highest clear step, and test it with single posts of hearing 0.8 and a listener that dies.
2. Have the radio pledge covers and calls for the whole phase.
3. Put the muffled receiver on the README's first screen and in the channel's rule, with what a post that copies it learns. Keep the plain rule as a choice, and audit it too.
4. Audit the placer's fences, with wide floors and rovers off the floor. If the leak of lost power adds up there, raise k, or have the placer weigh thin cover.
5. Derive `travel_m` from the timetable and a rover's speed.
6. Correct the 63% for deafer posts, and say that the fence needs a sharp threshold, powers within 1 dB of each other, and a channel in which powers do not add.
