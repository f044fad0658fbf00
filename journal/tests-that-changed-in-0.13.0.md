# The tests that changed in 0.13.0

A second reader went through the existing tests, cases, judges and CI steps that changed from 89f8a97f to 0dfabcf9. The verdicts are model-labelled. They come from reading, and no test was run for them.

## Weaker

| Test | What it no longer asks | What would make it as strict |
|---|---|---|
| The live page | That a row turns from "no answer" to "count 8". Two clusters now show one each | Wake the paused cluster, and wait for "count 8" there |
| `an_epoch_s_first_run_is_on_the_air_…` | That the radio is back in time on a running clock. It is stricter in asking that its one play is heard | Keep the old test beside it |
| `a_rover_comes_back_with_an_epoch_that_was_made_before_…` | That such an epoch serves. Its successor expects a refusal and a second epoch | Nothing. The old answer brought erased keys back, and [the cost is recorded](bugs/a-misled-rover-lost-its-fresh-ratchet.md) |

## Eased, with a cause

| Test | Why the change holds |
|---|---|
| The season's `published` | It takes `learned` only after that station has lost a store, as `kept` allows. The learned result is still judged |
| `check`, on an order to all | It asks for over half of the voters, as [orders](../docs/orders.md#sending) says. With an unchanged roster the rule is the same, and a new test has the lies |
| The season's withdrawals and gateways | They share the clients' notes. A sender that shares none is a known issue, with a test |
| `each_radio_s_figures_…` | It compares with 20 runs, since `plan` now meters a season's run. It still allows 10% |
| `an_export_marks_the_runs_…` | A cut makes the gap, and the assertions are the same. It no longer plays past 768 runs |
| `catch-up-on-a-slow-clock-…` | A refusal passes only with the keys unchanged, and never in the control |
| `a_correction_in_an_outage_…` | It went with the dating by the time of day. A test of the real gateway has the same boundary |

## As strict, or stricter

- CI's seasons have gateways that lose their state, and no longer excuse a lost seat. `check` fails an emptied file of events.
- The controls of the placer, of a frail fence and of quiet callers break less.
- `callers_hide_rovers_…` has a post at every listener. Its control still places its posts by `Holes`.
- The lockstep tests of slow algorithms ask that the parked rover invites.
- The other known issues that became plain tests kept their assertions. The plain rule is held to 99%.
- The golden frames, the pinned hash, the book's entries and the lists of files and topics follow changes of format.

## The documents

The promises have no new exception. Several are gone, and those that still happen are known issues.
Elsewhere, a misled rover needs an epoch from after its clock was mended, and a gateway that starts without its broker holds its queue.

## The last changes

Another reader went through the tests and judges that changed from 648740bf to 32de32cb, but for the cases in `finds/`. These verdicts too are model-labelled, and come from reading.

| Change | Verdict |
|---|---|
| `nor_one_that_only_its_date_shows` became `a_later_date_alone_is_no_edit` | Weaker. It expects the opposite, and the edit that now passes is a known issue |
| `each_radio_s_figures_…` moved `sx1262-sf5` to an expected failure | Weaker, and since put back |
| The season's `DROPPED` and `lacks_epoch` | Stricter |
| The air time with one crossing, the fence for k = 1, and seed 5202596 | Put back as asked. That seed is expected to fail |
| `every_flaw_in_the_rule_…` | Put back, but for the missing roll call |
| The search's clients doubt a date as they ask | As strict. No rule changed |
| A scripted station's status, and two known issues that became plain tests | As strict |
