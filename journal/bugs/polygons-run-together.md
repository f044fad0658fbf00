# Several polygons were read as one, and a walked outline as its landmarks

**Found by** an independent test of planning from the manual, by a model.

**How it showed.** In `polygons-misread`, two cliffs that `name` told apart became one ring. A GPX track was dropped for the three waypoints beside it.

**Cause.** `name` and `id` counted as read, though nothing used them. GPX had a rule of its own for which shapes to take, and gave no warning.

**Fix.** A name or id that corners share tells polygons apart. Any unread column whose values come in blocks is refused, for grounds too, since
no list of synonyms for `line` is ever whole. GeoJSON and GPX share one rule: polygons, else closed lines, else points, with a warning for the rest and for holes.
The property `line` of a GeoJSON point was dropped as well, and is now read.

**Test.** `polygons_are_told_apart_by_whatever_names_them` and `a_walked_track_is_the_outline_and_its_landmarks_are_not`.

**Cost.** A ground with no `line`, and a column such as a day or a surface, needs that column renamed `notes`.
