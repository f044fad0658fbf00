# Notes that were begun again passed for whole

**Found by** an independent test of the fixes to inputs. We found the other two ways as we mended it.

**How it showed.** A client lost its notes and sent one more key, and the rover then lost its log. The client vouched for a key from before as new, and 100 counted twice. So did a key that another client had sent first, and one from before the first of two lost disks.

**Cause.** One sending from within the lost stretch passed for proof that the notes had all of it.

**Fix.** With its first sending of a run, a client copies the checksums of the keys that the station has taken since its last. It vouches for none of those. It notes no such visit while the station has lost keys that the notes lack. A sender by MQTT gets no list, so its notes vouch for nothing for a day if the gateway had taken anything before them.

**Cost.** One request a run, and 9 bytes a key.

**Tests.** `notes_that_were_begun_again_vouch_for_no_earlier_key`, in Rust and for both Python clients, `notes_do_not_vouch_for_a_key_that_another_client_has_sent` and `notes_that_began_after_one_loss_…`.
