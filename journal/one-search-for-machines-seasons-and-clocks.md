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

## What it found in the log

The log's rules had passed a model. The first build of them failed 94 seeds of 600, mostly in what the model had left out: two attempts with one key, and a wrong clock. Each of these is mended.

| Fault | How often |
|---|---|
| A machine that held a lost attempt rewrote the receipt of the resend. That gave a false `lost`, and a double count | 30 of 600 |
| The same after a wrong clock, and the same by a repeat's answer | 1 of 1,000; 3 of 8,000 |
| Hardware that was replaced before run 0 shared term 0 with its replacement, which gave a false `counted` | 1 of 600 |
| A spare's input was called counted by the first hardware, after a lost log | 3 of 8,000 |
| A wrong clock before run 0 dated an input a run late, and a backup then counted it twice | 1 of 500 |
| A client resumed an unanswered input from the wrong run, which counted it twice | Up to 4 of 8,000 |
| A receipt from a wrong clock waited for 900 runs | Up to 14 of 8,000 |
| A client that was told `lost` with no number got `unsettled` for ever from hardware that came back | 1 of 6,000 |
| A correction that was lost twice took from a later season | 3 of 10,000 |
| `unknown` to a waiting client where 0.7.0 knew, in three ways | 9 of 400 |

**Faults of the judges.** `check` called a true `counted` false if nobody had told the run that counted the input, and a true `lost` false for a correction just before a season. The search let a fleet's only rover have a spare, which is a quorum by itself.

**A wrong turn.** One failing history, a backup from a wrong time beside a newer log, was at first taken out of the search as allowed. A second reader, a model, objected. It is played again, and mostly mended.
Three older generators of histories were folded into the search, and put back for the same reason: each plays something that the search does not.

## What is left

With `--machines --own-entries --stations 4 --runs 16`, 9 seeds of 10,000 failed. Three were the correction above. Only the first two rows were traced.

| Seed | What happens | Seeds |
|---|---|---|
| 8567 | A lost input is sent again to a spare, with no answer. A new process resumes from the last receipt, and the machine in service takes it. It counts twice when the spare joins | 1 |
| 3768 | Hardware that is back is asked by first run and key, and calls its dropped attempt `lost`. The replacement had counted the key | 2 |
| 8359 | An input leaves a kept log unlisted. The likely cause is a backup from a wrong time, beside a log that has held no newer book | 2 |
| 7838 | A false `counted`, with a copy | 1 |
| 914, with `--cells --orders --epochs` too | A false `lost`, with a spare | 1 of 1,500 |
| 1818, with no options | `unknown` to a client that waits | 1 of 2,000 |

The search also excuses three things: `unknown` after two lost logs in one recovery or across a season, a copy's word on an input that another took while it claimed, and a spare's input that is asked after with no receipt, which it does not play.

## Its controls

25 of `plant-bugs`' bugs are new or refitted for the log and its files. They were played from one build in which each could be switched on, and not by the script, whose builds take hours. Each was found.

| Found by | Bugs |
|---|---|
| The search, within 20 seeds | 13 |
| Within 100 | An entry that brings the last season's tally, a lost correction that is taken in the next season, a loss that is told of a spare's input, an acknowledgement before the sync |
| At seed 472 | A dropped key that is taken afresh |
| A scripted test alone | 7. The search was tried on two, and missed both in 1,000 seeds: stamps that are runs alone, which only drop a spare's inputs and list them, and a correction that the next season's inputs cover |

`check` also found a recovery that trusts its own log in records of `simulate` and of `cluster`, with and without load.
