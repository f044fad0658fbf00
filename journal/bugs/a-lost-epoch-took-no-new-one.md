# A station that had lost a file of its epoch took no new one

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A running rover lost `station.json`. Its alarm and the manual said to give it a new epoch, but it took none, over the air or from `rekey`.
The error advised a copy of `identity`, which the manual forbids. The only way on was to replace the whole of `identity`, with the intact `own-entry` and `taken-keys`.

**Cause.** Every installation began by loading all the epochs that the station holds.

**Fix.** Given a station's folder, `rekey` first erases any epoch that has lost a file. If that leaves none, the new one takes their place, and a running station plays on from memory until it begins.
It erases no epoch for any other fault, since that may pass. The alarm, the errors and the manual now name this one cure.

**Test.** `a_station_that_has_lost_its_epoch_takes_a_new_one_by_hand_and_keeps_its_other_files`, on running and stopped rovers. It was seen to fail without the fix.

**Cost and limit.** It costs nothing. Such a station still opens no announcement, since the lost files may hold the keys to those. If it is stopped, `rekey` cannot tell whether the folder is its own, and a rover's start then refuses another's.
