# A theft was refused after an upgrade

**Found by.** An independent test of the operator's tools.

**Seen.** On a fence of 0.14.0 whose run took half its period, a rover's theft was refused for want of room for a new timetable.

**Cause.** Every change laid the timetable out again, and this release lays it out differently.

**Fix.** A change keeps the timetable unless the fence, the class, the algorithms or a role has changed.

**Cost.** An old fence gets no better timetable until it changes.

**Test.** `upgrade::a_change_of_the_roster_keeps_the_timetable_of_an_earlier_release`, in `tests/epochs`.
