# The firmware's line had no room for a date

**Found by** an independent test of the clients, by reading. After `undated`, the firmware asks for the input again with a date. With a UUID for its key, that line was over the limit of 80 bytes, so the advice could not be followed.

**Fix.** A line can have 160 bytes.

**Test.** `long_line` in `firmware/run --mishaps`.

**Cost.** Up to 6 KiB of heap while 32 long lines wait.
