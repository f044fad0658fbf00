# gpsd's reports named the wrong second, or none

**Found by** an independent test of the connectors, with a mock modem and a mock gpsd.

**How it showed.** A receiver that stamps its fixes at .999 had every pulse named a second early. The reports agreed, so the station was sure of a clock that was a second off the fleet's.
And a second receiver with no fix, on the same gpsd, kept the station silent for good under the alarm "it has no fix".

**Cause.** The driver took the last report before each pulse, whichever device it came from, and cut the fraction off its time.

**Fix.** Each device is now held to its own reports, and any that has kept step for three pulses names the pulse. If two that keep step disagree, none is named, and the alarm names both devices.
A report counts only if it is stamped from 10 ms before a whole second to 250 ms after. Any other could arrive on either side of a pulse. A receiver at 5 or 10 Hz has one such report in every second.

**Tests.** Those in `crates/radio/src/modem/seconds.rs` try every millisecond of a stamp, ten fixes a second, and two and three receivers.

**Cost.** A receiver at 1 Hz that stamps its fixes in mid-second now leaves its station silent, with an alarm that says why. Before, it was right or a second off, by its delay.

**The first fix had a bug,** which an independent test of it found. When the right one of two receivers lost its fix for a second, the wrong one named three pulses.
A dispute now stands until the two agree, or one has been gone for 15 minutes. `a_dispute_stands_until_…` fails without that.

**Rejected on paper.** Rounding to the nearest second makes a receiver at 10 Hz a second late. Timing each report's arrival would suit any stamp, but would rest on the computer's load.
