# A rover on a microcontroller

The core built without `std`, but had never been linked for a chip. It fitted an nRF52840 in none of four ways: code, stack, heap and time.
Figures are from `firmware/run`. Renode counts one instruction a cycle, so at 64 MHz a µs is 64 instructions.

## The emulator

| Option | Verdict |
|---|---|
| QEMU's `mps2-an386`, with the station's calls on a serial line | Not built. It has no radio, and the channel would wait for the processor, so nothing would show whether the rover keeps up |
| Record a run, and replay it to a radio in Renode | Not built: a late rover would change nothing that it hears |
| Renode's nRF52840, in step with the channel's virtual clock | Chosen. One board serves as both the test and the product |

A rover hears nothing while cells are open. So the bench plays such a block first, and tells the channel what the radio really sent. It needs no hook in the firmware.
The firmware implements the daemon's `Host`, and reads announcements with the daemon's code. Both moved into the core for that.

Renode 1.16.1 had these traps:

- Its PPI started a task late. The rover committed every run and was counted in none, since no packet left. `Board.cs` has its own.
- Its radio keeps a packet until the receiver is on, and takes 8 µs a byte in every mode. So the driver uses 1 Mbit/s, not 2.
- A pin's falling edge clears the event of its rising edge.
- An access outside RAM is only a warning. The bench makes it a failure.
- Its own description of the chip names a file on the web, and without a console it opens port 1234. We use neither.

## Code: 1,300 KiB, for 704

| Part, at `opt-level = "s"` | KiB | What was done |
|---|---|---|
| The fenced carrier, and the cells' plans | 191 | `Fixed` has no value on this target, so the compiler drops the relay: 51 |
| The gossip carrier | 89 | Left out |
| Sorts | 61 | The standard library is built with `optimize_for_size` |
| SHA-512 | 27 | Its compact form |
| RaptorQ, with its largest table | 158 | Kept. Without it a rover that misses an epoch needs a visit |

With `opt-level = "z"` for all but the ciphers, that gave 664 KiB. The changes were built together, so none has a figure of its own.
Cargo features were rejected, since every use of a relay would need a `cfg`.

## Stack: 31 KiB

The first start overflowed 32 KiB. Inlining had added up the buffers of sorts and hashers, to 13 KiB in one frame. LLVM's `inline-max-stacksize` brought the largest to under 7.
`erase_stack` alone took 64 KiB. It takes 6 here, and the board overwrites all of the free stack after each deadline.

## Heap: 183 KiB

A rover of 24 needed 63 KiB. One of 800 ran out in its first run, asking for 32,192 bytes: a book, at eight numbers of four bytes for each of 1,006 stations.
Opening a motion holds three books.

| Change | KiB saved, by calculation |
|---|---|
| A new book is not built in a vector and then copied | 31 |
| The sealed fleet shares the epoch's rovers | 16 |
| A book is packed one column at a time | 22 |
| A standing takes 12 bytes, not 32, and their list does not double | 23 |
| A column has only the bytes that its numbers need | About 22 a book |

The play still failed after the first three. Columns that are apart also need no long free block. The saved bytes are the same.
Four simulated runs of 800 took 6.0 to 6.9 s of CPU before, and 5.5 to 7.3 after, in five plays each on a busy machine. With one seed their taps were identical.

On the denser fence it ran out again, at a change of epoch: shuffling the aliases kept 36 bytes for each rover, beside two carriers. It now keeps 6, and drops the old carrier first. The peak is 186 KiB.

A daemon keeps 768 results and a million keys, which neither RAM nor flash could hold here. The firmware keeps 33, and 64 or a day's.

## Time

The guess was that sealing frames would be the gap. It is 42,000 instructions. A contest's plan was 850,000 in a fleet of 24, or 13 ms, and is due one turnaround after an echo.
With a turnaround of 12 slots, which is 5 ms, that rover was counted in 2 runs of 25.

An echo decides only whether the rover contends, and not its draws. So `Node::prepare` makes the next block's draws during this one, and the plan takes under 0.5 ms.
The rover was then counted in every run in which it kept its power. Playing a late plan from its middle was rejected: whether a slot is played would depend on its draws.

What is left:

- The first contest follows the invitation that brings the salt, so it cannot be drawn ahead.
- Sealing the book for a fence that lacks it takes 1.1 s, inside the contests.
- A rover that no listener invited tries every square's key on a delivery, for up to 94 ms a frame.
- The profile `nrf52840` assumes a turnaround of 2 slots, in which this firmware could not open one echo. None between 2 and 12 was tried. The chip's AES unit is not used.

## Flash

`ekv` has transactions, which a `Store` needs, and `sequential-storage` has none. It erases at least a page for each: 19 a run in the play of 800.
In 90 days with a full log the worst page had 4,468 erasures. The worst save had 40, or 3.4 s, which is why `save_ms` is 4,000.
The processor halts meanwhile, so the firmware saves only in silences. Keys are in a ring of their own, since the store leaves old values behind.
See also [the torn header](bugs/a-torn-header-closed-the-flash-store.md).

## Rovers alone

The example `footprint`, last in 135a256c, measured a rover of 800 with no fence on x86-64. Its peak heap was 3,908 KiB on `apertures`, and 393 KiB on `one-speaker`. Neither fits.
