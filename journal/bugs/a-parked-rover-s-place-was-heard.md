# Posts heard where a parked rover had stood

**Found by** an independent test of the hiding, by a model, as `parked-rover-s-place-is-heard`. Two fleets differed only in where rover 0 stood before `plan --park 0`. Their fences had the same places, yet a rival told their taps apart every time.

**Cause.** The rover took the nearest place. Slots are given out in the order of the fence's ids, and a rover's id is lower than any relay's, so each choice of its place gave another timetable.

**Fix.** Parked rovers take the first places of a new fence, in the order of their ids. The order of the places is then that of a fence with none parked.

To order the fence by place would have let them stay near. But a relay's saved powers and a class's slots go by the present order, so every fleet in the field would have needed a new epoch by hand.

**Cost.** A parked rover must drive to the start of the fence, where the first places may be guards' far off the floor. A thief who knows that a fleet has parked rovers also knows where to look for them, as posts could tell before. A fence that stands keeps its order until it is laid again.

**Test.** `the_fence_does_not_show_where_a_parked_rover_stood`.
