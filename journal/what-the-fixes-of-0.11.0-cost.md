# What the fixes of 0.11.0 cost

Commit 02d090d1 against 5199709a, as release builds on an idle machine with 32 AMD EPYC cores and ext4. Each ran three times, in turn.

| Median (range) | 0.10.0 | With the fixes |
|---|---|---|
| 200 calls of `submit --add 1 --key K` at one of 8 rovers, s | 1.28 (1.23 to 1.28) | 1.55 (1.54 to 1.60) |
| `cluster --runs 10` for 30 rovers with no faults, s | 1.60 (1.59 to 1.63) | 1.71 (1.71 to 1.72) |
| A station's peak memory in that, MiB | 14.6 | 15.6 |

We have not traced which fix costs what. `submit` now syncs a note of its key, and a rover writes its book twice.
For 800 rovers, the longer notice takes a run from 0.960 s of air to 0.995 s.

## Tests that are weaker than before

Second readers found these, and they still stand.

| Test | What it no longer asks |
|---|---|
| `test_a_death_in_mid_sending_…` | That 299 of 300 inputs count after a gateway's death and a lost log. It asks that none counts twice |
| The search's `must_know` | A fate for an input that was sent on a clock that had leapt, and was not proven yet |
| About twelve tests of returned hardware, and those that ask by a run alone | `lost` or `counted`. They expect `unknown`, each with its two histories |
| Three tests of an input that is taken before a first commit | `counted`. That is only a cost, and a known issue |
| `over_1000_runs_memory_…` | Its limit is the same, but its build was made 1.2 to 1.6 MiB smaller |

The firmware's `long_results` gives 28 orders a run on a held clock. When [an epoch's first run carried none](../known-issues/README.md#stalls), the outbox filled, and the play waited for a run that it never started.
It now plays one run then, and gives the same orders. No second reader has seen that change.
