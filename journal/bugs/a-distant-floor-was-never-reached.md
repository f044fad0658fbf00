# No run crossed from one floor to another far away

**Found by** an independent test of a survey's work by the manual, by a model, as `distant-floor-is-never-reached`. Two floors of 900 m lay 14.5 km apart, with a line of guards between them. With every station up, every run aborted.

**Cause.** The waves moved outward from the middle of the fence, and each phase had time for news to go from there to the furthest station. But news starts and ends at the root, and only a listener can be the root.
Here the middle was a guard, 7 km from any listener. News had twice as far to go as the phases allowed, and went the first half against the waves.

**Fix.** If no listener is within one link of the middle, the nearest listener is the centre. The waves, the ranks of the roots and the length of a crossing follow from it.

A fleet that an earlier release provisioned keeps its timetable, since rovers take that from the class. Its relays now do so too. It gets the new waves at once, and the longer phases with its next epoch.

**Tests.** `every_run_counts_the_rovers_of_floors_that_lie_far_apart` plays gaps of 6 to 39 km, and three floors. Another test adds a loss of 10%. Both failed before the fix.

**Cost.** On such a fence each crossing takes up to twice as long. No other fence changes.

**Not taken.** A few listeners in the middle of the line would have needed no change to the protocol. But their cells would never open, which raises an alarm, and no fence that stands would have been mended.
