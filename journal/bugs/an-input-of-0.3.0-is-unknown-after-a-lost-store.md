# An input of 0.3.0 is `unknown` after a lost store

**Found by** the last check from outside, by a model. It is open, and no fix has been tried.

**How it showed.** A 5 was counted under 0.3.0, and called `counted` after the upgrade. Once `store.redb` was removed it was `unknown`.

**Cause.** Not confirmed. Probably the own entry does not list the starts of 0.3.0, so only the row's term serves.

**Test.** `input-of-0.3.0-unknown-after-a-lost-store`, in `known-issues`.

**Cost.** The fate is lost. The tally is right.
