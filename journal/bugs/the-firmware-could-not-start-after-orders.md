# The firmware could not start after many orders

**Found by** an independent test of the clients and connectors. Other rovers sent 280 short orders in ten runs, and then the firmware lost power. It ran out of heap at every start from then on, since only a later save would have erased those results.

**Cause.** A station holds its recent results in memory, to pass them on. At a start and at each epoch, `Recent::read` parsed all 33 into JSON values before it packed any, and a value takes many times the room of its text. Nothing bounded the packed ones either, but the 16 KiB that each may have.

**Fix.** Each result is packed as it is read. A microcontroller holds in memory only those of up to 512 bytes, so all of them take at most about 20 KiB. It notes that it has the longer ones, and does not ask for them again.

**Test.** `long_results` in `firmware/run --mishaps` fills 37 runs with orders, begins an epoch, and cuts the power. It ran out of heap without the fix, and now peaks at 50 KiB of 211.

**Cost.** A rover that has missed a long result must get it from a neighbour that is no microcontroller. The firmware still keeps and tells its own.

**Not taken.** Packing alone would pass the first case. But 33 packed results can be larger than the whole heap, and a change of epoch holds them twice.
