# Keeping features, not taps

**Problem.** One run at 800 stations cost 4 to 7 core-seconds when the audit was written, and its tap is
about 100,000 frames. One audit is 3,000 runs and the whole table over 100,000, in which the same
canyon appears again and again.

| Option | For | Against |
|---|---|---|
| Play the schedule alone, without the protocol | Several times cheaper | It would test the design, and not the product: no ciphertext, nothing that could react |
| Keep the taps | Features can change later | Over 10 MB a run |
| Keep each run's counts, in files of 25 runs | About 4 kB a run; merges by copying; resumes | A new feature means playing again |

The last won. Separate `record` and `score` commands were the first sketch. A folder that is filled
on demand does the same with one command, and `--shard` is only a filter on what is missing.

**Stale recordings** are the danger of any cache here: an audit that passes on yesterday's protocol.
A version number would have to be remembered by whoever changes the core, and a hash of the executable
would discard everything when a message is reworded. So each mesh's first run is always played, and
its features are part of the files' names. That costs one run a mesh.

**Seeds.** A mesh's draws follow from the seed, the scenario and its conditions together. Equal meshes
share recordings, and unequal ones never share a key, which would otherwise pair their runs. A mesh
audited against itself gets a second stream.

The one exception is the secret of a fleet's planned places. A real fleet keeps it for life, and a new
one in each run would average away whatever it leaks. It is fixed, and shared by meshes with the same
plan: otherwise posts that share stations would tell "commits" from "aborts" by the secret alone.

**Scripted faults** are kept, with the fresh 5% on top. Replacing them would have been closer to the
promise's 5%, but someone who scripts a rockfall and gets a pass because the audit left it out has
been misled. `script=off` gives the exact share.
