# Two void corrections left the inputs between them `unknown`

An independent test of the core found this. The case is `finds/ledger/void-corrections-make-counted-inputs-unknown`.

A rover was out of reach with a correction as each of two seasons ended. The inputs with no key between those two then went from `counted` to `unknown`, if they were asked after by their first run.

**Cause.** A run alone names every input that was due in it, so it has no fate if one of those is void. The log kept one range of runs for all its void inputs, and doubted every run in it.

**Fix.** Within that range, the station looks in the log for a void input of that very run. It still says `unknown` if inputs of that run may have expired.

**Test.** `an_input_between_two_void_corrections_stays_counted_by_its_first_run`.

**Cost.** Such a question reads the whole log. That was not timed. One with a receipt or a key reads no more than before.
