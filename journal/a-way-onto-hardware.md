# A way onto hardware

## The problem

The docs said that a station needs only the `Radio` trait. But the daemon built the channel's driver itself, that driver held the checks
of the clock, a plan could not be asked for without a fix in metres, and a driver that said nothing got a clock that waits for the disk.

## The second driver

Writing one found all four. It is a modem on a serial line, in a crate of its own.

| Choice | Why |
|---|---|
| The modem asks, and the station answers | The modem has the GPS pulse. A station that pushed plans would need a clock of its own |
| Its own messages, and not the channel's | The channel matches answers to questions by their order, so one damaged byte would end the attachment |
| The station converts degrees | The origin is provisioned with the ground. A driver that converted would need a copy that could differ |

The test's air waits for each frame. A real modem must ask some slots ahead, which slows the gossip by an amount that we have not measured.

## No `std`

The core needed little: paths, four calls of `libm`, a `BTreeSet`, and one use of `serde_json`'s writer. Only catching an algorithm's panic
needs `std`, and that is the one feature.

`#![no_std]` alone proves nothing on a desktop, since any dependency can bring `std` back, and with it `f64::sqrt`. No bare-metal target
was at hand. So CI builds a library that has the core and a panic handler of its own, which the compiler refuses if `std` is anywhere
below. The control is the same build with the feature on. That says nothing of 32-bit targets.

## What the core needs

The figures, since replaced by [the firmware's](../docs/firmware.md#what-it-needs), came from replaying what 20 stations heard, each alone under a counting allocator.
We expected the node to dominate. On apertures the planner does: the heap is five times that of `one-speaker`, and laying a run's
apertures is the longest call. That rules out the smaller microcontrollers until the planner keeps less.
