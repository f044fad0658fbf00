# A state from two cells

**Problem.** `sites` took the census of 800 rovers from 1.19 to 2.40 s. Its state has 5.6 kB, which no relay can work out, so rovers hand it in during every run. The blobs had time for one cell to bring all of it with three deviations to spare, and for an announcement beside it. That was 889 ms. The gather then had time for one listener to pass it all on, in 351 ms. Yet every rover holds the same bytes, and sums from different cells add up.

## Options

| A cell has time for | Air, s | What breaks |
|---|---|---|
| The whole state, and ill luck | 2.40 | |
| A fifth of it, since a quarter of the camps would do | About 1.5, sized | A rover that is on alone never brings one. Where rovers wake in turn, no two hold the same state, so nothing adds up |
| **Half of it, with a tenth lost** | **1.58** | Nothing in the cases below |
| Half, with the usual three deviations | About 1.76, by count | Nothing, but a late state costs only room |

Most places have two cells, so even a lone rover brings the state in about every second try, and a later one covers all before it. The rule holds for a fleet of five camps or more whose proposal has room for a late state. Any other keeps the old length.

## A state that takes two runs

With half alone, a camp that has one cell never brought a state: each run began a newer one. Its steps piled up until the proposal was full, and then runs counted 12, 3 and none of its 24 rovers before they began again.
So a rover goes on with the state that it has begun, until a proposal shows that it has arrived. It does so only while at most a fifth of the fleet is on, whose rows have room to wait. With more, the newest arrives at once from the many cells, and an older one would only prolong the wait.

`a_lone_camp_with_one_cell_hands_in_a_long_state_and_stays_counted` shows it. Its first two forms passed without the rule: the camp had a second cell, and then the pile fitted the room of the state that had never come.

## Orders and results go first

The state used to go ahead of a cell's other blobs, which had their time after it. With half the time, it took all the turns of a camp with one cell, and that camp's orders and missed results hardly moved. We found that by reading, an hour after the change.
So where a state may be late, it is the last that a rover or its listener sends. Further along the fence it is still the first, since many cells' orders must not crowd it out. `its_orders_do_not_wait_for_that_state` and the test after it failed before.

## Slow radios

A fence is laid for how far a rover drives on one invitation, which lasts through the blobs. That was still worked out for the whole state from one cell, which on LoRa left holes between the cells: 800 rovers with `sites` were 95.0% members. The shortest run now counts as the one with room for a late state, where that is the shorter, and they are 98.5%.

## What was measured

In 64 runs on four grounds, spread out and in packed camps, with 5% down and a tenth of frames lost, the state arrived in the next run every time.

| ms | Before | After |
|---|---|---|
| Blobs | 889 | 243 |
| Gather and pool | 367 | 186 |
| Launch and spread | 256 | 256 |

## What stands between this and the census

| | ms | Why it stays |
|---|---|---|
| The state in the blobs and the gather | 220 | A lone rover must be able to bring it |
| The state in the proposal | 45 | A rover that has missed a run needs it |
| Room for a run's rows, in case the state is late | 80 | Without it one late state leaves most rovers out |
| The field, and longer reports | 45 | |

`sites` writes 7 bytes for each rover where 2.4 would do. A packed form would save about 130 ms, by count. It is the shipped example of an algorithm, and its stored states would need converting, so it was left.

**Left.** If a large fleet's rovers all stand where there is one cell, and none is ever on for two runs in a row, no state arrives until the proposal is full.
