# The readers' new rules misread three kinds of file, and refused two that were sound

**Found by** an independent test of the stand-in and the readers, by a model. It compared them with 0.4.0.

| File | It was | Cause | Now |
|---|---|---|---|
| A crew's sheet with rounded degrees, and one fix typed in full | All 38 relays moved, in silence | The finest digit in the table stood for every row | Each row has its own, or the usual one if that is finer |
| A walk round a pit that stops short, with landmarks around it | The landmarks were the outline | Any line within the points was a way between them | It must begin and end at one, or it is an error |
| Two lines that words under `alt_name` tell apart | One line | A height was known by its heading | Its cells must be numbers |
| A ground that `plan` had joined to a long straight reach, and written | Refused as a stray end | The pieces passed, and the joined line did not | Joining puts a point half way |
| Whole metres beside serial numbers, or padded with zeros | Refused as split decimals | Any short or padded numbers were fractions | Not if some have one digit and others end in 0, or the column before is padded too |

**Tests.** `degrees_that_a_spreadsheet_has_rounded_move_no_relay`, `waypoints_are_the_corners_…`, `words_under_a_heading_like_…`, `a_long_reach_that_was_a_line_…` and `whole_metres_that_no_program_…`. Each was written first, and failed.

**Left as it is.** Camps in bare `x,y` metres that would be one mesh as feet are refused, though 0.4.0 read them. That file is sound either way, and the error names the edit. A folder in which 0.4.0 joined such a reach was refused too, and [now opens](a-released-folder-was-refused.md).

**Cost.** A ground that `plan` joins to a long straight reach has one more point. A line among landmarks that neither begins nor ends at one is an error.
