# A pending run held up urgent messages

**Found by** an independent test of base camp at full size. The card of base camp's rover filled in mid-run. The console then showed no later urgent message, though the rover had them.

**Cause.** A commit that is not saved stays `pending`, and the event stream never passed such a run.

**Fix.** The stream passes it once the next run has ended, and tells it when it is saved, as it does a learned result. The urgent orders of the stuck run itself are in its `pending` report, since they wait for no commit.

**Test.** `test_a_commit_that_a_full_card_does_not_take_holds_up_no_urgent_message`.

**Cost.** With a failing disk, the stream can have a `pending` report, and a commit after later runs.
