# The firmware's wires

## The problem

A test of 0.14.0 against the chip's wiring found two ways to lose a rover, each 3 times of 3 in the emulator.

- A client that closed its port left CTS high. The only loop spun on the next byte, and the rover missed every later run.
- The pulse's pin cleared the timer, and each edge counted as a second. 20 s of 50 Hz hum put the clock over 800 s ahead, which cost seven runs of 120 s.

Both have one cause: the firmware believed that a wire does what it should. The emulated board had only well-behaved wires, so no test could fail.

## The pulse

| Option | Verdict |
|---|---|
| Keep clearing the timer, and drop the time at any edge that is early | Never wrong, but one glitch costs a run. The hardware has cleared the timer before software can judge the edge |
| Require a `time` line every few seconds | A client that sleeps would then silence the rover, which is the first bug again |
| **A timer that runs free. The pin captures it, and software judges each edge** | Chosen. It needs six channels, so the timer is TIMER3 |

Only the last was built. An edge counts if it is within 3 µs of where a pulse is due. The length of the last second then gives the crystal's error, so steering came with it.
Unsteered, a crystal that is 40 ppm off put a slot's edge 40 µs out at the end of each second, where the bench allows 4. In `firmware/tests/pulse.rs` the error is at most 2 µs, from -60 to 99 ppm.

The first idea for finding the pulse was any two edges a second apart. Hum has those too, so it now takes a second with no edge between.
The cost is that a board which starts under constant noise stays silent. One that had the pulse already plays on: the mishap `hum` commits a run under 50 Hz.

Two missed pulses are bridged. An erasure halts the processor for 85 ms, and a stray edge in that time overwrites the pulse's capture.
Past 250 edges a second the pin's interrupt is masked, so that noise cannot take the processor. That limit was not played.

A free timer wraps after 72 minutes, and the longest play then stopped for good, just as an epoch began. The first guess was the changeover's long write to the flash.
A log of the timer's channels showed that no alarm fired after the wrap: Renode's timer counts in 64 bits, whatever its mode. The bench now wraps it as the chip does.

The rules are in `firmware/src/pulse.rs`, which has no registers. So they are tested on the host, with drifts that the emulator's perfect crystal cannot show.

## The serial line

The main loop hands over one byte whenever the last has gone, and only between runs. It takes the next line only once the answer is out, so one answer is all that a deaf client costs.
Turning flow control off would also have ended the hang, but a slow client would then lose bytes of an acknowledgement.
A panic gives up on its message after a millisecond.

The watchdog is fed only by the main loop, and waits 60 s. The bench fails any play in which it fires unasked.

## The other mismatches with the chip's documents

| Found | Done |
|---|---|
| The power was never set, so it was 0 dBm | It is 8 dBm. The emulator has no power, so the range is not measured |
| The UART, a timer and the crystal stay on, though `plan` prices the chip asleep | The manual says so. Real sleep needs the RTC and a line that can wake the board, and the emulator cannot measure current |
| The debug port is never locked | Left so. A locked port opens only by erasing everything, so no upgrade could keep the store. The threat model already gives a captured rover's keys to the rival |
