# A gateway trusted its restored state

**Found by** independent tests of the clients and connectors.

**How it showed.** A rover's folder was backed up while its gateway had an input queued, and was put back after that had counted. It counted again. The same happened with no backup, when replaced hardware got its id back. A restored gateway also retained run 1 over run 6, and so did the middle one of three gateways. One flipped bit in the last write, or a folder that was put back under a running gateway, made a queued input vanish. An abort that a wrong clock had told stayed retained after the station took it back.

**Cause.** The gateway took "my store does not say that it was sent" for "it was never sent", and "my newest result" for "this rover's newest". A store can prove that something happened, and never that it did not.

**Fix.** Each request keeps the epoch and run in which it came. One that is loaded from the store, or has waited into another epoch, goes to the station as one that may have been sent since then. A log that covers that time takes it or knows it. Any other says `unknown`.

The gateway now heeds the newest result that anybody has published, its own rover included, retains that again if one of its own has crossed it, and does not put a learned report over a committed one. It commits in two phases, so that damage is told from a torn write, and it checks after each write that its file still has its name. It asks the station again about aborts that lie ahead of the clock.

**What was tried and dropped.**

- The broker could witness how far the queue had been sent, so that a plain restart need not be doubted. But the broker often runs on the same machine, and one restore puts back both.
- A gateway with no word from its station dated new keys by the result that the broker had retained. An independent test made that an earlier fleet's. The date was then too late, and a repeat counted twice after a lost disk. Only the gateway's own station and store date a key now.
- The file's birth time shows a `cp -a`, but not a disk image.
- Comparing the file's time of last change before each write was to catch a copy over the open file. It stopped a healthy gateway in a burst, since that time also moves between commits.
- Dating a loaded reading by its arrival has the second of two queued readings refused as `superseded`. It is dated at its sending, which is right whenever the log can vouch that this is the first.

**Tests.** `python/tests/test_gateway_state.py`.

**Cost.** If a gateway dies with a queue, its rover is counted, and the rover then loses its log, the whole queue is `unknown`, where one input was. So is a queue that it took after a start with its station off, if it restarts again and the log is lost, since it has no later run to date that by. The first history cannot be told from a restore. A loaded input also waits for a restarted station's first commit.
