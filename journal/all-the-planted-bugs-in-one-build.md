# All the planted bugs in one build

`plant-bugs` edited the source for one bug, built, looked, and undid the edit. Nearly every bug is in the core, so each cost a build of the workspace, and a whole play took hours. Nobody played it on 0.8.0 or 0.9.0.

Now each edit turns an expression into `if planted(N) { wrong } else { sound }` in the scratch copy, and a variable picks N as a process starts. Mutation testers call this *mutant schemata*. The shipped source has no switch.

A play of 83 bugs and their controls took 1,530 s on six busy cores, of which about 200 were the build. `--compile` is one check in place of 57.
Every named test is now a control too, and must pass with no bug on. That matters: in a play without controls, one new test that was itself wrong "found" six bugs.

## The new bugs

| Part | Bugs | Found by |
|---|---|---|
| A relay's promises, and a rover's invitation | 5 | `core/tests/fence/duty.rs`, which is new. We did not try the older tests on them |
| The fence's rule, and its callers | 5 | The fence's tests, and the audit |
| Counting on the thin fence: raises and detours | 3 | The simulator's gaps and floods |
| The chain of epochs | 12 | Its model check finds 11. The search finds a changeover that keeps the old keys |
| A commit that is saved over an abort | 1 | A new test by hand |

The log's bugs were [already planted](one-search-for-machines-seasons-and-clocks.md#its-controls).

## What survived at first

| Bug | Why | Now |
|---|---|---|
| A motion on an older book | An assertion stopped 86 seeds of 100 before any judge saw them | The bug switches that off too. Seed 427 and the model check find it |
| A station that gives up a whole motion | The test played only a rover, on which the bug no longer shows | It plays a relay too |
| An abort that is saved over a commit | A second guard now stops it | The bug removes both. The first alone still keeps an abort from becoming a commit, which got its own bug and test |
| Waves that do not go round a gap | The test named for that passes with no detour | The floods find it |
| A cover that missed the muster | The new test's cell needed a raise, so it shut either way | It has guards |

## Two faults of the search's judges

**A retired rover lacked an order.** The search told `check` one roster, and listed retired rovers as excluded. On 0.9.0 that fails seed 109 of `--orders --epochs --stations 4`, and 5100128 of `--cells --orders --epochs`. It now records each epoch's roster, so members and counts are held to the true one. A count of `unconfirmed` must be true of some run that can have made it, and a rover that has joined since must be in it.

**A quorum of the wrong roster.** In seed 5101591 a 21st rover was let back in and never counted. The other 20 rightly kept the vote, and 11 decided, but the search asked for 12. An earlier roster may now decide until a run has counted all of a later one. That eases this check, to the rule of the chain.

## New seeds

3,000 of each, from 5,200,000, and from 5,100,000 for the first row. They were played before this release's changes to the log and the fence.

| Options | Failed |
|---|---|
| `--cells --orders --epochs` | The wrong roster, above |
| None | 2, such as 5201416: `unknown` to a waiting client whose first sending had no answer, after one wipe |
| `--store redb --stations 4 --own-entries` | 5201343: `unknown` after torn writes and a wipe |
| `--machines --stations 4 --runs 16` | 5200367: `counted`, asked with no receipt, of a copy's input. The promises leave that out |
| The same with `--epochs` | 5202527: `counted` names a later run. 5201341: `lost` to a resumed client whose replacement had no answer. 5201783: a correction that was never acknowledged goes into the next season |
| `--cells --lasting` | 5202596: two sound rovers go unheard beside five ailing relays |
| `--epochs --orders`, also `--lasting`; `--own-entries --orders`; `--machines` with `--cells --orders --epochs --own-entries` | 0 |

Seed 812 of `--machines` tells a waiting client `unknown`. That is the sign of no planted bug, so the control names it and goes on. The control allows no other failure.

## The whole script

It passed on `bab9f19b`, controls included: 158 plays in 16 minutes on a busy machine. One control of the model check took 14 of those.

On 0.13.0, 181 of 185 plays passed, every control among them. Three missed "a recovery that trusts its own log", since the scenario's `wipe` had come to spare the log. With `wipe-all` each finds it again.
"A dropped key that is taken afresh" survives 1,000 seeds of `--machines`, so the script still fails.
