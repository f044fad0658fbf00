# A new folder displaced its copy's counted input, if it had once entered the same tally

**Found by** an independent test of 2f147f1, by a model, on real processes, with a fence and without. No release had it.

**How it showed.** A folder that had never run was copied. The original, out of reach, took 100 and then 5. The copy took a 100 of its own, which run 2 counted, and went away. The original was then heard.
`season_sum` became 105, both inputs of 100 were `counted`, and there was no alarm. Release 0.4.0 kept the 100 and reported a clone, and so did 2f147f1 if the original's first input was 99.

**Cause.** A rover with no book may rewrite its row if it names [a digest](a-missed-first-motion-cost-a-run.md) of what it entered before. That had the values alone, where the rover's own comparison also goes by the run.
So a copy passed whenever the two had ever had the same tally, which is likely where each input adds 1.

**Fix.** The digest has the run too.

**Test.** `a_new_folder_that_once_entered_the_same_tally_keeps_what_its_copy_has_had_counted`, which was seen to fail without the fix.

**Cost.** No air time. A new rover that has held no motion misses one run, as in 0.4.0, if the last run that counted it is not the last in which it seemed to be heard.

Two copies that entered the same values in one run still passed for one. [A birthmark](equal-copies-of-a-new-folder.md) has since replaced the digest.
