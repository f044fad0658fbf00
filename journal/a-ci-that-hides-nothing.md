# A CI that fits its time and hides nothing

**The problem.** `.ci/run` took 1,542 s on 32 cores, against a limit of 20 minutes. It was slow by structure: three builds ended before anything was played, the demo then ran alone, and four lanes shared the rest.
Cargo plays one test binary after another, so two cargos shared them by a lock, and each binary's slowest test kept its lane idle.
Green also hid failures: a known issue's case passed if it could not be set up, the planted bugs were only compiled, and `search` passed rovers that it owed a run.

## What each part costs

These are seconds of CPU, since the machine had a load of 100 to 270 from other work. Each was measured once, and the cores' second threads inflate them. **The new whole was not timed on a quiet machine.**

| Part | CPU | Note |
|---|---|---|
| The Rust tests | 9,712 | `epochs` has 3,465, the audit's `cells` 1,491, `tools` 1,180 and `sim` 1,003 |
| Their build, cold | 2,325 | |
| `planted-bugs` | 2,886 | With its build, on built libraries. Five of the slowest plays have left CI since |
| `model-check` | 912 | The longest case has 299, on one thread |
| `known-issues` | 529 | |
| `faults`, `season` | 193, 116 | They mostly wait |
| `audit`, `demo`, `live-page`, `walk-through` | 92, 80, 79, 71 | |
| `benches`, `package`, `gpsd`, `clients`, `tshark` | 36, 11, 9, 4, 0 | |
| Preparing the tools | 50 | 63 s of wall time, with Chromium |

That is 17,100 s, or nine minutes of 32 cores, before the release build, clippy, `example`, `memory`, `firmware` and `gateway`. So what is left to gain is in the tests themselves.

## Each change, and its own gain

| Change | Gain |
|---|---|
| nextest, with the slowest first | One queue of 1,740 tests, so only the longest test bounds the end. No test shared state with another: all passed in processes of their own, but for one that read sources which had been edited meanwhile |
| The tests, lints, model check and planted bugs start beside the release build | That build alone took 162 s, with one thread at its end |
| The demo runs beside the other parts | Its 33 s alone are gone. **A wrong guess** was that it is among the dearest parts: it has 80 s of CPU |
| One Python environment, and one set of Debian packages | One install of each where there were seven, and none on the critical path. The versions are pinned, so a new ruff cannot fail an old commit |
| `interrupted` shares each fault's calls among up to three threads | It plays the same faults. Its three longest tests took 249 to 423 s, nearly all in the two threads that had the writes. The gain was not measured alone |
| `tests` and `planted-bugs` run at `nice` 4 | Under load a model check's 299 s of CPU took 746 s, and would be the last to end. Not measured alone |
| Gossip's 13 deep model checks leave | Not measured here. One control of the model check [has taken 14 minutes](all-the-planted-bugs-in-one-build.md#the-whole-script) |

**Left.** `a_sound_mesh_commits_…` has 215 s on one thread, since `plan --range 40` prices a fence for a mesh that is in pieces. That is the product's slowness, so the test stays as it is.
Dropping the release build would save the most, but the demo and the test of memory are about the build that users get.

## The fence before gossip

Gossip cannot hide a mesh, yet it had 13 of the 17 deep model checks, and 820 of the 980 seeds in six sweeps of `seeds.rs`. CI now plays the four checks on the fence, with 790 seeds there and 270 on gossip. A seed costs about the same on both: 0.2 s.

The new seeds found one shortfall at once. With `--own-entries --orders --cells`, seeds 0 to 99 count 825 of 834 members, and in seed 76 the first calm run leaves out 8 of 24 rovers. It is a known issue, and is not traced. That sweep is held to the promises, and not to progress.

## What was hidden

| What | Now |
|---|---|
| A case that could not be set up | It fails, as does one that ends in a Python traceback. A control shows that |
| Rovers that sit out a run after a third start | They count against `search`'s 99%, as in `check`. On the fence 100 seeds then have 951 of 980, and fail. `--excuse-third-starts` leaves them out, and the report says so. The tests pass that option, and one expected failure does not |
| Python outside four folders had no mypy, and the known issues' no ruff | One part has it all |
| The chain's deep checks, two long tests and the benchmarks were run by nothing | `.ci/deep` has them. CI plays four of the five benchmarks at their smallest, and the API's |

Playing the parts showed that this release's earlier changes had broken two. `clients` lacked the API page's new running total. The firmware's bench gave a board 2 s to get the time, and it now needs two pulses and a line.

## The planted bug that the search missed

"A dropped key that is taken afresh" had survived 1,000 seeds, for two reasons.

1. It removed one guard, and a second gives the same refusal to every client that the search has. So the bug removes both.
2. **That was not enough,** as we had guessed it would be: 250 seeds still passed. A key counts twice only if one machine has dropped it, another has had it counted, and the first, back in service, gets it with no date. Random visits seldom line those up.

Now each history ends with a bare repeat of every key that the machine in service lists as dropped, and one more run. That draws no earlier random number, so the pinned seeds keep their histories. The bug fails 15 of 100 seeds, and the sound code none.

All 106 plays of a first `--quick` found their bugs. CI keeps those that are quick and find a bug within the first seeds. "A proposal on an older snapshot" took seed 919 of 1,000, which any change to the frames would move.
The deep model checks' plays and the controls were not played again.

## The whole run

From a fresh clone of cdd64b6b on an idle machine with 32 cores, `.ci/run` took 681 s, where 0.14.0's took 1,542 s in CI. The downloads were cached.
Three parts end together and set that time: the tests at 680 s, the planted bugs at 674 s and the model check at 662 s.
