# The first census

The tag `first-census` is commit `59a51f1`, the first that did the whole job. Later versions are
measured against it.

It took the plainest choice everywhere: gather until a public slot and then vote, entries with 10-bit
ids sent newest first, and a frame large enough for the whole set of voters.

| For 800 stations, 400 hops, degree 5 to 40 | |
|---|---|
| Frame | 127 bytes, 229 µs |
| Run | 2,440 laps (1,504 to gather), 1,952,000 slots, 447.7 s of air |
| Transmit share | 50.1% |
| `demo`, three runs | 44 s, with `check` passing |
| `cluster`, one run | 11 to 18 s, and 37 to 40 s of CPU: stations 29 to 31, channel 8 to 9 |
| A station's memory | 9.8 MiB |
| `simulate`, one run of a canyon | 6.3 to 7.4 s |

The times are from a 32-core AMD EPYC with other work on it (load 22 to 45).

## What was already wrong

- Run length ignored the input's width. With random 32-bit tallies only 776 of 800 committed on a
  ladder, and with a second 32-bit field none did.
- A class of 1,000 stations took 788 s, so it did not fit the period.
- One run in four on a chain of 40-cliques left stations undecided.
