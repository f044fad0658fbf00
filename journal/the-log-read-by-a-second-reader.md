# The log, read by a second reader

**The problem.** The log replaced all of recovery at once, and its search had passed 1,300 seeds with no double count. A model that had written none of it then read the core's storage, the book,
the station's two files and the converter against the promises of 0.7.0. It played each doubt that it cheaply could as a scripted history of six rovers.

**Result.** Three histories counted an input twice, two more told a false fate, and two lost an acknowledged input with no listing. One of those two is open. The last column is as of 820178dd.

## Played

A is a rover's first machine, and B its replacement. The tally starts at 100, and the input adds 500.

| History | What happened | Fate |
|---|---|---|
| A takes a key. B calls it `lost`, takes it again, and is counted. A comes back, and is asked by the second `first_run` and the key | `lost`, from its own earlier attempt. The client sent it again: 1,100 | Fixed |
| A comes back, and its operator resends what it dropped. Another log then has the id, and the client asks for the first time | `lost`, by the handover: 1,100 | Fixed |
| The same, but an image of A from before the resend is put back | It lists the input again, as `lost`: 1,100 | Fixed |
| An input with no key is resent by the operator, and its receipt has B's mark that it was lacking | `lost`, though it is counted | Fixed |
| A void correction is asked after by its `first_run` alone | `counted`. 0.7.0's code says `unknown` | Fixed |
| A key gets no answer at A, and is counted at B. A comes back, and is given the receipt with B's mark | `unknown`, since A's dropped attempt took the receipt over | Fixed |
| B takes an input of 1, and is then given A's store | One of the two logs is overwritten: 600 or 101, with nothing listed | **Open.** A start raises an alarm, but lists nothing. `known_issue_two_logs_in_one_folder_…` |
| A store that was backed up on a wrong clock is put back beside a log that was begun since | The backup passes for the later, and the log's uncounted input is gone | Fixed: the copy that has held the newer book wins |
| An input with no key is asked after by its `first_run` alone, which is the run after a restart | `unknown` on a sound disk, as in 0.7.0's code | Stays. Promise 3 now asks for a receipt or a key |

Each fixed one was played again and passed. Their tests are in `crates/search/tests/ledger`.

## Only read

| Doubt | Fate |
|---|---|
| Inputs with no key made keys expire, though a key is promised until a million other keys have followed | Fixed |
| Settling one dropped input read all of them, on the thread that saves votes | Fixed |
| `dropped --resend --other` trusted a backup of B, or B without its successor | Fixed: every row since the first sending must be in one of the logs |
| The converter ignored `taken-keys` if it alone was left, and then deleted it | Fixed |
| An `own-entry` that could not be read stopped a station with a sound store | Fixed |
| "A lost store loses nothing" was false while the second copy could not be written | The promise now says so. 0.7.0 allowed that loss always |
| The log's head grows by up to 10 bytes for each start with no commit | Stays. A cap would drop inputs from a sound disk |
| A client's read holds the store's lock, so a bad sector can delay a vote | **Open** |

## Where nothing was found

- **The files.** We followed a crash, a power cut, a failed sync and a full disk through each step of an append, a rewrite and a conversion. That was by reading alone.
- **Damaged old stores.** Those of formats 4 and 9 were given 260 faults each: a flipped bit, a zeroed page, or a cut. 254 gave an error, 266 the same results, and none a panic.
- **Rows, terms and salts.** We found no claim that counts on a row which its log lacks, short of equal salts, and no path to an assertion.
- **The air.** An entry with a claim is cut to the same room as any other, and a rewrite of a file is on the thread of the saves. The carriers were not read.

**Wrong guesses.** We expected faults in the files, where the code is most delicate, and in the converter's netting of inputs with no key. A correction always has a key, so a net never hides a void one. We passed the netting, but its author then [found two faults in it](old-formats-at-the-door.md).

**Lesson.** Every find that was played lies where the search did not go: a question with no receipt, the operator's resend, and a store beside another log. The first two are sendings or questions that no
receipt records, and the third breaks the rule that one copy is an earlier state of the other. List what a search leaves out, and read there first.
