# `submit` and `order` took the last of a repeated option, and dropped the rest

Found by an independent test of the tools, by a model.

**How it showed.** In `repeated-option-drops-input`, `submit --add 5 --add 7` exited 0 and had 7 counted, and `order stop --to 2 --to 3` reached rover 3 alone. 0.3.0 refused both.

**Cause.** So that advice could be added to a command that had `--key` already, every option was allowed to override itself.

**Fix.** Only `--key`, `--receipt`, `--given`, `--wait`, `--timeout` and `--json` may.

**Test.** `only_what_advice_adds_may_be_given_twice`.

**Cost.** A command that repeats any other option is refused, as in 0.3.0.
