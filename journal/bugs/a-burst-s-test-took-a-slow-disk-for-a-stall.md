# A burst's test took a slow disk for a stall

**Found by** playing CI's gateway part again and again on a busy machine, once in eight plays.

**How it showed.** `test_no_input_of_a_burst_is_lost` saw 1,500 of its 10,000 inputs, and not 2,000 in the next 150 s. The station answered its status 2,500 times. Nobody logged anything, and at the end only the gateway's watcher noticed that the station had gone.

**Cause.** Probably a slow disk. The test asked for 500 inputs in each 150 s, and each input waits for two syncs of the station and a share of the gateway's two.

| Tried | Result |
|---|---|
| The same burst three times, and its first 2,300 inputs 40 times in memory | No stall |
| Pauses of 2 to 7 s of the gateway, the station, the broker and the channel | It went on each time |
| Reading the gateway for locks that wait on each other | None found. We first took the silent end for a deadlock, but the thread that delivers saves before it reports |
| 110 ms more for each sync, by `strace` | 52 inputs in 20 s, which is 390 in 150 s. The logs were the same line for line, with no alarm of a slow disk |

Nothing recorded the disk at the time, so this is not proven.

**Fix.** The test now fails if the tally stands still for 150 s, and still wants all 10,000. So if it fails again, that is a true stall.
