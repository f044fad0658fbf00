# A new season's correction was dated in the old one

**Found by** an independent test of the gateway's fixes against Mosquitto.

**How it showed.** A rover was off while a season began. Two runs later, base camp added 100 and corrected that by −30. The 100 counted, and the correction was refused as `superseded`.

**Cause.** The gateway places such a request between its last reading of the station's clock and its first after the outage. That was right only to within a run, so it took one run off. But a date is the next run to start, and the station already refuses one that equals the season's first run. The two margins added up to a season's first two or three runs.

**Fix.** On the real clock the status says when the next run starts, so both readings now stand on the start of a run, and the date is exact. On a virtual clock each stands in the middle of its wait. No run is taken off. The gateway's own clock is still no proof, so it dates only a correction that additions of the same outage cover.

## On a stepped clock

Runs are not evenly spaced on a clock that is stepped by hand, or across a change of period, so there that date was an estimate, and could still be too early.

The time of day now dates no correction. The additions ahead of it are sent first, and each acknowledgement names a first run. If those that have a later one than the correction's date cover it, it takes the earliest of those runs. No earlier season can count them, so it takes only from what they bring. That is the rule by which a station carries a correction into a new season. The old sum also mixed fields, and included additions that the station had not taken.

**Test.** `test_a_correction_goes_with_the_additions_that_cover_it_whatever_the_clock`, which fails on 0.12.0. Its control takes one more than the additions bring.

**Cost.** One more write for each correction. A covered correction that came before the season began now goes on with its additions, where it was refused.

## After a lost state

The fault test of a season found a second way. A correction in the broker's backlog is dated when the gateway last had all that the broker held. Only the store kept that, so after its loss the date was run 0, and the correction was refused in any season but the first.

One attempt put that time into the retained probe, and sent a probe whenever it changed. The correction then counted, but two other things broke. A list that denied only writing dropped those probes, which raised a false alarm of loss. And the longer probe no longer fitted a broker's limit of 180 bytes.

It is now retained as `keys/date`, with the fleet's id. A gateway takes its run unless that is ahead of the station's clock. It leaves the epoch, or replaced hardware would take itself for the spare.

**Test.** `test_a_correction_that_waited_for_a_lost_state_is_of_its_season`, which fails on 0.12.0.

**Cost.** About one message of 130 bytes a run.
