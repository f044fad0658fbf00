# A beacon started an uncommitted change

**Found by** an independent test of the known bugs on real processes.

**Seen.** A thief gave a stolen relay a public announcement with `rekey --catch-up`, and removed one file. Every station beyond a break then began that epoch, which no run had committed.

**Cause.** A station whose runs fail believes any beacon. And a relay sent one unless a file said that it had only been told of the epoch, so a commit was inferred from a missing file.

**Fix, in part.** A relay sends a beacon only with a record of the commit, which a visit does not write. So no lost or removed file starts a change.

**Left.** A thief who writes that record, or runs other software, still does. Only a beacon that proves the commit would stop that.

| Proof | Why it was not built |
|---|---|
| A quorum's signatures | Votes are a bit each under a shared key. 106 signatures are 7 KB in the count, and again in each beacon |
| A secret that the operator shares among the voters | About 1.5 KB more in each announcement, so a theft would take two more runs. Each vote needs 8 bytes |
| Beacons in several stations' slots | A thief can send in any slot |

The same thief can forge votes on its side of the break, so that would have to be cured first.

**Tests.** `a_relay_sends_no_beacon_of_an_epoch_whose_commit_it_has_no_record_of`, and `known_issue_a_thief_who_forges_that_record_starts_no_change_beyond_a_break`.
