# An outline that crossed itself was turned inside out

**Found by** an independent test of planning from the manual, by a model.

**How it showed.** In `crossed-outline-inverts`, a camp whose last point missed its first by 3 m was cut out of the floor. `plan` said that it served
all of the floor, and every run aborted. A keep-out of that kind was ignored.

**Cause.** A ring's winding is judged at its westernmost corner, so a tiny loop there reversed all of it. Nothing checked that a ring was simple.

**Fix.** `geo` validates each outline as it is read. One that fails is cut into the pieces that it encloses. If all but one are small, that one
is kept, with a warning. Otherwise the error names the crossing.

**Test.** `an_outline_that_is_walked_shut_keeps_its_inside` and `an_outline_that_is_no_shape_or_is_elsewhere_is_refused`.

**Options.** Refusing every crossing is shorter, but a walked track nearly always has one, and so may a folder that works today. Filling whatever is
enclosed makes two triangles of corners in the wrong order.

**Cost.** A folder whose outline has a large crossing no longer loads until that is corrected.
