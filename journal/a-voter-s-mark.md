# A voter's mark

[The rule and its argument](../crates/core/src/chain/mark.rs) are beside the code. This entry says why it replaced the rules of [relays that vote](relays-that-vote.md).

## The problem

Safety needs one fact of a voter that has lost its store: the last run that it voted for. Release 0.15.0 worked that out from the run of its keys, the fleet's rest, the floor, a note of an earlier loss that lay in the lost files themselves,
and an unsynced note beside its link estimates. Where that gave too late a run, the rules had excuses: all relays present, all rovers present, a snapshot that was not current.

Independent tests then [undid committed runs in eleven ways](bugs/guessed-votes-undid-runs.md), each through one of the five facts or one of the excuses. The same guesses [stopped sound fleets](bugs/recoveries-waited-for-every-rover.md) until every rover was on.

## The options

| Option | Verdict |
|---|---|
| Mend each guess | Not built. Raising the bound cured one history and left its neighbour, and nothing said that the list was complete |
| A voter that is behind never counts | Not built. Safe, but with a quorum behind only `force` goes on |
| The mark in the file of link estimates | Not built. That is long, is written after the run, and may be dropped |
| The mark is the last run that the voter saved | Relays save every run of the night and rovers none, so no rover could end a recovery in the morning |
| The mark is the last run with rovers that it saved itself | The model undoes a run. An idle commit ends the time in which the 5% are counted, and must so mend an image's mark |
| **The last run with rovers or a change, ancestors included, synced in its own file** | Chosen. An idle header says since when its line has been idle, so the mark follows from the header alone |

A mark is replaced, and not raised. Every proposal has every earlier commit, and a voter that kept the greater would wait for a run that the fleet has passed over.

## The sync

A save has time for two syncs, and the mark would have been a third. So the vote now follows the store and the mark, and the log's second copy comes after it. A relay that cannot write that copy votes, which it did not before: the mark shows what a lost store held.
The file is two slots, written in place by turns, so a power cut that tears one on every relay at once leaves the other. A torn slot could also be a later mark that has rotted. So the station then takes the store's own copy if that is later than the whole slot, and otherwise has none.
That made [one bad byte](bugs/one-bad-byte-cost-a-mark.md) cost the mark, so each slot now has two copies.

With no fence a rover's vote now waits for the mark in place of the second copy. Rovers on a fence, and so the firmware, write none.

## Moved or restored

A folder that was moved and one from a backup have the same bytes, and the fleet hears the same from both: an absent rover may have committed the runs in between. So `bind` asks.

| With no answer | Verdict |
|---|---|
| Trust it | A backup of a quorum undoes runs |
| Guess from the path, or from whether the old folder is gone | A restore to a new machine looks just like a move |
| Refuse | It breaks scripts for no gain in safety |
| **Bind it, and do without the mark** | Chosen. The mark stays in the file, so `bind --moved` can still be said once the alarm asks for it |

At first `bind` asked nothing if neither the folder nor the machine had changed. An independent test then unpacked backups in place, and undid a run. So it always asks.

A later test noted that a bare `bind` in a script exits 0 and costs the vote until the next commit. We kept that. A failing exit would stop the scripts that bind after a restore, for which no vote is the right answer, and the command says what it has done and how to mend it.

A script that binds at every start still stopped the fleet until every rover was on. So we built an exception: a clean stop noted the boot, and the mark's inode and change time, and a folder that matched all three kept its vote with no answer ("Keep a voter's mark through a first start and a needless bind").
An independent test undid runs by it within ten minutes. The relays had gone on from copies, their originals had not been erased, and a quorum went back to those. The note proved that a folder was untouched, and not that its station had not voted since. A file system that is rolled back passed it too.
A stall with a named cure is the smaller harm, so the exception is gone. Test: `a_folder_that_was_left_behind_…`.

An original that is started again with no `bind` at all is still trusted. It is among the disks that are put back unnoticed.

## Forcing

An era gives up earlier votes. Release 0.15.0 read that from "the snapshot is older than the floor", but ordinary changes raise the floor too. Now a true mark from before the floor is void, which is safe under any floor, since the floor's own commit has marked a quorum.
A voter with no mark is let off only in the very epoch that was forced, and only if it was up before that epoch's first run. It then records a blank mark. So a backup that is restored after the force is not let off again.

## Wrong guesses

- **The mark makes the note of epochs that came in time needless.** The model of the chain undid a run in 9 million states. Two rovers enter run F in the old epoch, lose their stores, and enter another run F in the new one, later in the same period. They had saved nothing, so their marks were silent.
  A voter that is behind and has not voted in its epoch now sits out its first run. That needs no file, and costs one run where the old note cost a wait for everyone.
- **A folder with no sign of this release is one to upgrade.** An independent test undid runs in five ways through that: a wiped rover of 0.14.0, a new folder beside an early backup or on a full card, an old backup that was bound, and small files that were lost.
  A first mark now needs proof: a first start, new hardware, or a store that this very start has converted. Only a relay with no store at all, in an epoch from before relays voted, is still taken on trust, since early releases gave relays none.
- **The first model's cases still tested something.** Most had no rover, so all their runs had become idle and could be passed over freely. Those about disks have a rover now.

## What it costs

- One more sync of 8 kB for each vote, after which the second copy is off the vote's path.
- If a voter has marked a proposal that only it had saved, and then loses its store, it waits for a later one. With three voters, who are all needed, that takes the whole roster. With 13 it takes six such voters.
- If a quorum has lost its marks, the whole roster is needed, though a relay with the last commit is there. No rule can do better, and `fleet force` ends it.
- A mark is as good as none if both copies of its older slot have rotted, since nothing shows that the slot was the older. A store that agrees with the other could be a backup.
- A fleet that is upgraded in the middle of a recovery has no marks for the relays that are behind.

## The checks

`search --disks` draws losses from the assumption's own words, which it tests by reading the simulated disks: any stores, marks and backups are lost while one station holds the last commit, beside 5% of images. Shifts leave a bare quorum and one rover on, and one rover goes off for good.
The older search allowed many wipes only with no image and no loss at a rover, and switched every rover on before it asked for progress.

| Rules | Search | Seeds | Failed |
|---|---|---|---|
| 0.15.0's | `--cells`, as it was | 200 | None |
| 0.15.0's | `--cells --disks` | 200 | 59. A recovery waited for the rover that was off in 58, and a run was undone in 2 |
| 0.15.0's | `--disks` | 200 | 61. A recovery waited in 59, and a run was undone in 4 |
| The mark | `--cells --disks`, in part with `--epochs --own-entries` | 2,500 | None |
| The mark | `--disks`, likewise | 3,000 | 4 |

The new seeds run from 7,000,000. We had planned 20,000, and had time for these. The four failures:

- **Seed 7005403** (`--epochs --own-entries`) undid a run. A rover was wiped and started, and then got a backup of its store, which had the only copy of the last commit. It ignored that snapshot, since its new log knew of none. It now loads any snapshot that its store has, and the seed passes. Test: `a_backup_that_is_put_back_beside_a_new_log_hands_in_its_run`.
- **Seed 7002653** is the search's fault. It wiped every holder of a run that had been saved and not yet told, which the promises do not allow for. A backup told of that run later. The search now reads the marks, and keeps a holder of any run that a quorum has marked.
- **Seed 7003097** (`--epochs --own-entries`), and one more of its 500, left a delivery's fate `unknown`. The first one's rover had lost its store six times. [The first is mended](bugs/a-true-date-passed-for-a-wrong-clock-s.md).

A later sweep played 20,000 seeds from 8,000,000, a quarter each with and without `--cells` and `--epochs --own-entries`, on a699d530. No run was undone, and no recovery waited. One failed: in 8001042, with no fence, the fate of an input from an earlier epoch ended `unknown`. It passes since [the mends of that kind](bugs/a-true-date-passed-for-a-wrong-clock-s.md).

For a time the judge of progress excused one run: that in which a fence fetches a rover's snapshot, after it has lost every store and missed a run. [That run now commits](bugs/an-older-snapshot-took-the-cell.md), and is owed again.

The model in `crates/search/tests/voting` now calls the core's `Mark`, and puts back any earlier save. Each of these gives an undone run there: a relay taken for a witness because all are present, the rovers taken for the whole roster, a vote before its mark, a mark without ancestors, and a voter that counts with none.
A mark before its proposal gives a stall, and so does a rule with no second clause.
`crates/search/tests/commands.rs` checks two changes in a row beside a theft, with six controls.
