# Checking 0.2.0 from outside

## The problem

The fence and the book had been tested only by their authors, and never over separate machines. This check was made by a model that wrote
neither. [The manual](../docs/internals/fault-tests.md#results) has the figures.

## What was played

| At | Plays |
|---|---|
| `0606fce` | All the fleets in the manual, the search, the model check, the 25 planted bugs, and an audit of 800 rovers in a fence |
| `78bccb6`, after the second seat | 800 rovers with 5% struck, the short play on cells, an epoch that reached part of the fleet, the search, the model check and the audit |

The judge knew one epoch, and now takes several. `sites` was judged by a separate script, from the inputs that rovers were told had counted: no holder in 2,208 was wrong.

## What it found

No wrong result, and no lost input.

| Finding | Evidence | State |
|---|---|---|
| The real clock stalls for a paused rover on cells | Blocks of 0.1 s took 1.3 s. Commits were 63%, and 96% with the same faults on the virtual clock | Open |
| Stations that missed an epoch did not catch up | Only on the real clock across machines. They do on one machine, on either clock and after two epochs. The notice is the last phase on the air, so its late frames are [probably dropped](the-last-block-on-the-real-clock.md) | Open; the cause is a guess |
| `802.15.4` loses members when relays are down | The same on the virtual clock on one machine, where the rovers left out differ from run to run. The second seat did not cure it | Open; not traced |
| `simulate` and `cluster` missed a planted bug, the recovery that ends too soon | The scenario's one wipe came too late for the rover to commit that run | A second wipe shows it |
| The judge called 21 inputs never counted, in one short play of three | On a busy machine the client fell five runs behind, and sent its lost inputs again in the last run | Open, in the test |

A cut kept an announcement from part of a fleet until after its first run. No run had two results, no input was lost, and every rover had the new keys within four runs of the healing.

## Tests that had been changed

| Test | As strict? | Now |
|---|---|---|
| The play on cells, with a centre relay killed in every third run | No | Every run again. It then missed 99% of members once, which led to [the second seat](a-listener-that-falls-silent.md) |
| The same, with seven runs' notice for three | No, but three is less than `rekey` allows | Kept. Three passed in six plays of six |
| The order storm | No: a sender that had lost a disk could repeat freely | That excuse was never needed, and is gone. The run that delivers an order must be its last |
| The rollback after an order, one run later | No | Both timings are played |
| The store's growth, over 1,000 runs for 5,000 | Its bound is tighter, but fitted, and it looks less far | Kept. Over 5,000 runs the same bound held |
| An epoch across a mesh | It allows no abort, but plays one draw of keys | Kept |
| Two copies that claim in one run | It no longer asserts the next run's tally | Kept |
| An order called `unknown` | It is now excused by any failing disk | Kept |

## A wrong guess

We took `802.15.4` to be slow enough for the real clock over a network, since 800 rovers commit on it. That had been measured with no rover paused.
