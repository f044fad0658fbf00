# A lost reading was sent again over a newer one

**Found by** an independent test of the leads on loss, by a model, at 89fbf0b. Case: `resent-reading-overwrites-a-newer`.

**How it showed.** 10 was lost with a card, and 90 was set and counted. The first client then sent its 10 again, and every later run counted that.

**Cause.** The station took a `set` that replaces a lost one as a new one.

**Fix.** The ledger notes when each reading was last given. One that is sent again keeps the place of the lost one, and is refused as `superseded` if the field's is later.
Where the station cannot order the two, as after a second lost disk, it refuses too. Acknowledging it and doing nothing was the other choice, but its fate would have been false.

**Test.** `a_lost_reading_is_taken_again_unless_a_later_one_has_been`.

**Cost.** A lost reading gets `busy` while its station recovers. Of two lost readings with one first run, the one that is sent again last stays.
