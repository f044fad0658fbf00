# `check` held later epochs to what the first one's fence could serve

**Found by** an independent test of the stand-in and the readers, by a model.

**How it showed.** With relays failing, a cluster whose epoch changed the radio to `802.15.4` had 76% of the commits that were owed, and failed. One that had that radio from the start had all of them.

**Cause.** The launcher worked out who was owed each run from the fleet that it had provisioned. The other radio serves less floor when a relay is down.

**Fix.** When the timing changes, it reads the fleet from a station's folder, and goes by that from the epoch's first run. It now [follows every epoch](check-knew-one-roster.md).

**Test.** `after_an_epoch_with_another_radio_rovers_are_owed_what_that_radio_can_give`, which fails with the fix taken out. The fix costs one reading of an identity.
