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
| Two searches of the placer differ by about three relays | 201 and 202 relays, on 2 grounds of 51 | A fence of 201 to 205 is searched for up to three more times | 198 on both |

The first build also gave out the slots from the new middle. A reader saw that rovers go by the counts which their class has stored, so an upgraded fleet could have counted nobody. Their pins had changed, and we had recorded them again without asking why.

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
It costs 10,000 rovers 0.13 s in `phases`, and 0.18 s on a generated canyon, which goes from 2.53 to 2.71 s and so misses the required 2.5 either way, and an LR2021 a sixth more air and a quarter more of a relay's energy.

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

## Floods on the root

`phases --seed 74000 --fleets 1 --runs 6 --loss 0.1 --mid-run --flood 1500` is far worse than the five grounds after it, with and without these changes. It is not mended.

| Runs | What happens | Cause |
|---|---|---|
| 2 and 4 | Nothing commits | The flood takes the root before the gather. In run 2 the detour hangs on one link of 1.8 km, which loses a tenth of its frames |
| 0 | A third are left out | The same, and then the root's stand-in dies |
| 1 | A third are left out, all east of the root | The root and eight neighbours have missed run 0. Our guess is that an acceptor further west proposes, and the pool cannot bring it so many rows |
| 5 | Nothing commits | A break, with no quorum on either side |

## Each figure and its floor

Air and relays are from 18 grounds, of seeds 74000 and 76000 on. Members are from the first six, with 5% down and a tenth of frames lost.

| | Required | Measured | Floor | What stands between |
|---|---|---|---|---|
| Relays | 200 | 191 to 200 | 168 | [Guards against deaf posts](the-thinner-fence.md#the-floor) |
| Their air, s | 0.95 | 0.930 to 0.944 | 0.36 | 0.26 s of contests, for camps with one cell and for luck. 0.20 s of [crossings](quick-crossings.md#the-floor), and 0.10 s of [roll call, raises and echoes](lending-a-listener-s-slots.md#above-the-floor) |
| Air on 11 colours, s | 0.75 | 0.714 to 0.729 | About 0.3 | The same, with 0.13 s of contests |
| A relay on the air there, s | 0.65 | 0.62 | Not worked out | It covers in nearly every slot of an open cell, and listens through every crossing |
| Air on `sx1262-sf5`, s | 50 | 48.6 to 49.7, on 261 to 272 relays | Not worked out | Crossings are 24 s and contests 14. A slot has 3.4 ms of overhead, and a frame at most 255 bytes |
| Relays under 15% shadowing | 260 | 253 to 258 | 224 | The same guards |
| Members | 99.3% | 99.7% | | Rovers that no cell serves |
| In camps of 40 | 98.5% | 99.1% | | The same, and camps with one cell |
| With a bad batch | 97% | 97.6% | | Rovers that no cell serves |
| That on 11 colours | 98% | 98.3% | | The same |

**Other kinds of ground miss.** With a side canyon, six grounds took 193 to 204 relays and 0.93 to 1.15 s. Hairpins took 1.01 s and a floor of 300 m 0.98 s with 16 contests, and now take 22. No real river was played again.
