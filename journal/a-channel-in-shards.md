# A channel in shards

## The problem

With one channel, 1,000 stations took 14 s a run on one machine and 33 s on eight. Every question was a packet, and one thread woke every station.
Both designs below were played on eight machines of 8 cores, 1.5 to 2 ms of round trip apart through tunnels. The protocol changed a little
between the rows, and the machines' speed drifted, so each is beside the single machine of its own hour.

## Trunks, which lost

Commit 14ce0f8 kept one channel, and put a process on each machine that carried its stations' bytes over one connection. It had no state, and
every rule about faults held unchanged. We chose it first for that reason, expecting a round trip of half a millisecond.

But news moves one hop a slot, so nearly every slot waits for the one before, and each then costs a round trip. The channel also still
resolved every block and copied every frame to every listener, 1.7 GB a run for 10,000 rovers.

## Shards

Each machine has a whole channel for one stretch of the ground (03e57cd). For each block it sends every other shard the plans that reach it, and
then every frame of those plans. The receiver treats their stations as transmitters that hear nothing. Sending all of a border station's frames wastes a
few, but spares each shard the plans from two hops away that it would need to know which are heard.

| Seconds a run | One machine | Trunks | Shards |
|---|---|---|---|
| 3,000 rovers and 512 relays | 4.1 to 6.2 | 6.1 | |
| | 5.3 to 6.8 | | 2.2 to 2.5 |
| The final code | 7.2 to 8.7 | | 3.4 to 3.9 |
| 10,000 rovers and 1,270 relays, in runs that aborted at the count | | 21 to 23 | 9.8 to 15.5 |
| The same on the real clock with `802.15.4`: the worst lag | | 8 s | 17 to 21 s |

The aim was three times one machine, and shards give 2.3 to 2.5. We think that what is left is the border: its four rows of relays wait for each other several
times a period. A fleet of 6,764 should have shown more, but one machine could not start so many processes.

On the real clock both fall far behind, and we do not know why shards did worse. Their run had more blocks, since its class allowed for larger
crowds. Each block begins by waking 1,250 rovers on each machine, which takes about 80 ms, and many blocks are no longer than that.

## One clock

The offers keep the shards together, with no leader. A shard that is offered a later block than its own skips there, and on to the end of any pledge. A
real clock takes the latest reading that it is offered. A shard that is gone is not waited for, and its missing frames become filler. Stations already bear
silence and a clock that skips, so none of this can cost an answer.
