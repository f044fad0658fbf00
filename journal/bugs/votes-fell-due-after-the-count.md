# Votes fell due after the count had ended

**Found** by playing the firmware among 800 rovers, which CI did only among 24. Its radio needs 12 slots to pass a frame on. First it aborted 30 runs in a row that counted it, and a few commits later the whole fleet aborted.
The simulator showed both without the firmware. No test had a long fence on a slow radio.

| Cause | Since | Effect at 12 slots | Cure |
|---|---|---|---|
| The waves were slowed by the turnaround, and rounded **up** to an odd number a cycle. Three waves take 9 slots a hop, and no number gives over 27 | [27 waves for 23](../faster-waves.md); always, past 23 slots | A tenth of the rovers, at the ends, aborted | Waves slow down to 4 slots a hop and no further. Beyond that the crossing is lengthened, and news waits for a later wave |
| A row falls due at 3 slots a hop, and a crossing has 2. On a fence over about 27 slots deep, the last votes were due at the root after the block | 3aec6507 | Every run aborted | The gather and the count are no shorter than their last row's time, and the usual spare slots |

We mended the first alone, and read the aborts that were left as more of the same. The rovers' reports, `TooFewVotes`, named the second.

| Turnaround, slots | 5 | 12 | 30 | 64 |
|---|---|---|---|---|
| Members, % | 98.8 | 98.8 | 89 | 91 |
| Air on `nrf52840`, s | 2.7 | 3.6 | 5.7 | 9.3 |

These are from the example `phases`, with `--turnaround`: 4 runs of 800 rovers, 5% down and a tenth of the frames lost. No run was lost. From 30 slots on, the pool's 25 slots cannot hold a question and its answer, which is
our untested guess at the rest.

## The rest

That guess was wrong: at 30 slots, a pool eight times as long took 92.9% to 93.5%. A gather with 600 more slots gave 97.2%, and with 1,200 more 99.7%. Our reading is that a relay cannot know for a whole turnaround what its neighbours have sent, so each sends the same again.
We lengthened the gather alone, and the new test then showed the spread failing too. So every crossing now has half a slot more a frame for each slot of turnaround over 12.

| Turnaround, slots | 12 | 20 | 30 | 64 |
|---|---|---|---|---|
| Members in 8 runs on new seeds, % | 99.3 | 99.7 | 99.8 | 99.8 |
| Air on `nrf52840`, s | 3.6 | 5.3 | 7.3 | 14.3 |
