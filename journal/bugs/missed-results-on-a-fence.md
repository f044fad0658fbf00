# A rover on a fence could fail to learn a result that it had missed

Found by independent tests of the core, of algorithms and of the brief's size, by a model.

| Case | How it showed | Cause |
|---|---|---|
| `missed-result-never-learned-on-a-fence` | One result of 440 bytes never arrived | Each run sent the first rows of one of a few orders |
| `missed-results-never-learned` | None of 30 arrived | Each was part sent when it was forgotten |
| `far-side-of-a-break-never-learns` | 126 of 336 rovers never learned | Relays sent results only to rovers in their own cells |
| `parked-rover-never-learns` | A rover in a relay's place never learned | It never contends, and only a contest could ask |

**Fix.** A rover asks for exactly the results that it lacks, and a relay also sends those that a neighbour's roll call lacks. It sends random sums, and finishes one result before the next.
The oldest goes first. Results that take more than a run go newest first, since the oldest would expire half sent. In most runs the second gather is free for this.
A gather is long enough to pass on 16 KiB in 16 runs. The first case then learned in one run, and the second 30 of 30. The third was played with 300 rovers, and all 126 beyond the break had learned within four runs.

**Tests.** `a_rover_learns_thirty_short_results_or_one_of_the_longest`, `a_result_crosses_the_far_side_of_a_break_in_a_few_runs` and `a_rover_that_is_parked_as_a_guard_learns_what_it_missed`.

**Cost.** 3 bytes in each frame of the entries: 8 ms for 800 rovers on 30 km.

**A wrong turn.** At first a rover handed a result up whenever any relay in range lacked it. With the longer parcels, `simulate` then had rovers transmit 13% longer than `plan` said.
It now does so only if no listener in range has it.

**Not mended.** A rover that has missed many results, each too long for one run, learns the newest of them and not all.

## Many long results

An independent test of 0.4.0, by a model, kept a rover away for 30 runs with results of 1.3 KB, and it never learned the oldest 13 (`long-absence-results-never-learned`). [That was mended later](long-results-were-forgotten-first.md).

A small fence has turns for about 1 KB of results in a run, and one result in each run grows too old to be asked for. So no order of teaching can pass on 30 that are each longer. A class does not state how long its results are, and turns for
16 KiB would make the gather 16 times as long, and renumber the runs of fleets that are near their period. Asking beyond 32 runs needs a wider field in every entry and roll call, which lengthens runs too. Neither was built.
