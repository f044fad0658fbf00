# Putting the seasons' judges back

**The problem.** 178 of 200 [seasons](two-hundred-seasons.md) had passed on 0.15.0, after the crew's workload had been eased twice and five rules loosened. Independent tests then found about 100 bugs that no season had seen. No batch had been played on 0.16.0. The first one, with the old judge, passed 10 of 42: the cure for keys with no date had made spares refuse new keys, and only CI's two seeds had been played since.

## What was put back

| Was | Is | What that found |
|---|---|---|
| The crew kept old hardware until its change had committed | A third of it goes as the command returns, and a third on the run that was named. A round by hand visits hardware that is still in its crate, and no longer waits for it | Nothing in the product |
| No season forced a vote | Most relays go off, the rest get the vote by `fleet force`, and the others come back as the manual says | `force` was refused via a relay that had just restarted |
| Every MQTT repeat had a date, and `undated` was excused after any loss | Some clients never send one. `undated` needs a client with no dates or no notes, and a loss that could have taken that key | Spares and images refused or dropped the new keys of clients that had kept their notes |
| A rover kept its log if its clients could lose their notes | Any rover can lose any part of its disk | Readings ended `unknown`, and **a key that could not be noted counted twice** |
| A change could be late by a run for each relay that failed, and by any number if its station was struck | One run for each that aborted, needed lost stores, or lacked that station. A repeat is judged from its own start | Lost stores put a change off. That is by design, so that its start shows no rover |
| No run was owed while two relays were away, or in any break | The relays' places say who has a path to a quorum | Voters that have lost their stores sit out an epoch's first run. That is a rule of safety |
| With no fence, a missed change excused up to seven runs | None | That run was lost in nearly every such season. A beacon now opens it |
| Hardware with no commit in the season could refuse a correction | The season that it was meant for must be over | Images refused corrections of the present season |
| `counted` could name any later run of the season | It names the first of those that the rover committed and kept | Nothing |
| The fault test's rovers kept `identity/log-trace` | One loss in three takes it too, and no rover is excused for a missed epoch | `check` did not know the promised drop at an image |
| CI's seasons had no images, and allowed 1% of missed runs | Every fault, and every owed run, on [other seeds](#the-seeds-of-ci) | |

The two rules that are by design are now in the promises. Both were in the manual, and the first-run rule has a counterexample in [the model of the chain](a-voter-s-mark.md). They are exceptions that the page did not have.

## What is new

Running totals with corrections and late repeats, records, two operators who sign at once, whole lost disks, backups of two ages, `bind --restored`, rests of three, faults of three quarters of the fence, and a rover that stays off.

| Question | Options | Chosen, and why |
|---|---|---|
| How to judge totals | Sums of subsets, as for additions. One writer, whose requests apply in order | The second. A maximum and a sum do not commute, so subsets would allow nearly any tally. A late repeat has no place in the order, so any effect of one is a breach |
| How to know which rival won | Read `fleet status`. Have both commands wait | Both wait, since two rivals sign one epoch number. Their stations are spared faults meanwhile: a command that fails may or may not have made its change, and the record could not say |
| How to keep the controls whole | A list of rules. Have the verdict note each rule that it applies | The second, for both judges. A rule with no control fails the controls |
| How to tune a judge | Play again. Keep every record, and judge those again | The second. Judging takes 0.1 s, and playing 35 s of CPU |

## Wrong guesses

- **That `counted` can always name the first run.** That failed 4 of the first 5 seasons. A rover that missed the commit learns only that a later run has the input, and no release has promised more.
- **That a change's epoch begins with its first commit.** A run that aborts after the last commit of the parent is already played in it. The judge owed runs to the wrong stations, and took played runs for rests.
- **That hardware can go at the moment a command returns.** A command that has waited returns while the stations are being read, and the reader then waited for a dead one. It goes with the next errand.

- **That one play of the fault test showed an image to be harmless.** It drew none. The next three did, and failed in `check`, whose rule then took any commit for the image's proof. A fourth showed that it takes a whole run.

## Excuses that came with the harder workload

Each has a sentence in the promises. A second reader, a model, found three others too wide, and they were narrowed or dropped: for a repeated reading, for orders whose notes were lost, and for notes that cannot vouch.

| Excuse | Why |
|---|---|
| `undated`, if the notes have no sending from the time that the rover has lost | Notes that were put back with the disk look the same. The client then vouches, and the input must count once |
| A key with no date counts again in a later season, after a whole disk is lost | The promises' assumption on clients |
| A change lapses, or is a run later beside a rival | [Hiding](a-change-never-waits-for-a-rover.md), and the race for one run's room |

## Cost

A season takes about 37 s of CPU. Starting the Python client takes 7 s of that, the harness about 5, and stations and commands the rest. Starting Python with no site packages saved under a tenth of its part, so that was left. The controls took 106 s, since one of them gave the fleet a rest of 2,500,000 runs, and now take 26.

## The last batch

200 were wanted. The machine's load was 300 to 1,000, and 76 were played: seeds 304000001 to 304000076 on 9ca27571, with no fault spared. **60 passed the judge that they were played with, and 61 pass today's.** That one is narrower in three excuses, and no longer takes the refused correction of seed 43 for a lost input. None had a wrong sum. Later mends of the clients are in no batch.

| Seeds, less 304000000 | What was seen | Cause |
|---|---|---|
| 22, 48, 59, 67 | An input by the Python client ends `unknown`, at the rover whose notes are struck | Not traced. In earlier seeds it was a reading that could not be noted after a lost log, which `submit` refuses instead |
| 40, 72 | An input ends `unknown` | Not traced |
| 7, 53 | A correction is refused at a spare, and new keys as `undated` | Not traced |
| 37, 39 | One gateway lacks records of the other's rover after 40 calm runs | Not traced |
| 11, 33 | A rover misses a run that it is owed | Not traced |
| 46, 65 | A move begins 27 runs late, and a theft three | Not traced |
| 31 | `provision` is refused for a change that has lapsed | Not traced |

Some may be faults of the crew or the judge, as several of the earlier ones were.

## The seeds of CI

CI played 205 and 212. With the new workload a seed draws other faults, and most seeds then failed on the spares' refusals. So 300004005 and 300004012 were **chosen because they passed**, and had a theft, a replacement and a season. Each has passed all of its 27 plays, on five builds. On 9ca27571, 205 and 212 passed both of theirs. Two seeds guard against regressions, and say nothing of the share that passes.

On 65c167f2, 205 and 212 passed 30 plays each, so CI plays them again.

## What is not played

Wrong clocks, copies that run side by side, upgrades, TLS and access lists. Between a flood and the forced vote no other relay is struck, since a forced vote gives up what only the lost relays hold. With no fence, only one voter stays away for long.
