# A third search for lines to cut

The tree had 136,000 lines of Rust, and was to end with 0.7.0's 114,240. We hoped for 3,000 of the 38,115 in `check`, `search`, `upgrade`, `client`, the station's
`api`, `fleet` and tests, the client commands and `tests/epochs`. We got 279. [Two earlier passes](what-the-tree-is-made-of.md) missed too.

| Step | Lines, net |
|---|---|
| Six circles of files broken | +11 |
| Comments that restated a name in `check` and `search`, the lint that forced them, and one unused function | -89 |
| One fixture for each set-up that tests repeated | -201 |
| Two Python drivers in `known-issues` that no case used | -237, not Rust |

The fixtures took out 778 lines and put in 577. A set-up of five lines that stands three times pays for little more than its own function.

## The circles

Each came from an item that lived in the file of its first caller.

| Circle | Cure |
|---|---|
| Six files of `check` | `followed` is a method of `Facts`, and `Functions` has a file of its own |
| `trial` and `nemesis` | The nemesis is given the options that it needs, and not the trial |
| `action`, `errands` and `machines` | What an action carries is defined beside it |
| Four files of the model check | `Group` and `ORDER` moved down |
| Nine files round `Roster` | The roster owns its format's number. `Roster::load`, `OperatorFolder::followed_by`, `successors`, `all` and `Folder::take_names` stand in the files whose work they do |
| `install` and `outlook` | `ShutOut` stands where it is raised |

We followed each `use` through re-exports to the file that defines the item, and did not count a file's use of its own parent module.

## There is almost no dead code

The compiler reports no unused `pub` item, and a search by name misses any that shares its name. So in a scratch copy we marked the public functions,
constants, fields and variants of `crates/*` and `tests/common` as `#[deprecated]`, each with a number of its own, and ran `cargo check --workspace --all-targets`.
A number that no warning names has no user. It takes 90 seconds, and is worth repeating after a redesign.

Of 4,892 items six had no user: four variants that only `?` builds, an `is_empty` that clippy asks for, and `Timetable::air_ns`. Only tests used 15 more,
most of them a library's way in, such as `Scenario::load` and `Client::deliver`. The method does not see a field that is written and never read,
or a branch that no input reaches.

Wrong guess: that replacing the log, the fence and the epochs in one release had left parts of the old ones in the libraries.

## What stays

| Kept | Why |
|---|---|
| The tests of `search/tests/ledger`, 2,544 lines before this pass | Each is a different history. The random ones draw the same kinds of step, but no seed is sure to reach any one of them |
| The tests of fates on real daemons, beside those on the simulator | They go through the files and the socket, which the simulator lacks |
| Three faulty disks: `TornDisk`, `Card` and `Faulty` | They model torn sectors, the page cache after a failed sync, and a stall. They share only a trait |
| The search's clients beside its errands | The first report to the judge of `check`, which takes an id for one machine. The second go to any machine |
| `api`, the client commands and the client's calls | We read them and found no second mechanism. HTTP, metrics, CSV and quoting are already libraries |
| `upgrade`, 2,978 lines | It opens released formats. It was searched by machine only, as were most of `fleet` and the client's types |

We found no test that another strictly subsumes, and removed none.
