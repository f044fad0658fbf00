# The firmware dropped lines in silence

**Found by** an independent test of the clients and connectors. A client wrote 24 `add` lines, 20 ms apart, and got 11 answers and no error. It paired them with its lines in order, and so took an input for acknowledged that never counted.

**Cause.** The serial line kept eight waiting lines, and dropped any more. An answer had only a hash of its key.

**Fix.** Lines are counted as they come, and each gets one answer in its turn. One for which there was no room gets an error. There is room for 32. An answer also names its `key` or its `run`, since a restart loses the lines that were waiting, and order alone cannot show that.

**Test.** `backlog` in `firmware/run --mishaps` writes 60 lines. Each must be answered, and the next sum must have exactly those that were acknowledged.

**Cost.** Up to about 4 KiB of heap.

**Not taken.** The line's flow control could hold the client back. But the GPS receiver's `time` lines share the line, and one that is held up dates the wrong pulse.
