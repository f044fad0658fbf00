# A second list of acceptors jammed the quorum's

**Found by** independent tests of the fence on real processes, as three bugs.

**Seen.** One listener that lost 95% of its frames aborted a third of the runs on a fence of 30 relays. A break that was mended in mid-run aborted the side with the quorum, with or without a change that the other had missed. And with links across a break that passed 3 frames in 100, most runs aborted.

**Causes.**

| Fault | Cause |
|---|---|
| The half-deaf relay | It heard two stations, missed the root's name, and named a list of its own. Nobody backed it, but it launched its draft in every slot of both launches. A frame that is lost still jams |
| The mended break | Both lists used the same eleven slots for offers and locks, both launched, and each side had taken the other's turns in the waves |
| The few frames | Each side listed the other as down. One such list crossed, and its hearers took their own neighbours for down, since that word prevailed. The detour then gave 56 slots of 64 to one relay |

**Fix.**

- A proposer launches only if most of its list have heard its offer. We first let it launch again only if it was chosen, and a test of leaks showed that posts then heard when the locks had failed.
- On a fence with retries, lists that meet ask for one, and its naming makes them one. A short fence has none, so there each acceptor has a slot of its own.
- A relay of a short fence that has heard under half of those in its reach takes nobody's turns, and leaves the last launch to the others. Its own rovers still get the reason, from the first launch. This needs no frame from the other side, which may have other keys.
- A list of who is down is ignored if it adds two stations that the hearer has just heard.

**Wrong steps.** We first called a side a minority if half of the whole fence had missed its roll call. A roll reaches too few stations for that: 10 of 256 mended runs were still lost. Going by the stations of which it had any word left 5.

**After,** in the simulator with a tenth of all frames lost: none of 160 runs with the half-deaf relay is lost, none of 384 with a mended break, and none of 200 with the few frames. A break that passes only the quorum's frames cost nothing in 40 runs.

**Cost.** About 10 ms of air on a short fence, and a second on LoRa. A fleet that an earlier release left no time for that keeps the shared slots. The half-deaf relay is still seldom named in `relays_down`, since it does answer.

**Tests.** In `crates/sim/tests/sim/centre.rs`: `a_relay_that_loses_nearly_all_its_frames_…`, `a_break_that_is_mended_in_mid_run_…` and `a_quorum_commits_beside_a_break_…`.

## What stays

If only the other side's frames pass, that side is deaf to the quorum and still heard by it. In about one run of ten the rovers of one spot, 500 to 800 m from the break, are left out. One run of 48 was lost for too few votes, with 33 relays of 55.
We guessed that the deaf side lends the halves of listeners that it takes for down, and so covers too loudly. Lending only to a borrower that is known to be up changed nothing: 98.08% against 98.13% in 48 runs. The cause is not traced.
`known_issue_it_counts_all_beside_a_break_…` shows it.
