# A sealed length showed true ids

**Found** by a review of 0.14.0. A missed result had the excluded rovers' true ids as steps of varying length, and was sealed with no padding. One excluded rover gave
31 bytes if its id was under 128, and 32 otherwise. A stolen relay knows the alias of that rover, so it learned a bit of its id.

**The same cause elsewhere.** Everything that rovers seal was read for a length that depends on more than relays know.

| Sealed | Its length depended on | Now |
|---|---|---|
| A missed result's excluded ids | The ids | Two bytes an id, or a bit a station, by their number alone |
| The result | How many sites were held, how many choices had votes, and whether any rover had a reading for `min`, `max` or `top` | Padded to the algorithm's `longest_result` |
| A bundle of orders | The sender's and each addressee's id, wherever the true length was about to cross a step of 32 bytes | Measured with the widest id in each place, and then padded |
| The state's receipts | The same ids, and how many had not confirmed, at steps of 128 | The same |
| Rows, the algorithms' states, and the snapshot | Nothing: they have their full width | |

The test of 0.14.0 compared two fleets of 40 rovers, in which every id takes one byte.

**Options for the ids.** The review advised a bitmap of fixed length. That is 135 bytes a result for 800 rovers and their fence, where a census's whole result is about 90, and 1.4 kB for
10,000. Relays count the members of every run anyway, so the number of excluded rovers is no secret from them, and a list of that many is as safe.

**Options for the result.** Padding to a power of two, or every batch to its room, leaves a coarser leak: in the second case, through how many runs an ask takes. Only the algorithm knows its
longest result, so it says. With the old form that was 17 bytes a rover for `sites`, or 13.6 kB for 800. Maps from numbers to numbers now have a form of their own, of 6 bytes an item at most.

**The cost.** A missed result with `sites` or `vote` takes 4.8 kB in a fleet of 800, however few sites are held. So such a fleet passes on one a run at best, where a few sites let it pass on ten or more. With every rover on a site it is a third of what it was.

**Left.** The number of orders in a missed result shows, and their texts' total to 64 bytes: relays have seen who sent orders, and their lengths to 32 bytes. An algorithm of the user's that states no longest result shows how many
items it has. Padding stops at 16 KiB, and a result whose JSON is longer is not passed on at all, which an unanswered ask shows.
