# Feet, a cell split in every row, and a stray last point were read as they stood

**Found by** trials of files as people save them, by models. [An earlier attempt](far-and-stray-shapes.md) found no rule for them that spares sound files. These rules refuse a few sound files, with advice that takes one edit.

| Misread | Now | Test |
|---|---|---|
| Bare `x,y` that fall apart as metres and are one mesh as feet had only a warning | An error | `feet_are_converted_or_named` |
| Those that hold together either way passed in silence | A warning says that they are read as metres | The same |
| `0,12,5,30` under `id,x_m,y_m,name`, in every row | An error if the rows are longer than the header, if a fraction starts with 0, or if short numbers push others into `name` or `notes`. Names that are a numbering are spared | `a_decimal_comma_that_splits_every_row_is_named` |
| A stray first or last point had only a warning, and its 22 km were fenced | An error, unless a station stands out there, another line meets it, or a point on the way shows that it is meant | `a_stray_point_is_named` |

Each test was written first, and failed.

**What no reader can tell.** `0,100,0` under `id,x,y` is a sound row in metres and in feet. The only cure is to refuse every bare `x,y`, the commonest heading there is, and I judged that worse.
`known_issue_feet_with_no_unit_…` shows the misread. Likewise `0,12,5,30` under `id,x_m,y_m,z` is a sound row, and is read as one.

**Cost.** Sparse stations under bare `x,y` need their columns renamed, and a line that ends in one very long reach needs a point on it.
