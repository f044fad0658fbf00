# The firmware stayed shut out after a take-back

**Found by** an independent test of the clients and connectors. An epoch replaced the firmware's rover by mistake, and was taken back after it had begun. A rover that is a process was counted again two runs later. The firmware was still shut out after 30 runs and a restart.

**Cause.** While it was shut out it no longer gave its node the time. The node made no plan, so the radio never listened for the notice of the take-back. Reading the code showed a second cause: the vault holds five epochs, and four in a row that shut the rover out would have left no room for the one that lets it in.

**Fix.** A rover that is shut out follows the runs and listens, as the daemon does. Its node is given no frame, and no plan that transmits is played. Of epochs in a row that shut it out, it keeps only the first and the last.

**Test.** `take_back` in `firmware/run --mishaps` takes back four such epochs.

**Cost.** A rover that is shut out uses the energy and the flash of one that is out of range.
