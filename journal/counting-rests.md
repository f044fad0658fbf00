# Counting rests

## The problem

A fleet with a longer period keeps its run numbers, and plays one in so many. Independent tests found seven faults from that. Three kinds lay behind them:

| Kind | How it showed |
|---|---|
| A station guessed when the pace had changed | [It took played runs for rests](bugs/played-runs-passed-for-rests.md), and never learned them |
| The event stream counted runs back by a list that later changed | [Results never reached clients or the history](bugs/the-stream-lost-its-place-in-a-rest.md) |
| A difference of numbers stood for a count of runs | [Orders expired early, and the console cried wolf](bugs/numbers-were-counted-as-runs.md) |

## Who knows when the pace changed

A change begins with a commit, so the operator cannot sign that run in advance, and a station that was away never saw it. Each station dated it by its newest epoch's first run, which may be another change altogether.

| Option | Verdict |
|---|---|
| Keep the station's own list in its log too | It mends a lost store, and nothing for a rover that was away or is new |
| Put the list in the snapshot | Exact, and agreed. But every run would carry it, through the relays' sealed table as well, for a thing that changes twice a season |
| Have each epoch state when its parent began | The operator knows that only from one station, which may have been away. The newest change is never stated |
| Call nothing a rest that the station did not see | Safe. But a wiped rover then spends its 32 results on numbers that were no runs |
| **Sign bounds, and let a witness narrow them** | Chosen |

The two mistakes are not alike. A rest that is taken for a run costs a row that says `no-record`. A run that is taken for a rest is lost. So between the first and the last number with which a change may begin, a number is a run if it is one at either pace. A station that committed the old epoch's last run, or has entered the new one, knows more, and only those two facts narrow the bounds. Having entered a run does not: we first used that, but a station beyond a break enters runs of an epoch that has ended.

## The stream

An event's id has one bit for each of the last 832 runs. By numbers it would need 26,624 bits at the longest rest, more than a request's head may hold. Ranges of numbers fail likewise, since each rest is one. So the id keeps its bits and gains a digest of the rests that they were counted by. If that differs, the stream does what it already did after a wrong clock: every run that the station did not commit is open again.

## What it costs

An announcement grows by about ten bytes for each change of the period. After a station has caught up across one, its stream may tell a learned result a second time.

## What stays

- A change that is named in time may commit after its last run, if runs abort meanwhile. A rover that was away can then take that one run for a rest.
- Spans in the snapshot, such as an addressee's 32 runs, go by the present pace. An order that is under way as the period shortens gets fewer. A late receipt still makes it `delivered`.
