# A change did not tell of a quorum that was already lost

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With six of nine rovers gone, `fleet stolen` and `fleet replace` exited 0, and did not say that no run could commit.

**Cause.** `lost_quorum` goes by the members of the last commit, which came before the loss. On a fence the station of `--via` is still taken, since it hears the relays.

**Fix.** Every `fleet` command also reads that station's last run. If that heard too few rovers, it says so and names the way on. It does not refuse, since keys change by the clock, so a thief is still shut out. This needs the station's report of that run, and was tried only with a rover as `--via`.

**Test.** `a_change_warns_if_the_fleet_has_lost_its_quorum_since_the_last_commit` failed before the fix. Its control keeps a quorum.

**Also.** With no `--via`, `provision` offered to cancel an epoch that had begun. It cannot tell, so it now says "if it has not begun". That wording has no test.

**Cost.** One more request to the station.
