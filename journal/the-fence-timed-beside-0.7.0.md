# The fence, timed beside 0.7.0

Release builds of 1f723c0 and f0b4f054 took turns on 32 idle cores. Each generated its own default fence for 800 rovers on 30 km of winding floor, with seed 8801, and simulated three recorded runs.
The figures are seconds of wall time, and of CPU.

| Build | `demo` | `generate` | `simulate` | Air |
|---|---|---|---|---|
| 0.7.0 | 37.3 / 333 | 0.5 / 1.2 | 17.8 / 45.8 | 1.92 |
| | 24.8 / 236 | 0.4 / 0.9 | 14.7 / 38.5 | |
| | 32.7 / 295 | 0.5 / 1.3 | 18.4 / 47.3 | |
| 0.9.0 | 17.7 / 96 | 5.9 / 8.3 | 5.9 / 5.9 | 0.97 |
| | 17.4 / 96 | 5.4 / 7.7 | 5.7 / 5.7 | |
| | 15.5 / 85 | 5.1 / 7.2 | 4.6 / 4.6 | |

The host delayed the first and third plays of 0.7.0, so its second is the fair one. Against that the demo takes 70% of the time, and `simulate` a seventh of the CPU.
**`generate` is over ten times slower,** since the placer searches where the old fence was laid in rows. That is the worst gap, and a third of the demo.

## Where the demo's time went, earlier

`demo` was played with 800 rovers and 198 relays in 12 colours, on 32 cores that were busy with other work, so its seconds are upper bounds.

| Part | Seconds | CPU seconds |
|---|---|---|
| Laying the fence | 2.9 | 3 |
| Provisioning and starting 998 processes | 4.8 | 14 |
| One run | 1.6 to 2.3 | 8 to 14 |
| All of it, with three runs | 14.5 | 42 to 47 |

## The outside cases

172 of [the 179](the-shared-cases-on-the-log.md) were played on 6138835b. 159 are right, and one is the proven limit of an aborted run that counts. Twelve cannot be set up: seven as before, and five that assume the old fence's geometry or phases.
Of the seven that were left out, five are slow or could not be set up on an earlier build. The other two report a leak there, since they [assume the old slots](the-fence-and-blind-relays-tested-from-outside.md).
