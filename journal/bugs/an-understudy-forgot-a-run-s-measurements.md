# Posts heard a slow algorithm in a parked rover's powers

**Found by** a model, while it made the tests of slow algorithms independent of wall time.

**How it showed.** On rough ground that was not sounded, the algorithm of run 0 overran at a parked rover. The taps of runs 3 to 5 then differed from those of a twin with a quick algorithm. An algorithm's time can depend on the inputs.

**Cause.** While the node waits for its algorithm, an understudy plays its part on the air. That began with the gauges as they were before the unfinished run, so it was a run behind in its measuring.
And what it measured itself was not handed back. The node made up for that only from the frames that were kept for it, of which there are at most 4,096.

**Fix.** The understudy starts from the end of the unfinished run, and gives the node its gauges after each run.

Two waits were found by reading, and have no test. On a modem, the radio's thread asked the node at each deadline whether to search, and could wait half a second for that. A fixed station no longer asks while its algorithm runs.
In the stand-in, the thread waited for the algorithm right up to the next run. It now waits for half of that time.

**Tests.** `no_post_hears_that_a_parked_rover_s_algorithm_overruns` and `nor_does_one_in_an_epoch_that_the_rover_has_yet_to_begin`. The tests that they replace ran on the real clock, and asked for the right invitations in any one of 29 runs.
These have a virtual channel, and a line that tells the rovers that its clock is real. So the rovers wait for nothing, the channel waits for them, and every row of six runs must be equal.

**Cost.** One copy of the carrier whenever an understudy steps in.
