# The test of a station's memory failed by luck

**Found by** repeating the process tests on two cores.

**How it showed.** `over_1000_runs_memory_stays_flat_…` allows a peak of 15,872 KiB. Five plays peaked at 15,796 to 16,708 KiB, and three failed.

**Cause.** Only 2.1 MiB of that is the station's own data. The rest is code, which had grown to the limit. And one build varies by up to 1.2 MiB with how its file was written:
a copy takes more than the file that the linker wrote. We take the page cache's larger pieces to be the reason, and have not shown it.

**Fix.** The test build now compiles the libraries, the core and the station's crates as one codegen unit each, so that what they inline is there once. `redb` and `jiff` are built for size.
The limit and the workload are unchanged.

| Peak KiB, in ten runs of four stations | As linked | A copy |
|---|---|---|
| Before | 15,900 | 16,520 |
| With one unit for the project's crates, and `redb` for size | 14,480 | 15,710 |
| With one for all libraries too, and `jiff` for size | 14,280 | 15,310 |

**Cost.** A change to the core takes longer to build for the tests.

**What this is not.** The release build is no smaller for it. The test guards against growth of the test build, and does not measure what users run.

## Again, for its growth

**Found by** CI on a busy machine. A station's private memory grew by 36 KiB from run 500 to run 1,000, where 32 are allowed. Three more plays grew by 12, 20 and 32.

**Cause.** The test took every cache to be full by run 500, but a station keeps 768 results. By `mallinfo2`, the heap in use grew from 121 to 136 KiB until then, and was flat afterwards. The rest was the allocator's high-water mark, which moves in steps of 12 to 20 KiB as load has it.

**Fix.** The test plays 300 runs more, and judges memory from run 800 to run 1,300. The span and the limit are the same, and the disk is judged as before.
