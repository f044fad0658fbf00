# Votes through a power cut

## The question

A relay votes for a proposal only once it has synced it, and a quorum of those votes is all that a commit rests on. A kill keeps the kernel's cache, so no test on one machine can tell a synced write from one that is not.

**If every relay loses power at once, with its unsynced writes, and the rovers that saw the last commit are then off, does the next commit still build on that one?**

One machine answers it, if its disk drops unsynced writes. The relays' folders go on that disk. The rovers work in two shifts that change at each cut, so none can bring the last commit back.
The control gives the relays an `fsync` that does nothing, and must fail.

## The answer is yes

`benches/power-cut` played 30 rovers and 19 relays on the virtual clock, on one virtual machine of 4 cores, in the dev profile. Cuts came at random, 2 to 5 s apart, and so at any point of a run. Each killed every process,
and dropped the relays' unsynced writes. A run took 0.35 s.

| | Cuts | Runs | Committed | Commits and members of those owed | `check` and `verify` |
|---|---|---|---|---|---|
| As it is | 28 | 400 | 373 | 8,235 of 8,235 | Both pass |
| The relays' `fsync` does nothing | 7 | 120 | 114 | 2,835 of 2,835 | **Both fail:** four commits follow an earlier run than the last, such as `run 21: follows 12, and so undoes run 19` |

So a cut cost about one run, and the control shows that nothing but the sync keeps a commit across a change of shift. Its relays came back with an old snapshot that looked whole, and no rover that was on knew better.

## What it does not show

- A missing sync would show at any cut. A vote that left just before its sync ended would show only at a cut in that millisecond, which 28 would probably miss. The simulator's slow disks cover that order.
- That disk tears no block of 4 KiB, and any sync on it saves every rename. A card may do worse.
