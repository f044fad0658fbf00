# Reports

A field lead could trust the count, but no position, battery or sample's record reached base camp. The period is 99.8% idle, so there was air for them. The hard part was that a stolen station must learn neither who has data nor where base camp is.

## The window is the run, played again

| Option | Verdict |
|---|---|
| Longer rows in the table | Every rover would hold every position, and reports would need a quorum |
| The blobs | One reservation a cell gets them by urgency, which shows a relay who has data |
| Turns for the run's reservations, after a fresh roll call | 40 reservations, 2.83 rounds a turn and 16 colours take 0.69 s a lap. A tenth of frames lost needs two laps, so this saves 0.2 s of the contests' 1.56, and needs a second scheduler. Not built |
| **A second `Timetable` and a second `Round`** | The rows are the reports, and the "proposal" is all of them, sorted. It took about 250 lines, and inherits the law, the pledges and the detours. When the contests were shortened an hour later, the window lost 0.6 s with no edit |

It lies before the last silence, since every driver, radio and channel ends a run at its deadline. So the deadline is later by the window.

Base camp may be any rover, and no relay may know which. So rows go in to the root and out to every station, and listening is silent.

## Getting the answers in

The design said that each rover "is acknowledged one fixed sealed length", and did not say how 800 acknowledgements enter the fence from one rover that must look like the rest.

| Option | Verdict |
|---|---|
| Base camp takes the blobs, or several reservations | Its cell's relay sees that |
| Every cell hands in room for 800 offsets | 1,600 bytes from each of 170 cells is more than all the reports |
| Every rover sends a pad, and base camp their sum | One rover that fails spoils it all |
| **Base camp's row is the answers, at two bits a rover** | 200 bytes, about a report's length. Over 1,024 rovers take turns |
| The same, passed on by a random other rover | It would hide base camp from a stolen rover that follows the gather, but for one run in 800. It costs a run and 32 bytes a row. Not built, so **that thief can find base camp's rover** |

One bit was the first plan, and was wrong. A rover that base camp did not hear has no pad there, and would read a random bit as "saved". So 0 means unheard, and three verdicts are padded modulo 3.

## Two bits must be enough

They cannot name a lost piece, least of all for two gateways that lose different ones. So a report carries a RaptorQ symbol of a **batch**, and any symbols do. The verdicts are "saved", "more" and "I lack what came before".

- Batches are named by a chain of hashes. With sequence numbers, a rover put back from an image would reuse one, and be told "saved" of a record that was not.
- On the third verdict a rover goes back 1, 2, 4 and more records. That serves a restored gateway, an empty one and a second one alike.
- A record is `delivered` on the first gateway's word. The rover moves on only when all that it has lately heard agree. With no such memory, one lost answer would restart a long record for the slower gateway, perhaps for ever. A cursor for each gateway would halve the room whenever they were out of step.
- An answer takes a run, so a batch has 32 symbols where there are that many.

## The floor

For 800 rovers and 128 bytes, a row has 226 bytes: 33 of its head, 48 of HPKE, a kind, and the tag that keeps it from relays.

| ms | Floor | Built | The floor assumes |
|---|---|---|---|
| Roll call to invitations, watch, locks | 110 | 110 | As built |
| Cells | 460 | 1,590 | 27 turns in each of 16 colours under the law, with none lost and no contest |
| Gather and pool | 690 | 1,460 | 2.4 slots a frame, with all rovers on one side |
| Launch and spread | 660 | 1,620 | The same, with no launch |
| **Window** | **1,920** | **4,790** | The design guessed 4,000 |

Shares heard at four gateways, in five runs with 5% down and a tenth of frames lost:

| | Window, s | Even | Camps of 40 |
|---|---|---|---|
| The run's full crossings | 5.07 | 99.7% | 98.5% |
| **With one launch** | **4.79** | 99.7% | 98.5% |
| With the quick gather, alone | 4.96 | 99.7% | 98.5% |
| With the quick spread, alone | 4.67 | 99.7% | 98.5% |
| All three | 4.29 | 99.2% | 98.5% |

The quick plays count on a retry, which the window lacks, so it keeps the full ones for rough ground.

800 rovers that always had records of 500 bytes, evenly spread, delivered 95.7% of their room in 90 runs with the same faults. That counts the runs in which a rover was up, to the end of its last whole batch. The same in camps of 40 was not finished.
Small fleets in camps, on LoRa, under 15% shadowing and where powers add had 94 to 99% of their reports heard in six runs. That counts as unheard the three other gateways' rovers, which mostly sent answers. No fleet over 800 was played.

## What went wrong

- **17% of rovers lacked the text, and base camp at a fence's end always did.** The census's text has one generation, and this has ten. The outermost relays took a generation as passed on only by their own turns, so they never left the first few. Reading the generations that a rover has gave base camp 79% there. Skipping those that all neighbours have gave it 99.9%.
- The first API took any client's answers, of which a third read as "saved". They are now signed. The signature stays off the air, where it would add half to every row.
- A tester found that one gateway never got the records of the other's rover. That rover seldom sends a report, and counted every window against the other gateway's patience. It also found that a damaged file of the queue raised no alarm, and that a random default key made a repeat a second record.
- A rover kept its pads in memory, so one that restarted between runs never read an answer.
