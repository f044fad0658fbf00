# With three shards and a partial cut, posts could record rovers without their covers

This was a lead from reading the code, by a model. A rover on one shard hears the roll call of a second's relays, and speaks under their covers. A third shard that is cut off from the second
gets the rover's plan and not the covers. Its tap then holds what no post on the ground would hear. No classifier was run on such a tap.

An offer now says whose roll call its sender missed. A shard records nothing of a block of cells if it lacks a shard that another has heard. That follows from the network alone, and not from any rover.
Dropping only the rovers' plans was not tried: the listeners would still answer rovers that the post had not heard.

`posts_hear_no_cells_while_their_shard_lacks_covers_that_another_counts_on` shows it, with a control. The cost is gaps in the tap during such a cut.

**Seen to fail.** The test fails if every block is recorded.
