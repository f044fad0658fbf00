# `plan` recommended a radio that `station --modem` refuses

**Found by** a newcomer's walk through the manual, and shown by an independent test of the known bugs. Only a second `plan`, with that radio, said that no serial line could keep its pace.

**Cause.** The recommendation weighed range, period and energy, and left the line out.

**Fix.** It now says whether the radio needs a port to its own processor, and names the best radio for a modem, with the setting that this needs.

**Not taken.** Recommending only what a modem can carry would send every fleet to an SX1262, at many times the air, though the firmware runs on the faster radios' own processors.

**Cost.** None.

**Test.** `the_recommended_radio_is_the_cheapest_that_reaches_and_keeps_the_limits`.
