# A queue that was never sent ended `unknown`

**Found by** an independent test of the gateway's fixes against Mosquitto, and by a second reader of a test that those fixes had weakened.

**How it showed.** A gateway queued three inputs while its rover was dead, and was restarted. The rover came back without its log. All three were `unknown` for good, and none counted. After a death in mid-sending, the same became of a queue of 300.

**Cause.** [A restored store once counted an input twice](bug-a-gateway-trusted-its-restored-state.md), so every request that came from the store was taken to have been sent. Nothing in the folder can tell a restart from a restore. The gateway also saved the station's answers 64 at a time, so a death lost that many receipts.

**It is open.** One fix was built and undone. Each new input got an empty file in `/dev/shm`, which no backup holds, and every gateway removed that mark before it sent the input. A probe at the broker showed whether another machine's gateway had come between. After a death in mid-sending, 299 of 300 then counted. But a mark spoke only for gateways, and [an input that the crew had meanwhile given to `submit` counted twice](bug-a-marked-input-counted-twice.md).

| Other witness | Why not |
|---|---|
| The store's birth time or inode | It misses a copy over the file, an image, and an original that is moved back after its copy has run |
| A count of sendings at the broker | Either no input is sent while the broker is away, or the count misses those sendings. One restore may also put back both |
| A synced write after each sending | It was tried, and a burst of 10,000 took 66 s in place of 33, on a busy machine |

**Why it is hard.** Take two histories. In one, the gateway is off with a queue, and its rover is counted in some runs and loses its log. In the other, a copy of the state or another client sends the same keys before those runs. The gateway's disk and the broker can be the same in both, and the fleet's row holds no keys.

**Tests.** `test_known_issue_an_unsent_queue_counts_after_a_lost_log` is expected to fail. `test_a_death_in_mid_sending_counts_no_input_twice` asks what it asked in 0.11.0.
