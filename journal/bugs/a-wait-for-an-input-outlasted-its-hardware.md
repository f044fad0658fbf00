# A wait for an input never ended at hardware that was shut out

**Found by** an independent test of the fixes to orders.

**Cause.** The fate stays `waiting`, since no run can count that hardware again. A wait for an order was already refused there, and one for an input was not.

**Fix.** `GET /v1/fate` with a `wait` gets `shut-out` once the hardware's last run is saved, unless there is news. `submit --wait` then exits 1 with the key and receipt to go on with at the replacement, and Python raises `Unconfirmed`.

**Cost.** A wait no longer lasts until a take-back, or until a spare starts at the same path, if the old hardware runs on into its successor's epoch.

**Test.** `test_a_wait_for_an_input_ends_at_hardware_that_is_shut_out`, which hangs on 0.12.0.
