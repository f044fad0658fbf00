# Hardware that was shut out kept its replacement off the channel

**Found by** the project's own [tests of a changing fleet](../a-fleet-that-changes-in-the-stand-in.md).

**How it showed.** In the stand-in, after `fleet replace`, the spare was refused as a clone for as long as the old process ran.

**Cause.** The channel has one seat for each id, and the first process kept it. Real air has no seats.

**Fix.** At the deadline of its last run, hardware that knows itself to be shut out tells the channel so. Any other process may then take the seat, and the virtual clock waits for one that has been asking.

**Test.** `a_replacement_gets_the_seat_of_hardware_that_still_runs`, in `tests/changes.rs`, fails without the fix. It also shows that the spare does not take the seat early.

**Cost.** One more message in the channel's protocol.

**Left open.** Hardware that missed the announcement does not know, and keeps the seat until it is stopped. Giving the seat to the newest hardware was rejected on paper:
a spare whose epoch was taken back does not know that either, and would unseat the rightful rover. The whole cure is a channel with two radios for one id.
