# A doubt about a key was lost

**Found by** independent tests of this round's fixes, and by simulated seasons 302003022 and 302005004.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A key that was refused as `undated` counted again after a lost log | The list of keys left such refusals out. The clients also took a later lapse for the one that had put the key in doubt | The list has them, under the last run. A lapse that has the key's own line lifts no doubt | `a_key_that_was_undated_stays_so_when_only_the_list_is_left` |
| Notes that were put back vouched for a counted key, once the log was lost too | An empty log's lapse began at no run, so a visit from before the backup lay within it | If the lost log lacked keys, the lapse begins at its last write | `notes_that_were_put_back_vouch_for_nothing_after_a_second_loss` |
| A key that came while the notes' disk was full counted twice | The notes passed for whole once there was room again | An empty file marks the miss. For a day they vouch for nothing that the station may have lost | `notes_that_have_missed_a_key_vouch_for_none`, in Rust and Python |
| A delivery that 0.16.0 had saved in doubt would load as sure (found by reading) | The rewrite of the senders dropped its `is_sure` | It is read once, and becomes `unsure` | `a_delivery_that_0_16_0_has_saved_keeps_its_doubt` |
| After a lost disk, `submit`'s correction did not end an overflow | It had only a date, so each trial of the recovery dropped it as a possible repeat | Under that alarm a sure client sends the whole `resend` | `a_client_s_correction_ends_an_overflow_after_a_lost_disk` |
| After `chown -R`, a rover said that it had lost its log | This round's check for a folder that is put back went by ctime | It goes by the file's birth, which `tar` and `rsync` renew | `a_folder_whose_files_are_given_their_mode_again_has_lost_nothing` |
| A correction took from the earlier tally, once a backup had lost its total | The date's clue was believed only after a gap, and a backup since the last commit opens none | It is always believed | `a_correction_takes_nothing_once_its_total_is_lost_with_no_gap` |
| `submit` could vouch for a key in Python's old `keys.sqlite` (found by reading) | This round removed its search of that file | While the file is there, a key with no line is in doubt | `notes_do_not_vouch_while_an_old_database_may_have_the_key` |
| Python's reading ended `unknown` if its notes could not be written | It went as sent at any time | It waits for the recovery and goes as `unsure`, so it is taken or refused as `undated` | None |

**Cost.** After two losses in a day, or a full disk and a loss, a new key can be refused as `undated` though the notes have outlived the log.

## What stays

- **A disk that has no room for an empty file,** or is read-only for a while, leaves no mark. The sender's warning is then the only sign.
- **The gateway vouches for any key that its own whole store lacks.** If it passed `unsure` on, it would refuse new keys from every sender with new notes, which is what its store is there to prevent.
- **A correction in doubt waits for a commit** that the overflow prevents. To say `undated` sooner would bring back the false refusals at a restarted spare.
- **`cp -a` over the old files passes unnoticed,** as an image does. It leaves the same times as `chown`.
