# A row forgot which start wrote it, and did not show a resend

**Found by** an independent test of the fixes to resends and fates, and by the search.

**How it showed.**

| History | Answer | Truth |
|---|---|---|
| A rover starts, takes an input before its first commit, is counted, and is replaced. The client asks with its receipt | `unknown` | Counted |
| A recovered log tells a client that it lacks an input. A second holder of the key resends it, and it counts. That log is lost too | `lost`, so the first client resends | Counted, and then counted twice |

**Cause.** A receipt says what one start held or lacked, and the row must say whether that start wrote it. Before its first commit a start has no name but its salt, and the row kept that for one entry only. A mark that a term lacked an input went stale as soon as that term took a resend.

**Fix.** A row keeps its writer's salt for good. A start goes on under its *next* salt whenever its row may gain an input that it has said it lacks: after a gap, and when it takes a resend. So "lacks" is marked by salt, and stays true. "Holds" is marked by term, or before the first commit by salt, which then also speaks for the next salt. A gap that drops an input skips that next salt.

The row never needed to say whether a claim wrote it. Any other writer in an owner's runs has a later term, so the two tests for an empty salt are gone.

**Not taken.**

| Idea | Why not |
|---|---|
| A mark of "lacks" holds only up to the run in which it was made | A client that asked once would get `unknown` where nobody had resent |
| A resend ends the term | Every earlier receipt of that term would lose its proof |
| Keep a salt only if the start took an input before its first commit | Relays would see which rovers have inputs |

**Cost.** A motion has 16 more bits a rover, so `plan` gives the generated canyon of 800 rovers 1.06 s of air in place of 1.02 s. A fleet whose period has no time for that keeps its period, and its salts take the spread's spare time. The first version would have doubled that period in an upgrade. Frames are of layout 21, and stores of format 11. With no fence a rover that missed a run must fetch every name, so only the 64 latest terms keep an owner's salt there. A receipt's salt matches another start's by chance once in 32,768.

An independent test of this fix found one answer that it costs. A client that has only heard `waiting` asks again after a second lost log, and another key was resent in between. It gets `unknown`, where 0.11.0 said `lost`. The row is the same as if a second holder had resent its own key with that amount, which is the history that counted twice. Only a row that lists keys could tell them apart. A client that waits is not affected, since its wait ends with a mark of the new salt. Seed 7000249 showed that nothing woke it for that, in the search or in the daemon. Both now do, and `a_wait_on_a_lost_input_ends_with_a_mark_of_the_salt_…` holds the daemon to it.

**Tests.** In `crates/search/tests/ledger`: `the_row_s_salt_tells_its_own_input_from_a_copy_s_after_a_lost_log`, `clients_that_share_no_notes_count_one_key_once_through_two_lost_logs` and `a_resend_costs_no_run_and_no_earlier_receipt_its_proof`. The first two were expected failures. The first one's copy turned out to have its original's salt, which nothing had compared before.

## What no row can tell

Three listed `unknown`s have one cause: the log that could have taken the key is not there to ask, and a row has a fixed size.

| Asked after | One history | The other |
|---|---|---|
| A lost input, after another key's resend and a second loss | Two inputs of 5 are lost, and a second holder resends the other key | It resends this key |
| A copy's input, after the original's log is lost | The original took another key of that amount | It was given this key too |
| An input that returning hardware drops | The replacement took another key of that amount | A client resent this key there |

In each pair the row, the log that is asked and the receipt are the same, and `lost` would count the key twice in the second. A digest of the resent keys in the row would not do, since any number of keys can be resent. It would also show relays which rovers resend.

A reading suggested that `dropped --resend --other` might resend a counted input if the other machine had lost its log in a new season. It leaves that listed: `a_spare_that_has_lost_its_log_in_a_new_season_vouches_for_no_resend`.
