# A station did not start on a read-only folder, and never made a removed socket again

**Found** by independent tests of the code and of the commands, by models, on 0.3.0. In `no-start-on-read-only-disk` the station exited
with "cannot listen on api.sock", even with `--api`. With `api.sock` removed, `status` said that no station ran, and `station` that one did.

**Cause.** The socket was made once, at the start, and a failure was fatal.

**Fix.** Once a second the station makes any socket that is missing, and has an alarm while it cannot. A read-only or full disk no longer
stops the start. A panic in the task of one request, which tokio kept to itself, is now an alarm too.

**Test.** The end of the test of `share_api` in `crates/station/tests/station/api.rs`. It expected an alarm for a removed socket, and now
expects the socket. The read-only start needs a mount of its own, so only the case plays it. No test makes a request panic.

**Cost.** One `stat` a second for each socket.
