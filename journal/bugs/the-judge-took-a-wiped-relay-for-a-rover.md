# `check` took a relay that had lost its disk for a rover

**Found by** the controls of `plant-bugs`, when a model first ran that script whole. With no bug planted, seed 1731 of `search --cells --orders` failed on `follows`.

**How it showed.** The fleet's only rover lost its disk, and then every relay lost power, so no copy of the book was left. The promises do not cover that, but the judge said that a run was undone.

**Cause.** The event `unnoticed` made a rover's record for whichever station it named, and the search gives it for relays too. The judge counts those records to learn how many disks a fleet can spare.
It took a fleet of one for a larger one, which can spare a disk. The report's count of rovers was wrong too.

**Fix.** The event changes only a record that is there.

**Test.** `a_relay_that_loses_its_disk_does_not_become_a_rover`, which failed without the fix. The seed passes now.

**Cost.** Nothing.
