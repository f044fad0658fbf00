# The live page ended by saying that the posts heard nothing

**Found by** an independent test of the clients and the tools, by a model.

**How it showed.** When a cluster ended, its page said "Nothing is heard." beside the last run.

**Cause.** The counts come from the channel, which had stopped. The page took no answer for silence, as it did while the channel was down.

**Fix.** It says that there are no counts. To keep the last ones would show a run that the end had cut short.

**Test.** `crates/testbed/tests/live-page.mjs`, after its first cluster ends.

**Cost.** Nothing.
