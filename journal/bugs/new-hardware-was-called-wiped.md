# New hardware that took over a row said that its disk had been wiped

**Found by** a model that read the code.

**Cause.** A folder of a later epoch starts like one whose store and own entry are lost, and finds a row that it did not write. Its files cannot tell the two apart.

**Fix.** The alarm names both causes. The rest of it holds for both: an input that no run had counted under that id is lost until its client sends it again.

**Test.** `a_rover_whose_replacement_is_taken_back_keeps_its_uncounted_input` reads the alarm, and fails with the old text.

**Cost.** Nothing.
