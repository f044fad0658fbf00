# What a simulated run costs

An audit plays thousands of runs, so `simulate` was to cost a third of what it did at `first-census`. It costs
about three quarters: [performance](../docs/performance.md) has the figures. The target was missed.

| Share of a profile, when it was the worst | Change |
|---|---|
| About 40%: sealing. The cipher's newer release set up its 512-bit round keys for every call, and a frame is five blocks | Its earlier release |
| 25%: cache misses on a station's neighbours, for each frame heard | A station gets its frames in a batch, just before it speaks, as in the channel process |
| Two thirds of a canyon's run comes after the decision | Decided stations open one frame in four, and a frame that nobody opens is not built |
| Over 10%: counting bits in software | Building for x86-64-v2 |
| 11% on a ladder: choosing each frame's widths | Counts kept as entries arrive |

No function is now over 8%. What is left is the schedule (about a sixth), the cipher, and gossip that does more for
each frame than the first version's did: that is where 150 s of air time came from.

## Wrong guess

On a machine that was busy with other work, the gain measured 2.4 times. On an idle one it was 1.3. The first version
suffered far more from a shared cache, so the busy machine flattered every change that touched less memory.

Opening a frame once for all its listeners would save perhaps another tenth. We left it, so that the simulator's
stations do just what real ones do.
