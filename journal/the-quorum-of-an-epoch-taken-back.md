# The quorum of an epoch that was taken back counts only if someone holds its book

An epoch that is taken back may still commit where the news was missed. Its replacement must not commit beside it.

| Option | Eight rovers, after taking back an epoch that added 16 |
|---|---|
| Forget the roster, as 0.3.0 did | Commits. But after taking back a retirement, two parts commit the same runs |
| Count it like any old roster | Needs 14 of its 24 rovers, and has 8. It never commits, though the erased epoch may never have left the operator's desk |
| Count it only when the newest book among the entrants is of such an epoch | Needs 5 of 8, as before |

We took the third, and did not build the second. The erased epoch's first commit needs votes from a quorum of the rosters before it, and the replacement's
entrants are such a quorum too. So either one of them holds a book of the erased epoch, or it has never committed, and never will, since they have left for good.
In the first case the entrants must be a quorum of every roster that was taken back, which gives the latest book and leaves too few behind to go on.
`Fleet::may_follow` is that rule. Votes need no more than before.

For a roster that 0.3.0 forgot, the rule asks for enough rovers to meet every quorum of any roster that kept a quorum of the last one: 7 of 10, or 579 of 800.
That does not cover a forgotten roster that added rovers. An epoch made `--without-old-quorum` and then taken back is not covered either, since it needs no old vote.

If an erased epoch with many new rovers has in fact committed, its replacement cannot reach its quorum, and [`rekey` refuses it](bugs/a-replacement-that-could-not-commit.md). `--without-old-quorum` is then the way on.
