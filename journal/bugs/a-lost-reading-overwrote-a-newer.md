# A lost reading was sent again over a newer one

**Found by** an independent test of the leads on loss, by a model, at 89fbf0b. Case: `resent-reading-overwrites-a-newer`.

**How it showed.** 10 was lost with a card, and 90 was set and counted. The first client then sent its 10 again, and every later run counted that.

**Cause.** The station took a `set` that replaces a lost one as a new one.

**Fix.** The ledger notes when each reading was last given. One that is sent again keeps the place of the lost one, and is refused as `superseded` if the field's is later.
Where the station cannot order the two, as after a second lost disk, it refuses too. Acknowledging it and doing nothing was the other choice, but its fate would have been false.

**Test.** `a_lost_reading_is_taken_again_unless_a_later_one_has_been`.

**Cost.** A lost reading gets `busy` while its station recovers.

## Three more ways

| How it showed | Found by | Cause | Fix | Test |
|---|---|---|---|---|
| Before run 0, a resumed reading went over a newer one | Reading the code | A resumed input says that it is unanswered since run 0, which stops nothing before that run | A recovering station calls such a reading `unsettled` | `a_reading_that_is_resumed_before_the_first_run_does_not_go_over_a_newer` |
| The repeat of its key did, after a lost store | Reading the code, and an independent test of the clients, by a model | Only the client's `replaces` gave it its old place | So does `taken-keys`, for corrections too | `a_lost_reading_whose_key_is_repeated_does_not_go_over_a_newer` |
| Of two lost readings with one first run, the one sent again last stayed | The same test | A place was only a run | The ledger notes the first number of a reading that came again, from `taken-keys` or from the client's `receipt` | `of_two_lost_readings_of_one_run_the_later_stays_whichever_is_sent_again_first` |

Two lost readings that different starts took for one run cannot be ordered, so the one that is sent again second is refused.

Each of these tests was seen to fail with the fixes taken out.
