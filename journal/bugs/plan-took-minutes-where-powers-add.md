# `plan` took minutes where powers add

**Problem.** For 200 rovers with no ground, `plan --channel sinr --runs 4` took 289 s on four busy cores, and 1,104 s of CPU. It now takes 1.6 s, and 4.4 of CPU.

| Cause | Cure | Gain |
|---|---|---|
| The rough audit that compares schedules played 2,400 runs, with every power added at every post | It is left out, since no schedule hides on that channel | Nearly all |
| Each slot added all senders at all receivers, though only the dozen who hear its one speaker can decode anything | A slot with one speaker is added up for those alone, in the same order | With the next row, a simulated run fell from 1.65 s of CPU to 0.84, and its tap is the same |
| A `powf` for each sender in each slot, always of 1 | The full range needs none | It was 13% of a profile |
| The first run counted every rover's duty, which only a fence's report reads | It is counted only behind a fence | It was 23% of a plan of one run |

Wrong guess: that the audit was all of it. Without it, 800 rovers still had three minutes to go after 90 s, and 56% of that was the sum. Their ten runs now take 56 s, and 181 of CPU.

**Still slow.** With collisions the rough audit stays. A plan of one run for 800 rovers with no fence takes 103 s of CPU, most of it there.

**Test.** `where_powers_add_no_schedule_is_audited`. Release 0.9.0 audits its scenario on both channels.
