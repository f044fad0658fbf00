# `--park 7` parked whichever of id 7 and the name 7 came first

**Found by** an independent test of planning from the manual, by a model.

**How it showed.** In `park-takes-wrong-rover`, the rovers had only painted numbers, and another rover became part of the fence.

**Cause.** `--park` and `--built` each had a rule of their own for names.

**Fix.** Both use `find_station`, which refuses what could mean two. A scenario's own tables still mean the id, since that is how they are saved, unless the column is `name`.

**Test.** `a_number_that_is_one_rover_s_id_and_another_s_name_parks_neither` and `a_number_under_name_is_a_name`.

**Cost.** A number that is one station's id and another's name is refused, and must be written `id:7` or `name:7`.
