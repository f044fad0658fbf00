# The first census on cells

Commit `aec01af` is the first on which we saw a census run on the fence, in the simulator: 800 rovers with 32-bit tallies on
30 km of winding canyon, with 5% of all stations down.

| 48 runs on 12 grounds | |
|---|---|
| Air | 0.43 to 0.48 s. The model had 0.80 s, and 0.1.3 took 29.5 s |
| Deadline | 1.68 to 1.73 s |
| Commits, members | 100%, 99.4% |
| A rover | Sends for 1.5 ms, and listens for 101 ms |

Commit `c761608` is the first that does the whole job. There `demo` plays cells by default on about 1,310 processes, with 5% of rovers
and relays struck, and the walk-through's audit must pass.

The first figures flattered it. The rovers were spread out and no frame was lost. On the same code, camps of 40 with 10% loss gave
96.6% of commits and 93.2% members, and 10,000 rovers seldom committed at all. [Sizing the phases](sizing-the-phases.md) has what
it took to mend those in about the same air time.
