# New hardware that took over a row said that its disk had been wiped

**Found by** a model that read the code.

**Cause.** A folder of a later epoch starts like one whose store and own entry are lost, and finds a row that it did not write. Its files cannot tell the two apart.

**Fix.** The alarm names both causes. The rest of it holds for both: an input that no run had counted under that id is lost until its client sends it again.

**Test.** None of its own, since only the text has changed.

**Cost.** Nothing.
