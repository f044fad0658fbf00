# A queue that was never sent ended `unknown`

**Found by** an independent test of the gateway's fixes against Mosquitto, and by a second reader of a test that those fixes had weakened.

**How it showed.** A gateway queued three inputs while its rover was dead, and was restarted. The rover came back without its log. All three were `unknown` for good, and none counted. After a death in mid-sending, the same became of a queue of 300.

**Cause.** [A restored store once counted an input twice](a-gateway-trusted-its-restored-state.md), so every request that came from the store was taken to have been sent. Nothing in the folder can tell a restart from a restore. The gateway also saved the station's answers 64 at a time, so a death lost that many receipts.

**It is open.** One fix was built and undone. Each new input got an empty file in `/dev/shm`, which no backup holds, and every gateway removed that mark before it sent the input. A probe at the broker showed whether another machine's gateway had come between. After a death in mid-sending, 299 of 300 then counted. But a mark spoke only for gateways, and [an input that the crew had meanwhile given to `submit` counted twice](a-marked-input-counted-twice.md).

| Other witness | Why not |
|---|---|
| The store's birth time or inode | It misses a copy over the file, an image, and an original that is moved back after its copy has run |
| A count of sendings at the broker | Either no input is sent while the broker is away, or the count misses those sendings. One restore may also put back both |
| A synced write after each sending | It was tried, and a burst of 10,000 took 66 s in place of 33, on a busy machine |

**No fix is possible.** Take two histories. In both, the gateway is off with +5 queued under key A, a run counts +5 from a bare HTTP request, and the rover loses its log. In one that request had key A, and in the other key B. Only the log held the key, so the gateway's disk, the broker and the mesh are the same in both. A must count in the second, and not in the first.

Nor does a tally that has not moved show that nothing was sent, since a correction may have followed. So `test_a_death_in_mid_sending_counts_no_input_twice` cannot ask for 299 of 300, as it did at 5199709a. That release took an input with no saved sending for unsent, which is false in the first history.

**Tests.** `test_known_issue_an_unsent_queue_counts_after_a_lost_disk` is expected to fail. `test_a_queued_input_that_another_has_sent_counts_once_after_a_lost_log` plays the first history, with `submit`.

## A queue from after the loss

**Found by** the fault test of a season, in seed 367491683. An old image of a rover was started. Only then came 20 additions, and the gateway was restarted before the rover had recovered. 18 ended `unknown`.

**Cause.** The gateway kept only the run that the image was sure of, which the lost log had passed. It dropped [the clock's run](an-unproven-clock-left-inputs-unknown.md).

**Fix.** An addition with a new key is saved with both runs. Every sending carries the clock's, or a later one, with `first_date`.

**Test.** `test_a_queue_that_an_old_image_took_outlasts_a_restart`, which failed without the fix.

**The first version counted a key twice,** in a season with three times the faults of gateways. No release had it. A backup had a key and not yet its request. A later state counted that, the backup came back, and the repeat got the clock's run of that day. `only_a_new_key_is_dated_by_the_clock` failed on that version.

**Cost.** None.
