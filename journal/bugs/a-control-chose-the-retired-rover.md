# A control of the fault tests chose the retired rover

**Found by** a full run of CI on a loaded machine. The play passed both judges, and then three of its controls were missed.

**The cause.** The controls falsify the record of the rover whose counted outcome was written last. Under load that was the rover which the play retires, reading an old outcome again. A rover that misses the last runs owes no delivery, so the judge rightly let three falsehoods about it pass.

**The fix.** The controls take a rover that is a member of the last three runs. The judge is unchanged, and it cost nothing.

**The test.** On the record that failed, `faults controls` missed three before, and misses none now.
