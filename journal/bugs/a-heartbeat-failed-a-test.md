# A heartbeat failed a test

**Found by** a full run of CI on a loaded machine. `what_a_plan_cannot_keep_is_named` expected no warning, and got "Playing runs and pricing choices: 11 of 16".

**The cause.** A command that works for over 10 s says so on stderr. Any test that compares the whole of stderr therefore rested on the machine's speed.

**The fix.** The one function by which those tests run the program leaves such lines out. The heartbeat has a test of its own, which waits for no clock. It cost nothing.

In the same run, the tests that interrupt a command at every write took 23 minutes. They now try their five kinds of fault side by side, at the same calls.
