# The tests that changed in 0.8.0

**The problem.** The log changed what many tests expect, and a test that is eased along with its code hides what it was there to find. So a model that had written none of the changes read
every test, judge, CI step and promise that differs between 1f723c0 and ec0c9428. The verdicts are model-labelled, and come from reading. New tests of new parts were only skimmed for luck.

## Eased, and still so

| Test or judge | Before | Now | Why |
|---|---|---|---|
| The search's waiting client | Never told `unknown` | May be, after two lost logs within one recovery | A claim now counts at once, so the log between may have written the row and told nobody |
| The search's lost stores | | Never keep the log after a wrong clock and an earlier loss | That history [failed](the-log-read-by-a-second-reader.md#played). One case of it is fixed, and the search still leaves it out |
| The search's marks, which are new | | May be refused for good as `ChangedHands`, if there is a second machine | It prevents a double count. It also refuses an input that nobody resent, as after two lost logs on the replacement |
| The same, asked after by key | | Not if a spare took one, or it was resent | A question with no receipt can still get a false `lost` |
| `endurance`, restarts within runs | The head does not grow | Up to 10 bytes a start | Each start's claims are listed until a commit |
| `endurance`, a million inputs with no key | Leave one record | Leave one each, and sessions are not weighed | The log lists every input |
| A motion at 32-bit tallies | Fits its room | An eighth more, and the first motion is left out | Terms are never cut. Its members are now compared from run 1, not 11 |
| First salts | Whole with tallies of 24 bits | Of 23 | |
| An unanswered input, asked after with no key | `lost` | The test gives the key, since it is `unknown` without | |
| `check`, a `counted` that no told run shows | A breach | Allowed if a run that nobody told lies between the input and the answer | The checker was wrong. It has a control |
| `check`, a `lost` correction whose first run begins a season | A breach | Allowed | The same |
| `check`, `pending` from a rover that finds no clock | A breach | Allowed for the runs that it was down in | The same |
| `faults`, a restarted rover sits out a run | After any restart | After a wipe | The opposite is now owed after the others |

## Removed with no successor

| Test | Its code |
|---|---|
| The outbox of format 5, and the unproven results of formats 6 and 7 | Is in `upgrade/src/shelf.rs` |
| Three on old outcomes: a second absence under format 8, an own entry with no numbers, and a closed season after a lost store | Is in `upgrade/src/fates.rs` |
| No key expires on a clock that is not proven. An unanswered input whose key has expired is not `lost`. A million keys outlive their store | Is in the log. Expiry is tested only on its own, with 50 keys |
| A key may begin with `issued-` | Is gone |

## Eased, and then mended

| Test or judge | What had happened |
|---|---|
| Three generators of histories | They were deleted as covered by the search. It never gives a machine another's store, and excuses more `unknown`s. They are back |
| `check`'s untold end of a season | Any untold run excused a false `counted`, however much later |
| The search's excuse for copies | It covered other hardware and owners, once any copy had run |
| Planted bugs | Two were dropped whose rules remain, and no loss was owed to `simulate`, `cluster` or `stress` |
| Long results on a slow radio | Any of 768 runs would do. The bounds are now 96, 192 and 48 |
| The fates of format 5's seasons | The converter had no test of its own |

## Read later, by another model

| Test or judge | Verdict |
|---|---|
| The test of flat memory | Stricter: 32 KiB for 52, and a lower peak. It [turns the allocator's caches off](a-store-that-only-appends.md), and the half MiB that it leaves for them is not measured |
| The live page's run with no members | As strict. It comes from lost stores, not restarts |
| The search's refusal for a closed season | Eased: any input could get it once a season had begun. It was then narrowed to corrections |
| A whole run on the thin fence, which is new | Loosened twice after it failed. It asks for 99% of the rovers that are invited, who need be only 95%, and its packed camps have no deaths |
| The placer's flood, which is new | Loosened after it failed: the default fence may break in 3% of floods, where the plain rule is held to 0.2% |

## Luck and load

| Test | Weakness |
|---|---|
| `an_epoch_s_first_run_is_on_the_air_while_the_algorithm_overruns` | It plays fresh fleets for up to 120 s until one is heard. A fault that silenced nine in ten would pass. It was a known issue before |
| `a_timely_reading_is_believed_after_a_line_became_slow_behind_the_greeting` | It sleeps for 6 s of wall time. Longer sleeps should only help it |

## As strict, or stricter

- **A sound restart is counted in its next run.** Some 25 tests expect that in place of a run sat out, and `check` and `faults` owe it, short of a third start with no commit. Tests that need an exclusion now lose a store.
- **A kept `own-entry` loses nothing.** Tests that need a lost input lose both copies, and others assert that it is kept. `faults` asserts that the files which it deletes exist.
- **The store's file.** The tests of redb's pages became tests of frames, with 1,656 faults on one image in place of two. Those of `taken-keys` went with that file.
- **Known issues that became tests** assert the right answer, or a listing where the input must be dropped. Two assert a limit: feet are read as metres with a warning, and an input of a season that 0.3.0 closed is `unknown` if no result was learned.
- **The stand-in's clients** send `unanswered` with a resend, as the rules have always asked.
- **Steps of the clock** are 2 and 3 s, not 100. A test of epochs waits until its rover is attached. The figures of reach follow a new law of path loss. No CI step was removed.

## The promises

**Two sentences of `docs/promises.md` are weaker than 0.7.0 was,** and one is no longer always true. None of the three allows a double count.

| Sentence | In 0.7.0 |
|---|---|
| `unknown` is left for a client that did not ask during a recovery that a second loss cut short | A waiting client always got an answer |
| After an upgrade, an input with no key whose store was lost can be `unknown` | Its receipt told |
| The clients send a lost input again. But the station now refuses that as `superseded`, once the id has changed hands again | It was taken |

These read weaker, but state what 0.7.0 did too:

| Sentence | Before |
|---|---|
| A key alone is a new input at any log that never had it | Only the loss of the store and `taken-keys` was named. Other hardware did not know the key then either |
| A run with no epoch does not show that an input went to hardware that has yet to join. Nor does a receipt from before that sending, so a process that resumes from it can have the input counted twice | A known issue, with any receipt |
| An image from a wrong clock tells that clock's aborts, and can count an input twice | A known issue |
| An aborted run may count, replaced hardware may drop inputs, and a correction may be void, each as an assumption | Known issues, and the last two were exceptions in promise 3 |
| A receipt from before a resend can be `lost` at returning hardware | Not stated |
| What 0.1.3, 0.3.0 and 0.5.0 did not save, the stand-in's clock, and feet, each as an assumption | Known issues |
| Copies may share a salt if they claim "side by side" | "In one run" |
