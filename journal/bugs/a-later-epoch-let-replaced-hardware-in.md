# A later epoch by hand gave replaced hardware the keys

Found by an independent test of the operator's tools, by a model, on 0.4.0: superseding-epoch-rekeys-replaced-hardware.

**How it showed.** One epoch replaced a rover, and a second corrected its first run. `rekey` on the old hardware, with the second epoch's folder, made it a member.

**Cause.** `rekey` knew only of the replacements that the epoch itself made.

**Fix.** A roster lists every id whose hardware took the place of other hardware. `rekey` finds a folder for such an id only at a station that holds an epoch as that hardware.
To name the station's own folder in `--from` still installs it, which is how the same computer gets new keys.

**Test.** `hardware_that_is_replaced_does_not_get_the_new_hardware_s_folder`, whose new part was seen to fail first.

**Cost.** None. Of a fleet's replacements under 0.4.0, only its last epoch's are known.
