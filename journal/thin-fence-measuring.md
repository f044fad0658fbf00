# The thin fence: measuring

A cover must be the highest step that is clear of each open listener. Power drifts, frames are lost, and a frame that was not heard may mean either that its step is clear or that it was lost.

Hiding does not rest on this, since [an answer proves its own cover](thin-fence-muffled-listeners.md#an-answer-proves-its-own-cover). A cover that is too high jams a listener, and one that is too low shuts a cell.

## The choice

`Gauges` keeps two steps for each listener: the highest taken to be clear, and the lowest taken to reach. A probe tries the step half way, and once they meet it tries the clear one.

| The listener says | Then |
|---|---|
| It heard a step that was taken to be clear | The cover drops at once, twice as far each time |
| It missed the answer | The answer rises at once, twice as far each time. The cover stays |
| It missed three probes at one step | That step is clear |
| Nothing | Nothing is learned. It may be down |

A station answers twice, the second time a step louder. With one answer, every step that its power fell cost it a roll call, and it went uncounted in 5.5% of them.

With one frame in ten lost, a new station finds its step in 9 roll calls on flat ground, or 22 where the survey is up to 9 dB out, and at most 39 in 100 tries. It follows a jump of 0.5 dB in 7 to 9, and one of 6 dB in 20.

## A day

`thin_fence day` plays 144 runs on the default fence of 195 stations. Each station's power swings once a day, 5% are down, and one frame in ten is lost. Each figure is the floor served, in %, over four days.

| Drift each way, and probes | Flat | 50% shadowing |
|---|---|---|
| None, every run | 98.6 | 98.5 |
| 1 dB, every run | 98.1 | 98.3 |
| 3 dB, every run | 92.9 | 94.5 |
| 1 dB, every third run | 97.0 | 98.2 |
| 1 dB, every twelfth run | 41.6 | 79.9 |
| 1 dB, never again | 36.5 | 42.1 |

**So every colour must be measured in every run.** One colour a run, as was planned, is far too slow. Faster drift needs more than one probe a run. Loss and drift together cost a point of the 99%, and a placer should allow for that.

**Covers must also back off.** With a probe in every run, a cover is still a step too high in 7% of roll calls, and never two. The plain rule has no margin: 1 dB jams 40% of its cells, and it serves 59.5%.
Backing off by one step costs it 33 stations. A muffled listener just muffles two steps more.

## What failed

The first gauge, at `59347ad6`, needed four misses, and moved its probe whenever an answer was lost. Under falling power it seldom gathered them. It also kept silent while its two steps were over 1 dB apart.
On 201 stations with 1 dB of drift, measured every third run, it served 69%, where this one serves 97.5%. Measured every twelfth, 18% of stations took its lag for a move. Now a change counts only as far as it is proved, and none does.

## A station that has moved

Drift changes all of a station's paths alike, and a moved listener changes one. A move changes them in unlike ways. So a station compares each path with its first measurement, drops the quarter that rose most and
the quarter that fell most, and stops answering if the rest spread by over 0.75 dB. Dropping only one at each end was not built: a rockfall that carried off two listeners would silence all their neighbours.

| Noticed, of 40 | 0 m | 25 m | 50 m | 100 m | 200 m |
|---|---|---|---|---|---|
| A listener | 0 | 11 | 28 | 34 | 40 |
| A guard | 0 | 1 | 12 | 34 | 40 |

A guard that moves unnoticed is at worst one of the k that may fail. A listener is not: moved by 25, 50 and 100 m, with the worst two stations gone, 1, 13 and 53 of about 690 cells leaked by brute force.
It also takes several roll calls to notice.

## Not solved

`day` gives every station a probe's slot of its own. Under 50% shadowing a station 3 km away can reach a listener, so stations that are not on its roll must probe too. Slots that change with the run would make their collisions look like loss.
