# A restarted station read an old clock from its modem's line

**Found by** an independent test of the modem, with a mock on a pseudo-terminal.

**How it showed.** A station that was down over the start of a run refused input, with "no time lock yet", until the next run had begun. Its modem's clock was right throughout.

**Cause.** The line had kept the readings of that time. The station judges readings by its first, which was the oldest, so it took the true time for a leap.

**Fix.** Until it has had a reading, a station believes nothing on a newly opened line until that has been quiet for 0.1 s, or open for 1 s. It answers questions with silence meanwhile, and then asks for the time.
Flushing the port would not have reached a buffer in the modem itself.

**Test.** `readings_that_waited_on_the_line_are_not_taken_for_the_time`, in `tests/modem.rs`, fails without the fix.

**Cost.** A station on a modem has the time 0.1 to 1 s later after a start.

**A failed attempt.** The first form did this whenever the line was opened again, which lost a mock's whole run. It was also needless: a station that has the time knows a late reading for what it is.
