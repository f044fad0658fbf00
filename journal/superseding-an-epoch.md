# Superseding an epoch

Epochs used to form a queue: each had to begin after the last, and a station passed on only the next. Two
failures followed.

- With two epochs a run apart on a ladder of 100, the second could not start to spread until the first had
  begun. 69 rovers went on committing with the one that it retired, and base camp was the one shut out.
- A first run of 50,000, typed for 500, blocked every rekeying until then, even by hand.

## One epoch waits, and the latest wins

A station now holds the epoch in force and at most one more. An epoch's rank is its number and then the time
at which it was made, and its first run plays no part. An announcement is whole in itself, so nothing is lost
by skipping one.

| Option | Verdict |
|---|---|
| Keep the queue, and carry every announcement in it | A station that has only the later one is split from those that have both, until it begins. A far epoch still blocks |
| Supersede only epochs with a later first run | The same split, for the same reason |
| Begin when every station has confirmed | One dead rover would block its own retirement |
| The latest supersedes any that has not begun | Built. `rekey` refuses when the one that waits would begin before it is overtaken |

Two epochs made after the same one share a number. A station that has entered the first has moved its tree
keys past the second, and must, or a captured station would open old announcements. Keys that move
forward by the operator's clock would let the later one win even then, but need a chain of several levels for
every node. The two would also give the same leaves to different hardware, and the later would quietly bring
back whom the earlier retired. So `provision` refuses the second while the first one's folder exists, and
stations still take the later of two that have not begun.

## Too soon

`provision` does not know the run, so the station that is handed the announcement refuses. The allowance
follows from the class and the length, and covers every trial in the manual. The first one for gossip counted
only the length, and was a run short on a ladder of 300 and on a chain of cliques.

An allowance is a guess, so base camp also gets the facts: a bitmap of the stations that have saved the epoch
rides in one in four of the courier's frames. A bit in each entry would have been faster on cells, where the
roll takes two or three times as long as the announcement. But relays have no entry, and every run would pay for it.

## Both rosters count

The old rule was that each quorum of the new roster must meet each of the old. It refused 100 more rovers
in a fleet of 800, and did not apply to an epoch by hand. Now the roster lists the quorums before it, and the
epoch in which each piece of hardware joined. The first run of an epoch needs those quorums too, from hardware that
was there. That is 4 bytes an epoch in the announcement. By hand an operator can drop them, and is told what
may be undone. This was at first to be implied by retiring over half the fleet, but a rover that is retired
need not be dead.

## A new ground and a new period

A whole fence is 19 bytes a relay, so an announcement has only the relays that have changed since the last
epoch that is known to have committed, and a hash of the result. Replacing one relay adds under 100 bytes.

Run numbers come from the clock, which is why the period was fixed. An epoch now gives the radio an offset that
keeps the start of its first run where it was. That offset depends on the calendar before it, and so on
whether an earlier change of period was superseded. `provision` asks when it cannot tell.

## A test that failed once in some hundreds

The test of an epoch on apertures drew its keys from the operating system, and allowed one abort in three runs.
The schedule follows from the keys, so now and then a run aborted or left a rover out. It now takes
both epochs' keys from seeds, and allows no abort.
