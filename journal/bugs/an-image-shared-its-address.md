# An image started on a second board that had the same address

**Found by** an independent test against real boards' habits. U-Boot and the device tree are on the card, and can give every board one Ethernet address. The image started as the same machine, though the cards' serials differed, so two boards could vote as one relay.

**Cause.** `Machine::likeness` ignored the disks once any other kind of serial agreed, and an address was such a kind.

**Fix.** [An address names no machine](../what-names-a-machine.md).

**Cost.** A machine that shows only an address needs `QUIET_MESH_SERIAL_FILE`.

**Test.** `a_machine_is_told_by_what_no_image_carries`.
