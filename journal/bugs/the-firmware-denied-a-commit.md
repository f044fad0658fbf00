# The firmware denied a commit after a restart

**Found by** an independent test of the clients and connectors. The firmware was asked for its latest committed run after a restart, before the GPS receiver had a fix. It gave the answer of an aborted run.

**Cause.** An outcome is saved before its deadline, and may be told only after it. With no time, the rover cannot know that the deadline has passed. `result` had one answer for a run that was aborted, one that was not known to be over, and one that had been erased.

**Fix.** The last two are errors that say which it is. A null now means that the rover did not commit the run, and never will.

Two answers to `add` were misleading too. After a failed write it said "no answer", though the input could still count, and the next line could then be given that input's acknowledgement. Each input now has its own ticket, and the error says to send it again with its key. A full log was refused with three causes, none of which was that one, and the message now names it. These two were changed from reading the code, and have no test.

**Test.** `no_time` in `firmware/run --mishaps`.

**Cost.** A client must handle an `error` where it got nulls.
