# A theft dropped the change that it overtook

**Found** as a known limit. A theft goes ahead of a change that cannot have spread, and the operator had to give that change again.

| Option | Verdict |
|---|---|
| Carry the change in the theft | A theft must spread in one run, and never lapses. A long change would hold it up, and could take force months later |
| Commit the theft as a child of the waiting change | The two exceed what one run carries, at 800 rovers |
| **Sign the change again once the theft is in force** | Chosen. Nothing changes on the air |

**Fix.** Each epoch's folder keeps the command that made it. `fleet stolen` repeats that of the change that it has overtaken, and does not wait for it. It does not if the command's file has changed, or if the change would replace the stolen station.

**What stays.** With `--no-wait` nobody is there to sign, and another copy's change or one from `provision` has no command here. The theft then says that the change is dropped, as before.

**Tests.** `a_theft_signs_the_change_that_it_has_overtaken_again_…`. `known_issue_so_does_a_theft_that_does_not_wait` is the rest.
