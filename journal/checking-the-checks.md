# Checking the checks, after 0.5.0

A model played all of this on 32 cores, at a load of 60 to 280, on the code of 0.5.0 unless a section says otherwise.

## The planted bugs

All 51 and the controls were played, with 2,000 seeds, in seven parts that `WORDS` picked. The controls and three bugs were on somewhat later code. In the end every tool that the script names for a bug found it. Eleven are new, and come from the worst bugs of 0.4.0 and 0.5.0.

| New bug | Found by |
|---|---|
| An entry that is sent with no save | The search, in 6 seeds of 100. The test of inputs that cancel misses it |
| An old disk that is told by its totals, and an input that joins a batch which the own entry replaces | The ledger's tests |
| A new folder that passes for its copy | The test of clones |
| Books that are compared by their runs alone | The book's test |
| A tally that goes with a take-back, keys that are given again after one, and replaced hardware that gets new keys | The tests of epochs, on processes |
| Keys that one wrong reading erases | The station's test |
| A root that drafts though it was deaf | The simulator's tests |
| Spares that cover nothing | The comparison of taps |

The search and the model check were not tried on the last ten. Of the older bugs, the search was slowest on a motion on an older book, which first showed at seed 427.
A control failed, through [a bug of the judge](bugs/the-judge-took-a-wiped-relay-for-a-rover.md). One bug was at first credited to a known issue's test, so those are now skipped, and an ordinary test finds it.

Nine more parts of the fixes in da77dbd, 31c7431, cd3e4c1, df61d21, 3f552e3 and ddbb36c were undone one at a time, and each one's test failed. That of fd9ba22 is planted for good.

## The search and the model check

No seed had ever played spares, which every new fence has. With `--spares`, 2,600 seeds from 700,000 passed, 600 of them on later code.
Of 8,000 seeds with `--own-entries` and no spares, most of them on later code, four failed. The three that we replayed fail on 0.5.0 too. In one, a lost input was `unknown`, which is [fixed](bugs/an-unseen-recovery-hid-a-fate.md). Three gave a wrong sum. We read two of those, which had [one cause](bugs/an-own-entry-with-no-log-hid-a-twin.md).

The model check now has relays that sleep through a gather, and the polls of a fence with spares. The new deep case has 872,619 states, and takes about 190 CPU seconds.
The eight quick cases met the same counts of states in two plays. With these changes on top of 173e0b3, all 25 cases passed, with 18.1 million states.

## Two cores

`cargo test --workspace` passed on two cores that other programs shared, in 73 minutes.

## A random season that failed

`cargo test --test epochs` had failed once on a loaded machine, and its output was lost. **We did not find the cause.** A season that fails now prints every log, and says which stations had ended.

| Plays | Failed |
|---|---|
| 86 of seeds 0 and 1, 47 of them on two cores | 0 |
| 59, with single threads of the stations held up for up to 2 s at random. 25 had other seeds | 0 |
| 15 of the suite's other tests, held up likewise | 0 |
| 7 with whole processes stopped at random | 2 |

Those two are no evidence, since the channel takes a stopped station off the air. In the one that we read, a rover aborted the last run, which the season's judge takes all five to have committed.

## Tests that had been eased

| Doubt | Play | Result |
|---|---|---|
| The test of a sound fence was enlarged after it failed | Its first size, 800 runs, on 16 new pairs with spares. That gives 48 scores | Two were over the first bound of 52.9%. On 6,000 runs those two scored 50.3% and 50.6%, so it was luck |
| The row on apertures plays one draw of keys | 2,000 more draws in the simulator | None of 6,000 runs fell short |
| The store's growth is tested over 1,000 runs | 5,000 | It passed |
| The judges share one reading of an input at risk, and `verify` does not read `sites` | A third judge that an independent test wrote from the promises, on three plays of 90 s with `sites` and lost disks | It passed all three, with no rule excused |
| A rover is owed a run only if at most one relay in its range is down | The record of the fault test on cells, merged with no such limit | `check` then owed 583 commits for 506, and all were made |
| The judges allow the clocks 0.1 s | The same record with 0.02 s | Both passed |
| The fault test fails on a busy machine | Both fleets, with the driver on one core beside eight spinners | Both passed, in 184 s and 144 s |
