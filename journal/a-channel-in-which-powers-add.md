# A channel in which powers add

**Problem.** On the usual channel two transmissions in range spoil each other, and one out of range does nothing. Real radios do neither, and no figure said what becomes of a census on them.
[Hiding there](hiding-where-powers-add.md) has its own entry.

## The rule

A strength is (range / path)^3.3, so 1 is a lone frame at the end of its range. A frame is decoded if its strength is at least 1 + 1.26 times the sum of all others. That is 1 dB over noise and interference, and ranges mean what they did.

| Option | Verdict |
|---|---|
| 6 dB over each other arrival, as the audit had | ns-3 decodes 100% at 2.6 dB, and eight covers that are each out of range jam it |
| ns-3's curve of bit errors | It needs each frame's length and a draw for each reception, and is one radio's |
| **A sharp threshold at the top of that curve** | Chosen. Stations get no frame that ns-3 often loses, but in the case below. Posts miss some that it gets, so leaks are understated |

`crates/sim/tests/ns-3` has the program for ns-3 3.37, and its results: 152 cases of 400 frames of 20 bytes. Of those, 50 sweep a margin, 100 are random, and 2 were built to differ. We chose the 1 dB from the sweeps.

| The rule | Cases | ns-3 decodes |
|---|---|---|
| Decodes. The usual channel misses 38 of these | 63 | 98% or more |
| Misses by over 4 dB | 47 | 5% at most |
| Misses by less | 40 | Anything. With one cover, 30% at 2 dB under it, 76% at 1 dB under, and 97% level |
| Decodes, and a weaker frame comes from nearer | 2 | None |

ns-3 stays with the first frame that it detects, even if that leads by a microsecond and is 10 dB weaker. We did not copy that: in a slotted run the clocks' errors would decide which is first. A radio that does behave so would lose more frames than we play.

## Its speed

Receivers are ranked along the ground, so each sender's strengths are one dense row, and a slot is a few passes of vector arithmetic. With the drawing of the paths, that is under 2% of a simulated run's CPU by `perf`.
So we tried no other layout. The usual channel pays one branch a block, and builds no such rows. Sums stop at eight ranges, or 30 dB under the threshold, which also bounds what shards exchange.

## A fence that counts

Figures are the members among the rovers that are up, of 800, with shadowing of 0.42 and 5% of stations down: `phases --channel sinr --shadowing 0.42 --fleets 4 --runs 5`.

| Step | Relays | Air | Counted |
|---|---|---|---|
| The default fence, on flat ground | 215 | 0.97 s | No run of 3. No rover spoke |
| Every cell opens, with no callers. The roll call is at full power, in the muster's slots, and measures nothing | 135 | 0.81 s | 69.8% |
| Covers 16 dB quieter, at `a9559f68` | 135 | 0.81 s | 97.1% |
| No covers | 135 | 0.81 s | 98.0% |
| Laid to serve 99.8% of flat ground, not 99.1% | 156 to 174 | 0.82 s | 99.3% |
| **6 colours for 10** | 159 to 165 | 0.62 s | 99.2% |

Five colours took 0.56 s and lost nothing with scattered rovers. We tried packed camps only with six, where they count 98.6%, against 98.7% with ten.

Nearly all who are missed have no live listener in range. Interference costs under 0.1%.

**Wrong guesses.** We expected to lay the waves and the echoes anew for sums of powers, and neither needed it. We took `apertures` to be jammed by its covers, and barred it. A fleet of 60 then committed 3 runs of 3 on it, as on `one-speaker`. Larger ones were not played.

Where half of the shadowing belongs to places, a fleet's first run counted only 93.0%, since its motion did not reach everyone. Waves at 0.8, 0.6 and 0.45 of their length gave 97.6, 98.1 and 93.1%.
We kept none, since [waves that follow the sounded links](faster-waves.md) gave 99.1%.

## On new grounds

At `4466d2ee`, with `--seed 8800 --fleets 8 --runs 8` for the first three rows and `--seed 8900 --fleets 4 --runs 6` for the rest. Air time is 0.55 to 0.61 s.

| Case | Counted | Worst run |
|---|---|---|
| Winding | 99.4 | 97 |
| `--shadows smooth` | 99.3 | 97 |
| `--shadows places` | 98.8 | 89 |
| Hairpins; a junction; a floor of 300 m | 99.4; 99.3; 98.9 | 97 |
| Packed camps of 40 | 98.5 | 91 |
| A tenth of frames lost | 99.3 | 98 |
| Failures in mid-run | 99.7 | 99 |
| **A flood of 1,500 m too** | **84.0**, and 92.4 from seed 9200 | 4 of 48 are lost |

As real processes, two fleets of 800 on two other grounds committed 10 runs of 10. They counted 799 or 800 in calm runs, and 782 to 792 where the scenario's faults struck rovers. `check` passed.

Floods are a miss. The fence has few guards, and lays them for flat ground. Laid for a flood of 2,100 m it counted 97.5% on the seeds that chose that width, but 90.4% from seed 9200, so we dropped the change.
