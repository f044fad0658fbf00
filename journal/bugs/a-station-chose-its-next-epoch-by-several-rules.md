# A station chose its next epoch by several rules, which disagreed

Found by independent tests of the operator's tools, of epochs and of hiding, by models, on 0.3.0.

| Case | How it showed |
|---|---|
| retired-rover-enters-superseded-epoch, taken-back-epoch-unretires | A rover that a later epoch shut out began the superseded one alone, and took inputs that no run could count |
| later-announcement-unretires | A later announcement moved a retirement that had begun to its own first run |
| take-back-silences-fleet | Keys that had moved past a number were read as a retirement, and all 24 stations fell silent |
| rekey-erases-begun-epoch | `rekey` erased an epoch that the fleet had begun while the station was off |
| upgrade-skips-installed-epoch | Of two epochs that 0.1.3 had queued, the first never began |
| reinstated-rovers-undo-runs | Rovers that the fleet had gone on without committed in their old epoch while they waited for the new one |
| known-17-stale-relay-shows-the-crowd | A relay that knew it lacked the fence of a signed epoch went on transmitting, and posts named the crew in 91% of runs |

**Cause.** The highest number was next, a refused announcement was kept apart from that, and installing erased whatever was not entered.

**Fix.** `standing` is one pure function of the rosters in the folder. The epoch made last supersedes, whether or not the station can join it. An earlier one is a step on
the way if the later says that it has committed, or if both are of 0.1.3. Any signed epoch that the station cannot join silences it from its first run, and so does one that
reinstates it after the fleet has left its epoch. Installing erases only what that function has no use for, so a crash leaves nothing that changes its answer.
For a stopped station, `rekey` works out from the age of its keys whether the waiting epoch has begun. On a virtual clock that cannot work, and only `--has-committed` tells.

**Tests.** `outlook::tests` gives two stations four announcements in every order, with the folder as a crash at each step would leave it. `tests/epochs/taken_back.rs` has
the cases on processes. The stale relay's case now gives 48 to 52%.

**Cost.** A station that has missed a ground takes no input from that epoch's first run until it is mended.
