# A full stderr made commands panic

**Found by** a fault test, in which a gateway on a full disk exited with 101 in the place of 2.

**Cause.** `eprintln!` panics if it cannot write. Every command but `station` printed its last error so, and many their warnings. A warning could thus stop `provision` or `fleet` halfway. That gateway's log was not kept, so this is the one cause that we could repeat.

**Fix.** The root crate, which does all the printing, has an `eprintln!` of its own that drops what it cannot write.

**Test.** `a_full_stderr_changes_no_exit_code`. With 0.13.0 its `provision`, `gateway` and `status` exit with 101.

**Cost.** None.
