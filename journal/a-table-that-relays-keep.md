# A table that relays keep, with any number of rovers on

## The problem

The relays' copy of the snapshot was a cache. Rovers handed in the state in every run and the whole table in each epoch's first, and a proposal without the state opened only for rovers that held its base.
Once [relays vote](relays-that-vote.md), no rover need be on. A shift can arrive as the last one leaves, and a theft can take force at night. Relays can neither run an algorithm nor seal a row.

## States

| Option | Cost | Verdict |
|---|---|---|
| With no state, repeat the last proposal with no members | A shift that overlaps no other loses its first run | Not built |
| Take the states in their own period, after the decision | 80 to 120 ms of air, by the design's estimate | Not built |
| **Carry the older state and the steps since, and let rovers take them** | No air | Chosen |

A step's inputs are the rows that it wrote, and a new shift writes over other rows. So a step needs only its entrants' standings, its bundles, and the few rows that were displaced, at 8 bytes each.
The proposal's own run is just the last step. A run with no members then repeats the last proposal under a new header, and cannot be longer. That is why a proposal is never refused.
It also made a relay's copy the same thing as a proposal, which removed its second copy and the three kinds of sealed state.

A rover hands in whatever state it has, however old, and that shortens the list from the front. So twelve rovers that each work one run alone never hold more than twelve steps.

**Where it does not hold.** If the state is lost while the same 800 rovers enter again, every row is displaced, and 6.4 kB do not fit. The census and `orders` then forget the step, and count everyone.
`sites` and custom algorithms cannot, so that run leaves out most members of the last. Before, only rovers that lacked the base lost such a run. A proposal that no rover heard has the same effect.

## Room

Every proposal is padded to one length, or whether it crossed a damaged fence would depend on the rovers. That is 7,821 bytes for the census of 800, where a long one could have 10,400 before.
These are from `cargo test -p quiet-mesh-core --lib tests_of_sealing -- --nocapture`, with a twentieth of those on missing each run.

| 800 rovers | Longest before padding |
|---|---|
| All on | 6,586 |
| Two shifts and a night | 6,932 |
| Each on its own hours, with the fence off for 700 runs in each 800 | Full, with 631 salts kept |

| Change | Its own gain |
|---|---|
| A column may go as ranks among its commonest values | Without it, a shift's first run was cut |
| Relays mark which salts are needed, and so can forget those of absent rovers. A column is coded around its commonest value, and not only around a majority | With own hours, 36 of 1,500 runs were cut, and then none. The two were not measured apart |

**Wrong guess.** Forgetting only the entrants' salts, as before, seemed enough. But the table then sits at its limit, and a morning's claimants all need theirs. And forgetting saved nothing until over half were gone.

## Keys

| Option | Verdict |
|---|---|
| Rovers hand the table in again after each change | A change at night would stop the fleet until a rover with the newest rows came |
| One row key for life, under the frames' keys | A rover's thief who later took a relay would read every value |
| Each epoch's key is the hash of the next one's, which needs no bytes | Unsound. An ordinary change that loses to a theft has the same number, and gives the thief the winner's key |
| The same, but one epoch behind, and with a salt for each epoch in the table | Sound, but the chain breaks at each epoch by hand |
| Relays keep links while a row needs them | A retired rover's row needs its key for good, and changes at night would lengthen a proposal that must fit |
| **The epoch has every link, and only a change that shuts a rover out adds one** | Chosen |

A link has 17 bytes, and announcements are abridged by their parent, so a theft sends one link and a salt. The whole announcement grew by 210 bytes from a first theft to a second, nearly all of it the key tree. So links stay a small part of what already grows with each theft.
The history also has each earlier layout of a row, and the groups of ids that share aliases.

A rover that has slept through a change still misses its first run, since it gets the frames' keys from the beacon at that run's end.

An epoch by hand links too, if the old operator key is at hand. If not, the relays cannot use their table, and recover as from lost disks: at once if a rover heard the last run, and otherwise once all are on.

## What a thief learns

| The thief has | 0.14.0 | Now |
|---|---|---|
| A rover | Everything, until it is shut out | The same |
| A relay | No value. Aliases of one epoch, but the open terms and salts linked them from epoch to epoch | No value. Aliases for life |
| A rover, and later a relay | Every alias's cell. Its stolen store has each true id's term and salt, so it named every rover that had not restarted since | **It names every rover.** Still no value that was written after the theft |
| A relay, and later a rover | What the relay heard, if both thefts were in one epoch | **What the relay heard or held, whenever that was** |

Relays could shuffle their rows at each theft, but only by a key that they hold, and so would the thief. That was not built.

An upgraded fleet's operator does not know its row key, and could not link it. So until the first change the row key follows from the squares' key, which a rover stolen since the last epoch by hand also has.

Aliases used to be shuffled only among rovers whose votes counted alike, so a rover that was replaced alone had none. That now holds only for a fleet that is upgraded in the middle of a change of its voters.
But relays can no longer tell when an alias's hardware joined, which a handover needs. A newcomer's claim says so, in 1 to 13 bits.

## Orders

| In shifts | Mend |
|---|---|
| A night used up the 32 runs for a receipt, and an order that had arrived ended `expired` | The dispatches note the four longest stretches with no members, and ages leave them out |
| The snapshot counts the holders of two orders to all at a time, and forgot them after 32 runs. No shift of a third of the rovers is a quorum | The sender adds them up on its own disk. The snapshot keeps a count until the sender has seen it |
| A sender repeated an order only after it had heard the addressee, so one shared run was too few | It offers the order in spare room in every run, and the proposal opens without it unless the addressee has entered. Repeating it openly would have put it in every result |
| Holders answer an ask one run later, when the asker's shift may have left | They go on for about four runs, behind any asker that is there. At first those went ahead, and 11 of 12 returning rovers learned a run late |
| An order that had arrived was told `withdrawn`, if its addressee had only learned it, or its sender had lost its disk | An addressee that sees the withdrawal of an order which it holds sends its receipt again, and the sender waits for that |

**Not built then,** but [since](urgent-messages.md#orders-through-a-night): relays that keep orders for a shift which overlaps no other. A result may hold only what its own members sent, and a replayed step cannot give the run's result, since its `season_sum` needs rows that are gone.
Such an order waits at its sender, or is learned from any rover that stays on. The sealed state could keep whole results for the next shift to learn, but a proposal has room for one or two.
