# The firmware ran out of heap at a new epoch

Found by playing `firmware/run` with its default of 800 rovers, to check the manual. CI plays it with 24, which pass.

As the board took a new epoch it panicked: "memory allocation of 11264 bytes failed", with 184 of 211 KiB in use.
`Papers::fleet` builds the new epoch's fleet beside the one in force. In it `Class::timetable` compares several timings, and `Phases::from` asked for the 11 KiB.

Stations now expand [a stated timetable](../a-stated-timetable.md#the-firmwares-heap), and 800 rovers fit. 2,000 do not.
