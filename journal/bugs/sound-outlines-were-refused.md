# Sound outlines and grounds were refused, and one that was named by side was cut in two

**Found by** a review of the readers of 0.4.0, by a model. 0.3.0 read the first three rightly.

**Cause.** [The cure for polygons that ran together](polygons-run-together.md) took any repeated name, any column in blocks and any track as a sign of shapes, and never asked the geometry.

| File | It was | Now |
|---|---|---|
| Only some corners have names | Refused | One polygon, since the whole is an outline and the pieces are not |
| An `elevation` that goes in steps | Refused | Heights never tell shapes apart |
| Corners as waypoints, beside an open track | Refused | The waypoints are read, if the track is nearly straight or stays within them |
| Three corners called `north`, and three `south` | Two thin polygons | An error that asks which is meant, since both readings are sound and differ in area |

Two kinds are truly ambiguous, and are refused with the way out. An open track that goes round the waypoints may be an unfinished outline with its landmarks. Another column in blocks, such as a day or a surface, may be two lines.

**Wrong guess.** I first refused wherever both readings were valid. Two rectangles, one above the other, are also one valid outline with a hair's breadth between them, and my first sample was such a file. So the areas must differ too.
Next I read one polygon wherever any named piece was none, and a name with a slip in it then joined two. Now no piece may be one.

**Test.** `names_of_corners_or_sides_do_not_cut_an_outline_up`, `waypoints_are_the_corners_beside_a_track_…` and `heights_in_steps_do_not_tell_shapes_apart`. Each was written first, and failed.
Eleven sample files were then rewritten in 488 ways that people save them. They showed those two wrong guesses and no other misread, and each refusal named its cause.

**Cost.** Two named polygons whose corners also make one other outline need their column renamed `line`.
