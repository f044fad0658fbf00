# A wrong time erased the firmware's results

**Found by** an independent test of the clients and connectors. One `time` line was two hours ahead, and the next was right. The four runs that the rover had committed were then told as aborted.

**Cause.** A node saves an abort for each run that its clock passes. The flash kept the 33 run numbers up to the latest that had any record, so aborts on an unproven time displaced commits. A long absence did the same.

**Fix.** The flash keeps a list of the latest 33 results, and another of the latest 33 aborts. Only a later result displaces a result. The same line also silenced the rover until its time had come. So a rover that is counting pulses now changes its time only after three lines in a row agree.

**Tests.** `only_later_results_displace_a_result`, and `wrong_time` in `firmware/run --mishaps`.

**Cost.** Each save of an outcome writes both lists. The most worn page still has 4,468 erasures in 90 days. A true step of the time is followed two seconds later.

The first time after a start [was still believed for good](the-firmware-never-went-back.md).
