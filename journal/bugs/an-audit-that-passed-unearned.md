# The audit gave passes that it had not earned

**Found by** independent tests of hiding and of planning from the manual, by models, at 89fbf0b. These are six small faults with one root: a verdict of
`pass` meant only that the classifiers had found nothing, and nothing asked whether they had been shown what a rival would see.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `audit-keeps-promise-on-three-posts` | "The promise is kept" for 60 rovers with no fence, which 50 posts tell apart every time | `--posts` put out one post for 16 stations | It puts out 50, and the verdict says how many |
| `audit-passes-deaf-posts` | A pass at exactly 50.0%, from posts in another grid | Nothing asked whether a post could hear | Posts with no station in range are refused, and runs in which nothing was heard are `inconclusive` |
| `known-41-audit-passes-two-timetables` | A pass for runs of 1,579 and 1,563 slots | Classes were compared as JSON, which leaves out the fence's crossing, and the model plays no turns | Other times are a `leak`. Other fences get no pass from the model |
| `audit-passes-a-nudged-relay` | 50.6%, where real processes showed the rovers in a quarter of the runs | A moved relay was gated by its true place, and so was always silent | It is gated by its fix. The case now scores 63.6% |
| `tap-row-order` | `audit taps` passed taps that named the mesh every time | The order of a slot's rows was dropped | Rows out of the posts' order are counted for each post |
| `advice-drops-the-posts`, and the advice on the page | The suggested audit used 3 other posts, and passed. A fence was advised above a row that showed it to leak | The advice knew one cause, and only the paths | It names every cause, and keeps the posts and conditions |

**What failed.** We first gated every relay by its fix. With fixes 15 m out nearly the whole fence then fell silent, and the planted flaw `wide-fixes` passed.
A relay needs no receiver for fixes, so the rival must not be denied that case: only a relay that was moved is given one. Runs with real frames are each a
fleet's run 0, so they had all drawn the same fixes. They now draw afresh.

**Tests.** In `tests/audit.rs`: `the_advice_names_every_cause_and_keeps_the_posts_that_leaked`, `meshes_whose_fences_differ_get_no_pass`,
`the_order_of_a_tap_s_rows_is_read_and_empty_taps_get_no_pass` and `what_cannot_be_audited_is_refused`. In the audit's crate:
`a_relay_that_is_moved_by_little_is_silent_only_when_its_fix_shows_that`.

**Cost.** `--posts` on a small fleet takes longer, with more posts. `--export` has two more columns for each post when there are real frames.

**Seen to fail.** Ten parts of the fix were later taken out, one at a time: the count of posts, deaf posts, empty taps, other times, other fences, the gate of a moved relay, fresh fixes, the order of rows, further causes and the kept options. A test failed for each.
