# `rekey` had a rover pass on an announcement, though it could reach no other station

Found by a random season, on seed 7323.

**How it showed.** Rover 0 was in an epoch that had been taken back, and heard 2 of 17 relays. It had yet to hear epoch 8, which the others were joining, when it was given epoch 9. `rekey` said that it would pass that on.
It reached no other station, stopped listening for epoch 8, and changed over alone. It was still alone 80 runs later.

**Cause.** `rekey` counted the runs that an announcement needs to spread, and took it for granted that the station was on the air with the fleet.

**Fix.** `rekey` refuses an announcement at a station that is silent. It also refuses at one that has not heard of the last epoch which the announcement says the fleet may be in, unless the station heard most of the fleet in its last run.
The station goes on listening, and the refusal sends the operator to another. The status has a new field, `silent`.

**Wrong guesses.** We first took only a commit, or word of most rovers, to show that a rover is with the fleet. That refused every rover of a stalled fleet that heard 13 of its 17 relays.
We also first checked only the epoch. The same seed then stalled at a rover that was in the fleet's epoch, but that no cell could hide.

**The option that lost**, by reading. A station could join any epoch that the later one counts, once it hears that it has begun. It would then pass the announcement on only after an unknown number of runs, which may be too late.
And one station that missed the news could draw others into [an epoch that was put off](a-later-epoch-barred-the-one-in-force.md).

**Tests.** The two that are named `an_announcement_enters_the_mesh_at_no_rover_…` in `tests/epochs/missed.rs`, and the control after them.
The operator of the random seasons now follows this refusal to the next rover, or tries again after a run, within the same 80 runs. Any other refusal fails the test, as before.

**Cost and limit.** While no station can pass an announcement on, the operator must wait, or carry it with `--catch-up`.
A station that is cut off just after it was given one still changes over alone, and `next_epoch.lacking` shows that beforehand.
