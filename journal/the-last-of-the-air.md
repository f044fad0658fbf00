# The last of the air

**Problem.** Two required figures held only on most grounds. The fence of 11 colours took 0.72 to 0.80 s against 0.75, and LoRa 49.3 to 51.3 s against 50.
And [16 contests](lending-a-listener-s-slots.md) counted fewer of a full camp than 0.14.0 did. We printed each phase on 24 grounds, and then each station's turns on the worst.

## The slow grounds

| Cause | Cost | Change | After |
|---|---|---|---|
| The middle of the fence was a guard 1 km off the floor. Few listeners heard the first wave, and the pace was 28 to 31 for 42 | 45 ms, on 3 grounds of 54 | Waves under a pace of 43 are tried from a listener, with four other starts | 41 to 43 |
| The start alone moves the pace by up to 4 | 0.2 s a point on LoRa | The same | |
| The most exposed post stood on its listener's spot, so "behind it" had no direction. The placer stacked ten guards there, and each answered every roll | 50 ms, on 1 ground of 54 | That guard goes north | 8 relays fewer, and 0.73 s |
| The first block of raises carried the naming, which needs only two | 5 ms, and 0.55 s on LoRa | It has a short frame | |

We had guessed at a tight bend. What lost:

| Idea | Finding |
|---|---|
| Always a listener in the middle | It mends the same grounds, but one on LoRa fell from 42 to 38 |
| Pack the roll call from the middle outward ("Start slow waves again…") | 5% of its slots, or 3 ms. Taken back, since no figure needed it. Sixteen rounds of repacking gave 4%, and with the worst first 7% |
| Repack the round in which each station has a slot | It is within one slot of any order that we tried |

## Full camps

A cell hears one frame in about 7.4 slots whatever its crowd, so only more slots help. Each fence of over 11 colours now takes up to the 22 contests in which one cell has time for a camp.
A run that is under 0.95 s stays so, which gives the default 19. That threshold is the requirement, and has no other merit. A run that is over it already, as on rough ground or with `orders`, takes all 22.
A fence of 11 colours or fewer takes none, since 0.75 s and 50 s leave no room. So **LoRa's camps are counted no better.**

Members in camps of 40, in 48 runs on six new grounds, with 5% down and a tenth of frames lost:

| Case | 16 contests | Now | Air, s |
|---|---|---|---|
| The 5% fail in mid-run | 98.5% | 99.1% | 0.87 to 0.94 |
| Packed at one end | 94.8% | 98.0% | The same |
| 15% shadowing | 95.1% | 98.0% | 1.02 to 1.20 |

0.14.0 counted 99.4%, 97.1% and 98.5%, on other seeds. On paper, a rover whose entry its dead listener had reported need not contend again, but that is worth a tenth of a point.

## What other tests then showed

Any change of the timetable draws other frames to lose. Three tests failed, and each had passed by luck.

- **A calm run retried.** The last four speakers of a watch's round stand together and have no witness, so one station in 10,000 loses them all, in each of 400 tries a run. A flood now needs five. Four leave no gap.
- **An announcement from a guard at the fence's end took three runs,** on two seeds of four. Its neighbours delivered it to each other before the root had it, and then none handed it in. A delivery now counts only from nearer the root. None of six seeds then failed.
- **A cell on a flood's far shore stayed shut,** which left out 6 rovers of 521. It needs nearly every cover that it has left. It opened again when the roll call's order was taken back, so **that test is still marginal.**

## Each figure and its floor

[Lending](lending-a-listener-s-slots.md#above-the-floor) and [the crossings](quick-crossings.md#the-floor) have the floors.
