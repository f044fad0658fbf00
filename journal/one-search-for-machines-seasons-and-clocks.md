# One search for machines, seasons and clocks

**The problem.** The seeded search had no replaced hardware, no season and no clock that runs ahead. Each of those had a harness of its own, which played one of them at a time.
So their faults were found one by one, by hand, and each got a fix of its own. Before the log replaced the ledger, one search had to be seen to find those faults by itself.

## How to judge it

`check` takes an id for one machine and an input for one sending. It finds the inputs in a sum by trying subsets. Neither suits a key that is sent to three machines.

| Option | Verdict |
|---|---|
| Teach `check` machines and resends | No. Every rule of its `standing.rs` rests on one first run, and a resend has several |
| Read what each store holds | No. The judge would share the product's mistakes, and have to be rewritten with it |
| One bit of the tally for each input | No. A double count carries, and looks like the next input |
| **One digit in base 3 for each input, in a field of its own** | Chosen. A result shows how often each has counted. A correction is a negative digit, and still decodes from the lowest up. It gives 20 inputs a history |

Those inputs are **marks**. One rover of each fleet gets them, while the others get the usual inputs under `check`, and all get the usual faults. A mark's client is the library's own `Delivery`.

## What it found in 0.7.0

`search --machines --stations 4 --runs 16`, seeds 0 to 9,999, at 0.28 CPU-seconds a seed. 1,953 seeds failed. A row is matched by its symptom and by where the key was sent, so a count may include neighbouring causes. Only seeds 1877, 551, 870 and 6156 were traced step by step.

| Known wrong answer | Symptom | Seeds | First |
|---|---|---|---|
| A spare's input is `lost`, and counts | Called `lost` by the machine in service, with the key sent to a spare | 13 | 822 |
| Hardware that never stopped takes a key afresh | Counts twice, sent to a replaced machine and the one in service | 53 | 296 |
| A third machine says `counted` | A false `counted`, with the key sent to a replaced machine alone | 96 | 248 |
| Returning hardware drops its inputs | An addition leaves a sound disk, and nothing lists it | 792 | 0 |
| It says `unknown`, with a false alarm | `unknown` on a sound disk; the alarm of a clone | 319; 963 | 28 |
| A correction whose season closes | A correction leaves a sound disk, and nothing lists it | 202 | 0 |
| A backup from a wrong clock | Counts twice, sent once, on a wrong clock | 2 | 551 |
| A bare key, with every file lost | Counts twice. It needs `--unassuming` | 360 of 3,000 | 22 |

It also found what no row listed:

| Symptom | Seeds | First |
|---|---|---|
| A key that went to a spare and to the machine in service counts twice | 79 | 21 |
| The machine in service calls a spare's input `counted`, though no run has it | 117 | 57 |
| **A counted tally is displaced.** In both traces, hardware that was replaced before the fleet's first run came back by `--replace` | 6 | 870 |
| A correction takes from a later season than the one it was sent in | 78 | 162 |
| A reading gives way to an earlier one | 14 | 21 |

The simulator has no daemon, whose gate refuses inputs at hardware that knows itself shut out. Its machines out of reach have heard of no epoch, so that gate would not have acted.

**What it cannot reach.** Over 64 starts that each took an input, since a history has 20 marks. The five rows about stores of earlier releases, since it plays one build. Images on both sides of a cut, since one machine of an id is on the air at a time.
The rows about `rekey`, `rovers_heard`, the stand-in's clock, `check`, exports and feet, which are not about inputs. A run that all abort and that counts is reached in about one seed in four, and allowed.

**A fault of the judge.** `check` called a true `counted` false, if the run that counted the input was the last of its season and nobody had told it.
