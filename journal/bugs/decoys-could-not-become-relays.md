# Decoys could not become relays

**Found by** an independent test of upgrades, backups and restores. A fleet of 0.1.3 with a fence of decoys ran the changelog's three commands. The third failed with "the fence does not hold without the retired", and the fleet stayed silent.

**Cause.** The converter of rosters read every decoy as retired, while the reader of scenarios read it as a relay. So `plan` gave the new fence the decoys' ids, and `provision` took them all out of it again. The only test had one decoy, and asked only that some relay be left.

**Fix.** Both read a decoy as a relay. Its station opens, stays silent as the rovers do, and takes the next epoch with `rekey`.

**Test.** `decoys_become_relays_under_their_ids_and_the_fleet_counts_again` starts the folders that 0.1.3 wrote for four rovers and 20 decoys. No post hears anything before the new epoch, which then counts an input.

**Cost.** None.
