# A new season's correction was dated in the old one

**Found by** an independent test of the gateway's fixes against Mosquitto.

**How it showed.** A rover was off while a season began. Two runs later, base camp added 100 and corrected that by −30. The 100 counted, and the correction was refused as `superseded`.

**Cause.** The gateway places such a request between its last reading of the station's clock and its first after the outage. That was right only to within a run, so it took one run off. But a date is the next run to start, and the station already refuses one that equals the season's first run. The two margins added up to a season's first two or three runs.

**Fix.** On the real clock the status says when the next run starts, so both readings now stand on the start of a run, and the date is exact. On a virtual clock each stands in the middle of its wait. No run is taken off. The gateway's own clock is still no proof, so it dates only a correction that additions of the same outage cover.

**Tests.** `a_correction_in_an_outage_has_the_next_run_of_its_time_if_additions_cover_it` and `a_moment_of_an_outage_gets_the_run_of_its_time`.

**Left.** Runs are not evenly spaced on a clock that is stepped by hand, or across a change of period, so there the date is an estimate.

## After a lost state

The fault test of a season found a second way, which is still open. A correction in the broker's backlog is dated when the gateway last had all that the broker held. Only the store keeps that, so after its loss the date is run 0, and the correction is refused in any season but the first.

One attempt put that time into the retained probe, and sent a probe whenever it changed. The correction then counted, but two other things broke. A list that denied only writing dropped those probes, which raised a false alarm of loss. And the longer probe no longer fitted a broker's limit of 180 bytes. The time needs a short message of its own that is no probe.
