# A second round by hand built on the first one's proposal

**Found** by an independent test of the core. An epoch by hand reached a bare quorum of relays, and one died in its first run. The operator made another round after the old epoch, and visited every station.
With short rows, runs then committed with a `season_sum` of 1275805579 for 520. With full rows they aborted until an absent rover was back, and for good if the first round had begun a season.

**Cause.** A station could leave an epoch by hand for a rival until it had seen a run commit in it. But the relays had saved a proposal of the first round, and the second built on that, as the newest. It had no key to those rows.

| Option | Verdict |
|---|---|
| Drop the proposal on leaving | It may have committed, though this station never heard so |
| Give the rival the first round's row key | A copy of the operator's folder may know nothing of that round |
| **A station that has held a proposal stays** | Chosen. The rule for leaving now rests on the same fact as the chain |

**Fix.** Such a station refuses a rival. If it took one before the proposal, it does not go on in it, and raises an alarm that says how to make a round that follows. `provision --via` refuses to leave out a round whose first run has come, unless the old epoch has committed since.

**Cost.** An operator who makes a rival from a copy that knows of no round, and with no station, needs another round.

**Test.** `a_round_whose_proposal_a_station_has_held_gives_way_to_no_rival`.
