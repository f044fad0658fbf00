# A cell's seats and its polls were counted apart, which showed a depot and lost votes

Found by independent tests of hiding and of the brief's size, by a model: `depot-shares-seat-126`, `depot-never-commits` and `known-42-seats-never-polled`.
Beside a depot, poll 126 gave no frame in 40 runs of 40. A fleet of 260 in one cell never committed. Nor did 110 rovers in camps of 40, in most runs, where 106 votes were needed.

**Cause.** A seat had 7 bits, and all later guests shared number 126, which was taken never to be polled. The number of polls came from another formula:
over 126 for a depot, and only 17 to 21 for camps of 40.

**Fix.** The timetable has one number of seats: the frames that a cell can expect in the entries, at most one for each rover. Each seat is polled, and the field is as wide as they need.
A guest who comes later gets the first number that has no poll, and goes on seeking a seat elsewhere.

**Tests.** `a_fleet_in_one_depot_commits_and_each_of_its_polls_gives_one_frame`, and `a_bare_quorum_in_full_camps_with_few_cells_commits_with_everyone`.

**Cost.** For 800 rovers on 30 km the votes take 608 slots where they took 136: about 40 ms more.
