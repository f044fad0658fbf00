# The firmware never went back from a wrong time

**Found by** a reading of the known issues, which listed it with no test. If the first `time` after a start was ahead, the rover was silent until that time had come. An input that it took meanwhile waited as long. One bad line could cost the rover for years.

**Cause.** The firmware proved its clock before it erased keys, so it could have gone back. But only the daemon called `Node::go_back`.

**Fix.** The firmware goes back by the daemon's rule: the reading is over two runs behind, and not before the last run that is proven. The next write also erases the wrong time's aborts.

Asking for three lines at a start would have been less code. It was not built, since a receiver with a wrong date repeats it, and today's clients send one line.

**Tests.** `firmware/tests/clock.rs`, and `wrong_first_time` in `firmware/run --mishaps`.

**Cost.** 2 KiB of flash.
