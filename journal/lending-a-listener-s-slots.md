# Lending a listener's slots

**Problem.** The first half of a run took 742 of the default fence's 1,373 ms, and the contests 601. Every cell had time for a whole camp, though a camp has two cells unless a listener is down.
A model showed that this case alone set the length: with 5% down, 16 contests counted 96.9% of camps of 40, and 22 counted 99.1%.

**Choice.** Each neighbour of a listener that is down borrows half of its slots, so the worst camp has a cell and a half. A fleet of twenty camps then has 16 contests. The first half takes **511 ms**, where 480 was the aim.

## Each change

| Change | Saves, ms | Camps of 40, in the model |
|---|---|---|
| A tag of 8 bytes for 16, in every frame but the beacon's | 71 in the first half, and about 20 in the second | |
| 16 contests for 22 | 151 | 99.1 to 96.9% |
| Loans | None. They add about 1 | 96.9 to 98.7% |
| A rover that has likely been heard leaves the rest of its contest | None | A quarter of a point, at 15 contests |
| Two blocks of reports for four, counted back from the last contest | 10 | |

The model laid three default fences, opened their cells by the product's rule, and played the product's law with a tenth of frames and echoes lost. It drew 120 to 150 sets of failures. It was not kept.

## What was measured

Whole runs by `examples/phases --seed 52000 --loss 0.1`, on grounds that nothing was tuned to. Both sides have the same failures. Members are in percent.

| Case | Runs | Before | After |
|---|---|---|---|
| Spread out | 32 | 99.7 | 99.7 |
| `--bad-batch 0.1` | 64 | 97.5 | 97.5 |
| The same on 11 colours, with `--bears 0.14` | 32 | 98.2 | 98.0 |
| `--camps 40` | 128 | 99.1 | 98.8 |
| The same on 11 colours | 32 | 99.6 | 99.1 |
| The same, with the 5% failing in mid-run | 24 | 99.4 | **97.9** |
| The same, packed (`--one-end`) | 24 | 97.1 | **94.3** |
| The same under 15% shadowing | 32 | 98.5 | **96.5** |
| The same on `sx1262-sf5` | 32 | 98.5 | **95.7** |

**The last four are worse, and loans cannot mend them.** A listener that dies after the roll call lends nothing, and what the fewer reports add to that was not measured. Packed camps fill every cell. The fences for rough ground and for LoRa leave some floor with one cell while all are up, and a class does not say so.
On LoRa's 8 colours only 37% of loans open, against 89% on the default and 96% under shadowing. If all did, the model would gain 0.9 points. [More contests](the-last-of-the-air.md#full-camps) later won most of it back, but not on LoRa.

## How a loan is kept safe

The earlier objection was a listener that is only unheard. Its cell and the borrower's would each count on the other's callers for covers.

- **Covers are promised in the raises, not in the roll call.** By then each station has decided alone who is down, so no promise has to fall. That costs no block. A cover that is unheard in all three is not counted, which one in 1,000 is.
- **Whoever may speak for either cell promises no cover** in a colour that it has lent. So the lender does not ask it to call, and nobody counts on it.
- **A borrower needs that word from every such station that it hears,** and must not have heard the lender. Both open only if the borrower hears neither the lender nor its caller in any block of raises. Each then still has its own covers.
- **The borrowed cell is judged by the whole rule,** with the covers of its half, and opens only with the invitation and callers of the listener's own.

A loan shortens some covers of the next listener of that colour. That cost a bad batch 0.13 points in the model, so such a listener chooses its raise again after the first block.

## The tag

A contest's frame had 19 bytes and a tag of 16. GCM-SIV cannot cut its tag, since that is its IV. So the fence has SIV on AES-CMAC and AES-CTR, with 64 bits, which is 802.15.4's middle size.
A forger has one try a slot at each receiver. Filler is tried too, about 10⁵ times a run by estimate, so 32 bits would take one for a frame every few months. 48 bits would save 12 ms more, and were not worth the doubt.

## Hiding

`SEED=61100 benches/hiding` gave the figures in [the audit](../docs/audit.md#results). Its rows `default`, `power`, `strays`, `loans`, `places`, `deaf-95`, `plain` and `lone-deaf` were played before a lender's callers stopped promising covers.
`loans` was played again afterwards, and 0 of 15,000 runs bared a rover. The plain rule scored at most 51.2 (53.1) on three pairs, 52.0 under shadowing, and 100 against deaf pairs, as before.

Single posts that hear 30% less far score 50.8 beside listeners. **Beyond the callers' reach they score 91,** and the build before the loans scored 90 on that seed. No earlier row had placed them there.
The thin fence bares no rover with 30% losing power, so its control has half do so.

Not played again: rovers alone, `smooth`, `rough`, `roughest`, `thin-places`, `deaf-70`, `energy`, `capture`, `frames-holes`, `pooled` and `thief`.

## What lost

| Idea | Finding |
|---|---|
| 15 contests | 25 ms, and 98.5% in the model, which is the limit with nothing to spare |
| An echo every 8 or 12 rounds; other ceilings and curves; fewer second reservations | None gained over 0.3 points in camps, and the echoes cost 3 to 9 ms |
| A borrower raises its covers until the loan opens | 0.1 points in camps. On LoRa it cost rovers that are spread out 0.3 |
| Spare colours for the neighbours of the dead, in place of loans | The same mechanism, and a quarter more slots. On paper |
| Two listeners share a cell | Invitations fell from 183 m to 169 on today's fence, in a rough trial. It needs another placer, and would gain about three contests |
| A law that is flat only up to 64 rovers | Gauss's rule with four levels costs 4.2 slots where the exact law costs 4.7, so 8%. A depot would show. On paper |
| Striking off absent ids | At most 13%, and only if the public rate may count on it, which a depot forbids. On paper |
| A first block of raises without the naming | 4 to 5 ms, and 0.5 s on LoRa, by count. It was [taken later](the-last-of-the-air.md) |
| Probes in rotation | 9 to 13 ms, and moves would show two to four times later. Not built |

**Wrong guesses.** That loans would halve the contests: two cells of 14 contests have 53 frames for 38 rovers, and still lose 2% to luck and to rovers that are heard twice.
And that the audit could treat every cover near a loan as unsure, which made it twelve times slower.

## Above the floor

| | ms | Floor | What is between |
|---|---|---|---|
| Contests | 393 | 206, for 38 live rovers in 2.15 cells at 7.6 slots each | About 90 for camps with a cell and a half, 40 for a crowd that dwindles, and the rest for luck |
| Roll call and verdicts | 58 | 4 | [A frame for each path and pass](the-floor-of-the-contests.md#the-roll-call) |
| Raises and naming | 29 | 8 | Three blocks against loss |
| Echoes, reports, call requests and invitations | 31 | 3 | Repeats against loss |

The floor is that of [the law](the-laws-of-speaking-on-the-thin-fence.md#the-floor) in 16 colours. Only fewer colours, and so more relays, or no law would lower it.
