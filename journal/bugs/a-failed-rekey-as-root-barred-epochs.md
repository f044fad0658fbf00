# A `rekey` by root that failed barred every later epoch

Found by an independent test of epochs, by a model: failed-rekey-as-root-bars-epochs. The station's own user could not erase `identity/incoming`, with which every install began.

**Cause.** Root made that folder, gave it away only once it was whole, and left it on any error.

**Fix.** Each install has a folder of its own name, which is given to the station's user before anything is written, and erased on an error. What cannot be erased stands in nobody's way.

**Test.** `what_a_failed_rekey_has_left_bars_no_later_one`. It costs nothing.
