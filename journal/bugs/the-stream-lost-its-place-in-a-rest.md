# The event stream lost its place when a rest ended

**Found by** an independent test of other tests' leads. A rover was out of reach while the period was shortened. It learned 23 runs, and its stream never brought 15. At base camp, the gateway's topic and history lacked them for good.

**Cause.** An event's id marks open runs by their age, and the station changed its list of past rests as it caught up. The bits then named other runs.

**Fix.** [The id says which rests it counted by](../counting-rests.md#the-stream). An id of an earlier release says none, so in a fleet that has rested it reopens its runs once, which also brings a gateway those that it had lost.

**Cost.** A learned result may be told twice.

**Test.** `a_rover_that_is_away_as_a_rest_ends_learns_and_streams_every_run`.
