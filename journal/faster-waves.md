# Faster waves, and what a crossing costs

**Problem.** Apart from the contests and the roll call, a run of 800 rovers took 466 ms of air, mostly in seven crossings of the fence. For 10,000 on 150 km the whole took 3.48 s, where 3 are required.

**Method.** A scratch player ran the product's `Relay` on generated fences, with made-up rows, 5% down and a tenth of the frames lost, and noted the slot at which each crossing was complete.
Figures are medians of 24 to 48 runs on four fences of 30 km, unless they say otherwise.

## Wrong guesses

- **That five slots a frame were slack,** since a wave passed every 2.8. The spread of 26 pieces took 136 slots with nothing lost, and a gather with the book from one end took 346 of its 345.
- **That sums over GF(2) wasted frames.** An ideal code over GF(251), on the same turns, took 148 slots, and ours 146. The turns were the limit. One hop that is out of reach ends a wave, and fairness moved speakers so far that many were.

## Each change

| Waves | Gather, with the book from one end | Spread |
|---|---|---|
| As they were | 346 | 148 |
| A station that has just heard the wave is preferred | 328 | 138 |
| The two sides' waves also leave the centre by turns | 324 | 134 |
| And 27 waves a cycle, 2 reaches apart, for 23 at 2.2 | 302 | 122 |
| And speakers are kept apart by the hearers that they share, not by distance | 290 | 120 |

The fourth row nearly went in alone. Under 50% shadowing that belongs to places it counted **81%** in whole runs, where the old waves counted 95%: speakers that were far apart still jammed each other.
There the spread took 188 slots on the old waves, 232 on the fourth row's, and 154 on the last's, which go by the sounded links.

That is still slower than on flat ground. So the layout now plays its own waves, and the class has their **pace**. A crossing gets 4.5 slots a frame, or more if the pace asks for it.

| Other changes | Gain |
|---|---|
| 2 slots a hop for 3, and 4.5 a frame for 5 | 22 ms of 964 |
| A frame's row numbers are coded over the span that they cover. Rows that fall due together are close | The count of 10,000 went from about 145 to 88 ms, with the row above. For 800, 3 ms |
| The naming and the decision are sized as one word, which needs 20 to 34 slots | 2 ms |
| The spread has an eighth more pieces, since a first motion's claims lengthen it | Costs 5 ms |

Rows used to fall due at 2 slots a hop. With these waves on the denser fence, the audit's thief then told the nearer of two far rovers 62% of the time. That is 52% at 2.5 slots and 48% at 3, which we took. It costs no air.

## What lost

| Idea | Result |
|---|---|
| Each piece uncoded, the one that a turn brings furthest | 174 slots for 148, in a model |
| No fairness and no least number of turns | 123 for 148, in that model. But a station with no turn cannot send what it alone holds |
| Speakers that reach far onward are preferred | Nothing on flat ground, and 192 for 166 under shadowing |
| Rows are repeated near the root until they have been heard four times | The root had 98.0% before the pool, for 98.9% |
| A row stays news for a second turn | The book missed 24 gathers of 48, for 4 |

None of those was committed. The last two were meant for the one row in a hundred that the root misses. The pool already mends that, and now grows with the fleet.

## The floors

Each floor has no head, tag, overhead or loss, and 2.4 slots for each frame along the fence. The fence has 11 colours.

| Phase | Before, ms | Now | Floor | What stands between |
|---|---|---|---|---|
| Gather and pool | 132 | 119 | 33 | Half of it is the book, which only an epoch's first run needs. Then 4.5 slots a frame, and a quarter for heads |
| Launch and spread | 91 | 87 | 17 | The same slots and heads, and room for a motion that is half as long again |
| Delivery | 37 | 33 | 6 | Its own crossing. Behind the spread it would save about 17 ms, but its turns must then follow from the motion alone, or a thief would see where a parcel had been |
| Count and decision | 24 | 21 | 2 | Rows wait until they are due, which hides how far they came |
| Parcels | 50 | 55 | 31 | A colour more. Every colour needs the time, and a turn takes 2.83 slots |
| Poll | 76 | 84 | 56 | The same. This floor has the slots' overhead, which is all that a vote is |

So these phases gained only 11 ms, and [the worst runs](the-worst-runs-on-the-fence.md) spent about 20. For 10,000 rovers the whole went from 3.48 to 2.84 s, of which the contests gave 0.09.

The next step would be a motion that needs no book at the deputies: they would spread the entries, and rovers lay them. That would save 36 ms, or 0.4 s of the 2.84. But a rover that lacks the book could not open it, and it was not tried.
