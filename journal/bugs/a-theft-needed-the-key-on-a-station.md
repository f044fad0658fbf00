# A theft needed the key on a station

**Found by.** An independent test of the known bugs.

**Seen.** The manual said to keep the operator key off every station, and `fleet stolen` needed a station's folder beside it.

**Cause.** Only `provision` could sign apart, and its epoch did not rank as a theft.

**Fix.** With `--no-wait` and no `--via`, `fleet stolen` lists and signs the theft, and names the file to carry.

**Cost.** It follows the folder's last epoch, so a station refuses it if that never took force.

**Test.** `refusals::a_theft_is_signed_with_no_station_at_hand`, in `tests/epochs`.
