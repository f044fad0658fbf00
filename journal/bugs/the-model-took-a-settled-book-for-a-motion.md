# The model check took a settled book for a second motion

**Found by** CI: four deep cases with a wiped disk said "two motions were saved in one run".

**Cause.** The model called any write of the book a motion, unless an outcome went with it. Since c175706 a rover that restarts in mid-run with no files at all gives no outcome
for a run that it does not commit, and still saves the settled book. In each counterexample the second "motion" was such a write. The product was right.

**Fix.** A write also counts as settled if the station holds no motion as it begins. A motion's write begins only while the station holds it, and the settled book replaces
one that still waits when the run closes. So no motion goes unseen.

**Test.** The four cases. The planted bug "a motion that is saved before it is endorsed" is the control.

**Cost.** Nothing.
