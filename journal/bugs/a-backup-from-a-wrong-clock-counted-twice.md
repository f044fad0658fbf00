# A backup from a wrong clock counted an input twice

**Found by** reading, and shown by an independent test of the fates of inputs. A rover took 500 on a clock six runs ahead, and both copies of its log were backed up. The clock was righted and the input counted. After the true time had passed the wrong one the backup was put back, and the input counted again.

**Cause.** The input's since was beyond the row that had it, so the gap kept it.

**Fix.** The log saves how far its clock was sure. If the keys have gone beyond that, and not as far as the log's last write, the station has lived through a time that this log skipped. The start then dates the pending inputs to the sure run, as going back does. The gap drops and lists them.

**The attempt that failed** did so at every start whose last write was unproven. The search failed 8 of 300 seeds: a wipe, an input and a crash before the next commit then cost a sound input. Those faults are ordinary.

**What is left** is an image that brings its keys back too, or keys that have passed the wrong time. Take an old image that starts at the true run 9, takes an input and crashes. Its files and its row are those of the image from the wrong clock, and its input must count.

**Tests.** `an_image_from_a_wrong_time_that_has_passed_counts_its_input_once` and `a_store_from_a_wrong_time_that_has_passed_counts_an_input_once`.
