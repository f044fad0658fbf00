# Relays with no serial waited for every station after a power cut

**Found by** reading, and shown by an independent test of the known bugs. Thirteen of 14 relays rebooted with every file whole, and no run committed.

**Cause.** A machine with no serial was taken for a copy after each boot, and copies count only when everyone is there.

**Fix.** [Such a voter refuses its first start](../what-names-a-machine.md#a-machine-with-no-serial), and says how to give it a serial.

**Cost.** Voters in containers that have worked so far need that one setting.

**Test.** `a_voter_with_no_serial_is_refused_at_its_first_start_on_any_machine_but_a_trial_s`.
