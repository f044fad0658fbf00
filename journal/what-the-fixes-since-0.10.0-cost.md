# What the fixes since 0.10.0 cost

Commit 5b2830a6 against 5199709a, as release builds on 32 idle cores of an AMD EPYC. Each ran three times, in turn. A time is the median, with the range.

| | 0.10.0 | With the fixes |
|---|---|---|
| Relays | 256 | 279 |
| Air, s | 0.97 | 1.30 |
| A rover's listening in a run; a relay's, s | 0.10; 0.36 | 0.12; 0.66 |
| `simulate`, s | 1.25 (1.18 to 1.30) | 1.54 (1.44 to 1.72) |
| `plan`, s | 2.0 (1.9 to 2.0) | 6.5 (6.0 to 6.7) |
| `plan`, s of user CPU | 11.3 (10.6 to 12.3) | 17.6 (16.2 to 17.6) |
| `submit` until it is acknowledged, ms | 4.4 (4.3 to 5.5) | 6.7 (6.3 to 7.1) |
| `demo`, s | 9.1 (8.9 to 10.3) | 11.6 (10.9 to 12.6) |

The first six rows are for `generate canyon --winding --ground-seed 41 --runs 1`, from `summary.json` and the shell's `time`. `submit` is the mean of 200 calls of `submit --add 1 --key K`, each with a new key, at one of 8 rovers under `cluster --keep-running`.

The relays buy hiding under lost power. Most of the air is the second play of the gather, the spread and the count, by which a flood costs no run. The longer times of `plan` and `submit` were not traced.
