# What the fixes of 0.12.0 cost

Commit c88074b2 against 5199709a, as release builds on an idle machine. Each ran three times, in turn.

| Median | 0.10.0 | With the fixes |
|---|---|---|
| 200 calls of `submit --add 1 --key K` at one of 8 rovers, s | 1.01 | 1.09, and the ranges overlap |
| `cluster --runs 10` for 30 rovers with no faults, s | 1.43 | 1.60 |
| A station's peak memory in that, MiB | 14.5 | 15.0 |

The default fence on 30 km went from 256 relays to about 280, and a run from 0.96 s of air to 1.06 s.
