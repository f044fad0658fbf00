# A million keys held up the start after a lost store for minutes

**Found by** trying `identity/taken-keys` at its full size for the first time.

**Cause.** The keys went back into the store in the order of the log. Their hashes are random, so each write changed most pages.

**Fix.** Each write takes one range of hashes, and reads the log again for it.

| A start with 1,048,583 keys | Before | After |
|---|---|---|
| The store is kept | 5.5 s | 6.8 s |
| The store is lost | 207 s | 7.7 s |
| The start after that | 4.4 s | 4.0 s |

Each figure is one play of the dev build, on 32 cores with a load of about 300. The older file went with its generation, as it should.

**Test.** `a_million_keys_outlive_their_store_and_go_with_their_generation` prints those times, and is run with `--ignored`. It sets no limit on them.

**Cost.** The log is read once for each range of hashes. With a million keys, a start that has its store took 1.3 s longer, in one play.

## Two doubts that were no bugs

A folder that is moved or put back whole gets a new time for `identity`. That makes it a copy until it has caught up, but raises no alarm of a clone: `a_folder_that_is_moved_or_put_back_whole_is_no_clone`.

The case `acked-input-lost-at-epoch` once failed to set up, since an order was refused. It sends orders in an epoch's last run, and does not try again. From that run's deadline until the next epoch has begun, a station
says `no-time-lock`, with `retry`. On 0.4.0 and that case's card this lasted 0.4 s, and was the only other answer that we could get there.
