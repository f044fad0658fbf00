# Blind relays

**The problem.** Relays stand unattended where the rival walks, and each held every key. In a test all 45 had a rover's tally in their memory. One theft gave every tally, and with 50 posts every rover's cell.

**The first design,** on paper, had rovers seal their values and go by aliases, and gave each fixed station two hash chains. It put the cost at 1% of air. What was built costs 2%, and differs in most parts.
[The protocol](../docs/internals/protocol.md#keys) has the keys, and [the threat model](../docs/threat-model.md#a-stolen-relay) what is still learned.

## What changed from the paper, and why

| On paper | Built | Reason |
|---|---|---|
| Sealed rows last across epochs, so rovers keep old row keys and aliases never change | Rovers keep plain books. A relay's copy is a cache, which rovers hand back in each epoch's first run | No stored book changes, and no old key is kept. Lasting aliases would also have to be renumbered at each replacement, since votes count by tenure |
| Two chains for each station, renewed around a stolen one | A lasting key for each square of the map, hashed with the run's key | A rover knows every chain, so its theft would renew about 3,000 keys: 48 kB. Now the run's key alone shuts a thief out. The price is that a rover's thief knows the squares for good |
| The census's state rides in each vote | Every state is a parcel of the next run, with the receipts of orders | A vote would wait for the algorithm, and larger states needed the parcel anyway. If it is lost, only rovers that lack the base miss the run |
| The coordinator's term is a lag of 2 bits | One sealed bit, and an open column of last commits | With a lag, three aborts in a row would unseat a fit coordinator. Receipts need the same column |
| A row has 44 to 48 bits | 40, and room for 12 open ones | The log added terms and salts, which are never cut. Short tallies used to leave them room |
| The gather shows which side a rover is on, and not how far | **It showed how far.** Rows now fall due by their numbers | [Below](#the-leak-that-the-paper-missed) |

**Options that lost,** all on paper.

- *No aliases,* since a relay has no names anyway. But the census's ties go to the lowest id, so the list of members names the coordinator.
- *Relays keep no book:* the motion is the list of sealed entries, and rovers lay it. Aliases could then change in every run. A rover that missed a run needs the rest of the book, though, and after half the fleet has been away that motion has 8.4 kB.
- *An XOR pad for rows.* A copy of a rover would use it twice.

**Traps found while writing it.** A book that rovers hand back has cleared memos. Under the entries' tweaks its one changed row would be the last coordinator's, so it has tweaks of its own. A bid had four bits of its orders' hash.
An entry dropped parts of its claim if its values were long. A result's length gave the sum's digits. Filler under a common key would tell a cover from a rover's noise.
And a relay that follows a motion which no rover heard would wait for its state for ever, so it keeps the book before that too.

## The leak that the paper missed

Rows from near cells reached a relay first. The audit's thief was given the slot in which each row and vote first passed, and then told the nearer of two far rovers in 83% of 300 guesses.

Now a row goes beyond its listener's neighbours only once it has had time to come from the fence's far end, in the order of the aliases. Every relay keeps to that, so a row that was lost catches up. It costs no air, since the gather was already sized for all rovers at the far end.

| Slots for a hop, and for a frame | The thief, on places | Rovers missed in 24 runs, with all 800 in the last quarter |
|---|---|---|
| Rows go at once | 83% | 137 on one fence, and 219 on a later one |
| 2 and 4 | 47% | 1,092 on the first, with one abort |
| **2 and 3** | 51% of 500 | 219 on the later |
| 2 and 2, or 1.5 and 2.5 | Not played | 219 on the later |

Those runs had 5% of all stations down and 10% of frames lost, and every relay restarted before each fourth. With rovers spread evenly or in camps, even 2 and 4 missed no more than before.
The commit "Narrow a relay's stretch, and let the thief compare its clues" has the first row, and "Pass rows on by their numbers, not as they arrive" the second.

**Not measured:** the thief on a fence that loses frames, or with every rover on one side. Rows then run late, and far ones may run later.

**Two wrong guesses.** Squares were first one reach wide and held within 1.3 reaches. With a reach of 1,500 m that made a stretch of 6 km each way, so they are now half as wide, and it is 3.3 km.
The first thief also named the coordinator every time. The fault was the question's: the other rover was always the order's sender, whose entry is longer.

## What each part costs

For 800 rovers on 30 km, in a run of 970 ms. The times are the timetable's, with and without each part.

| Part | Air | Elsewhere |
|---|---|---|
| Rows at full width: 5,371 bytes of motion for about 4,520 | 19 ms | Without sealing, tallies of 32 bits were already 7% over their room |
| The state's parcel, of 48 bytes | None: it fits the room of an announcement | A large state crosses the fence twice in each run |
| The book, handed back in each epoch | None | An order may wait out the epoch's first run, since the book goes first in its cell |
| Entries | None: the longest has 13 bytes either way | |
| Squares' keys | None | A relay tries up to about ten keys on a frame |
| FF1 | None | 1% of the simulator's time, since its rovers open a motion once between them. Real stations each open 800 rows, which is about 40% of their time in a run. The `fpe` crate uses big integers even for 40 bits, and numerals on `u64` are not tried |
| An announcement's keys, after a relay's theft | 437 bytes | 6.0 kB after a move of the whole fence |
| A fleet with no fence | None | One byte in an announcement |

Sixteen check bits in each row would keep a stolen relay from garbling values, for 1.6 kB more. Holders of keys are trusted not to lie, so they are left out.
