# Searching for faults

## The problem

Recovery had already broken five simpler rules on paper, so reading alone would not do. I wanted
evidence about the code that ships, not about a description of it.

## Options

| Question | Options | Chosen |
|---|---|---|
| What judges a history | Invariants inside the simulator, or the judge of `check` on what clients were told | The judge. It gets tested on millions of runs, and it knows nothing of the protocol. |
| What the model check checks | A small model written by hand, or real nodes | Real nodes, cloned and hashed. The core's table, frames and gossip were rewritten mid-way and the model check needed no edit. The price is about 4,000 states a core-second. |
| How bugs are planted | Switches in the core, wrappers outside it, or edits to a scratch copy | Edits. A wrapper cannot shrink a quorum, and a switch would ship. |
| Which faults a seed has | All kinds at fixed rates, or a drawn subset at drawn rates | A subset. Even so only 57% of runs commit. |

Random faults were not enough. A quorum that spares no disk survived 2,000 seeds, since it needs two
quorums that share just the wiped rover. A scripted motif (cut, commit, wipe the overlap, cut the other
way) made it fail in 11. Likewise no power cut fell in a torn write in 30 seeds, until a breaking disk
was given an input to write.

Four rovers in every order of any number of messages did not finish in 44 core-minutes, so that case
stops at seven messages. Three rovers do finish, at 4,256 states.

## What it found

No history ever gave a wrong result, two results, or a lower tally than a run had counted. Every breach
that the search found was in what a station said of an input's fate, the newest and least thought-over part.

| Found by | Flaw | Fix |
|---|---|---|
| Reading | A station entered the next run before its recovery was on disk. A crash then erased the only record of a loss. | It waits for that write. |
| Search, about 50 of 10,000 seeds | A wiped station commits the run under way as a member by its old entry, and called an input counted that an earlier wipe had lost. | Outcomes say whether the station was recovering. |
| Search, 576 of 10,000 | Two plain crashes made a fate unknown. | A disk that was not old and holds the receipt is believed. |
| Search, 2 of 10,000 | A write was refused but landed, and a rollback brought it back. The input was counted and called lost. | A receipt from an earlier attempt proves nothing. |
| Search, 1 of 200,000, after 240,000 clean ones on an earlier core | Two lost disks and two readings: the later reading made the old disk's totals equal the mesh's, so the lost one was called counted. The flaw was in my own fix two rows up. | The two are compared at the restored run. |
| Reading, then a test | Two copies of a new folder sent identical frames, and both called their inputs counted. | A first start has a salt too, and outcomes record a clone. |
| Fuzzing | A frame of no parities shifted a word by 64. | At least one parity. |
| Search, calm runs | Early votes split: 97% commits on small meshes, 56% at 200 stations. Lines and single bridges stayed under 99% after that. | A new rule for early votes, and more laps for small and thin classes. |
| Search at 800 | After a blackout in mid-vote, those who had voted held later entries than their owners. A ladder aborted its first run back in 4 of 8 tries. | The ledger is saved on entering a run: 0 of 8, for one more write a run. |
| Search at 800 | Once a table was decided, entries went out only on request. In a planned basin, 25 and 34 seldom-heard rovers lacked up to five entries to the end. | One idle frame in eight airs entries or parities unasked. A trial with one in four had all 800 commit by half-time. |

## Wrong guesses

- I expected the bugs in the vote. It has one rule, no vote in the run under way at boot, and that holds
  however many disks are lost.
- I blamed the planned basin's aborts on the schedule, and could not reproduce them without faults.
  The difference was not the faults but the tallies: with zeros, entries are short enough to arrive
  unasked.
- I took progress for an afterthought to safety. The calm runs at the end of each seed found as many
  flaws as the faults did.
