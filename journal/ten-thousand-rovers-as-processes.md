# Ten thousand rovers as processes

## What one machine could answer

A station has seven threads, so 32,768 process ids hold about 4,000 stations. The fault tests had never played shards, and shards had never played the thin fence. `python3 -m faults nodes --shards` now gives each
of eight nodes a shard, and kills, freezes and cuts them off. Both plays had 30 runs, on a machine with two to three times as many busy threads as cores.

| Fleet | Clock | Promises 1 to 3 | Commits of those owed | Members |
|---|---|---|---|---|
| 240 rovers, 69 relays | Virtual | Held | 4,283 of 4,283 | 99.9% |
| 160 rovers, 52 relays | Real, on the reference radio | Held | 94.0% | 94.1% |

The second lost one run whole, in which the air fell over a second behind on all shards at once.

## The open question

Do 10,000 rovers and their 1,000 relays commit exact sums as real processes, with 98% of those that are up counted, while whole machines are killed, cut off and restarted? They need 77,000 threads, and only separate machines
lose their unsynced writes and their connections as a power cut does.

A machine's stations may be one stretch of the canyon, with a shard of their own, or be strewn along it, on one channel. The fence is built for 5% of strewn failures, so that takes at least 20 machines.
