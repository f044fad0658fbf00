# One speaker, for its whole class

At 299 s, chains of 40-cliques committed nothing at 12 bits and ladders 7% at 32. Both are inside the class, and the second vote made
it worse. Figures are from `laps`, for 800 stations with 32-bit tallies and 5% failing.

The two meshes want opposite things. A ladder needs some 2,000 laps for the vote, whatever a frame holds. A bridge passes a frame in ten
laps, so the cliques need few frames, and so large ones.

| Body of a frame | Entries gathered, on the cliques | In laps | Laps for each frame that the entries fill |
|---|---|---|---|
| 110 B | 311 s | 1,710 | 30 |
| 160 B | 268 s | 1,140 | 32 |
| 240 B | 241 s | 750 | 33 |

I had reckoned on ten laps a frame, and guessed that 110 bytes in the old number of laps would do, in 479 s. That made 7% on the cliques: a bridge
cannot know what the far side lacks, and passes each entry about three times.

So the laps now follow from depth alone, and a frame is as large as makes the narrowest cut no slower. That replaced a separate fit for the frame.

| Sizing | Air | 40-cliques | Ladder | 20-cliques joined through one station |
|---|---|---|---|---|
| Laps × 1.35, and frames for a cut of 4 links | 806 s | 100% of 12 runs | 100% of 12 | 66%, at 120 stations |
| The same, with a cut worth 2.4 links at most | 1,110 s | | | 100% of 6 |

The class counts links, and nineteen of them can meet in one station, which speaks no more often than any other. Either sizing needs two periods
of 600 s, so we took the one that serves the whole class. A fleet that knows its mesh can set `laps`.

## Run numbers

A run's number follows from the clock and the time between runs, and that time is as many periods as a run needs. Longer runs would have
halved the run numbers of a provisioned fleet, whose stations would then have taken their clocks for wrong. Nothing on disk held that time. So
a stored class from before this change gets it from the old formula, and its run is shortened to fit.
