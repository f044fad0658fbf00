# With a surveyed ground, the turns and the run's length followed the median rover

**Found by** an independent test of hiding, by a model, at 89fbf0b. Case: `plan-timetable-follows-the-rovers`.

**How it showed.** Six crews on one ground, given in degrees, got two timetables, of 1,463 and 1,495 slots. Any post told them apart in one run.

**Cause.** Degrees were laid on a plane at the median rover. Relays are rounded to decimetres in that plane, and the search for colours and turns is
sensitive to the rounding.

**Fix.** Where there is a ground, the plane touches the Earth at its middle, rounded to a hundredth of a degree. We first took the median point itself. Then
one river drawn in pieces, whose ends repeat, had other metres than the same river drawn whole, and two tests of exports failed. With no ground there is
nothing else to go by, and a floor that is proposed from the rovers shows more of them than this does.

**Test.** `a_ground_in_degrees_is_the_same_in_metres_wherever_the_rovers_stand`, for loose files and for a folder.

**Cost.** A folder in degrees with a ground and no `origin` gets other metres than before. Folders that `plan` wrote state their origin, and do not change.
