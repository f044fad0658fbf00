# Old parcels crowded the rows out of the gather

**How it showed.** Once relays were blind, 4 of 24 runs of 800 rovers were lost, most with `too-few-rovers`. No release had it.

**First cause.** If a deputy lacked the book, every relay offered its own. A blind relay's whole copy is a run older than the newest that it knows of, and went under the newer label, which also kept rovers from offering theirs.
Now only rovers hand the book back. None of 40 runs was then lost.

**Second cause.** Camps packed at one end still lost a run in 40 to 80. Printing what each author held showed books of three runs before, and up to five parcels of results.
A relay with part of a parcel sent it on for one more run. That revived it at those that had it whole, and they gave parts to others. We had argued that this must die out, and had tested it only where no frame is lost.

**Fix.** A parcel is sent only in a run in which it is offered or heard. A relay keeps one parcel of results. A deputy that has just started is seldom the author, and so does not ask for the book.

| Camps packed at one end | Runs | Lost | The book is handed back | Members |
|---|---|---|---|---|
| Before | 80 | 1 | 25% of runs | 95.8% |
| After all three, which were not measured apart | 120 | 0 | 6% | 97.2% |

**Test.** `an_announcement_changes_no_relay_s_plan_and_dies_out_when_nobody_passes_it_on` has no lost frames, so it would not have shown the second cause. `phases --camps 40 --one-end --loss 0.1` does.
