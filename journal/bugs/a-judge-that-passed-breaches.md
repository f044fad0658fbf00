# `check` passed breaches, and failed a sound record

**Found by** an independent test of time, the stand-in and its judge, by a model, at 89fbf0b. It took real records, and changed each in one way.

The judge had been written to excuse whatever a sound fleet might do, and each excuse was wider than its reason.

| Case | What passed or failed | Cause | Now |
|---|---|---|---|
| `check-passes-missing-outcomes` | A rover that was up but cut off, with no outcome. A fleet that was `pending` at every deadline | Outcomes were owed only by the joined. `pending` counted only after the deadline's slot, at which the clock stands for the whole gap | Every rover with no fault nearby owes one. `pending` at the deadline makes the verdict "PASS, but", and fails unless the outcome is told by the next |
| `check-passes-forgotten-commits` | Old commits called `pending` for good | Any fault in or after a run excused it for ever | A fault excuses while it lasts, and for one more run |
| `check-passes-false-fates` | `waiting` long after the count, and `unknown` before or after `counted` | One fate was kept for each input | Each kind of answer is kept, with its time |
| `check-passes-inputs-put-off` | Every input named one run too late | The slack for a stale clock was given to fresh readings too | A reading taken after an answer gives none |
| `check-plain-pass-outside-class` | Plain `PASS` with no progress judged | The share that was owed stayed in the report | "PASS, but" |
| `check-fails-overlapping-pauses` | `FAIL` for a sound record | A sleep was measured from the last event, and not from its start | From its start |
| `check-hangs-on-a-large-run` | No verdict for a run numbered 10^12 | It stepped through every run between | It steps from input to input, and a run that was not played is a breach |

We did not make `pending` at the very deadline a failure by itself. A client's reading of the clock can be a moment ahead of the station's, and the record
cannot show that. So the stand-in now asks again at the next deadline, which gives the judge something that it can hold to.

**Tests.** `crates/check/tests/verdicts/lapses.rs`. One older story had a single rover of three tell an outcome, which is now a breach, so all three tell one.
The seeded search passed under the stricter rules with no change to the product.

**Cost.** None to the product.

**Seen to fail.** Twelve parts of the fix were later taken out, one at a time, and a test failed for each. Stepping through every run makes its test hang.
