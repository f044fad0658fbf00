# A rover that aborts a season's first run says that it heard no rovers

**Found by** the last check from outside, by a model. It is open, and no fix has been tried.

**How it showed.** A rover on a fence was cut off as the votes began, and said `too-few-votes` with `rovers_heard: 0`, though all 12 had entered.

**Cause.** `Motion::entrants` counts members and claims, and a season's first motion has no members.

**Test.** `season-s-first-run-hears-no-rovers`, in `known-issues`.

**Cost.** Only the diagnosis is wrong.
