# Shrinking the scenario readers and the planner

**Problem.** The crates `scenario` and `plan`, their commands and their tests had 21,100 lines, and were to lose 3,500 with no change of behaviour.
Their files stood in five circles of imports, the largest of ten. They lost 1,970 lines, so the aim was missed. No circle of `use` lines is left.

| Step | Lines saved | Commit |
|---|---|---|
| A test's reading of a file says itself whether it failed or warned, so a case is one statement | 576 | 6121b1c8 |
| The readers are four layers: text, table, formats, places | 465 | 25c2b372 |
| One fixture for a planned fence and its surveys. The placer's tests share the grounds of the others | 379 | bd2622bb |
| The other four circles, logic that stood twice, and nested expressions whose parts now have names | 561 | 00988123 |

## Why the readers were a circle

Each column was declared beside the code that interprets it. So the table, which must know that degrees have no thousands, imported the frame, which
imports the table. The shared columns are now the table's own. Nearly every function also took a `Reader` for warnings and a path for errors, and the `Reader`
chose the format, so each format imported its caller. A `Source` now holds the path and the warnings, and knows no format. It, a table and a row display as their
place, which makes a refusal `bail!("{row}: …")`.

The other circles had one cause: a type that two files share stood in the higher one.

## How I knew that nothing changed

- Every file that the readers' tests put in a folder was read as a scenario and as bare positions, and so were 99 damaged copies of most. All 71,804 readings
  gave the same scenario, warnings or message before and after the layers. The new tests were first played on the old readers.
- Fifteen lines of `generate` and `plan` printed and wrote the same bytes before and after the last step, fences and maps included, but for lines of progress.
- Seventeen earlier bug cases that read files pass before and after.

## What I looked at and left

My guess was that libraries could replace much of the readers. It was wrong: `csv`, `geojson`, `geo` and `proj4rs` already do the parsing. What remains
is mostly judgement, such as whether a row is a total or a survey was rounded. Each of those rules is in the manual, and has a test.

| Idea | Why not |
|---|---|
| Read GPX with the `gpx` crate | It [refused valid files and dropped half of one](bugs/valid-gpx-refused.md) |
| Deserialise rows with `serde` | Headings have ranked synonyms and units, and the decimal mark is a property of the whole table |
| Drop the odds of the plain rule, the proposed ground or `--reliable-links` | Each serves an option that users have |
| One layout of posts, with or without a ground | It would change the files that a seed gives |
| The placer's search for neighbours in `Mesh` too | It would hold every pair at once, on the simulator's largest input. Not measured |
| Drop comments that restate a public field's name | A few dozen lines, at the price of the crate's `missing_docs` lint |
| Keep the tests' cases in data files | That only moves lines out of Rust |
| Constructors for `Place`, `Link`, `Fault` and `Move` | 67 literals across the tree take four to six lines each. Worth doing in one pass over all crates |
