# Quick crossings, and retries on request

**Problem.** From the blobs to the beacon, a run of 800 rovers took 632 ms of its 1,373. The gather and the spread were each played twice in case of a flood, and each play
was sized for the worst. For 10,000 rovers they were over 3 s. Times are for the default fence on the reference radio, by the `phases` example.

## The floor

A frame crosses a line in two slots at best, since a speaker jams what its neighbours hear. A crossing of B bytes over F hops, with O bytes of overhead a slot,
then takes (√(2B) + √(FO))² bytes of time with its best frame. That has no loss, failure or repeat.

| ms | Floor | Before | Now | What stands between |
|---|---|---|---|---|
| Blobs: 750 bytes, 2.83 rounds a turn, 16 colours | 45 | 80 | 73 | Heads are 30%, and turns come by luck |
| Gather and pool: 7.4 kB | 29 | 179 | 94 | 4.5 slots a frame with all rovers at one end, and 32 first turns |
| Launch and spread: 8.3 kB | 32 | 205 | 82 | 3.5 slots a frame, a launch that nothing overlaps, and the last sums of a code over bits |
| Delivery: 1.5 kB | 9 | 31 | 25 | Its hops and its spare slots are half of it |
| Beacon: 8 KiB | 11 | 42 | 29 | A fence's end hears one slot in two |
| Watches and requests | 0 | 39 | 15 | They are the price of the retries |
| Entries, offers, locks, count and decision | 11 | 55 | 38 | Own slots, and a round that passes a flood |
| **All** | **137** | **632** | **356** | |

For 10,000 rovers on 150 km the same sum gives 0.26 s for the gather and 0.34 s for the spread. With the pool and the launch they take about 0.75 and 0.85.

## Each change

These are the blocks that each change touches, as it was made. Tags of 8 bytes came meanwhile, and gave about 15 ms of the whole.

| Change | ms |
|---|---|
| The second gather and spread only on request | −159 |
| No lists of who is down unless there is a flood, less the requests | −26 |
| The voters' entries again in the retry, in place of a cycle for floods | −8 |
| The second launch only in the retry | −14 |
| First plays sized for a calm run, now that a retry follows | −35 |
| One round for floods in the count and the decision, where each had a cycle | −5 |
| A beacon with turns of its own | −13 |
| A watch before the pool | +3 |

## Who asks for a retry

Posts hear a retry, so only fixed stations may cause one. A flood alone was not enough. Without a second play, a stale snapshot, a dead proposer or a third of all frames lost would each have cost a run that commits today.
So relays also ask when they hold a newer snapshot than the acceptors, and when they lack the text. Reports are now padded as proposals are, or their length would decide that.

The second launch first followed the locks, for a new proposer alone. But two that each took itself for the best had jammed each other, and neither launched again. It now opens the retry of the spread. One of the two had a bad antenna, and was the root because only the last run could say so.

No such test exists for the rows, since it would follow the rovers. So the quick gather keeps time for all of them at one end.

**One request leaked.** Relays with lost disks asked too, to give a rover's snapshot more time. A rover ends that state, so twin fleets showed whether any was on. It is gone, and the recovery needs no retry.
**Another did.** A relay that is newer than the acceptors shows that some run has had a proposal, and in a recovery that follows from a rover. With most disks lost and then a few central relays down, three of four pairs of twins differed.
Locks that fail do the same, since a report needs none. [The cure](who-asks-for-a-retry.md) asks by whose text each relay had last, whatever its kind.

**Calm runs still retry now and then.** Lost frames silenced four listeners in 3 runs of 120, which passed for a flood. Four must now stand together, and 1 of 128 retried. That one was not traced.
On LoRa 6 of 24 did, since the fence's end lacked the text, and mostly only a guard there. With 10,000 rovers 2 of 4 did, before that mend.

## The waves

A model of both directions, with a tenth lost and 5% down, matched the spread to a few slots. It gave the slots for 25 frames, or 120 on 150 km:

| Turns, outward / inward | 30 km | 150 km, six branches | Verdict |
|---|---|---|---|
| The nearest station to each wave, unless it shares a fifth of its hearers | 104 / 134 | 768 / never, from one branch | Before |
| The oldest piece first, as a detour does | 113 / 124 | 580 / never | Lost |
| Climbing from the old turns, on what each listener hears | 110 / 125 | 587 / 1,699 | Lost. It breaks the waves, and takes 0.5 s |
| **By each speaker's worth to its hearers, along broad links** | 95 / 110 | 620 / 869 | Many guards have one turn |
| **The same with two turns for all** | 5% under the first row | 581 / 885 | Chosen |
| Weights raised over four passes; fewer turns in a crowd | | 4% quicker outward | Not worth its code |

- **Fairness is the cost.** Any relay may hold an announcement, so each has two turns a cycle, which is 52 of the 64 near it. With one for guards the pace is 46, and with two 42.
- **Inward, the root's ear is the limit.** Rows reach its last hop by slot 70 and the root by 100. Both sides share that hop, and other poolers need a repeat.
- **A bend's neck was a trap.** One link across it made the shortest way, and all rows behind waited for two speakers. A way now shuns links of over half a reach.
- **The pace was measured too briefly.** News waits at a junction, and two cycles took that for slowness: 19 where six give 28. With new margins, that gave about 0.4 s with six branches.

## The pool

With all at one end, rows waited at their last hop, where the outer acceptors had them and no turn. All eleven now bring rows, and the root's wants go first: 99.1% became 99.6%.
Of 10,000 rovers, the 500 that were off filled each list of wants. The pool now asks in parts: 99.3% became 99.5%.

## Floods

Each figure is from 48 floods of 1.5 km in the gather, on 12 km, while 5% more stations die.

| Step | Runs lost | Members, % |
|---|---|---|
| Before | 1 | 97.4 |
| Retries | 2 | 95.6 |
| A watch after the retry's time, since a flood can take the root then | 0 | 99.0 |
| Two rounds of the watch before anyone is taken for down | 0 | 99.9 |

We had blamed `pace_of_waves`, which assumes that the root proposes. After a retry the root now does. But the worst losses were another fault: after one round, a shore took a live bridge for dead, and its word prevailed.
A flood on the root between the last watch and the end of the launch still costs the run. That is 30 ms. So can a detour's one bridge that dies.

## Periods of 0.14.0

We swept 1,320 classes in their shortest periods: 11 fences, 10 radios, 4 loads and 3 times for a save. 153 outgrew their period or their invitation, all with 10,000 rovers.
Such a period has no retries, so its one gather held a fetch and then the rows. There the fetch now takes the rows' time, and none outgrows its period.
Nine on LoRa still had a longer invitation, since a report came just before the last contest. That is now one contest earlier, which by arithmetic mends them.
