# Owing a restarted rover its run

**The problem.** A rover that restarted sat out its next whole run, and both judges excused that. So `check` printed 100% of members while a fleet counted 93% of the rovers that were up.

**The change.** `check` and `faults verify` excuse a run only after a lost disk, in a new season, or at a third start with no commit between. The last is the log's limit: a claim has room to name one earlier start.

`simulate` of a canyon with 200 rovers on cells (`generate canyon --stations 200 --runs 20 --faults 0 --seed 1`). In each run each rover crashes with the given chance, for a twentieth of a run. The share is of the rovers that were up and joined for all of runs 2 to 18.

| Restarts in a run | 0.7.0 | The log | Of those that had just restarted |
|---|---|---|---|
| 7% | 92.5% of 3,152 | 100% | 0 of 235, then all |
| 30% | 71.4% of 2,399 | 100% | 0 of 687, then all |

**What was tried.** With no excuse at all, the search's calm runs had 96% of their members, since its storms restart one rover many times between commits. With the third start excused they have 99.9%.
The rest are second starts whose claim had no room or no commit to begin from, and they count against the 99%.

A share of its own for restarted rovers would be sharper. It was left out: a short play has ten restarts, and one entry lost on the air would fail it by luck. `faults verify` prints the two numbers.

**What it costs.** A record that 0.7.0 made with many restarts now fails on progress. And a claim that counts writes the row before any client has heard of a recovery, so two logs that are lost in a row can leave `unknown` where 0.7.0 knew.

**The third start** cost a run. Any earlier start that heard no motion may have written the row, and only its salt tells it from a copy. So a claim needs 16 bits for each, and any fixed room only moves the limit. Salts that follow from one another would be the same in a copy.

**The limit was moved.** A claim names three earlier starts, and on a fence as many as fit, which is mostly two. `a_third_or_fourth_start_with_no_commit_between_is_a_member_at_once` was an expected failure before, and `known_issue_a_fifth_start_is_too` is now.

At first the writer of a sealed entry kept the old room, and dropped the values of any claim that used the new. The search showed it: 6 of 27 third starts on a fence were members, where 19 had been.

The search's storms still fall short: 39 of 43 such rovers are members with no fence, and 20 of those 27 on one. Whether all the rest had more starts than a claim names is not traced. So the search still prints that share apart, and passes.

**Its cost.** A row of gossip has another column, which takes two bits of a frame while it is empty. On a fence each frame of the contests has two bytes more, where the period holds two runs.

**The misses, by starts since the last commit.** These are the calm runs of the search's first 300 seeds, and of 200 with `--cells`.

| Starts | 2 | 3 | 4 | 5 | More |
|---|---|---|---|---|---|
| No fence | 1 of 136 | 0 of 97 | 1 of 52 | 5 of 58 | 20 of 102 |
| A fence | 1 of 74 | 10 of 84 | 8 of 80 | 5 of 47 | 20 of 144 |

So with no fence nearly all lie beyond what a claim names. On a fence a third start fares no better than a sixth, and that is not traced.

**Traced since.** In 100 fenced seeds, the rovers that missed a calm run beside a full claim had been through four starts or more with no commit, mostly because the whole fleet lost power again and again. The row's writer was the oldest of them, and the claim names the latest two. That cannot be mended in a fixed room: the drafter must tell each earlier start's salt from a copy's, which takes its 31 bits. To leave out starts that never heard an invitation would help a rover that is switched on and off out of reach, but not these, which were killed in mid-run. It was not built.

## Naming the right starts

The room is fixed, but the claim had spent it on the wrong starts. A start whose first entry came after the snapshot that this run builds on cannot have written the row. So a claim with too many starts waits for word of that snapshot, and leaves those out.
On a fence the word is in the invitations, which name what the acceptors hold. With no fence it is in the other entries, and the rover enters in its last block. The drafter's rule is the same, so a wrong word costs only the run.

| Which starts are named | No fence, 300 seeds, `one-speaker` | A fence, 160 seeds with `--own-entries --orders` |
|---|---|---|
| The latest | 218 of 238 | |
| The oldest, or the row's writer and the latest, or mixes of those | 226 to 227 | |
| The latest three before the snapshot | 234 | 171 of 196 |
| **As many of those as really fit** | | 191 |

The figures are members among the rovers that had started three times or more since a commit. Our wrong guess was that a fence's claim has room for two starts. Beside a lag and a term it often has room for one, and the invitations name the oldest acceptor's snapshot.

**Cost.** Such a rover enters later in the run. Nothing changes in a frame or on the disk.

**What stays.** More starts than fit may each have been counted, if each entered a run whose end the rover missed while the fleet went on. `known_issue_a_fifth_start_is_too` is that.
We traced five of the misses that are left on a fence. Each claim had room for one start at most. In two the invitations named an older snapshot than the run built on, and in two the row's writer was not the last start before it.

The search now has no option that excuses third starts, and its sweeps in CI owe those rovers their run. Two samples are too small for a share, and still leave them out: the single seeds that once failed, and 40 seeds of machines. Two of their three misses are rovers that cannot tell an input's season, which the promises allow and the judge does not always see.

**One wider sweep still fails.** The first 300 seeds of `--cells --epochs` count 265 of 291 such rovers, and 98.7% of all. Seeds 74, 103, 111, 148 and 164 are the first that fall short, and are not traced. With no fence the same sweep counts 99.75% or more.

**Test.** `rovers_are_members_at_once_however_often_the_whole_fleet_has_lost_power_in_mid_run`.
