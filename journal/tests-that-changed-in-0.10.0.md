# The tests that changed in 0.10.0

A wrong test may only be replaced by one as strict. So a model that had written none of the changes read the judges, CI steps, tests and promises that differ between 48c74e98 and 49e80414.
The verdicts are model-labelled, and come from reading unless they give a figure.

The tests of `plan`, `audit`, scenarios and apertures, and the audit's recorders and world, were compared by their numbers, words and assertions, and not read line by line. The ledger's moved tests lost no line of code.
The list of planted bugs, most unit tests, the tests by hand other than those of clones and guards, and the ledger's and the fence's new unit tests were not read.

## Eased, and then mended

| Test, judge or promise | What had happened | Now |
|---|---|---|
| The promises' list of `unknown` | It gained "an input that a lost log had dropped", after seed 812 failed. [A fix exists](the-log-s-last-wrong-answers.md#the-limits-read-once-more), at a price, so the promise was not wrong | The list is as it was, and points to the known issues that break it |
| "Decided on too few votes" | The old rule was wrong: added rovers get the vote only once they have come. But the new one let the smaller roster decide until a run excluded **nobody**, so one dead rover kept that open for good | It also ends once a run of the present epoch has counted the added rovers. The chain can hand over sooner, with only some of them, and this judge does not ask for that. It passes the tests of seeds and of the ledger, and 400 new seeds with 651 changes of roster. No planted bug has shown that the new clause can fail |
| The controls of `plant-bugs` | Any number of seeds could fail with "could not tell a delivery's fate", in every kind of search | Only seed 812 of `--machines`. That one control still gives no verdict on progress |
| A theft that is repeated through another station | The rover that had the first theft stayed cut off, so nothing showed that it comes back | It must be counted by run 29, as before |

## Still eased

| Test or judge | Change | Verdict |
|---|---|---|
| `check`, on an order's `unconfirmed` | The count may fit the roster of any run that can have made it | Right. The old rule took the roster of the run that carried the order, which does not count it. With one roster nothing changes, and a rover that has joined since must now be in the count |
| The sizes of an announcement's keys | 600 and 6,200 bytes, for 500 and 6,000 | The price of forks. The promise is three runs, which is now tested after 100 shut-outs |
| The key tree's test | Under 70 leaves, for 300 and the tree's last | It now pools keys over 12 epochs, with a control. Another test has 1,000 leaves. None has the last |
| `plant-bugs` | 1,000 seeds by default, for 2,000 | Harder on the bugs, and lighter on the controls, of which there are more |
| A floor that has left its rovers | The move is given twice, and the old places are put back by hand | `fleet move` now keeps the old ground at first. The same refusal is asserted |

## As strict, or stricter

- **Merged tests** of seeds, clones, pinned plans and the checker's verdicts keep their cases and assertions. The exhaustive model plays the same steps.
- **`check`'s rule for lost disks** and the audit's classifiers were only reworded. CI changed by one comment.
- **The search** tells `check` each epoch's true roster. The chain's model wants a theft in force one run sooner.
- **Three cases [that 0.9.0 eased](tests-that-changed-in-0.9.0.md) were fixed or narrowed.** Rovers beside a gap are counted with the default colours. A move of the ground takes three runs for five. A moved relay is named within 13 runs at 30 m, for 21 at 100 m. The others on that page were not restored.
- **A relay that hears two motions** is a new case. It cannot open them, so only its quorum is judged.

## The new key tree

We looked for a set of shut-out stations whose pooled keys open a later epoch, and for a relay that opens the rovers' message. We found neither. This is a reading, and no proof.

| Attempt | Why it fails |
|---|---|
| A fork's earlier key | Each fork above a leaf that is shut out takes that epoch, and is hashed from its branch's key, not from its own last one |
| A subtree's first key | It is used only while every leaf given out beneath it has this role and has never changed |
| A relay that is added under the rovers' subtree | That splits the subtree, and the relay's keys are of no earlier epoch than the split |
| A square's grant that stays under an old epoch | A square has one key in all announced epochs, so the grant repeats what was sent. It holds no key to a value |
| A false abridgement | The signature is the whole's, and the restored length is bounded |

The pooled test leaves out the grants, and two copies of the operator's folder. A copy that does not know of a leaf which the other gave out still encrypts to a subtree with that leaf in it, as in 0.9.0.

## Luck and load

The new tests in the simulator, the search and the core are seeded. These start processes or threads, or take keys from the system. They were played at a load of 100 to 250 on 32 cores, and never on an idle machine.

| Tests | Plays passed | On two cores |
|---|---|---|
| The five of a fleet that changes in the stand-in | 20 of 20 | 23 of 23 |
| The new ones of thefts, moves and a fleet of 0.9.0 | 8 of 8 | 11 of 11 |
| The repeated theft, as mended | 30 of 30 | |
| Python's, of lost senders and brokers | 7 of 7 | 8 of 8 |
| A slow read, the gateway's keys, a folder's lock, and powers that add | 23 of 23 | 23 of 23 |

So few plays of the slow ones rule out only a common failure.
