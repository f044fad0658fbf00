# A relay that is missing from one play passes for a leak

On an overloaded machine, one play of the case `two-take-backs-share-the-air`, from [the take-backs](bugs/a-take-back-forgot-the-epoch.md), told two crews apart in every run. Its taps were not kept, and six later plays were at chance. A model then looked for faults that could do that.

The case plays one crew and then the other, each on its own 80 processes, and compares each post's count of frames. It never asks whether the same relays were up in both. We played it on release 0.6.0, with 20 runs of each crew to name:

| Fault | Crews | Runs named, of 20 |
|---|---|---|
| One guard is killed, in the second play only | **The same in both** | **20** |
| That guard is killed in both plays | Different | 10 |
| Two rovers are killed, in the second play only | Different | 11 |
| No process of the second play can start a thread once it has attached | Different | 8 |
| Ten processes at a time, the channel among them, are stopped for up to 3 s, as the second play begins | Different | 8 |

So one lost relay gives just that result with no difference in the crews, and gives nothing away if both plays lack it. [Which relays are down is public](../docs/internals/fence.md#limits). No other fault moved the classifier, and none ended a station.

The leak that the case was written for cannot have come back that way. It needs stations of two epochs on one channel, which seats only one fleet at a time.

We take that play for one that lost a relay. With its taps gone this is not proven, and we do not know what ended the relay. A comparison of two plays should first compare their `relays_down`.
