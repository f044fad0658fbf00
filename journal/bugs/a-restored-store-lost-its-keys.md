# A restored store lost its keys

**Found by** an independent test of the fates of inputs. A rover lost its card, restarted empty and played a run. The operator then put the backup of its store back. A key in that backup counted again.

**Cause.** A start takes the later copy of the log whole, which here was the nearly empty one. Of the other it saved only the uncounted inputs.

**Fix.** It also saves each counted input that has a key, in a new state that names a run which has it. A repeat gets the first answer. Such a record is never pending, so it can lie anywhere in the log. Saving them as ordinary inputs would not do: a log that has yet to recover would add them to its row.

The store's format stays 10, but 0.10.0 cannot read a record in the new state.

**Test.** `a_store_that_is_put_back_beside_a_log_that_was_begun_since_keeps_its_keys`.

**Cost.** One record for each such key, and the new state above.
