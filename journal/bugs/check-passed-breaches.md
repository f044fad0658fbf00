# `check` passed records with breaches

**Found by** an independent test of `check`, which changed what stations had said in records that `cluster` really wrote. Two of its finds had been "fixed" before, each for the one hand-written record that showed it.

| It passed | Cause | Fix |
|---|---|---|
| Inputs that were all put off by one run | The judge allows a run of slack until the clock is read after an acknowledgement, and the launcher never recorded such a reading | A `clock` event says which acknowledgements came before a reading. The launcher writes one after each batch of answers |
| Rovers that said `no-record` at a deadline, and told the commit runs later | Only `pending` counted as late | `no-record` from a rover that stayed up is a breach. No answer at all counts as `pending`. Where the clock waits for the stations, any late outcome is a breach |
| A fleet that aborted every run, if one rover left the floor once | Any warning of the class waived progress for the whole play | The summary lists the runs outside the class, and only those are waived. A rover that is unserved or out of reach puts none there. `relays_down` is always judged |
| Results with no `season_sum` | They drew only a note | They are a breach, in any record that this release writes |
| An `events.jsonl` that had lost lines | Only the history's lines were counted | The summary counts both |
| `waiting` for a long counted input, if its rover had ever had a fault since | The excuse had no end | It ends with the rover's next commit as a member |

Inputs and faults past a play's last run now draw a warning too.

**Test.** `tests/stand_in/falsified.rs` plays a cluster with a fence and one without, each with a crash, a pause, two lost stores and a stray rover. It then tells 17 kinds of lie, each at 40 places drawn from seeds,
and the judge must fail the record under the right rule. That covers every rule but `orders`, since `cluster` sends none.

**Cost.** The launcher asks the channel for the time once more for each batch of inputs. A mesh that breaks its class is measured again for each run with moves.

**Lesson.** A judge's test must start from what the recorder writes. The earlier fix relied on an event that no real record had at that place.
