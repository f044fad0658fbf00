# A shape in another frame, or with a stray point, was taken as it stood

**Found by** an independent test of planning from the manual, by a model, and earlier trials of mapped rivers.

**How it showed.** In `keep-out-in-utm-ignored`, a cliff in UTM lay 4,000 km from the floor, and relays stayed on the cliff. One stray vertex of a ground had its
46 km fenced, with only a warning. A floor 10 km wide at one point was planned for over a minute.

**Cause.** Degrees were held to 500 km from the origin, and metres only to 100,000 km.

**Fix.** A polygon is measured against the floor and the stations, a ground against the stations, and a surveyed relay against the fleet.
A point to which a shape darts out and straight back is refused, and so is a width 15 times its neighbours'. A station out there shows that the point is meant,
which also lets a folder load that is already fenced round it.

**Test.** `an_outline_that_is_no_shape_or_is_elsewhere_is_refused`, `a_stray_point_is_named`, which asked only for a warning before, and
`a_ground_with_a_slip_or_unnamed_lines_is_refused`.

**Left.** A stray *last* point looks like a long straight reach. Feet with no word of feet, and a decimal comma that splits
the same cell of every row under a spare heading, give files that are sound as they stand. I found no rule for them that spares sound files. [They have rules now](feet-and-split-cells.md).

**Cost.** Some shapes that 0.3.0 read are refused. A sound one with such a dart needs a station out there.
