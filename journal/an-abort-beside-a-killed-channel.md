# An owed run that aborted beside a killed channel

On an overloaded machine, `cluster --clock real --kill-channel 2` once aborted a run that was owed. Its record was lost, so we played the same options again, with a control.

Each play had 12 rovers and their fence, 10 runs 4 s apart, and no other fault. Eight plays at a time shared two cores of a machine whose load was about 200.

| Runs that were owed | Played | Aborted |
|---|---|---|
| With the channel never killed | 120 | 10, all among the first three of a play |
| With `--kill-channel 2`, before the first kill | 12 | 6 |
| The same, just after a killed run | 48 | 0 |

So overload aborts runs with no kill, and a kill added none. All but two of the plays with an abort had [missed plans](../docs/channel.md#the-two-clocks), and every play had some 20,000 late frames, of which `cluster` warns.
A real clock does not wait for a station that gets no processor, so `check` is right to fail such a record. We take this for no bug, and the virtual clock is the one to use on a busy machine.
