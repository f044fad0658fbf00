# The worst runs on the fence

The thin fence lost runs that 0.7.0 committed, since its deputies replaced the rovers' endorsements and a second attempt. Bringing those back would cost about 215 ms, by the design's model. So each case was taken alone.
Slots are from [the scratch player](faster-waves.md), and shares from the example `phases`.

## Five deaths at the centre

There are now eleven deputies, so any five may die. Each speaks twice in the offers and the locks, for three times, and the list is 18 bytes longer: about 3 ms in all.
They stand a fifth of a reach apart, over the root's whole reach, so the nine relays nearest the centre may die too. Only the first five that are up pool their rows, since a pool for eleven would cost 11 ms more. The others count for half in the choice of the author.

## Links that work one way

Rovers beyond such a place took the name of a root that could not hear them, in every run.

| Option | Verdict |
|---|---|
| Shun a root whose last report had this relay down | Whether a relay's row arrives depends on the rovers' rows, and the deputies' slots would follow from it. That is a leak |
| **Each frame of the naming has 48 bits for whom its sender has heard** | A relay believes it only if that includes itself, or a listener that has heard it |

That was not enough. The new root stood beside the break, where the other side's deputies jammed its own. So a listener that hears one which it has no way to comes after all others.

## Floods before the run

A flood of 1.5 km counted 96.4%. We took that for the carrier's, but every rover that a cell served committed: the cells on the shores were shut. [Raised covers](raising-the-covers.md) opened them. At 2 km the carrier did fail, in three ways.

| Cause | Cure | Spreads that fail, at 2 km |
|---|---|---|
| | | 7 of 58 |
| The middle of a flood is on no roll that is called, so dead listeners were given turns in the detour | A listener of which there is no word is down | 2 of 97 |
| The one guard that spans the gap had one turn in the naming, or none | Names and lists ride in the raises, where every station speaks twice, and the naming has a detour too. It costs 3 ms | 0 of 100 |

On the denser fence the second had split the name in 4 floods of 100 at 1.5 km. The third was at the centre: a detour led to the fence's middle, and not to the root on the shore.
Its speakers also stand 1.5 reaches apart now, for 1.7. On 7.5 km, with a motion a quarter over its room, that took failed spreads from 16 of 100 to 1.

## Floods in mid-run

Detours were laid after the naming. A flood during the contests then left the spread unfinished in 52 runs of 60. Now a **watch** comes before the gather: in one round each station says whom it has heard in it, and in two more who is down. That left 3 of 60.
It costs 14 ms on a river, and 68 in a basin, where each round needs a slot for nearly every station. We weighed two cheaper ways and built neither. Lists in the gather's frames come too late for the rows. One round with no neighbours' word names a tenth of the live as down.

Our first watch made floods before the run worse: a day of them counted 97.9%. The last stations of a round have nobody to vouch for them, so single ones were named as down. Only part of a shore heard that, and its detours differed.
A station now names none unless four near it have fallen silent. Failed spreads went from 7 of 120 to none of 240.

A flood from the watch to the spread still has no detour. We built a second watch, before the spread (`49cb6226`). These are the members in 20 runs, in %, from `--seed 200 --flood 1500 --mid-run --at PHASE`:

| A watch before | Flood in the contests | As the gather begins | As the spread begins | In the poll |
|---|---|---|---|---|
| **The gather** | 98.2 | 69.4, and 2 runs lost | 73.4, and 1 lost | 98.6 |
| The spread | 93.8 | 93.6 | | |
| Both, for 14 ms | | 93.9 | | |
| Both, with one round of lists each, for 4 ms | 97.8 | 90.5 | | |

The second watch took 24 grounds to between 0.969 and 0.992 s, and would take rough ones over a second. It mends a flood that comes within one seventh of a second in ten minutes, so we took it back.
The cheap form costs 0.4 points in the common case, where the flood has come earlier. Both phases have a `known_issue_…` test.

Its two more blocks also redrew the histories of the search, and 100 seeds then had 98.9% of their members, where 99% is owed. Seven of the nine were on a third start with no commit, of which the judge does not count the first. We did not ease the judge.

## A break in mid-run

This still loses the run if it falls between the deputies and a quorum. The rovers have bound themselves to one list, and nothing shows those beyond the break that this list has no motion. So only another word from the rovers can make a second one safe.

We looked for a cheaper word. Each rover could leave its choice to one listener, and the listeners could endorse a draft after the gather, in two crossings of short frames.
But a listener's death would then take its rovers' endorsements, and a fleet in one camp would lose a run to one death. That is far likelier than 1.5 km of fence going within half a second. It was not built.

## Figures

800 rovers on 30 km, with a tenth of all frames lost, on seeds from 9100 that nothing was tuned on. Failures in mid-run fall within the air time. The shares are of the rovers that stay up, and that commit as members.

| Case | Runs | Lost | Mean | Worst run |
|---|---|---|---|---|
| 5% of all stations die in mid-run, before the watch's last fix | 1,000 | 0 | 99.98% | 96% |
| So does the root, in every run | 48 | 0 | 99.95% | 99% |
| A day with 5% down, and a rockfall of 500 m and a flood of 1.5 km anew in each run | 144 | 0 | 99.7% | 97% |
| A flood of 2 km | 48 | 0 | 98.6%, from 93.3% | 65% |
| **A flood of 1.5 km at any moment of the run,** with the 5% | 48 | **3,** from 9 | **90%,** from 69% | |

The first row has about 12 dead relays a run, so about 50 roots. The day's seeds were played twice, since they showed the watch's fault. The earlier figures are from other seeds and the sparser fence. We did not trace the three lost runs, or the two poor ones at 2 km.
