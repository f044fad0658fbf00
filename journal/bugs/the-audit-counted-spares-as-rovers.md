# The audit's model counted spares as rovers

A reader of the code, a model, found it. The audit's model of the cells took every station that has no turns for a rover. A fleet that is small enough for each rover to take a seat in all its cells then seemed too large for that,
so its modelled rovers stopped at two seats, and spoke in fewer polls than real ones.

The model now asks the class for its rovers, as a station does. The reader also thought that an idle spare was played as a rover. It is not, since only a free rover gets a voice.

`a_few_rovers_take_a_seat_in_each_of_their_cells_and_an_idle_spare_in_none` in `crates/audit/src/world/cells/run.rs` shows both. Without the fix, 28 of 43 seats were taken.

**Cost.** Nothing.
