# A new season took the wrong amount off a tally, and hid it

**Found by** independent tests of the clients, the operator's tools and the core, by a model, at 89fbf0b. Cases: `season-swallows-input`,
`restore-after-new-season`, `season-false-old-disk`, and the fate in `season-drops-input-of-aborted-run`.

**How it showed.** With no fault, -40 and +30 around a new season were both `counted`, and the sum was 0. Stores from before a season, put back, took 1,650 to 770.
A sound disk was called wiped. An input of the old season was `counted` in a run of the new one.

**Cause.** A ledger knew its season only by the run that began it, and took the row off with a subtraction that saturates. A restored book begins the season again
from another run. A correction was checked against a total that was about to go.

**Fix.** A ledger, and so the own entry, has its season's number and the last entry that it knows to have counted. It takes that off once, when the number rises.
Totals are signed, and none saturates or wraps: a ledger that does not fit leaves the rover excluded, with an alarm. A correction gets `busy` until the rover has entered the new
season. For each run with corrections that are not known to be counted, the ledger notes what they took and how low the tally went. If that falls below 0 once the old tally is
off, they are given back, and are `lost`. The outcome names the last run of the old season that counted the rover, and a fate names that run.

| For a correction that its season never counted | Verdict |
|---|---|
| Carry it as a debt | It is the bug: it eats later inputs |
| A new fate | Not built. A client of 0.3.0 could not read it |
| `lost`, and refused as `superseded` when it comes again | Built. It is the one `lost` that a sound disk can give |

Format 5 kept no note of a correction that had been entered, so 0.4.0 called the inputs that were netted with it `unknown`, and dropped them. But every correction has a key, and the key has its amount and its number.
The upgrade from format 5 now reads them from there, so the correction is `lost` and the rest count. Only if the key has expired, or 0.4.0 has upgraded the store already, does the tally start at 0 with the alarm.

**Test.** `stores_of_format_5_keep_their_seasons_apart`, on stores that 0.3.0 wrote. `crates/search/tests/ledger.rs`: seven histories, and `the_seasons_add_up_to_the_inputs_that_are_called_counted` over random ones.

**Cost.** Corrections wait for a season's first commit. Each leaves a small record. All corrections of one run are void together.
