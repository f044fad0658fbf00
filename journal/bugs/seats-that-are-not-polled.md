# A cell's seats and its polls were counted apart, which showed a depot and lost votes

Found by independent tests of hiding and of the brief's size, by a model: `depot-shares-seat-126`, `depot-never-commits` and `known-42-seats-never-polled`.
Beside a depot, poll 126 gave no frame in 40 runs of 40. A fleet of 260 in one cell never committed. Nor did 110 rovers in camps of 40, in most runs, where 106 votes were needed.

**Cause.** A seat had 7 bits, and all later guests shared number 126, which was taken never to be polled. The number of polls came from another formula:
over 126 for a depot, and only 17 to 21 for camps of 40.

**Fix.** The timetable has one number of seats: the frames that a cell can expect in the entries, at most one for each rover. Each seat is polled, and the field is as wide as they need.
A guest who comes later gets the first number that has no poll, and goes on seeking a seat elsewhere.

**Tests.** `a_fleet_in_one_depot_commits_and_each_of_its_polls_gives_one_frame`, and `a_bare_quorum_in_full_camps_with_few_cells_commits_with_everyone`.

**Cost.** For 800 rovers on 30 km the votes take 608 slots where they took 136: about 40 ms more.

**With spares.** `depot-shares-seat-126` demands one frame in each poll, so it fails on a fence with spares, whose polls are drawn. We played its two meshes for 40 runs each, and compared the counts of frames at each of its 15 posts.
In the votes a post heard 372.7 frames a run with the depot and 373.5 with the camps, and one run's count has a deviation of 17. No post differed by more than 1.7 standard errors, in the votes or in the endorsements.
As a control, a tenth taken from any one post's count gave at least 7. So the depot does not show to this rival. One shared seat would cost about one frame a run, which 40 runs cannot show:
that rests on the test above, and on the rule that both kinds of poll share, by which nobody answers for a number past the last seat.
