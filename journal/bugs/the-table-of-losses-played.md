# The losses that had only been read, played

The first table of the known issues had rows that were only read in the code, or seen once. Each row on inputs was played. Every test here was seen to fail without its fix.

## Fixed

| Row | What the play showed | Fix | Test |
|---|---|---|---|
| A `first_run` that had ended | A station asked its radio for the time only if a run was due by the computer's clock. On a virtual clock none ever is, so a rover that had been paused answered from its last reading. No sum was wrong, since it was no member of those runs | It asks a virtual clock unless it has within 50 ms. A real clock is asked no more than before, since inputs must not load a modem's line | `an_input_is_told_no_first_run_that_has_started` |
| `dropped --resend --other` counts twice | The spare enters the key, and misses the commit. The original is back and has yet to see that row, so both logs said "not counted" | An entry is in doubt until the station has followed a later commit. Nothing is sure before its first commit of an epoch, so a verdict outlasts any retry | `an_entry_whose_commit_the_other_machine_missed_…` |
| A stray's correction takes from the next season | The log tied a correction to its season by its run, and a stray's runs are after the season's start. Across a gap, a bare repeat or `dropped --resend` was taken | Each input's record has its season | `a_stray_s_correction_that_is_repeated_…` |
| A counted correction is told `refused` | The station was never asked. A client that could not write its notes refused every correction after the first season | It first asks whether the station holds the key | `a_counted_correction_is_told_counted_…` |
| An image from a clock that ran ahead tells its aborts | It did so for good | At a gap, a store erases its aborts from between its last commit and this start | `an_image_of_a_whole_disk_from_a_wrong_time_forgets_its_abort_as_…` |

Our first two plays of the second row did not show it. In one the spare took a bare key, whose late date the rule already doubted. In the other it saw its commit. Our first fix also judged nothing while the station was recovering, and a test of a plain restart showed that to be too much. Our first stray was a twin of the live process, so it had no gap.

## What stays, and its two histories

| Row | One history | The other | What would close it |
|---|---|---|---|
| [A bare key after both logs are lost](submit-forgot-its-keys.md#what-stays) | Key A was counted | Key B was, with the same amount | [A running total](../running-totals.md), or a date |
| [An image's aborts](an-unproven-clock-left-inputs-unknown.md#aborts), until its first commit | The disk is an image from a wrong clock | The rover woke on a right clock, aborted, and was switched off | Nothing |
| [An aborted run counts](followed-run-never-learned.md#such-a-run-must-be-followed), and [one from before an upgrade](an-aborted-entry-counted-after-an-upgrade.md) | Every rover aborted | One that is now away committed | Nothing |
| [A restored fleet on the virtual clock](restored-majority-played-runs-again.md#when-every-witness-is-gone) | Every disk is put back | The fleet was off since the images were made | The real clock |
| [A store in another machine's memory](a-store-in-memory-was-acknowledged.md) | The server syncs to a disk | It answers each sync from memory | Refusing every network file system, and with it the sound ones. It was not played |

Two rows stay though a design could close them. Their tests still fail.

- **The state of `sites`.** In two histories the lost state gave a site to different rovers, and nothing that is left tells them apart. But a run need not commit before relays hold its state. That costs owed runs while the state travels as a blob, so it belongs with a design in which relays keep the snapshot.
- **Equal salts.** A claim counts at once if it names the row's salt, so its log never sees the row that it displaces. A wider salt, or a digest of the values in each claim, would tell. Both lengthen every claim and row on the air. Since [a folder is bound to its machine](../binding-a-folder-to-its-machine.md), it takes two live copies on one machine or from before the binding, and then one start in 32,768.
