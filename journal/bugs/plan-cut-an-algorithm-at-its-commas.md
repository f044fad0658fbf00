# `plan --algorithms` cut a name at its commas

**Found by** an independent test of the clients and the tools, by a model.

**How it showed.** `--algorithms census,quantiles:50,90:depth` said that `90:depth` is unknown.

**Cause.** The option is a list with commas, and so are the numbers of `quantiles` and `histogram`.

**Fix.** A piece that starts with a digit belongs to the name before it.

**Test.** `an_algorithm_keeps_the_commas_between_its_numbers`.

**Cost.** An algorithm of your own whose name starts with a digit must come first in that option.
