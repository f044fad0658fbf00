# The alarm about decoys outlived the epoch that cured it

Found by an independent test of upgrades, by a model: decoy-alarm-outlives-its-cure. Every run committed, but many stations said that they were silent until they were restarted.

**Cause.** The radio's thread reports changes of the gate's silence, and took it to be none at the start. If the epoch began before its first reading, it saw no change.

**Fix.** It starts from what the station shows.

**Test.** The case passes. The race is between two threads at the start, and no test of the suite forces it. It costs nothing.
