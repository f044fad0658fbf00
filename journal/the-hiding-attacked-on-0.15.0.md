# The hiding, attacked on 0.15.0

In 0.15.0 the relays vote, ask for retries and play a window for reports, and each gives rovers a new way to bear on what posts hear.
So a model that wrote none of the code attacked it, as [on 0.9.0](the-hiding-attacked-from-outside.md). It read the source for ideas, and used only the command line, the channel's control socket and the taps.

**No classifier beat chance. Twin fleets showed three leaks, of which two are cured.** The scores are from `96e40306`. The last twins are from `fb67e659`, whose stations have the same code.

## Classifiers on real frames

The meshes had 800 rovers, 30 km of winding floor (ground seed 91601) and the default fence of 194 relays.

| Mesh | Rovers | Inputs |
|---|---|---|
| West | As generated, on the western three quarters | 400 a run, of 1 to 3 |
| East | 32 camps of 25, on the eastern two thirds | 100 a run, of up to 4 million |
| Night | West's, with 30 of them on | As west |

Each played 550 runs in `simulate`, as 22 fleets with their own keys and faults. In every run 5% of all stations failed: a third for the whole run, a third by losing power as the contests began, and a third at any moment of the air. Every run committed.

There were three sets of 50 posts. The **thin** ones are the best of 1,200 places: we cut the power of 35 to 70% of the relays as the contests began, and took the places that heard the cells soonest.
The **crowd** set has 30 posts where the meshes' crowds differ most, and 20 beside the acceptors.

A run gave 3,300 to 4,400 features: frames by post, phase and slot, frames that neighbouring posts shared, lags, repeats, and the bits of each frame's first 8 bytes.
The classifiers were logistic regression on all features and on the best ten, boosted trees, and a forest. Each run was guessed by a model that had trained on 500 runs of each mesh, and none of its own fleet.

Each cell is the best of the four, in percent, with its 95% interval. That takes no account of the choice.

| Pair | Random posts | Thin | Crowd | Control: one post misses 2% of one mesh's frames |
|---|---|---|---|---|
| West, east | 51.5 ± 3.0 | 53.9 ± 3.0 | 53.1 ± 3.4 | 100 |
| West, night | 51.2 ± 3.0 | 53.3 ± 3.1 | 51.2 ± 3.0 | 100 |
| West, east, with `reports = 32` | 49.4 ± 3.3 | 51.0 ± 3.2 | 52.9 ± 3.8 | 100 |
| Control: posts 9 dB deafer, 55 runs of each | 95.5 ± 3.9 | 99.1 ± 1.8 | 100 | |

The 36 scores ran from 45.8 to 53.9, and 16 with shuffled labels from 46.1 to 52.2. **The best intervals reach past 55,** so these scores alone do not prove the promise. Two things say more:

- In all 2,700 runs, no post heard a frame in the slots where rovers speak. The deaf posts did in every run.
- The 53.9 looked like a faint leak, since a second classifier had 53.5 at the same posts. So 100 runs were played again with the meshes exchanged, under the same keys and faults. No feature changed but the ciphertext.

The pair with reports has 525 runs of each, and 475 to 500 to train on. Nearly half are from `ae55958e`, whose tap of two runs on this ground was the same byte for byte.

## Twins

Twins share their fence and their relays' faults. We compared each row's slot, post and length at 18 posts, and which frames were equal.

In the simulator a history had ten runs and three twins: with no rover in reach, with all, and with a changing share that drove and camped. Relays crashed, paused, lost power, and were wiped, put back or cut off, singly, at the centre, in floods or by half.
Links lost up to 70% of frames. Fleets had 16 to 800 rovers, and some had reports, parked rovers, slow radios or a short period.

| Histories | `b9666191` | `fb67e659` |
|---|---|---|
| All | 830 | 122, with up to 150 rovers |
| Differed after lost disks, in the gather's retry | 5 | 0, with those 5 among them |
| Differed with no quorum, after a short cut through the acceptors | 15 of 60 | 0 of 25 |

As processes, 16 to 60 rovers and their relays also met restored stores, changes of the fleet, an epoch by hand, an upgrade from 0.14.0, orders, records, and base camp in different places.
On `fb67e659` 13 pairs were alike for 136 runs, and one showed the open leak below. The control, one dead relay, showed in every run.
In 18 MB of whole frames from `51168421`, no 8 bytes came twice and the bits were uniform. A planted zero byte and a planted repeat were both caught.

## What was found

| Leak | Fate |
|---|---|
| **Urgent orders held up a change.** A change was given to one rover of a camp. If 15 others sent urgent orders, posts heard the new timetable from run 9, and otherwise from run 4 | Cured by `e75b7ff9`: an announcement has the same turns whatever others want. Full camps were then alike too |
| **The greater digest won.** With no quorum, two acceptors could each spread a report. Relays followed the greater digest, which depends on the rovers, and that decided whether posts heard a retry | Cured by `a5bb0a30`, with [the retries after lost disks](who-asks-for-a-retry.md) |
| **A change that waits for rovers shows them.** After an upgrade, or with every relay's disk lost, it begins only once rovers are on. With 9 disks of 43 lost and 17 relays off, it showed whether any had been on two runs before | [Open](../known-issues/README.md). With no change waiting, those twins were alike |

Random faults never found the second leak in 290 histories with no quorum. It came from reading the code, and then aiming cuts of a few milliseconds at the offers.

In some histories a slip in our script left a few restarted relays out of later faults.
Two alarms were false. Real relays draw their own salts, so a marginal retry comes by luck, between equal twins too.
And `steer hold` goes by the timetable with most stations, rovers included, so a fault in mid-run struck twins at different moments.

## The audit's rows

`SEED=71500 benches/hiding` gave the scores of the README and [the audit's page](../docs/audit.md#results). The rows with no fence are from `51168421`.

| Rows | Pairs |
|---|---|
| `default`, `power`, `strays`, `loans` | 20 |
| `deaf-95` | 5 |
| `plain`, `places`, `alone`, `alone-spread` | 3 |
| `plain-deaf`, `plain-power`, `plain-places`, `deaf-80`, `control` | 1 |

The plain rule's best placement rose from 51.2 (53.1) to 53.2 (53.5), and the audit named no clue. Under shadowing its random posts scored 51.2. We did not play the old build on these seeds.

A stolen relay's thief guessed which fleet had found more 33 times in 50. Luck does that once in 60 tries, and it was the best of five questions. The audit passed it, and two earlier audits had 26 and 30. Three repeats on 96e40306, with the seeds 73501 to 73503, then had 21, 20 and 21. With the first that is 95 in 200.

## Not tried

The real clock, on which a relay that carries more rows might be late more often, and so cause a retry. Classifiers on 800 processes, or on rough ground.
`fleet force`, wrong clocks, slow disks, copies of a station, shards, the modem and the firmware. Receivers with capture, which the manual gives as lost.
