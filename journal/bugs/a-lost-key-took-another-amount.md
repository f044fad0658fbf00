# After a lost store, a known key was taken with another amount

**Found by** an independent test of the answers, by a model, as `lost-key-takes-another-amount`.

**How it showed.** A 5 with the key `k` was lost with its store. A 9 with that key got 200 where 422 was due, and the 5 was then called `counted`, though the sum was 9.

**Cause.** A key whose input was lost was passed over before its field and amount were compared.

**Fix.** The comparison uses the key's last taking on any store, lost or not.

**Test.** `a_key_that_a_lost_store_took_is_refused_with_another_amount`, which fails without the fix.

**Cost.** Nothing.
