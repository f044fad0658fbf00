# The command that `search` gave to replay a seed played another history

**Found by** a model, on a seed that failed with `--own-entries`.

**Cause.** The command left out `--own-entries` and `--lasting`.

**Fix.** It has every flag.

**Test.** `the_command_to_replay_a_seed_keeps_every_flag_of_its_trial` takes the flags from the command line's own definition. It failed with one left out.

**Cost.** Nothing.
