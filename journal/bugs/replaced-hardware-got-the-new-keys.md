# `rekey` gave replaced hardware the folder of its replacement

Found by an independent test of the operator's tools, by a model: rekey-gives-replaced-hardware-new-keys. Given an epoch's whole folder, the old hardware entered it and read the results.

**Cause.** `rekey` preferred any `station-ID` in it to the announcement, and the roster did not tell a replaced id from a reinstated one.

**Fix.** The operator's roster lists the replaced. They get the announcement, which shuts them out, or an error if the epoch goes by hand. Naming `station-ID` itself still installs it.

**Test.** `hardware_that_is_replaced_does_not_get_the_new_hardware_s_folder`. It costs nothing.
