# The fault test's record lacked the orders that relays brought

**Found by** a play of the fenced fault test. `check` said that an order was called `delivered` though its addressee lacked that run's result.

**Cause.** The answer was true. The addressee was down in run 11, which carried the order, and saved it in run 12 from the relays' keeping. Its report said so under `received`. The simulator records that, and `check` has always honoured it, but `faults merge` left it out.

**Fix.** `merge` records it, and the second judge reads it as `check` does. The control that makes an addressee lack an order now takes these events away too. The failing record passes with no other change.

**Cost.** None. `check` now also holds each such order against what was sent. Nobody but their author has read these three edits.

**Test.** The controls of `.ci/steps/faults`.
