# A queue that was never sent ended `unknown`

**Found by** an independent test of the gateway's fixes against Mosquitto, and by a second reader of a test that those fixes had weakened.

**How it showed.** A gateway queued three inputs while its rover was dead, and was restarted. The rover came back without its log. All three were `unknown` for good, and none counted. After a death in mid-sending, the same became of a queue of 300.

**Cause.** [A restored store once counted an input twice](bug-a-gateway-trusted-its-restored-state.md), so every request that came from the store was taken to have been sent. Nothing in the folder can tell a restart from a restore. The gateway also saved the station's answers 64 at a time, so a death lost that many receipts.

**Fix.** The proof lies outside the folder. Each new input gets an empty file in `/dev/shm`, which no backup holds and no image of a disk brings back. Every gateway of that user removes the file before it sends the input, whichever store it has. So a loaded input that still has its mark was never sent from this machine. A copy of the folder could have been sent from another machine. The probe that each gateway retains at the broker therefore names its folder of marks, and a gateway that starts trusts its marks only if the last probe names the same. Each answer waits beside the marks until the store has it.

| Other witness | Why not |
|---|---|
| The store's birth time or inode | It misses a copy over the file, an image, and an original that is moved back after its copy has run |
| A count of sendings at the broker | Either no input is sent while the broker is away, or the count misses those sendings. One restore may also put back both |
| A synced write after each sending | It was tried, and a burst of 10,000 took 66 s in place of 33, on a busy machine |

**What stays `unknown`.** A reboot clears the marks. Take two histories. In one, the machine is off with a queue, and then starts with its rover's log lost. In the other, an image of it is made at that moment, the queue is sent and counted with the broker out of reach, the image is put back, and the log is lost. The disk, the memory and the broker are the same in both, and the fleet's row holds no keys.

**Tests.** `test_a_death_in_mid_sending_leaves_one_input_at_most_in_doubt` again asks that 299 of 300 count. `test_a_queue_counts_after_a_lost_log_unless_it_may_have_been_sent` has a copy and another machine as its controls.

**Cost.** Two small files in memory for each input. After a start, queued inputs wait for the broker's greeting, for 20 s at most.
