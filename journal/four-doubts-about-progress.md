# Four doubts about progress that were no bugs

A model played each for 0.5.0, in the simulator.

| Doubt | What was played | Found |
|---|---|---|
| On a straight `floor` with 5% failing in mid-run, only 97.2% of rovers committed | The example `phases`, with `--seed 1000 --fleets 4 --runs 12 --floor-fence --ground straight --mid-run --root`. It now also says who was owed each run | Of those owed, 100% commit. They were 90.6% of the rovers that were up. The others stood beyond a break, which `floor` has in 7% of draws, or lost every cell |
| A motion of twice its room may not cross a thinned fence | Motions close to that length, for 400 rovers on 8 km and 800 on 30 km, with all relays down that could be spared beside the centre | Every served rover committed, on both layouts. `a_motion_of_nearly_twice_its_room_crosses_a_thinned_fence` keeps the smaller case |
| Many long orders at once can cost a run with no fence | Ladders of 200, 400 and 800, on which every rover sent 256 to 1,024 bytes, for 12 runs in all | Everyone was a member of each, and each carried orders. `everyone_is_counted_and_orders_go_when_every_rover_of_a_ladder_sends_a_long_one` keeps the smallest |
| A run with hardly more than a quorum can abort | 51 rovers of 96 on `802.15.4`, spread out and in camps of 8 and 40, for 360 runs | All 51 committed each. The causes were [seats that were not polled](bugs/seats-that-are-not-polled.md), [a camp's two seats](bugs/a-camp-lost-both-its-seats.md), and with no fence [a deaf rover](bugs/a-deaf-rover-took-its-neighbours-frames.md) |
