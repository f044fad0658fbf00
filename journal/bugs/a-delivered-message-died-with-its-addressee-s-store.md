# A delivered message died with its addressee's store

**Found by** an independent test of base camp at full size. A call for help came while the gateway was off. Base camp's rover lost its store 36 runs later, and the call was then nowhere. Its sender said `delivered`.

**Cause.** Orders that wait to be sent had two copies, but those that had arrived were only in the store's outcomes. A rover with no store learns just the last 32 results again.

**Fix.** The write that saves a run also saves its orders for this rover, and all urgent ones, among the log's records. A report that lacks them gets them from there, as `received`.

Learning 768 results again would have needed no new record. But that takes about 1 KiB a run, and misses orders that came in an aborted run.

**Test.** `test_a_delivered_message_outlasts_its_addressee_s_store`.

**Cost.** Each such order is written twice more. The log keeps them for 768 runs that had any, which is about 1 MB at most.

**Left.** An unread order is lost with its addressee's whole disk, unless that rover learns the run again.
