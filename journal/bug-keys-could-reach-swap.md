# Keys could reach swap

**Found by** a model that read the unit against Raspberry Pi OS. `MemorySwapMax=0` needs the memory cgroup, which is off there, and systemd then ignores it. A station that was started by hand had nothing.

| Option | Verdict |
|---|---|
| Lock only the keys | They are copied to the stacks of five threads, and into ciphers on the heap |
| `mlockall` always | The usual limit of 8 MiB counts address space. Under a limit that is just enough at the start, a later allocation fails |
| Refuse to start without the lock | No ordinary user with swap could follow the manual |
| **`mlockall` with `MCL_ONFAULT`** where the limit is ample or does not bind | Chosen. No page is loaded for it. The unit lifts the limit |

`provision` and `rekey` hold keys too, so they lock their memory and forbid core dumps as well.

**Left.** A process that may not lock, on a computer with swap, can only say so: a station raises an alarm. That was seen once, with a mock of `/proc/swaps`, and has no test. Hibernation writes locked pages too.

**Test.** `a_station_locks_its_memory_if_it_may`.
