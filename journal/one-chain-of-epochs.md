# One chain of epochs

**State.** The rules are in `crates/core/src/chain`, and `crates/search/tests/chain` checks that very code. **No station follows them yet.** The last four sections are the plan for that, and are on paper.

## The problem

Who votes is decided outside the consensus, by `provision`, which cannot know which epochs have begun. A later epoch also supersedes an earlier one, so history is a tree, and each roster must allow for every branch.
So a `Roster` has 35 fields, and the operator swears to `--has-committed` and `--taken-back-has-begun`. Four stalls had no fix: [a doubling that is taken back](bug-a-replacement-that-could-not-commit.md),
[a missed epoch and a slow round by hand](bug-a-later-epoch-barred-the-one-in-force.md), and [a number that is given again](bug-a-number-of-0.1.3-was-given-again.md).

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
| 13 | The notice of the epoch in force has a time and a key that no epoch changes. Its nonce is the time | The model only |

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

`stalls.rs` plays the stalls. A missed epoch costs one rover one run, and a slow round by hand costs nothing. Under today's rule, as their control, both last until the later epoch. A doubling that first commits while its undoing waits loses no run.

**What is left.**

- A number that is given twice gives two results. So one copy of the operator's folder makes epochs, and the commands check that against a station.
- If a quorum is late for an epoch with a longer period, the fleet waits until its numbers pass theirs: as long as they were late, for a doubled period. Another epoch ends the wait.
- An epoch can be cancelled only by one that starts no later. To put one off takes two.
- Books from before the floor are ranked by run alone, so an era's first run may build on the era before the last. That is so today too.
- At most 5% of **each roster that may have the vote** may be put back unnoticed. A lone rover has no disk to spare.

**Not modelled:** runs that overlap in time, wrong clocks, clones and `Disk::Copied`, relays, air that two epochs share, rows and inputs, and how long an announcement really takes.

## Wiring it in

1. **Book.** `Head` becomes `Heading` and `season_from`. `Book::admit` calls `Epoch::draft`, and keeps only its choice of `WhyNot`. The motion carries the heading. `Fleet` holds an `Epoch` in place of `old_rosters`, `taken_back` and `joined`. A stamp's hardware is `Tenure::hardware`. Add `chain` after `fleet` in the core's `layers.rs`.
2. **Rule 10.** `endorsed` is the last run whose entry is logged, unless its outcome says that no motion was heard. Later time is taken back as today.
3. **Folder.** `identity/epoch-N` stays. An epoch that the station cannot open is kept there too, with no keys, in place of `refused-announcement`. An announcement is opened with the tree keys of the epoch in force. A changeover waits for the deadline of the last run whose period has begun.
4. **Courier.** It spreads the lowest waiting epoch until that starts or its roll is full, and then the next. A serial is the number. Nothing is withheld: a station that alone has a started epoch draws the fleet into it, which is safe.
5. **Notice.** It leaves the run for a window of its own, whose period and place are fixed by the first epoch of this layout. Every epoch's runs keep clear of it. Relays send in it by turns whether or not anyone is away, and a station listens to all of it if it heard no motion in its last run.
   It alternates the announcement with the patch from the first terrain, so `moved` is never cleared. The channel must seat any epoch in that window.

**Announcement, layout 5.** The byte 5, then these in postcard, then the signature.

| Fields | Against layout 4 |
|---|---|
| `number`, `start` (`run`, `ns`, `period_ns`), `offset_ns`, `season`, `floor` | For `epoch`, `issued_ms`, `first_run`, `shift_ns` and `old_quorums`. A run is on the air `offset_ns` into its period |
| `key_id`, `class`, `algorithms`, `plain_fields`, `kept_fields` | The same |
| `stations`: runs of (role, `Tenure`) | A tenure for `joined` |
| `terrain_id`, `terrain_patch`, `secrets` | The same. The patch is from the epoch before |

`taken_back` and `supersedes_oldest` go. A roster and an identity get format 4, with the same changes.

## Migration

One function in the converter turns a released roster into an `Epoch`. Identities of formats 1 to 3 and announcements of layouts 2 to 4 all give a roster first, as they do today.

| Field | From |
|---|---|
| `number`, `season`, `start.run` | `epoch`, `season`, `first_run` |
| `start.ns`, `offset_ns` | `start_ns(first_run)` after `keep_numbers_rising`, and 0. If the epoch before it in the folder would start that run sooner, that time, and the difference |
| Tenures | `joined`, or 0, with no gap |
| `floor` | Its own number, and **a quorum so large that it includes every old one**: the greatest, over itself, `old_quorums` and `taken_back`, of that roster's quorum plus this one's rovers that had no vote in it |
| A book's voters | If `proven_epoch` is its epoch and the one in force, that epoch with its usual quorum. Otherwise epoch 0 with the quorum of the floor, which then stands in |

So a take-back that is half done needs no code of its own. It costs one run with the larger quorum: 422 of 800 after one replacement. The model's `~` epochs are made so. It does not play the old rules before the upgrade.
A take-back that has too few rovers left, and has not yet committed twice, needs an era even if its epoch never began. The upgrade's steps must say to finish that first.

- **A station's folder** keeps what today's `Standing` calls in force, next and latest, and loses the other epochs. Of two with one number it keeps the one made later.
- **The operator's chain** starts with the last released epoch. If `Spent` gives a higher number, the chain also gets a copy of it under that number, with a floor that allows for what was taken back. `history` then gets a line for each `Epoch`.
- **`provision --after`** an earlier folder is still a take-back: it makes the chain's next epoch, with `Holder::AsIn` that one. `--has-committed`, `--taken-back-has-begun` and `--catch-up` are accepted and ignored. `--via FOLDER` raises the floor.
- **Upgrade steps.** A later epoch no longer puts off a waiting one. A take-back of about a doubling is refused, and takes two epochs.

## The commands

Each reads the station of `--via`: its time, its highest epoch, and the heading of its last commit, which `status` gains. A relay gives that of the last run that it counted.

1. Refuse if the station holds a number above the chain's last, or lacks the time.
2. Take the roster of the chain's last epoch, and make the change. `add` gives `Holder::New` to new ids, and `replace` to one. `stolen` clears the id, or every id of a relay's mast, and notes the machine in `history`, so that no take-back lets it in again. `move` changes only the terrain and the relays.
3. The start is `Chain::earliest_start_ns(now, runs_to_spread(…))`. `move` also allows for `clear_of`.
4. Call `Chain::next`. On `TooFewLeft`, say how many must stay until the vote has moved.
5. If this cancels a waiting epoch that changes the season, period, algorithms or ground, keep those as they are in force, and make a second epoch that has them, at the old start and with the old season's number.
6. Record, sign, and hand over. It has taken effect when the station's last commit is of that epoch.

`provision --first-run N` starts at run N of the last epoch that starts by then. **Three runs hold only if an announcement spreads in two.** Today's allowance on a fence is five or more, and a theft's 407 bytes took 2 runs from a relay and 4 from a rover, which hands over 170 a run.
So the carrier must give a rover's announcement a whole run's parcels, and `RUNS_TO_CROSS_A_FENCE` must be measured again.

## What goes

| Where | What |
|---|---|
| `station/src/fleet` | `standing.rs`, `hazards.rs`, `taken_back.rs`; all of `timeliness.rs` but the time to spread; `keep_old_quorums` and the guesses of `keep_time`; `Made`, `check_is_of_use`, `keep_refused`; the marks `caught-up` and `begun`; `missed` and `offer_until`. `Spent`, `Gap` and `released_period.rs` move to the converter |
| `core` | `OldRoster` and its methods in `fleet/past.rs`, `proven_epoch`, `may_follow`, and the courier's `withhold`, `release` and `look_for` |
| `commands/fleet/rekey.rs` | `check_can_commit`, `check_keeps_time`, `check_can_pass_on` |
| `tests/epochs` | `outnumbered.rs`, the refusals in `missed.rs` and `periods.rs`. Their histories stay, and must now lose no run |
