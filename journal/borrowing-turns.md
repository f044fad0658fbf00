# Borrowing turns, and what is left in the table

Gathering and spreading the table take over half of a run. With 5% down, one run in six to ten has a place where a single relay carries everything, at one
frame a period, and both phases are sized for that. This entry is about getting round it. Nothing did.

## How near the floor the spreading is

We played the same turns and failures with ideal sums, over a field of 251 elements. The figures are the periods until every listener has 29 pieces, in
half, 90% and 99% of 200 draws.

| Sums | None down | 5% down | And 10% lost |
|---|---|---|---|
| Ideal | 20, 21, 21 | 26, 39, 40 | 32, 44, 48 |
| **The product's XORs,** to the nearest two periods, on other draws | 22, 23, 24 | 28, 38, 40 | 34, 42, 46 |
| XORs chosen wholly at random | 63, 66, 68 | Over 70 | Over 70 |

So no better code is to be had. We had suspected the code, since a whole fence carries only two to three frames a period. The third row shows how much
the newest row and the gaps are worth.

## Borrowing

A relay could speak in the turn of a dead neighbour. That tells a post nothing of the rovers, but the relay's slots would then follow from the roll call,
which a relay's radio need not wait for today. We reckoned that it would double the narrowest place's rate and save 80 ms, so we built it.

The share of commits, with 10% loss and the spreading cut from 50 periods to 38:

| Rule | Without | With | Runs |
|---|---|---|---|
| A dead relay's turn goes to the neighbour that has lost most links | 96.2% | 92.0% | 320 |
| A relay takes any turn that no live relay within two hops has (`51f338e`) | 94.8% | 96.6% | 96 |

The first rule does harm. Turns are packed so tightly that one hop from its owner a turn is within two hops of its next use, and it then breaks the very links that lead on.
The second avoids that, and so finds few turns. It is worth about two periods, or 5 ms. Only a new order for the whole fence, made after each roll call, could reach one
frame in three slots, and every relay would first have to learn of every failure.

## Reasoned, and not built

| Idea | Why not |
|---|---|
| Share the rows out under an erasure code, and send no rover all of them | We had listed this as worth 100 ms. It is worth nothing: any quorum must hold the table, and the rovers on one side of a narrow place are nearly a quorum |
| Let rovers beyond a narrow place commit on the result alone | It saves about 33 ms, but loses the run whenever the quorum is beyond that place: 1 to 3% of runs, and more for rovers at one end |
| Gather and spread at once, in XORed frames | Turns are quick in one direction. With the two orders alternating, each crossing takes 1.7 times as long, and that eats the gain |
| Extra turns that a whole cross-section shares, which succeed only where one relay is left | No relay adapts, but the period grows from 9 to 12. At best it saves 10% of the spreading |
| A tag of 8 bytes, not 16 | It saves about 25 ms. But several stations speak in one slot, so the cipher must bear a repeated nonce, and we found no kept library that does so with a short tag |
| Name the root in the run before | It saves 13 ms. A fleet at one end would lose each run in which the fence breaks |
