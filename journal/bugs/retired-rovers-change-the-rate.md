# The rate of frames in a hole told how many rovers were retired

Found by an independent test of hiding, by a model, as `retired-rovers-change-the-rate`. With 20 of 40 rovers retired, a count of frames named the mesh in 300 of 300 runs.

**Cause.** The law of contests was sized by the rovers in service, and a post hears a frame once in `rounds_a_frame` of that number.

**Fix.** The law is sized by the class, and a retired id keeps its number. It is a rover that never contends. The audit's model takes the numbers from the same function.
No other plan or length on a fence reads the number of rovers in service.

**Test.** `the_cells_sound_the_same_however_many_rovers_are_retired` compares what posts in the holes hear, slot by slot. Its control is a class of another size.
The case then had 8,347 against 8,349 frames a run, and named the mesh in 168 of 300, which its rule takes for chance.

**Cost.** None: the run was already sized by the class.
