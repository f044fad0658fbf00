# Two brokers under one address passed for one

**Found by** an independent test of base camp at full size. Two camps each ran a broker at `localhost:1883`. Records that one restored from the other's backup were never published to its own broker, and there was no alarm.

**Cause.** The history named a broker by its address, and merged what each had had.

**Fix.** The name has the camp's rover too. What another camp has published counts only when the broker itself says so, by a retained claim. A backup's claims under the old name are left out, since they may be either camp's.

A random name, retained at the broker, was not built. A broker that forgets would then get every record again.

**Test.** `test_a_camp_publishes_what_another_has_only_given_its_own_broker`.

**Cost.** A camp that is restored beside another rover can repeat the records that no retained claim covers.
