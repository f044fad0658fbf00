# Learning a missed result

## The problem

A station that was down or cut off has an abort, or nothing, for a run that the rest committed. Its
client still wants the result. The schedule may not react and a run may not grow, so the only place
for old results is inside frames that are sent anyway.

## Options

| Option | Verdict |
|---|---|
| Every frame carries a slice of the last results | Not built. It taxes every run, and nearly always for nobody. |
| Send the old table, and let the station evaluate it | Not built. A table is kilobytes and a decision about 100 bytes; stations keep no old tables. |
| Ask and answer, in a fixed share of all frames | Not built. A run that everybody aborted would be asked for, at that cost, for the whole window. |
| Ask and answer in frames that the run has finished with | Built. |

A run is sized for the slowest mesh of its class, so an ordinary mesh ends with many laps in which
every frame repeats "decided". A frame about the past keeps that header, so it still does that job,
and uses the rest for a 32-bit mask of the runs that the sender lacks and one piece of a decision. An
ask that nobody can answer therefore displaces nothing, and ends when its run leaves the window. No
back-off or "nobody has it" message is needed, which is as well: no station can know that.

No relaying is needed either. Whoever lacks a decision asks and whoever holds one answers, so it walks
through a cut-off minority hop by hop. A frame must be a pure function of the station's state, so an
answer cannot go through the pieces in order. It draws one, from those that the asker last said it
was missing.

## Numbers

`cargo run --release -p quiet-mesh-sim --example learning -- --missed N`: canyon of 800, seed 1, the
300 stations at one end cut off for N runs. A run had 2,440 laps, and was decided everywhere by about
lap 1,800. Runs after the heal until all 300 had learned all N:

| Excluded stations sent as | Pieces | N = 1 | N = 4 | N = 16 |
|---|---|---|---|---|
| Steps from id to id | 5 | 3 | 5 | 7 |
| The shorter of steps and a bitmap | 2 | 1 | 2 | 2 |

One station that missed 16 runs learned them all in the first run, even with steps. The lap by which
all stations had decided was the same with and without learning in each of the runs compared (1,776,
1,784, 1,816, 1,832 and 1,792).

## Wrong guess

I sized the encoding for the usual decision, with 5% excluded, where steps are shorter. But the
decisions that have to cross many hops are exactly those that exclude many stations, and a station
passes a decision on only once it has all of it, so every extra piece is paid for at every hop.

Passing on pieces before the hash is checked would hide that cost. I left it unbuilt once the bitmap
was enough: a bad piece could then be handed back and forth between stations that keep discarding it.
