# Keys could reach swap

**Found by** a model that read the unit against Raspberry Pi OS. `MemorySwapMax=0` needs the memory cgroup, which is off there, and systemd then ignores it. A station that was started by hand had nothing.

| Option | Verdict |
|---|---|
| Lock only the keys | They are copied to the stacks of five threads, and into ciphers on the heap |
| `mlockall` always | The usual limit of 8 MiB counts address space. Under a limit that is just enough at the start, a later allocation fails |
| Refuse to start without the lock | No ordinary user with swap could follow the manual |
| **`mlockall` with `MCL_ONFAULT`** where the limit is ample or does not bind | Chosen. No page is loaded for it. The unit lifts the limit |

`provision` and `rekey` hold keys too, so they lock their memory and forbid core dumps as well.

**Left.** A process that may not lock, on a computer with swap, can only say so: a station raises an alarm. That was seen once, with a mock of `/proc/swaps`, and has no test.

A small station was measured against the limit of 8 MiB. It has 431 MiB of address space, of which 13.4 MiB are writable. With one arena of `malloc` and stacks of 256 KiB, 2.2 MiB are, so locking those alone would fit. That was not built. Once the limit is reached, a new thread or a growing stack ends the process, and no allocator can catch that.

**Hibernation** writes locked pages too. Linux refuses to hibernate while any process has a descriptor from `memfd_secret`, so a station now holds one. The unit of earlier releases has a filter on system calls that kills on any outside its list. So a child makes the call first, and a station under such a filter was seen to start. `a_station_holds_the_secret_memory_that_forbids_hibernation` shows the descriptor. The refusal itself was not seen, since the test machine cannot hibernate.

**Test.** `a_station_locks_its_memory_if_it_may`.
