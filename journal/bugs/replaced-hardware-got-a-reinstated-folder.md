# Replaced hardware got the folder of its id, once that was reinstated

**Found by** an independent test of epochs, by a model.

**How it showed.** One epoch replaced rover 3, the next retired it, and a third reinstated it. `rekey --from` that epoch gave the new folder to the first machine too, so a round over all machines made two copies of the rover.

**Cause.** The roster forgot that an id had been replaced as soon as it was retired, so that the retired machine could be reinstated.

**Fix.** It keeps the epoch in which the retired hardware had joined, and `rekey` finds no folder for any that is older.

**Test.** `replaced_hardware_gets_no_folder_once_its_id_is_retired_and_reinstated`, seen to fail without the fix. Its control is the second machine, which gets the folder.

**Cost and limit.** Release 0.6.0 cannot read an operator's roster that has such an id. An id that 0.6.0 retired has no such record.
