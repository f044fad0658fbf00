# A hung card foretold a theft

**Found by** an independent test of hiding.

**Seen.** The card of the fence's root hung. In the run before a theft's first, posts far off the floor heard another relay propose.

**Cause.** Announcements were read on the disk's thread, from files. That thread was stuck in a sync, so the root could not name the change, and [stepped back](a-root-with-a-dead-card-held-up-a-theft.md).

**Fix.** A station keeps the operator's public key and its epoch's announcement in memory. A fixed station checks and holds a command as soon as it has heard that, and so proposes as in any other run. It still votes for a change only once that is saved.

| Option | Why not |
|---|---|
| Step back whenever the last vote was not saved | In a recovery there is a vote only once a rover has come, so the root's move would show that |
| Step back whenever a write has lasted a whole run | On the virtual clock a busy machine would then change the taps |
| Name a change that has not been checked | The core would have to parse announcements, and the firmware has no room |

**A second change.** At first no other announcement was looked at while one waited for the disk's thread, so the root still stepped back when a rival displaced it. Now all that a run brings is looked at, and queued for the disk. `a_root_whose_disk_hangs_on_one_change_does_not_foretell_a_theft` holds that.

**Cost.** A relay checks each signature twice.

**Test.** `a_root_whose_card_is_gone_does_not_foretell_a_theft` compares the taps of twins. With the root's syncs held up by `strace` on the real clock, the run before the theft's first had 34 unusual frames, and now has none.
