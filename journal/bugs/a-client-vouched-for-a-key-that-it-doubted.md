# A client vouched for a key that it doubted, and doubted one that it knew

**Found by** an independent test of the clients, and by seasons under a stricter judge. Half of those seasons failed by the last row.

After any restart the status has a lapse, since the disk may be an image. Notes seldom have a sending from that time, so each morning's first keys are in doubt. Each path had its own idea of what that doubt meant.

| How it showed | Cause | Fix |
|---|---|---|
| `submit` counted a repeat twice at an image, or at a spare that had been off | It sent any date that had two runs, and an addition's date vouches for its key | Only a key that it is sure of gets one |
| A repeated correction counted twice at an image, if the first try was `busy` | That try was noted as a first sending of the present | It is noted as one from before the lapse |
| Following `submit`'s advice counted a correction twice | The advice had the date as `--receipt`, which also vouches | For a key in doubt it names the key alone |
| The MQTT client counted a key twice after a replacement | It did not note a key that it could not vouch for, nor read the other clients' notes of such keys | It does both |
| A new key ended `unknown` after a restart and `not-saved`, at a rover that was once replaced | A sending in doubt was dated to any time | It is dated to the start of the lapse |
| A new key was refused as `undated`, with notes that were whole | The rover had restarted within a day of a loss. The restart's lapse hid the real one, and the key stayed in doubt for good | The rover says `busy` until it has recovered. The client looks again each time, and a noted sending from after the real lapse is then the first |

Those were the first fixes. [One rule](../one-rule-for-senders.md) has since replaced them.

**Cost.** One more synced line for each key that the MQTT client doubts.

**Tests.** In the station's `fates.rs`, `a_key_that_is_repeated_at_an_image_…` and `so_do_they_for_one_that_first_comes_after_a_restart`. Also `no_date_vouches_for_a_key_…`, `test_a_key_that_first_came_in_a_recovery_…`, `test_a_key_that_is_not_saved_after_a_restart_…`, and two named `test_notes_vouch_for_a_key_that_first_comes_…`.
