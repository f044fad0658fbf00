# Old data that looks current

Four ways were found in which 0.1.2 gave an old or empty answer with nothing to show it.

## Every store put back

Restoring a whole fleet from backups took the sum from 105 to 5. No disk held anything later, so the quorum vouched for the old entries.

| Option | |
|---|---|
| An alarm, when the keys are ahead of the store | The sum is still wrong |
| Stay excluded until an operator accepts the loss | A new command, and the samples are still gone |
| Keep the station's own archived entry beside its identity | Built. Some 60 bytes a run, unsynced, and the sum stays 105 |

The file is only one more archive, so an old or damaged one is harmless. The stand-in's wipes and rollbacks remove it, or they
would no longer test the mesh. Images of whole machines bring it back old too, and that fleet cannot tell it from having been off.

## An epoch's first run

A changeover booted a new node, which doubted its disk like any restart. So the first run excluded everyone, and read as a census
of zero. The process has not stopped, so the new node now takes over the old one's standing. The search at once found what we
had forgotten: the coordinator lost its seat with no restart to explain it. After a real restart of the whole fleet one run still
has no members, and `result` says that it is no census.

## The latest run

A station on an old disk gave run 17 as the latest when the fleet was at 29. With no clock, a restarted station now refuses
the question, and one that has only lost its clock flags the answer as `stale`.

We missed pauses. For 2 to 130 ms after SIGCONT a station gave a run up to three behind. Waiting for the radio's thread to drain
its socket would need no constant, but the channel sends the time only after the station has answered what it owes. So the
question waits for one second after a SIGCONT. A suspended virtual machine gets no such signal, so the station now [asks its radio](asking-the-clock.md).
