# A correction that 0.3.0 counted can be `unknown`

**Found by** an independent test of the last fixes, by a model. It is open, and no fix has been tried.

**How it showed.** A -30 that 0.3.0 had counted was `unknown` on a sound disk: after a new season, if its first run had excluded the rover, and after the upgrade, if it came just after a season's first commit. Release 0.6.0 said `counted`.

**Cause.** [The fix for a dropped correction](a-correction-that-0.3.0-dropped.md) doubts every commit of format 5 that may have begun a season, which is more than it need. We kept it, since a false `counted` is worse. The finder notes that with season 1 no earlier commit can have begun one.

**Test.** `new-season-makes-a-counted-correction-unknown` and `upgrade-makes-a-new-season-s-correction-unknown`, in `known-issues`.

**Cost.** A client cannot learn that its correction counted. The sum is right, and no client sends it again.
