# `order --to '#5'` was refused as ambiguous when a rover was named "#5"

Found by an independent test of the leads on loss, by a model (`hash-id-goes-to-a-name`).

**Cause.** The text was looked up as a name even with its mark. Three commands each had a lookup of their own, with different marks.

**Fix.** `find_station` in the core is the one lookup. `#7` and `id:7` are ids, `name:7` is a name, and what could mean two stations is refused. The refusal
advises `id:7`, since a shell takes `#7` for a comment.

**Test.** `a_marked_id_is_no_name_and_what_could_mean_two_stations_is_refused`. It costs nothing.
