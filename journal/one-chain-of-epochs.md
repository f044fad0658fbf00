# One chain of epochs

The rules are in `crates/core/src/chain`, and `crates/search/tests/chain` checks that very code. Stations follow them since 0589c6cd.
[A theft in three runs](a-theft-in-three-runs.md) has since cured the long announcements and the lone station below.

## The problem

Up to 0.8.0, who votes was decided outside the consensus, by `provision`, which cannot know which epochs have begun. A later epoch also superseded an earlier one, so history was a tree, and each roster had to allow for every branch.
So a `Roster` had 35 fields, and the operator swore to `--has-committed` and `--taken-back-has-begun`. Four stalls had no fix: [a doubling that is taken back](bugs/a-replacement-that-could-not-commit.md),
[a missed epoch and a slow round by hand](bugs/a-later-epoch-barred-the-one-in-force.md), and [a number that is given again](bugs/a-number-of-0.1.3-was-given-again.md).

## The rules

Keys change by the clock, and voters by consensus. A commit must not trigger the change of keys: a captured rover could then block its own retirement, and a new timing would tell posts that a run had committed.

| # | Rule | Code |
|---|---|---|
| 1 | Epochs are numbered in one chain. Each is signed and whole, and states the number and time of its first run. To undo one, make the next | `Epoch`, `Chain::next` |
| 2 | A station plays the highest epoch that it holds and that has started. With no keys for it, it is silent | `in_force` |
| 3 | It takes, keeps and passes on every epoch that it would ever play, from any source, and erases the rest | `is_wanted` |
| 4 | A book names its **voters**, and perhaps those who are **joining**. Each is an epoch's number and a quorum. A motion needs a quorum of each, for entries, endorsements and votes | `Heading::is_quorum` |
| 5 | A machine's **tenure** says in which epochs it was a rover, so any later epoch can tell whose votes count for an earlier one | `Tenure`, `Epoch::margin` |
| 6 | A motion keeps its base's voters. The epoch's own rovers join once the entrants exceed their quorum by as many as the voters'. They take over once an entry shows that book committed | `Epoch::draft` |
| 7 | An epoch has a **floor**: the first rovers, or the latest that were seen to have the vote. It stands in for older voters and for no book, and books from before it rank below all others | `Epoch::edition` |
| 8 | `--without-old-quorum` makes an epoch its own floor, which begins an **era**. It is the only unsafe step | `Change::is_new_era` |
| 9 | A rover that is behind counts if all have entered, or the base is of the run before **and of this epoch** | `Epoch::draft` |
| 10 | A rover enters no run up to the last in which it may have endorsed a motion. No motion builds on a book of a later run or epoch | `may_enter` |
| 11 | A new epoch keeps a quorum of the floor and of every roster since. Its first run has a number that none of those has used by then | `TooFewLeft` |
| 12 | A book's season never falls | `Epoch::draft` |
| 13 | A station on any epoch can hear the notice of the one in force | `Courier::overhear` |

An entry gains no bit: `is_current` is today's. A heading takes 12 bytes for its voters in place of `proven_epoch`'s 4. The operator's knowledge bears only on what rule 11 lets him change, never on a result.

## What failed

The first design, by a reviewing model, was on paper. Those marked "reading" fell while we wrote the model, and each has a control that shows the breach. The others were found by the search.

| Design | What went wrong | Found by | Mend |
|---|---|---|---|
| "Old and new" as soon as the roster differs | Every run is lost while many new rovers are in their crates | Reading | Rule 6 |
| The new join at a bare quorum | Of 4 + 3 rovers, one crate is opened, and the vote moves to 5 of 7. One theft then stops the fleet, though 3 of the old 4 were enough | Search | Rule 6's margin |
| A rover with no book takes its own epoch's voters | New rovers commit by themselves | Reading | Rule 7 |
| Run numbers order all books | After a longer period the numbers go back. A motion of the old calendar, saved by one rover, outranks a later commit | Reading | Rule 10 |
| Today's "book of the run just before" | The old calendar may have committed later runs, whose disks were then lost | Reading | Rule 9 |
| Any book can be built on | With a store that is later than its identity, the voters are of an epoch that the drafter lacks | Search | Rule 10 |
| Hardware that returns is as it was | It votes for a roster that it was not in | Reading | The tenure's gap |
| The courier carries the latest epoch, as today | One that starts sooner reaches half of the fleet | Reading | Rule 3, and `earliest_start_ns` |
| A theft just follows the last epoch | It brings a season that was planned for next month forward | Reading | Two epochs, [below](#the-commands) |
| A floor replaces only older voters | A stale book kept an upgrade's larger quorum for good | Search | The smaller of the two counts |

**Three wrong guesses.** The voters need no list, which was put at 200 bytes, since a tenure is all but an interval. Undoing a doubling needs no era, only two steps. And a motion needs the voters that it writes, not those of its base, which saves a run.

**Options that lost.**

- *Skip a season's run numbers at a longer period,* so that no stale station gets ahead. Lags, orders' last runs and learnable results all count in runs, and would all break at each change.
- *Never play a number twice.* A rover that kept 300 s for a week would sit out a week of 600 s. Release 0.7.0 takes such time back, and rule 10 keeps that, since a lone rover endorses nothing.
- *An epoch's part of the period follows from its number.* It would move the runs at every epoch, and short periods have few parts. `Calendar::clear_of` on the chain needs no guess, so it stays.

## The model

It has up to 8 machines, with this product's quorum. In each tick the operator may make the next epoch, having seen a commit or not; any machine may hear any epoch, or lose its store, or be put back as an image; and each epoch may play a run,
in which any rovers enter, endorse and save. A run counts as committed once a quorum has saved it, and the others may be followed. In **calm** cases nothing fails, and an announcement takes two runs.

| Property | Checked |
|---|---|
| One result for each run; no committed run undone; no season falls | At each commit, within an era. Also that no two motions of a run can be endorsed |
| Everyone converges | From every state: with no more faults, all of the last epoch's rovers commit in it, and have the vote |
| No nonce or draw is used twice | For every chain. It holds by construction, and the check only guards that |
| No run is lost to a change; a stolen rover is shut out within three runs | In calm cases |
| Commits are reachable | The last epoch commits in each case |

    cargo test -p quiet-mesh-search --test chain -- --nocapture              # in CI
    cargo test -p quiet-mesh-search --test chain -- --nocapture --ignored    # by hand

| Cases | States | One core, on a busy machine | Breaches |
|---|---|---|---|
| 13 in CI, of 3 to 14 ticks | 3.9 million | 30 s, with their controls | 0 |
| 8 deep ones | 74 million | 11 minutes | 0 |
| Any of nine epochs after any other, with no fault, a lost store or an image | 824 million | About 3 hours | 0 |

240 of the 243 cases of the last row were played. In 42 of them the second epoch is refused, or cannot commit in the time. Each of 22 rules and assumptions is broken in turn, 21 of them in CI, and each gives its breach.

`stalls.rs` plays the stalls. A missed epoch costs one rover one run, and a slow round by hand costs nothing. Under 0.8.0's rule, as their control, both last until the later epoch. A doubling that first commits while its undoing waits loses no run.

**What is left.**

- A number that is given twice gives two results. So one copy of the operator's folder makes epochs, and the commands check that against a station.
- If a quorum is late for an epoch with a longer period, the fleet waits until its numbers pass theirs: as long as they were late, for a doubled period. Another epoch ends the wait.
- An epoch can be cancelled only by one that starts no later. To put one off takes two.
- Books from before the floor are ranked by run alone, so an era's first run may build on the era before the last. That is so today too.
- At most 5% of **each roster that may have the vote** may be put back unnoticed. A lone rover has no disk to spare.

**Not modelled:** runs that overlap in time, wrong clocks, clones and `Disk::Copied`, relays, air that two epochs share, rows and inputs, and how long an announcement really takes.

## Where the build departs from the plan

| The plan | The build | Why |
|---|---|---|
| The notice gets a window of its own, which every epoch keeps clear of | It stays in the run. Its nonce is constant, and a lost station keeps its receiver on between runs | A receiver needs no slot to take a frame. The window would have changed the timing, the radio's interface, pledges and the channel, and cost air. The cipher is GCM-SIV, and each frame has 56 random bits or more. A search costs one period of listening in six while a station is lost |
| Nothing is withheld | `--catch-up` and new hardware still withhold | A notice moves one hop a run. A station that draws the fleet after it is safe, but cuts the fence for as long as the border creeps: [13 runs on 2 km](bugs/a-forced-epoch-split-the-fleet.md) when that was last allowed. The model has no distances |
| The two oaths are accepted and ignored | They are hidden hints, which only relax rule 11 | Without `--via` the floor never rises. A script that retired a third of the fleet twice would be refused, and after a longer period every `--first-run` would be renumbered. `deep_a_false_word_of_the_operator_costs_no_result` checks that a false hint only stalls |
| Any take-back of a doubling is refused | One that cancels the doubling is taken | A mistyped roster that was never handed out would otherwise need an era, since its folder is erased by then. The fleet stalls if a quorum misses the cancellation and the added rovers are switched on |
| A serial is the number | It still has the time at which the epoch was made | That is what lets an epoch by hand displace higher ones that a stolen operator key has signed |
| A stamp's hardware is the epoch that last let it in | It is the first, as before | The log was built and searched on that |
| An epoch with no keys lies in `epoch-N` | Its announcement lies in `refused-SERIAL` | A folder with no keys means lost files |
| Times are 64 bits | 128 | Run 2³¹ at 600 s is past 2⁶⁴ ns |
| Rule 10 is read from the log | A record of its own, which rides with the writes of the entry and the outcome | The log has a run's number and not its time, so it [cannot tell an old calendar from a wrong clock](bugs/a-killed-rover-forgot-its-endorsement.md) |

A stolen relay is replaced and not retired. Its place then stays in the fence, so the timing stays too.

## What running it found

| Fault | Cause | Cure |
|---|---|---|
| The search stalled with every rover present | It shut out a rover that the voters could not spare, for the second time: by a retirement, or a spare's epoch. A tenure has one gap, so letting it in again did not give that vote back. `provision` refuses such an epoch | The search skips it too |
| A fleet had no time for a whole epoch | The next epoch took a change of the period back, and so had the first one's calendar. The radio stayed on that, taking it for the later epoch's | It is tuned to a later epoch only to ask whether that has begun |
| Stations changed calendar back and forth for ever where numbers skip | The new first run was far beyond the last proven one, so the change looked like a wrong clock | Proof is counted in the old calendar |
| 23 of 300 seeds of `search --machines` stalled | The search replaced one of two rovers, which rule 11 refuses. Before, it had counted new hardware as an old voter | It replaces only where `provision` would: 0 of 300 |
| Gossip would not draft with added rovers off | It waited for the roster's own quorum in four places. Found by reading | `Book::least_quorum` |

## Migration

A released roster becomes its own floor, with **a quorum so large that it includes every old one**: the greatest, over itself and each roster that it listed, of that one's quorum plus its own rovers that had no vote in it. So a take-back that is half
done needs no code. A stored book keeps its epoch's usual quorum if it shows that epoch proven, and otherwise gets the floor. That costs one run with the larger quorum: 422 of 800 after one replacement.

If released epochs were taken back, or a folder has no history, the operator's chain starts with a copy of the last under the highest number that may have been given. Release 0.2.0 noted nothing of an epoch by hand, so
every folder with no history now skips ten numbers.

## The commands

`fleet` starts from the scenario that `provision` keeps, and from the last commit of the station of `--via`. It signs a trial announcement to learn its length, and takes `Chain::earliest_start_ns`. If a run begins meanwhile, it makes one more epoch.
A theft that cancels a planned epoch makes that again after it. The other commands refuse then: new hardware would have to be in both.

**Three runs hold only for the first nine or so stations that are shut out,** of 800. The key tree's cover grows by about 100 bytes for each, and 1,500 cross a fence in two runs. Sending only the change would be shorter, but a station
that missed one epoch could then open no later one.

**The first commands trusted the operator's folders.** A model that tested them as a user found these faults:

| Fault | Cure |
|---|---|
| A theft started a season that `rekey` had refused, and did not say so | It refuses, and lists changes against the last epoch that the station holds. Building on that epoch alone would take back a theft that is still on its way |
| An erased epoch that no station had got blocked a theft | It is taken back |
| While an epoch by hand waited, a wrong signature was taken for "too soon", and eight epochs were left | It refuses before it writes, and tries again only for `TooSoon` |
| A relay that was cut off was taken for `--via`, and `--wait` never returned at any relay | Both ask whether it has heard most of the fence |
| A station that is cut off just after it gets the epoch begins it alone, and the fleet never hears: a rover that is not invited sends no notice | None. `--wait` now fails and says to repeat the command, which works. A cure would have the station go on in the old epoch, whose keys it must erase |

**Not built.** The stand-in's channel does not grow by itself: it is restarted on the new scenario, which it now takes before the epoch begins. `history` does not mark a machine as stolen, so a take-back lets it in again, and says so.

## Announcements that stayed long

An announcement repeats every move since the last epoch by hand, so that a station which missed any of them can catch up. After one move that added eleven relays, each later theft took five runs, for the rest of the season.
`fleet` and `provision --via` now read the last 20 committed runs at a rover. If every station of the roster is in one of them, in the latest epoch, nobody can lack a move, and the list starts again. That theft then takes three runs.
One station that is dead and not retired keeps the list, which is right: it may only be away.

The key tree's share cannot be dropped like that, since a thief keeps his keys. These were weighed on paper:

| Option | Bytes for each station shut out | Why not |
|---|---|---|
| Complete subtrees, as now | About 100 | |
| Subset differences | About 25 | A station derives its keys from labels, and a hashed label derives other keys. So keys could not be hashed forward at each epoch, and a thief would open earlier announcements |
| A tree with four children, and a key for each set of them | About 50 | Every released identity holds a binary path, so all would need a visit |
| A short announcement first, under the last epoch's keys too, and the whole one after it | 0 for earlier ones | Two signed forms of each epoch, in the courier, the folder and the notice, to save two runs from the tenth theft on |

A station that began an epoch alone now raises an alarm. We also looked again for a cure. If it stayed in the old epoch and passed the announcement on late, each relay would change over as it got it, and cut the fence behind it.
