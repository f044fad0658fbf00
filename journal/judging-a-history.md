# Judging a history

## The problem

A client sees a run's sum and its excluded rovers, never one rover's tally. With no faults that is
enough: the sum must equal the members' acknowledged inputs. But an input may be in doubt, because it
was never answered or because its disk was lost before a run counted it. A judge that forgives doubt
too widely passes a protocol that drops inputs.

## Options

| Option | Verdict |
|---|---|
| Skip every run that has a member which ever lost a disk | Not built. After one wipe it checks nothing. |
| Hold each sum between the least and the most that it could be | Kept as the fallback. It passes a lost input that comes back, and one that is counted and then dropped. |
| Track every joint choice of the doubtful inputs | Not built. Fifty wipes with ten inputs each are 2^500 choices. |
| Trust the tally that each station says was counted | Not built. It asks the protocol to mark its own work. |
| Subset sums on each run and on the step from the run before, settling each doubt that they force | Built. |

The step is what makes it cheap. A doubt is decided once, in the first run that has its station as a
member, so between two runs nearly all doubts cancel. Where clients asked what became of their inputs,
no doubt is left and the answers themselves are tested against the sums. That is how the false answers
in [searching for faults](searching-for-faults.md) showed up: first as a sum that was 786 short.

The history file keeps its two kinds of line for outside readers. Offers, faults and clock readings go
in a second file, and each carries the number of history lines before it. A sequence number on both
files would have broken on a history that someone had edited by hand.

A synthetic record of 1,000 stations, 300 runs, 30% excluded and 1.5 million inputs (1.1 GB) takes 22
core-seconds and 340 MB, on a loaded machine. I did not try a hand-written parser.

## Wrong guesses

- I first modelled a rollback as losing a suffix of a station's inputs. It does not: a station can be
  wiped, take an input, and then get back a disk from before the wipe. Each input is its own doubt.
- I held that a station which has been a member since its loss must know what it lost. It can be a
  member of a run that it aborted itself, so the rule now needs its own commit.
- I excused a late outcome by the runs in which a fault began or ended. A disk that stayed full for many
  runs then raised false alarms on real machines; the simulated clients never recorded that answer.
- I rounded the 5% of spare disks down, which gives a fleet under 20 none. The core rounds up.
