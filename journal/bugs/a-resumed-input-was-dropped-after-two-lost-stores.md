# `submit --receipt` gave up on a lost input if the store had been lost twice

**Found by** an independent test of the answers, by a model, as `resumed-submit-drops-a-lost-input`.

**How it showed.** The station called an input `lost`, but a resumed `submit` ended with `unknown` and never sent it again.

**Cause.** A resumed client asks whether an earlier process has sent the input again, as for one that got no answer. After a second lost store, the station could not rule that out.

**Fix.** [The checksum of keys](an-untaken-input-was-unknown.md) rules it out.

**Test.** `a_resumed_input_that_is_lost_is_sent_again_after_a_second_lost_store`, which fails without that.

**Cost.** Nothing more.
