# A theft is a standing goal

**The problem.** `fleet stolen` could exit 0 and leave the thief reading. Independent tests found six ways, and a test of our own met one in about 1 of 150 plays.
Three earlier ones had each been patched alone. All had one shape: the command predicted a race from what one station had heard, and nothing remembered the theft once the command had gone.

| Option | Result |
|---|---|
| One more condition on the prediction | The fourth such patch. It cannot see a second copy of the operator's folder |
| Always wait for the commit | Makes exit 0 true. But a command that is killed, or whose station is cut off, still leaves no trace |
| Never go ahead of another change | The simplest. Two thefts in one period then take four runs and not three, and a theft behind a change that is 40 runs off waits 40 runs |
| Sign one theft for each possible parent | No wait, but a relay gets two spares, of which one is void, and stations must keep several changes |
| **List the hardware, carry the list in every change, and wait by default** | Chosen |

**What is recorded, where it was guessed.**

| Fact | Was inferred from | Is now |
|---|---|---|
| This hardware is stolen | The last epoch's request | An empty file in `stolen/`, by id and the epoch that made its folder |
| No other station has that change | The station not having heard so | `handed` in the epoch's folder: each station, and the run before which it was given |
| This relay is a theft's spare | Nothing: a repeat shut it out | `spares` in the signed ledger, so every copy knows |
| An epoch by hand is on its way | A folder lying beside `fleet` | `by-hand-N.json` in the folder that it was made from |
| The station speaks for the fleet | Its last run, however old | Its footing, by the last run that has ended on its clock |

A bare id is listed before the station is trusted, and is pinned to hardware at the first look at a station that is with the fleet. If one change cannot take all that is listed, it takes as many as it can, or a long list would bar every theft.

**`--no-wait` still waits for a known rival.** Returning at once would be within its words, but nobody would be there to sign again. So it returns only when the record shows that no known change can commit first.
The first version counted every draft of `provision` as such a rival, and three tests on a held clock hung. A draft that the station lacks now gets only a note.

**`fleet status --json` exits 0** while a theft is open, and the text exits 1. Programs poll the JSON to watch a change take force, and would have begun to fail in the middle of each theft. They have the field `stolen`.

**Repeats.** `retire`, `rename` and `voters` name a goal, which must hold in the epoch in force and in any pending one. `season`, `add`, `replace` and `move` name none, so in doubt they refuse. A relay's theft is refused every time, and not once: a second repeat would otherwise shut out the spare.

**Costs.** `fleet stolen` takes three runs to return. A theft that was refused takes force with the next change, also if the operator has forgotten it. A theft of a spare needs `--joined`.

**The search.** `tests/epochs/rivals.rs` drives the real commands from three copies, with kills, restarts and cuts, and judges each exit 0 by what the stolen station then commits. A seed fixes the commands and faults, but not the processes' timing, so a failure prints what each command said.
Its control takes `--no-wait` for a promise, and fails. A model of the commands inside `search` was not built: their decisions read folders and sockets, and the bugs were in those readings.

**Played.** On 36cdcb24, with a load of 40 to 160 on 32 cores, `commands_that_overlap_keep_each_other_s_changes` passed 746 plays of 746, which is what there was time for. It had failed about 1 in 150. On f6b9e899 it passed 742 more of 742. Seeds 3 to 38 of the search passed.
An independent test found twelve faults in the first version of this design, which the search's first three seeds had passed. It has no rounds by hand, forced votes, rests or upgrades, where most of them lay. Each has its file in `bugs/`.

**Not done.** `first_run` keeps its name, since it is in the JSON and in stored rosters. Its wrong readers in the commands are gone.
