# An upgrade doubled an old fence's period

**Found by** an independent test of upgrades, backups and restores. After the upgrade from 0.8.0, a fleet of 120 rovers on `sx1262-sf5` asked its radios for a period of 1,200 s, where it had had 600. With run numbers from GPS time, the clock was then behind the keys for good, and every input was refused. The changelog's `provision` was refused too. With the `--share-air` that the refusal advised, the new epoch lay 47 years ahead.

**Cause.** A station on a fence of the old kind is silent, but must still count runs, so its class is converted to one with no fence. That class had 64 laps of `one-speaker`, and a lap has a slot for every station, relays and spares included. On a slow radio such a run was longer than the period, and took several. Even where it fitted, it could fill most of the period, and `provision` tried to keep the new fence's runs clear of it.

**Fix.** The silent class has the shortest run that any class can have, of about 600 slots for any roster. If that is still too long, its slots are shortened, since they hold no frame. `provision` no longer asks for room beside an epoch whose stations never transmit.

**Tests.** `an_old_fence_keeps_its_period_on_any_radio_and_at_any_size`, and `a_fleet_on_a_slow_radio_keeps_its_period_and_its_run_numbers`, on folders that 0.8.0 wrote.

**Cost.** None on the air.

**Left.** The conversion takes the old run to have fitted one `period_s`, which the old `plan` checked. The length of a run that took several follows from the old fence's geometry, by formulas that differed between releases, and a station's folder does not record it.
