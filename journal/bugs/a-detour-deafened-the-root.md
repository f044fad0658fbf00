# A detour deafened the root

**Seen.** In the walk-through's fence, nine relays crashed at its west end. 42 rovers of 60 were still served, and no run committed, for too few votes.

**Traced.** All 42 entered, saved and voted, and 12 relays counted a quorum. But the root had every slot of the decision, and 24 of the 25 other relays had none.
A [detour](../fence-detours.md) is chosen by playing a message outward from the root, and is then played backward for rows and votes. On a short fence the root reaches everyone
in one hop, so the best outward plan is that it always speaks. It then hears nothing. Its 30 votes had all come in the listeners' first turns.

**How common.** Detours had only been tried on fences of 7.5 km and more. A sweep flooded 9 to 17 listeners in a row, or half of a shorter fence, and 7% of the guards, on 11 fences of 2.2 to 11 km.
On fences of up to 4 km, over two fifths of the floods that left a quorum stopped the run.

| Tried | Result |
|---|---|
| No detour at all | Far better on short fences: 2 of 251 abort, against 93. On a winding one of 11 km it is worse: 6 of 70 abort, against none |
| No station speaks in two slots running | 13 of 276 narrower floods abort, against 34 |
| That, and idle slots go to the listeners with the fewest turns | 12 of 276 |
| **A detour only if a model of the waves is too slow for the proposal** | Cures the short fences with few rovers. With 300 rovers on 4 km, where a detour is needed, 3 of 60 still abort |
| **A listener with no speaker near it takes four slots, spread over the cycle, from those within two reaches** | Before, it took the four that disturbed least, and nobody gave them up. Where the flow had used every slot, they were never heard. Alone, this cures the walk-through's fence too |
| **No two of the root's neighbours share a slot** | They only had to be 1.5 reaches apart, which two guards on opposite sides can be. With the other two, none of 54 abort on that fence of 300 |

The commit "Try other detours" has the variants and the sweep. The three in bold were kept. The waves must give a third more than the proposal needs: with no margin one more flood of 311 cost rovers, and so it did with 60%.

**Now,** on 397 floods from seeds that no choice was made on:

| | Aborted | Left out a rover that had entered | Left one untold |
|---|---|---|---|
| Before | 96 | 20 | 24 |
| After | 2 | 1 | 0 |

Two known issues' tests pass as well: a flood on `sinr`, and a side canyon that is fenced from its far end. Neither was swept.

**A wrong step.** The first tidy version kept the root's neighbours apart even if the root was dead, and a flood at the centre in mid-run then aborted. Two older tests caught it.

**Left.** The aborts that remain were not all traced. In one, the two shores of a gap of 2 km played plans that do not fit each other, so they seem to have had different lists of who was down.
`known_issue_a_flood_of_two_kilometres_…` floods that fence. The final rule was not swept on a fence of 30 km. There an early form of the first of the three lost rovers in 1 or 2 floods of 70, against 2 before.
