# The limit at full size

## What only more machines can answer

The manual allows 20,000 stations, and no more than 11,200 had played as processes. Do 20,000 commit exact sums and count those that are owed a run, under load and with 5% struck in each run? Which gives first?

They need 40,000 threads, where the kernel has 32,768 ids, and about 125 GiB. So one machine cannot tell. With 32 GiB each, five machines would only just hold them, so we ask six, each with a shard of the channel.

**They do.** 17,950 rovers and 1,925 relays on 269 km played nine runs at 02d0a3a1, on six machines of 8 cores, 1 ms apart through tunnels. Each ran `faults air` and `faults host --load 0.005`. The faults were the single stations' of
`faults draw --share 0.05`, which end with the fourth run: 1,919 kills, 1,330 pauses and 403 lost or old disks. No machine was struck, and no rover drove.

| | |
|---|---|
| Promises 1 to 3, by `check` and `verify` | Held, over 29,163 inputs and 480,171 outcomes. 24,647 of those came after their deadlines, which was not traced |
| Commits and members of those owed | All, and 99.98% |
| Starting | 60 to 99 s. Each relay gives out the whole fence's slots |
| A run | 44 to 71 s, and once 118 to 130. In that one a shard's clock stood four times for 18 to 34 s, which was not traced |
| The cores | 45% in programs, 17% in the kernel, 35% idle and 2% waiting for the disk, over runs 1 to 8 |
| A machine's peak | 24 GiB and 12,728 threads |

So memory gives first: 7 MiB a station. The machines' speed varies, so the times are rough.

## One machine

Unless a row says otherwise, these are single plays on 32 idle cores with 128 GiB.

| Pushed | What gave | Now |
|---|---|---|
| 19,875 stations as processes | Process ids | [Refused at once](bugs/plays-that-could-not-fit-were-begun.md) |
| The same, simulated on a busy machine | Nothing: all that were owed were counted, in 16 GiB | |
| 10,000 rovers as processes | Nothing: 21 and 26 s a run. 0.15.0 took 32 and 31, but its host withheld cores | |
| With reports of 128 bytes | [The channel's memory](bugs/the-channel-queued-a-whole-block-for-every-listener.md): the kernel killed it | 109 s a run in 103 GiB, of which the channel has 3.3. With the window as one exchange, 126 s on a host that withheld cores, and 104 GiB |
| Simulated reports of 5,000 and 10,000, with 5% down and a tenth of frames lost | Nothing: 99.6 and 99.8% were read, in windows of 23 and 44 s. They took 12 and 45 GiB. That was before the exchange | |
| 3,800 bytes at 800 rovers, and 1,000 at 2,500, likewise | Nothing: 99.2 and 99.9% | |
| The real clock | The channel's one thread, between 2,000 and 4,000 rovers | The same |

Base camp read all 10,000 reports in both plays, and had 99 of 100 records after that one run. A record of one symbol probably needs a second about once in a hundred. We did not play the second run at that size.
At 2,500 rovers with 512 bytes the channel took 661 MiB before its fix and 639 after. So the queues only grow where the stations are far slower than the channel.

## The floors

| Figure | Its floor | Between them |
|---|---|---|
| A run of 10,000: 21 s, and 420 s of CPU | 1.1 s: the simulator's 35 s on 32 cores | The simulator opens the proposal once, and here each rover does. That is 10^8 rows at about 4 µs, and 20 of the 32 cores work. FF1 is 0.6 µs of it, and its eleven blocks of AES 0.07. The rest is spread over copying rows between tables |
| With reports: 109 s, and 2,050 s of CPU | About 11 s: the simulator's 350 s, with eight readers, on 32 cores | Each process opens every frame and every report for itself, which is the field's own work |
| Its 103 GiB | 29 GiB: one copy of the reports at each station | The processes' own 49 GiB, and a second copy |
| The real clock's lag before a contest: 5 to 6 ms on `lr2021` | Under its turnaround of 0.5 ms, nothing would be late | 800 plans come through one thread, in about 4 ms, and resolving them takes 1 more |
| Before the invitations: 21 to 23 ms, and 96 to 112 on `reference` | The same | Each block that makes a pledge has 195 relays plan all of the cells again, some 10,000 plans. On `reference` those blocks follow too closely for the channel to catch up |

The event loop took 0.7 s of CPU for a run of 800, which has 1.2 s of air on `reference`, and it comes in bursts. No function has over a tenth. Plans in one allocation would save about an eighth, on paper, and were not built.
To keep the pace a rover's plan would have to stand through several contests, and a relay would have to pledge only what has changed. Both change the radio's interface, for a lag that costs 800 rovers no run.

## Each change

| Change | Its own gain | Kept |
|---|---|---|
| FF1's rounds share one expanded key, which the library copied and erased in each | A row of 9 bytes takes 641 ns for 837 | Yes |
| FF1's halves as words: "Give FF1 a shared cipher, and halves in words" | 597 ns for 641, but 1,334 for 828 at 20 bytes | No |
| A link's loss is drawn only for those who would hear | The search that it removes was 1 to 2% of a lossy run | Yes |
| A relay plans its cells half by half | Not timed alone. All of a relay's planning was 6% of a simulated run | Yes |
| mimalloc, preloaded | 16% of a simulated run, on a busy machine | No, [as before](two-threads-and-fewer-wakes.md#a-simulated-run) |

## Beside 0.15.0

Release builds took turns on the seeds 86301 to 86305. This was before the window's exchange and the placer's four searches.

| Seconds | c12804f3 | Now | Ratio of the medians |
|---|---|---|---|
| `demo` | 5.97, 6.39, 5.92, 6.12, 6.21 | 6.73, 6.42, 6.23, 7.11, 6.30 | 1.05 |
| Its CPU | 41.0, 42.4, 40.9, 42.4, 42.0 | 46.3, 44.5, 44.4, 48.6, 43.6 | 1.06 |
| `simulate`, eight runs | 6.33, 7.65, 6.70, 6.95, 7.52 | 7.29, 7.59, 6.82, 7.93, 7.87 | 1.09 |

A run has 27% more air. With the exchange, on three other seeds, `demo` took 6.4 to 6.9 s, and that of the first census 32 to 36.

`check` failed progress in three of those ten plays of the new build, and in one of 0.15.0's. The run that we looked at had counted half of the fleet. A relay that was paused with the proposal unread had passed for one that had it, which has since been changed.
