# The thinner fence

**Problem.** 800 rovers on 30 km took about 280 relays, so the brief's fleet did not fit its 1,000 processes. The limit is 200, with 99.3% counted when 5% are down, 98.5% in camps of 40 and 97% with a bad batch, and with no less hiding.
A model had shown that far listeners can do the guards' work, given more reach and more colours. It annealed one centre line by the exact rule for a minute, and laid 212 relays where the placer laid 247 for the same aim.

**Choice.** A reach of 7.78 ranges, about 16 colours, and a fence laid for a tenth being down. One placer lays this and every other kind. The rule is unchanged.
Counts are for `--winding --ground-seed 41` unless another ground is named. Two searches differ by about 3, so a smaller gain below is a guess. CPU is the dev build's, under a load of 50 to 800.

## The floor

A listener invites to 188 m at its least raise, and 97% with 14.5% down needs each place served twice. That is 161 listeners on a straight floor. Dead neighbours force raises, which brings it to about 168.
The other 25 to 30 relays are guards, nearly all for deaf posts. **So the goal of 160 is out of reach with this margin and this share,** and so is 200 under shadowing, where cells are 135 m and listeners alone number 224.

## Each change

| Change, in order | Listeners + guards | Why |
|---|---|---|
| Listeners spaced evenly for any count; a guard stays only if it wins what a listener would | 174 + 14, but **174 + 45** once shielded | Thinning a dense row one at a time left it uneven. Loss has a sharp knee where each place has two listeners |
| The forecast weighs cells in which one failure bares a deaf post | **203 + 12** | It fell into a basin with no guards and raises of 3 to 4 dB |
| Start from full rows of guards | 162 + 46 | The other basin. No single guard can go |
| Raise that weight slowly from nothing | 168 + 29 to 32 | A picture showed why: the good fences have **two guards outside each bend** |
| Place single guards, then give each a twin | 170 + 24 | |
| Listeners stand closer where cells are smaller | 169 + 25; a river 213 to 203 | |
| The forecast knows of posts beyond the callers, at the ends of rows | The same. A floor of 300 m: 318 to 286 | Guards that are added afterwards fell from 7–13 to 0–4 on rivers and branches |
| Search with each guard standing for two | 167 + 25. Rivers no better | Kept, since it weighs the true cost from the start |
| Colours follow how tightly the floor winds | Rivers 188–200 to 188–198 | Cells of one colour must be apart as the crow flies |
| Floods weigh 25 shares as before, not 12 | About 3 more: 193 to 200 on ten floors | At 12 a flood parted a straight floor in 4% of draws. At 18 a test of floods failed |
| *Dropped:* only guards may span a flood | 203 to 211 | Tried against the run that a flood in the gather cost on a straight floor. [The cause was elsewhere](floods-on-the-thinner-fence.md) |

**A lone guard does harm.** A listener raises no more than it must. With one guard beside it, it stops at the least raise, and that guard is then the only cover over a deaf post. With none it raises, and six far listeners cover the post. So the search has a ridge between none and two.

**The reach** is 1,945 m and not 1,950. Invitations are whole steps down from it, and from 1,950 the step falls at 185 m where it could at 188. That is 3 listeners, by calculation. An LR2021 then radiates 19.8 dBm.

## Colours

| Colours | 13 | 14 | 15 | **16** | 18 |
|---|---|---|---|---|---|
| Relays, two winding floors | 208, 207 | 200, 199 | 199, 196 | 194, 193 | 189, 189 |
| Gwynns Falls | | 211 | 207 | 198 to 205 | 193 |
| Air, s | 1.37 | 1.43 | 1.49 | 1.55 | 1.67 |

Those are from the middle of the list above. Fifteen leaves no room for another seed. On 150 km, 13 colours took 984 relays and 12 took 1,029, so long floors get fewer.
LoRa took 251, 263 and 272 relays at 9, 8 and 7 colours, for 74, 70 and 66 s. It had 264 to 271, so it gets 8.
Under 15% shadowing, 17, 19 and 22 colours all took 268 to 275, and `bears` of 0.07 and 0.05 took 257 and 253. So rough ground gets 0.07.

## Time

| Change | Gain |
|---|---|
| Only guards are annealed, and listeners move by a gradient | With the next two, 4 to 5 s of CPU down to 1.5 to 2.5 |
| A verdict subtracts the loss whose chance is known, that of all a place's listeners being down | It draws 3,500 failures for 9,000 |
| Exposure counts covers a row of posts at a time, and a cell looks only at near listeners | 150 km from 24 s to 12 |

A verdict and a half are still a third of it, and the rule's 8 µs for each roll call is their floor.

## What was measured

The shares in [air time](../docs/air-time.md#what-commits) and the scores in [the audit](../docs/audit.md#results) are from new seeds (31100 on), with floods at 18 shares. The last change adds about one relay, and they were not played again.
The audit had far fewer pairs than in 0.13.0, for want of CPU. `plan` as a whole took 27 s of CPU, of which seven simulated runs and the fences of other radios and of Europe are most.

## Not built

- **Changes to the rule.** Finer raises, and counting on a deaf post to hear rovers less far, would save about 3 relays. Both thin the covers of every fleet that stands.
- **Letting one failure bare a deaf post,** which would save about 10 guards. `provision` would take that fence, but pairs of such posts would hear rovers in most runs.

## Wrong guesses

- That more annealing would cross the ridge. Six times the rounds laid 203.
- That a higher weight on thin cells would save the guards added afterwards. It laid 3 to 8 more, since the blurred forecast doubts many cells that are sound.
- That a wider margin would make cells raise by themselves. The rule's posts get deafer with it, so nothing changes but the cells' size.
