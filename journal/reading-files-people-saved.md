# Reading files that people saved

**Problem.** A scenario comes from a survey team's spreadsheet or map program. A misread position or a
skipped fault file does not crash anything. It gives a confident answer about another mesh.

**One table under every format.** CSV, GeoJSON, NetJSON and edge lists each become rows of text cells
with a line number, and one layer interprets them. The other way was a serde struct for each file and
format. That is shorter for clean CSV, but it would repeat the rules for ids, names and duplicates in
each format, and serde loses a JSON item's line once the item is parsed. Here the line comes from the
offset of the item's raw slice.

**The header chooses the dialect.** Counting separators goes wrong on a title row, and on `1,5;2,5`.
We know the column names, so the header is the line and separator that name the most of them. That
settles titles, `sep=` lines and export details with no rule for each. The first version built a CSV
reader for 30 lines times 3 separators in every file, which was most of the 25 ms that a 1,000-station
folder took to load. It now tries only lines that have a letter and that separator.

**Unknown columns.** Three options:

| Rule | Fails on |
|---|---|
| Ignore them | `untill`, `loss %`, `rol`: the answer changes in silence |
| Refuse them | Every real export, which has serial numbers and notes |
| Refuse those that resemble an absent column, warn of the rest (chosen) | A synonym that we did not think of, which gets only the warning |

File names follow the same rule, since `fault.csv` would otherwise play a run with no faults. Plain edit
distance was too eager: `z_m` is one edit from `y_m`, and `costs.csv` one from `posts.csv`. A slip must
now keep its first letter.

**Decimal marks are decided for a file, not a cell.** `1.200` in a semicolon file is 1.2 or 1200. A mark
that is unusual for the separator must prove itself in some cell that cannot be a group of thousands.
If no cell does, the file is refused.

**Wrong guesses.**
- I folded all punctuation out of headings, so `loss %` read as `loss`, and a loss of 1% as a dead link.
- I took `X,Y` for metres. Map programs export degrees under those names, and the fleet would be one clique
  a few centimetres wide. Bare `x` and `y` that span under 5 units within the range of degrees are refused.
- I refused exponents in counts, fearing a spreadsheet's rounding. A spreadsheet shortens numbers on its own
  only well past 32 bits, so they are now read.
- With names and no ids, a row of totals is a valid rover. It is refused by its name.

**Evidence.** We rewrote eight sample files in 364 ways that people save them. None was misread or crashed
the reader, one ordinary form was refused (the exponents), and each other refusal gave the file and the
cause. A seeded test damages 2,000 more. Over 30 km at 60° north, projected distance is within 0.2 m of the
geodesic.

## Misreads that got through

Trials with files as people save them then showed five more kinds. Each old rule had tested for the one file that prompted it.

| Misread | The old rule | Now |
|---|---|---|
| Degrees with one missing fix; kilometres | `x,y` span under 5 units | The median distance to the nearest neighbour is under a hundredth of the range. No bad fix moves a median, and one test serves both units |
| Web Mercator beside `lat,lon`, 47% too long | Metres win | Degrees win. Comparing the two would keep old UTM files working, but loses the origin, since a grid's north is not true north |
| "Grand Total" | The name is "total" | The name ends in such a word, or in any language the row is the sum of the others |
| `7,5` in a row that leaves off its last, empty column | More cells than the header | Also a row longer than others, with two whole numbers side by side and a number past the last column read |
| An ETX of 4096 as a perfect link | `cost` is ignored | ETX gives a loss, and another metric is refused |

Refusing all rows of unequal length is simpler, but hand-typed files leave off `role` on most rows. The sum
test needs six rows and a row that lies farthest out: 0, 100, 200, 300 is a sum too. A file in which every
row has the same split cell still gets through if the header has a spare column, and feet pass for metres.

Nine million rows took 2.2 GiB before they were refused. A table now has a limit of rows, and from it one of
bytes, and the same file is refused in 0.05 s. Another 235 variants of five samples, a ground among them,
showed no silent misread.

## Rivers as they are mapped

No mapped river or recorded track loaded unedited: none has a `width_m`, and they come in pieces, among springs and banks,
with heights and a national datum. Worse, three kinds of table were misread with at most a warning.

**The floor's width.** A stream tagged `width=8` was taken as a floor 8 m wide, and 0 of 6 runs committed.

| Option | Against it |
|---|---|
| Require an option | No river loads unedited, and the user must guess before seeing a map |
| A fixed default, 100 m | Silently too narrow for a wide floor |
| The exact width that holds the rovers | The fence is public, and would give away the farthest rover's offset |
| That, rounded up to a fifth of a range, with a warning (chosen) | It still tells the offset to 25 m. `--floor-width` tells nothing |

A folder must state its widths, since two meshes that are compared must have one fence. Twelve made-up grounds with these
habits, meanders among them, now go unedited through `plan --out` and ten runs on `cells`, with every commit made.
A line in ten pieces gets the 40 relays of the whole line. A stray vertex is only warned of, and its 46 km are fenced: a
long straight reach looks the same, and dropping floor is the worse error.

A made-up track of 10 km with a fix every metre and 2 m of jitter had no fence after 15 s of CPU. It is now thinned to even steps,
and takes 3 s.
Douglas-Peucker would keep fewer points, but its long straight steps would look like stray vertices.

**Reference systems.** A list of the codes that are "near enough to WGS 84" was the short way, and a dialect by hand.
`proj4rs` with the EPSG definitions is 25 lines, reads UTM and state planes too, and agrees with PROJ within 0.1 m on
the three projections tested. Like PROJ, it applies no shift where a definition gives no datum, so those are refused.
Geometry now comes from the `geojson` crate, which refuses coordinates written as text, as the standard does. It panics
on a position with one number inside a line, so that is checked first.

**Hemispheres.** Reading any column that holds only E and W would have been general, and wrong for a column `bank`. So
the usual headings are read, and any other such column beside unsigned degrees is refused. Rewriting seven samples in 286
ways then found one more silent misread: with the `E/W` column emptied or dropped, west was east again. A row that gives
one hemisphere must now give both.

**Summary rows.** "Max" is also a name, and the corner of a grid is the greatest x and y of the rows before it. A row
within eight of either end is refused if it equals the sum or mean of the rows beyond it, or equals their least or
greatest and is named unlike them. The test is on the numbers as written: on the plane, a mean of degrees is metres off.

**Kilometres** under `x_m` had only a warning, to let a depot through. No rovers park 0.3 m apart, so that is now the
line. The old test of spacing also refused a true line with a vertex every metre; a heap must now be small as well as dense.

**Feet** cannot be told from metres by their size, as degrees can: 123 ft between rovers is a fair spacing in metres too. So the file's words decide. A heading in feet is
converted. Bare `x,y` are refused where a title, another heading or a column of units speaks of feet, although `elev_ft` may well stand beside metres: renaming two columns
is cheaper than a fence in the wrong place. Names and notes are not searched, since a rover may be called Big Foot. The last sign is a mesh that falls apart as metres
and is whole as feet. Behind a fence rovers may really stand so far apart, so that is only a warning.
