# A committed run had no result

**Found by** the seasons, and shown on real processes by an independent test of the known bugs.

**Seen.** Every rover that was on lost power late in a run. The relays committed it, the next run followed it, and no station ever had its result. At a season's last run, inputs were told `counted` and were in no result of either season.

**Cause.** Only rovers can work a result out, and the next proposal wrote over the rows that it needs.

**Fix.** A proposal already carried each **step** whose state no rover had handed in, with its members' rows. Rovers replayed those for the state, and threw the results away. A step now also has its **setting**: the roster, the relays that were down, and the rows of absent rovers that have since been overwritten. It takes the place of a field that no release had filled, so old tables read as they are.

| Option | Verdict |
|---|---|
| Relays keep the whole proposal, and deliver it on request | 12 KB at 1.5 KB a run, and rovers would need the old epoch's roster to open it |
| Count no members until a rover has read the last run | Two rovers that take turns at single runs would count only one of them, for good |
| Leave rovers out whenever a setting lacks room | The first draft. It cost members at every change of shifts, since relays cannot tell a run that the other shift has read |
| Leave any out once a member of that run comes back without it | An independent test of the fence crashed a lone rover at night, and the morning's run counted 40 of 80 |
| **Leave out only that run's own members** | Kept |

A result that differs from the one which some rover saw would be worse than none. Receipts age by the newest run, so a replay can carry a repeated order that the run itself passed over. Such a result is not told. The first rule still told one whose repeat the replay passed over, taking it that the run had too. An independent test of the fence showed a run that had carried that repeat, and rovers learned it with no orders. Now any order that has ever had a receipt in the replay withholds the result. [A run on the fence](../../docs/internals/phases.md#a-result-that-no-rover-has-read) lists what is left.

**Cost.** No air. If all of a large fleet's rovers miss a run's end, the next run leaves many of them out.

**Tests.** `a_later_proposal_gives_exactly_the_results_that_no_rover_has_read` compares the two on drawn shifts, retirements and seasons. `rovers_learn_the_result_of_a_run_that_only_relays_saw_to_its_end` plays whole runs, and `the_whole_fleet_s_unread_result_goes_before_the_members_of_the_next_run` has 800 rovers.
