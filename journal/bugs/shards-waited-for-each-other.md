# Shards waited for each other for good

In the fourth run of 10,000 rovers on eight machines, several shards were [starved of a core](../ten-thousand-rovers-as-processes.md#what-they-found) for over 3 s. They dropped and remade their connections, and then all stood still, at three different blocks.

An offer that goes with a connection is not sent again once its block is in play. That had been harmless, since a shard skipped to any later offer that it saw. We had just let a minority that is ahead wait instead, so that a shard which had been cut off would cost the rest no run.
The shard that was furthest behind saw two later offers of seven, and waited for the other five. Those were further on still, and their next offers waited for frames of the two, who waited for it.

A shard now counts as ahead by its beat too, and one that plays on behind a minority waits for nobody who is past its block. Thirty runs with cuts on one machine had not shown it: there a node loses all its links at once.
