# One player, two stages

`cluster` and `simulate` must give the same outcomes and the same tap from one seed. Two drivers would
each round fault times and order the gap between runs in their own way, and every difference would look
like a bug in the protocol. So one player follows a list of cues, and a stage only does what it is told:
kill this, ask that, let the clock go this far. Without faults the two then wrote the same
`history.jsonl`, `events.jsonl` and tap at the first try, at 30 stations and at 800 (122,338 tap rows).

## Where a fault lands

| Option | Why, or why not |
|---|---|
| Hold the clock at the fault's block (chosen for scenarios) | Both stages strike at the same reading of the clock. But a station that is killed at a hold is idle, with nothing half written |
| Signal when the clock is seen to pass (chosen for `--chaos`, `fault` and the real clock) | It lands in the middle of anything: 288 frames lost their speaker in 20 runs of 100 stations with 5% struck. It does not replay |

Both are one kind of cue with a flag, so the stress options cost no second fault engine.

A whole-numbered time cannot mean "slot 0 has been announced": the simulator announces and plays a block
in one step. It means the moment before, after the inputs. That also gives scenarios the most useful
fault for free: a disk lost just after it acknowledged.

A rollback needs an older store. Copying every store in every run, in case someone asks, would be 800
copies a run. The script knows its rollbacks ahead and copies only those; an injected one copies now
and strikes a run later. The station is stopped for the copy, since under load it may be writing.

## Who is owed a commit

My first rule removed every station that failed at any time in the run, and asked who was still joined
to a quorum. On the 800-rover ladder a run aborted everywhere and the check passed. I recomputed
connectivity moment by moment, found the mesh whole throughout, and thought that the rule had hidden a
protocol bug. That was wrong: I had used distances, and the scenario lists its links. By its links it was
split 396 to 382 for 46% of that run, against a quorum of 421.

The rule was too lax all the same: two bridges that fail at different times never split a mesh, and it
called that split. It now takes each moment at which things get worse, and intersects. On the ladder
both rules owe the same 2,003 commits; a test with two rings tells them apart.

The comparison of the stages also found that a planned fleet of 40 committed only 67% of the time with
no faults, because the run's length ignored the planned schedule. The test stayed as it was, and
passed once the length was fixed.

## Taking the children along

| Option | Why, or why not |
|---|---|
| Children watch a pipe | A stopped child reads nothing |
| A janitor process kills the process group | No unsafe code, but it can be killed too |
| The parent-death signal, set between fork and exec (chosen) | The kernel kills stopped children as well. It costs the crate's one `unsafe` block, and ties children to the spawning thread, so only the player's thread spawns |

Only the last was built. Memory is read from `/proc`, since the peak that `wait4` reports for a forked
child can be its parent's.

## Clients

A pool of blocking clients would spend its time waiting on stopped stations: with 15% stopped and a
1 s timeout, eight threads would manage about 50 inputs a second. One thread polls all open requests and
needs no timeout, since a request to a stopped station is answered when it wakes or fails when it dies.
With 30% of 1,000 stations struck it had 52,594 inputs acknowledged in a minute, of 1,000 offered a second.

The same loop times outcomes on the real clock. The deadline is taken as the earliest that any of the
last readings of the clock implies, so a channel that is late counts against the figure.

## The live page

It first coloured a station that had counted a quorum of votes. That looked right at 60 stations. At 800
only 29 ever did, since the rest learn the decision without counting. A station's status does not say
whether it holds a decision, so the page shows who has voted, and who committed once the run is over.

## What it showed

`cluster --seed 1` on four meshes that were not made by this project's generators: four runs each, with
5% of the rovers killed or stopped in the last three. `check` passed each.

| Mesh | Runs committed | Commits of those owed | Members of those owed | Largest station |
|---|---|---|---|---|
| Canyon of 800 | 4 | 3,080 of 3,080 | 3,033 of 3,033 | 12.4 MiB |
| Basin of 800 | 4 | 3,080 of 3,080 | 3,037 of 3,037 | 12.4 MiB |
| Ladder of 800 | 3 | 2,003 of 2,003 | 1,957 of 1,957 | 12.3 MiB |
| Canyon of 1,000 | 4 | 3,850 of 3,850 | 3,801 of 3,801 | 12.5 MiB |

The canyon of 1,000 also played two runs on the real clock with `--load 100`, on a 32-core AMD EPYC host
that other work kept at a load of 20 to 110. The deadlines were 599.9 s apart as the launcher saw them.
Waiting clients had their outcomes within 61 ms at the 99th percentile in the first run, which misses
the aim of 50 ms, and within 20 ms in the second, in which 5% failed. The channel counted 49 late
frames in all. It counts those of stopped stations too, so I cannot say that no sound station missed
one; a run without faults or load had none in 338,958.
