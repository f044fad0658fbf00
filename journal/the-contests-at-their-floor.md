# The contests at their floor

**Problem.** Contests, echoes and reports were 665 ms of the census's 1,187, and 1,590 ms of the window's 4,506. Every cell pays for the largest camp in each of 16 colours, though the whole fleet has 800 rovers.

**Result.** The window's cells take 1,061 ms, and lose almost nobody. The census's take 657, and count 0.1 points more of packed camps. Each design that promised the census more lost in a model, and no law that keeps the promises is much quicker.

## Who is left out

We recorded each rover's cells in whole runs, with 5% down and a tenth of frames lost. A loan counts as half a cell. These are points of the share.

| A camp has | Packed, 120 runs | Camps anywhere, 60 | On LoRa, 48 |
|---|---|---|---|
| No cell | 0.72 | 0.36 | 0.53 |
| One | 0.47 | 0.16 | 0.92 |
| One and a half | 0.05 | 0.01 | 0 |
| Two or more | 0.01 | 0 | 0 |

We had taken the crowding of packed camps for the trouble. Over half of their loss was one camp: that at the very end of the floor, which only the last listener heard. That went to the placer.
The other camps with one cell stand beside a listener that is down, where a loan has not opened. That is so for 45 loans of 442, and on LoRa for 304 of 464.

## The floor

For packed camps, where each cell has 25.5 live rovers.

| | Slots of a cell | ms | Why |
|---|---|---|---|
| One slot a rover, of the usual row | 26 | 37 | |
| A post must hear as many frames with no rover, whichever two callers die | 72 | 105 | The callers' rounds weigh 1.83 |
| Nobody knows which 40 of the 800 are here | 199 | 290 | 7.8 slots a frame, as the crowd dwindles. [No law is quicker](the-laws-of-speaking-on-the-thin-fence.md#the-floor) |
| A tenth is lost | 221 | **322** | The floor |
| A frame has room for a rover that has started three times | 221 | 377 | 35 bytes for 23 |
| Luck, and camps with one cell | 352 | 601 | 22 contests |
| The hail, echoes and reports | | 657 | |

So the goal of 0.72 s for the whole run leaves the contests less than their floor, unless the fence has far fewer colours.

## The model

It plays the recorded cells, and draws each slot's outcome from the law's exact chances. It gave 0.63 and 0.81 points for the packed and LoRa runs above, which lost 0.53 and 0.92 in cells. It is in "Model the contests of recorded cells".
The table has the contests' ms, and the points lost by rovers that have a cell.

| Design | ms | Packed | LoRa's cells | One cell alone | Verdict |
|---|---|---|---|---|---|
| 22 contests | 608 | 0.63 | 0.81 | 4.6 | |
| 18, 20, 24 and 26 | 498 to 719 | 2.35, 1.20, 0.30, 0.16 | 2.49, 1.50, 0.42, 0.16 | 15, 9.1, 2.0, 0.7 | Shares rank above air |
| Short frames win a reservation, and rows are polled | 669 | 0.75 | 0.82 | 4.9 | A name saves 33 µs a slot, and a poll costs 340 a rover |
| After 14 contests the fence tells every cell who is still missing, and 6 more are among 128 seats | 584 | 0.78 | 0.86 | | No better than 21 contests, since the news takes 31 ms |
| The same with half of the fleet switched off | 584 | 3.0 | 2.7 | | Those fill the seats |
| Coins are shared, so a listener infers who is absent and seats the likeliest | 608, and longer echoes | | | 3.4 | Worth 0.6 contests. Two copies of a rover would always collide |
| Frames of 29 bytes, and a longer row goes in two | 556 | 0.65 | 0.76 | 4.6 | |
| The same after the fleet has started twice with no commit | 556 | 49 | 30 | 62 | The worst runs rank first |
| Other ceilings: 2 to 4 speakers, other curves, a top of 0.5 | 608 | 0.61 to 0.66 | 0.80 to 0.89 | 4.3 to 5.7 | Nothing |
| Every camp has a cell and a half | 608 | 0.18 | | | See below |
| Rovers give way by the true backlog of each cell | 608 | 0.36 | 0.68 | 4.5 | No listener can see it: the law hides it from them too |
| **Rovers give way by their number of cells** | 608 | **0.44** | 0.77 | 4.3 | Built |

**Wrong guess.** We expected a fifth from inferring who is absent. A frame that is heard does clear about 20 ids. But the cost of a frame grows only with the logarithm of the seats, and a rover whose frame was lost looks absent.

On paper only:

| Idea | Why not |
|---|---|
| One slot for the callers' rounds of all colours | Those frames must reach exactly the posts that the cell's rovers reach, so they need that colour's covers |
| All cells open for rounds in which few of the whole fleet speak | Any rover's frame needs covers, and a neighbour that listens sends none |
| Callers listen too, more muffled | They would hear only the near half of the cell, which makes up for lost frames: 5% for camps that have two cells already |
| A quieter invitation for a loan that cannot open at full size | 0.06 points, and 0.15 on LoRa. It needs echoes at two powers |
| Last run's reservations | The length must hold a camp that has just arrived |

## Giving way

An [earlier trial](the-laws-of-speaking-on-the-thin-fence.md#what-else-was-tried) had rovers with several cells always hold back, and gained nothing, since that also thinned cells in which nobody needed it.
Now an entry says how many halves of slots its rover has, and an echo the fewest that its last two contests have heard. A rover with more stays in the next contest with the square of the ratio. A law holds for every crowd, so no post can tell.

In 408 whole runs of packed camps on 24 grounds, the points lost in cells fell from 0.55 to 0.47. That is about half of what the model gave, and luck is 0.04.
The four bits took no room. A row that fills its frame no longer states a length, which made every contest's frame a byte shorter, or 8 ms.

## Polls in the window

A report's frame has 240 bytes, and each of its 7.5 slots paid for them. Yet the run has just told every listener who is in its cell.

| In the model | ms | Packed | With 3% of the listeners dead since the run |
|---|---|---|---|
| 16 open contests | 1,556 | 4.86 | |
| Short frames win a reservation, and rows are polled | 1,296 | 0.77 | |
| **The run's rovers are polled in 135 rounds, and others knock in 9 contests** | 993 | 0.62 | 0.79 |
| 112 rounds; 96 | 853; 756 | 2.9; 6.9 | 3.1; 7.2 |
| 112 rounds, and 6 contests of knocks | 796 | 2.8 | 3.4 |

The polls must take as many rovers as the busiest cell has heard in the run, so they have time for a whole crowd. In whole runs, 16 of each on four grounds:

| | Before | After |
|---|---|---|
| The window's cells, with echoes and reports | 1,590 ms | 1,061 ms |
| Reports read of packed camps, where 99.3% were members | 95.8% | 99.2% |
| Of camps anywhere, with the 5% failing in mid-run | 98.2% | 99.2% |

An echo names rovers by their signs and not by their reservations, so a rover needs no word from the run, and a depot beyond its class is polled too. It is sent twice, since a rover that misses it wastes its turn.
A listener cannot tell a lost frame from a rover that has left, so one that does not answer goes to the back.

**Why no post can tell.** A turn has at most one rover, which the echo and the earlier rounds decide, and never the slot's own round. So each slot has the law of a poll, given all that went before, whoever is named and whoever is there.
`polls_that_follow_what_was_heard_…` sums over every outcome of two polls, with lost echoes and deaths. Its control keeps old turns, and leaks. The simulator's `polls::` tests count the rovers in each slot, and what a post that no cover reaches hears. Their control sends no noise.

Rovers used to leave a borrowed half out of their draws if another listener had invited them to it. In a poll they would then have counted turns unlike their neighbours, so they now count it and stay silent.

The floor is 25.5 rovers at 2.83 slots with a tenth lost, or 490 ms. Luck and camps with one cell make that 820, the knocks add 170, and echoes and reports 70.

## The hail

Its 21 ms are a poll that any rover with a change for the fence takes for its own, so two in one cell collide. A rover that has only heard a change does not enter, so that mostly takes an operator who gives it to two.
Under the roster's law a lone rover needs 44 rounds for the same 99 in 100. That is 75 ms, or 53 with short frames. In the present time it would fail in one cell of six, and a crowd would then bear on when a change begins, which every post can hear. It stays, as a known issue.
