# `fleet stolen` returned too soon at some stations

**Found by** the developers, as what two earlier fixes left.

| How it showed | Cause | Fix |
|---|---|---|
| With `--wait` at a relay it returned while that relay alone had an epoch with a longer period, which it had [made again](a-theft-beside-a-waiting-epoch.md#the-wait) | The mark `unspread` also holds an epoch back, so a longer period had none. Only a rover has a roll to go by | Such an epoch gets the mark `unechoed`, which holds nothing back and goes in the same way. The command no longer reads the roll |
| After [an erased epoch by hand](an-erased-round-by-hand-barred-a-theft-unseen.md) it only warned, at a station that had played no run of its epoch | It took any station that could not time its next run for one on the virtual clock, which may be held | A status says `virtual_clock` if it is so |

**Tests.** `so_it_does_at_a_relay_for_a_longer_period`, in `tests/epochs/repeats.rs`, and `a_theft_after_an_erased_epoch_by_hand_waits_…`, in `stolen.rs`. Both fail on 0.13.0.
The first replaces a known issue's test that held the clock during the command, and so could never have passed.

**Cost.** The command may return some runs later.
