# Checking 0.3.0 from outside

## The problem

This release shortened every phase on the fence, changed the cells' contest and gossip's rule for frames, dropped the note of used slots, moved a new epoch's runs, and
rebuilt the real clock. A model that wrote none of it checked the promises. [The manual](../docs/internals/fault-tests.md#results) has the last figures.

## What was played

The scenarios and their drawn faults are those of [0.2.0's check](checking-0.2.0-from-outside.md), and the machines' faults came in the same order. The code changed twice
after findings below, and each time the plays were repeated.

| Promise | From | Checked by |
|---|---|---|
| 1 to 3, and progress | [The promises](../docs/promises.md) | Both judges on every play; the search, the model check and the planted bugs |
| 4 | [The threat model](../docs/threat-model.md) | `audit` of 800 rovers and 510 relays: 51.5%, and at most 52.6% |
| Orders, `sites`, `relays_down`, and epochs that reach all but the retired | The manual | `verify`, and a separate script for `sites` |
| What 0.2.0 stored opens whole | The changelog | A fleet that 0.2.0 ran and stopped told the same outcomes and orders, knew its old keys, and carried on its sum. The next epoch came from 0.2.0's folder |
| A copy counts no input twice | [The promises](../docs/promises.md#copies-of-a-station) | The 84 cases, at `248105a` |

The fleet of 96 on cells, over eight machines, gave these shares of commits and members:

| At | Real clock | Virtual clock |
|---|---|---|
| 0.2.0 | 63.0%, 90.2% | 96.3%, 97.3% |
| `248105a` | 98.0%, 98.1% | 98.2%, 98.4% |
| `4464ed5` | 99.5%, 98.0% | 96.7%, 98.8% |
| `621a9f2` | 97.7%, 97.8% | 98.1%, 98.2% |

Both judges fail all of them on progress. The commits differ by one or two runs, so they do not rank the last three. At `248105a` the cut-off machine came back just before the epoch
began, and so missed nothing. The later plays cut it off for 30 s longer.

## What it found

No wrong result, and one lost input.

| Finding | Evidence | State |
|---|---|---|
| An acknowledged input was lost in a power cut | [Below](#a-rename-that-was-undone) | Mended after the check |
| A fenced fleet could not read 0.2.0's announcements | A field had been added in the middle of the class, and the test that pins the bytes has no fence. An epoch that was spreading stopped, a station that was away never caught up, and a retired rover took inputs again | Mended in `18dde76` |
| A late deputy stalled the fleet | [Below](#a-deputy-that-stalled-the-fleet) | Mended in `621a9f2` |
| The model check depends on the order of its threads | [Below](#a-model-check-that-depends-on-order) | Open |
| Members on `802.15.4` are under 99% | The fence had been laid for another radio. On one machine, in two plays each, it kept 99.1 and 98.8%, and the planned one 99.4% twice | Explained in part. The planned fence was not played over machines |
| `relays_down` named 68 of 79 in one play | Three were missed in a run with a cut. The other eight were on the air as their run began: the judge had dated a power cut too early | Open, in the product and in the judge |

## A rename that was undone

In the last play on the real clock, `verify` said that a rover had forgotten a key. The driver had rolled its store back, by a rename. The rover acknowledged an input, and then the power
went. Its tally had been 104,451, was 2,614 after the rollback, and 104,464 after the cut: the store from before the rename was back. `check` allowed the loss, since it came just after a lost disk.

A station syncs the store's data, which need not save a rename, and syncs the folder only when it makes the store. One station reproduces it, on this release and on 0.2.0: rename a copy over its store, start it, submit, and cut the power.
We left the driver as it is, since an operator would do the same. The cure is to sync the folder. A trial that did so before every write passed that reproduction.
The product does it once, as the station starts, so that a save stays one sync. That passes it too: the tally was 11 before and after a power cut, where 0.1.3 went from 11 back to 101.

## A deputy that stalled the fleet

`search --cells` failed 9 seeds of 12,000 at `248105a`, and none on 0.2.0. In seed 926, ten calm runs in a row decided nothing.

After relays had restarted, only one late deputy held the newest book. A name carries the newest book of its whole committee, so nobody offered the book to the root. The deputy's
turn came near the end of the spread, which had just lost two periods. All five members endorsed its motion, but nobody else got all of it. The deputy saved
it, and so was again alone with the newest book.

| Cure | Failed seeds of 12,000 | Calm commits, members | Verdict |
|---|---|---|---|
| None | 9 | 99.51%, 99.67% | |
| Give the two periods back | 0 | 99.91%, 99.80% | It costs air in every run |
| A name carries the root's book, so that others offer theirs | 0 | 99.96%, 99.90% | The best here, but each restart of the root would send the whole book through the gathering of 800 |
| A member proposes as soon as it hears that another cannot (`4464ed5`) | 0 | 99.95%, 99.75% | Under loss it split the committee, and cost 800 rovers 0.2% of commits |
| **The same, from the middle member's time on** (`621a9f2`) | 0 | 99.95%, 99.75% | Chosen |

The second and third rows were one-line edits, and were not committed. Seed 926 is now a test.

## A model check that depends on order

Four rovers reached no commit in seven messages on one machine, and reached one on another. The planted bug in the change of roster, which 0.2.0's model check caught, was
missed. With one more meeting allowed the model failed on it, but the counterexample ended in a state with no breach.

The first node with a fingerprint stands for all that have it, and threads race to be first. A counterexample is replayed with new nodes. Gossip's fingerprint has always left out the
neighbours, the timers and the election. We did not trace why it matters now; the new rule for frames is our guess. Hashing all of that state was not tried.

## Tests that had been changed

| Test | As strict? |
|---|---|
| A sound fence hides, on 2,000 runs for 800 | Yes at the promise's limit: a true 55% now passes 0.4% of the time, and passed 5%. A true 52% is flagged less often, 13% against 24%. These are by the normal law |
| The law of contests | The same bound of a ten-thousandth, on the product's own draws, and with an empty cell. But over 100 rovers it tries a few crowds and not every one, and it fixes where the silent rovers begin |
| Two cases of the model check, with one more message each | Yes: they contain the old histories. The planted bug is still missed |
| The driver in `faults/` | Yes. The judges, draws and rates are untouched, and all 40 controls are caught on a new record |
| Replays after the clock steps back | No. It holds a narrower promise: no frame repeats, where no slot did |
| A relay that hears no other | Yes, for the new behaviour. It also asks for a commit one run sooner |
| Late frames on the real clock | Nearly: every reply must be late, where every frame was. A new test covers the frames that are built early |
| Plans follow cues, over four runs for two | Yes. It compares more, and its bound only shows that something was heard |

Tests whose set-up alone was moved were not read.

## A wrong guess

We reported that one more meeting let the model check catch the planted bug, because the test failed. We had not read the counterexample.
