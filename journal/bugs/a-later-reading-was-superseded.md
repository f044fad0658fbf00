# A lost reading was refused as `superseded` by an earlier one

**Found by** a model that read the code.

**How it showed.** A rover took a reading of 4, restarted, and took a 9 in the same period. The 9 was lost with the store, and the 4 came back from a backup, or was sent again first. The 9 was then refused, and the 4 stayed.

**Cause.** Readings of one period from different starts had no order, so the station assumed the worst.

**Fix.** The ledger notes the number of each field's last reading, and the own entry lists the last 64 sessions in order. The old rule remains for a session that is not listed.

**Test.** `a_lost_reading_goes_over_an_earlier_one_of_its_run_whichever_start_took_that`, which fails without the fix.

**Cost.** About 28 bytes in the ledger for each reading that is set.
