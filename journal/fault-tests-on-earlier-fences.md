# Fault tests on the fences of 0.3.0 to 0.7.0

These plays of `faults/` were on fences whose relays reached no further than a rover.

No play gave a wrong result. **One lost an acknowledged input, and progress on cells fell short over eight machines.** A power cut had
[undone a restored store](checking-0.3.0-from-outside.md#a-rename-that-was-undone). Stations now sync their folders as they start. Since then that case and `.ci/steps/faults` have been repeated, but not the plays below. Each fleet was played once at `621a9f2` under both judges, on AMD EPYC
virtual machines. The shares are of the rovers that were owed a run.

On one machine of 8 cores, with lost disks and cuts, and all but the last two with restarts of the channel:

| Fleet | Struck in each run | Runs (committed) | Inputs | Commits | Members |
|---|---|---|---|---|---|
| 800 rovers on cells | 5% | 12 (12) | 49,687 | 100% | 99.98% |
| The same | 30% of the rovers, and 2% of all | 13 (11) | 68,302 | 100% | 100% |
| The same | 30%, relays too | 12 (6) | 71,532 | None owed | None owed |
| 200 alone, on `apertures` | 5% | 14 (14) | 45,256 | 100% | 100% |
| The same | 30% | 14 (13) | 47,018 | 100% | 100% |
| 44 on cells, upgraded from 0.2.0 at run 8, and then given an epoch | 5% | 28 (24) | 8,980 | 100% | 99.8% |
| 44 on cells, on the real clock, with an epoch that [moves the runs](../docs/fleet.md#a-station-that-was-away) | 5% | 24 (22) | 17,143 | 99.7% | 100% |
| 96 rovers and the 68 relays that `plan` then laid for `802.15.4` | 5% | 60 (53) | 67,945 | 100% | 99.4% |

On eight machines of 4 cores, with the channel on a ninth, 5% were struck in each run. These fleets also had orders, `sites` and two epochs over the air. They met lost, slow and
full disks, partitions, a frozen machine, and power cuts of one machine, of the channel and of all. On cells a relay at the centre died in every run.

| Fleet | Clock | Runs (committed) | Inputs | Commits | Members |
|---|---|---|---|---|---|
| 96 rovers and 66 relays, on `802.15.4` | Virtual | 60 (49) | 126,891 | **98.1%** | **98.2%** |
| The same | Real | 60 (39) | 85,234 | **97.7%** | **97.8%** |
| 64 alone, on `apertures` | Real | 18 (16) | 92,895 | 100% | 100% |

On the real clock, one machine's 20 stations were cut off from before an epoch was announced until after it began. All had it within four runs of their return.

## Eight nodes on one machine

The fleet of 96 was played again at `12f78d6`, with the 84 relays that `plan` lays for it and their 168 spares. Each node is a `host` whose link to the channel can be cut. The faults are those of the eight machines,
but for slow and full disks, and a power cut here only kills. It ran once, on the virtual clock, on 32 cores that were heavily shared.

| Runs (committed) | Inputs | Commits | Members | Relays told truly |
|---|---|---|---|---|
| 60 (49) | 233,719 | 100% | 100% | 100% |

Both judges pass it. Its phases were longer than this radio's are now. The plays over eight machines have not been repeated on this fence.

    quiet-mesh generate canyon --stations 96 --runs 60 --moves 1 --seed 1 --out laid
    quiet-mesh plan laid --radio 802.15.4 --fence sides --survey-error 0 --algorithms census,orders,sites --runs 0 --out canyon
    python3 -m faults draw canyon
    quiet-mesh provision canyon --out fleet
    quiet-mesh provision canyon --out e1 --after fleet --over-the-air --first-run 20 --retire 7
    quiet-mesh provision canyon --out e2 --after e1 --over-the-air --first-run 40 --retire 11
    python3 -m faults nodes canyon fleet --record record --epoch e1 e2
    python3 -m faults merge record --scenario canyon --out history
    quiet-mesh check history
    python3 -m faults verify history
