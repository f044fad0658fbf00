# The floor of a border

## The problem

Eight machines played 3,000 rovers and 512 relays only 2.3 times as fast as one, and 10,000 fell 20 s behind the real clock. We had
[guessed](a-channel-in-shards.md#shards) at the borders. This time we logged when each block was offered, opened and finished, and when each frame was asked for and came.

| Milliseconds of a run, at `ffbce8d` | One machine | Eight |
|---|---|---|
| Entries: 48 blocks | 2,190 | 640 |
| Spread: 44 blocks, 88 periods | 2,740 | 1,130 |
| The other turns: 133 periods | 1,080 | 760 |
| Silences, and the rest | 1,350 | 260 |

Each block was a barrier at which every rover was asked for a plan. That cost was shared out well, so we expected that removing it
[where a rover only listens](playing-a-fence-on-processes.md#not-built) would make the ratio worse. It did not, since on eight machines each barrier also waited for the slowest. The turns hardly gained from more machines at all.

## The floor

A relay's frame is built from all that it heard before. So a period cannot end before news has gone over each border and back, and every shard moves at the pace of the worst border.

| Part of a period | Time |
|---|---|
| One round trip through the machines' tunnels | Median 1.8 to 2.6 ms, by the pair |
| Seven frames in a row, each a wake of the station and one of the channel | 0.2 ms each |
| Floor | About 3.7 ms |
| Measured | 4.3 to 5.5 ms, since each period takes the slowest of seven borders |

With about 200 periods, and two crossings in each of 33 blocks of entries, the floor of this run is about 1 s on that network, however many machines there are. One machine needs 12 µs for a frame,
so the gain is set by the relays that speak in a period and the rovers that contend. A long fence gains more than a crowded one.

## Where the border goes

We followed the longest chain of frames through a few periods, for 119 places of a border on one fence. It crossed either twice a period or four times, and one relay more or
less turned one into the other. 44 of the places cost four, so nearly any seven borders have such a one. Assigning the nine nearest relays freely never beat two, so a straight
cut is enough. `Territory` now tries each cut within a twelfth of a share, and takes the nearest with the fewest crossings. The frames' log shows one round trip a period.

That alone did not move the gathering measurably: 5.5 ms a period before, and 4.9 to 6.7 after, on a network whose round trip drifts by as much. Together with the change to the rovers' plans,
and shorter phases, the run went from 2.8 to 1.8 s.

## What did not help

| Tried | Seconds a run, against 1.8 to 2.1 |
|---|---|
| Ordinary scheduling in place of `SCHED_BATCH` | 1.9 to 2.1 |
| A spinning process of idle priority on every core, so that no core halts | 2.6 to 2.9 |

We expected the second to remove half of each wake. The machines' cores are threads of a shared host, which probably took the time back from the tunnels.

We did not build waiting for neighbours' offers alone. A rover that drives can reach any shard, and the offers are also what keeps the clocks together.

## Faults

Shards had only been killed. Reading the code for a partition and a stopped process showed three faults before any was played:

- **A stopped shard held the virtual clock for ever,** since its kernel kept the connection alive. On the real clock every block waited for it, and its frames had no timeout.
  Each shard now sends a beat every 50 ms, and one that is silent is dropped and dialled again. The beat carries the real clock too.
- **A shard that restarted between runs offered the next run at once,** and the others' clocks would have followed it. It now sends no reading until it has joined a block.
- **A dead shard took its relays' covers with it** in mid-pledge, so a rover across the border spoke uncovered. A roll call's offer now carries the plans that it binds.
  Muting the rovers instead would have needed every shard to agree on who was gone.

Then 400 rovers and 259 relays ran on eight machines, while clients sent inputs with keys and read outcomes. They met a partition of two shards from six, a one-way
partition of four from four, a stopped machine, a power cut of one machine and of all, and a shard that came back with an empty folder. The virtual clock also met a cut between two
neighbours alone. A script worked out every committed sum from the acknowledgements, and compared all answers about each run. With one acknowledgement taken out, it failed.

| Clock | Inputs | Runs (committed) | Outcomes read | Wrong sums, disagreements, changed outcomes, runs undone | At the end |
|---|---|---|---|---|---|
| Virtual | 192,199 | 440 (391) | 175,955 | None | Every rover and input counted |
| Real, `802.15.4` | 221,265 | 26 (24) | 10,333 | None | The same |

On the virtual clock the smaller side of a partition runs faster, so the larger one skips when they meet. In the one or two runs after that, most rovers are excluded.

## Ten thousand on the real clock

With [rovers that overhear](keeping-the-real-clock.md), the first play on eight machines committed. The log of frames then showed the gathering, the count and the decision within 5 ms of the clock, and two bursts.

| Burst | Cause | Change |
|---|---|---|
| The entries ended 0.7 s behind | 1,250 rovers on a machine were asked for a plan in each block, and each shard walked all 11,269 seats several times a block | A seated rover's plan stands for two blocks, and a shard looks at its own seats |
| The spread fell up to 1.9 s behind, for some seconds | Every station decodes and saves a motion of 10,000 rows at about one moment. Much of that was the first touch of fresh memory | None. It is about halved on 16 machines |

Sixteen machines did not remove the lateness, and it did not follow the time that the hosts withheld from each. A relay decodes the motion before it passes on the last piece, so the delays may add up along the fence. We did not try deferring that.

One play on eight machines aborted its second run, and left two shards out of its third. The benchmark had asked every rover for its outcome between runs, with that shard's clock held, and the slowest shard was let go after the others
had begun. It now asks after the last run, and [the next play](figures-of-the-earlier-fence.md#several-machines-in-030) committed all three. In the earlier play 19 to 36% of the first run's frames were late, with one host withholding a quarter of its machine's time.

An earlier comparison on the virtual clock gave 2.8 to 3.8 s for eight machines against 6.7 to 7.4 for one. Sixteen other machines were playing the 10,000 meanwhile, so we stopped it and began again without them.
