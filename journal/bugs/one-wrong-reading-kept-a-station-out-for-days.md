# One wrong reading of the clock kept a station out for days, and a new epoch did not cure it

**Found** as a known limit of 0.3.0, and by independent tests of the operator's tools and of the code, by models.

| Case | Showed |
|---|---|
| `known-19-first-reading-ahead` | One first reading of run 900 erased the keys up to it |
| `new-epoch-does-not-cure-clock` | The manual's cure did nothing |
| `catch-up-after-longer-period` | A rover that had kept an old, faster calendar was silent in the new one until it reached the same run |

**Cause.** After a start there is nothing to hold a reading against, and whatever was followed became final: in the keys, in the store's
`saved_at` and in `state/last-run`. An epoch renewed only the first.

**Fix.** A first reading is still followed, so a station that was off for days is back at once. But a step of over five runs erases no
key until the clock has counted on through two starts of a run, or the station has held a motion of such a run. Time that has cost no key
and that no motion bears out can be taken back. A reading three or more runs behind it has the node go on from there as after a restart, with the keys on the disk and a
new salt. Inputs and orders that were to wait for a later run become due in the next. A new epoch's keys begin at its first run, so the same
rule cures a clock that stayed wrong, and an old calendar.

**Wrong guesses.** I first left the station telling its radio the time that it would take back. The channel then refused it, and all three
cases stayed open. I considered the computer's wall clock as a second witness, but it says nothing of a virtual clock, and may be unset.

My first version moved such inputs to the run after the right reading. A test then put back a store from the wrong time, and an input of 7 was counted
twice. They now move to the earliest run that no entry can have had, and `own-entry` lists each going back, which a store that is put back repeats.

**Tests.** `crates/station/tests/station/wrong_clock.rs`.

**Cost and limits.** After a long stop, the keys that were on the disk all along stay for up to two more runs at a station that hears nobody.
While the wrong time is followed, runs before it are told as aborted or as having no record, and are pending again afterwards. An event stream that is past them goes back too, if it is resumed before the true time gets there. An input that was
acknowledged meanwhile is counted in the next run that the station is a member of. The ledger notes which sessions were pulled back, so a fate by receipt or by key is right. One that is asked by `first_run` alone waits for that run.
[Short steps and epochs](a-wrong-reading-ended-an-epoch.md) were mended later.
