# Keys could reach swap

**Found by** a model that read the unit against Raspberry Pi OS. `MemorySwapMax=0` needs the memory cgroup, which is off there, and systemd then ignores it. A station that was started by hand had nothing.

| Option | Verdict |
|---|---|
| Lock only the keys | They are copied to the stacks of five threads, and into ciphers on the heap |
| `mlockall` always | The usual limit of 8 MiB counts address space. Under a limit that is just enough at the start, a later allocation fails |
| Refuse to start without the lock | No ordinary user with swap could follow the manual |
| **`mlockall` with `MCL_ONFAULT`** where the limit is ample or does not bind | Chosen. No page is loaded for it. The unit lifts the limit |

`provision` and `rekey` hold keys too, so they lock their memory and forbid core dumps as well.

## With an ordinary user's limit

That fix left every station that was not root's with only an alarm. A small station has 431 MiB of address space, of which 13.4 MiB are writable, and the limit is 8 MiB.

| Option | Verdict |
|---|---|
| One arena of `malloc`, small stacks, and `MCL_FUTURE` | It fits at first. But once the limit is reached, a new thread or a growing stack ends the process |
| Lock the writable mappings now and then | Keys lie loose between two passes |
| **Lock 5 MiB of heap ahead of its use, and the top 320 KiB of each thread that handles keys** | Chosen. Nothing later is locked, so nothing fails. Values of over 128 KiB get mappings of their own, and none has a key |

A station whose heap outgrows that raises the alarm. One that can lock neither way, on a computer with swap, refuses to start on a modem. On the stand-in it only raises the alarm, so that the manual's commands work in any container.

**Left.** The second way needs glibc. The refusal and the alarm have no test, since the test machine has no swap. The `fleet` commands still only warn, and their keys are on the same disk.

**Hibernation** writes locked pages too. Linux refuses to hibernate while any process has a descriptor from `memfd_secret`, so a station now holds one. The unit of earlier releases has a filter on system calls that kills on any outside its list. So a child makes the call first, and a station under such a filter was seen to start. `a_station_holds_the_secret_memory_that_forbids_hibernation` shows the descriptor. The refusal itself was not seen, since the test machine cannot hibernate.

**Tests.** `a_station_locks_its_memory_if_it_may`, and `with_an_ordinary_user_s_limit_…`, which looks for the run's key in every mapping.
