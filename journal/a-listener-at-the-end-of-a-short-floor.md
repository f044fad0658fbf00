# A listener at the end of a short floor

**Problem.** With the five relays beside it dead, a row's last listener stayed shut. A short floor's listeners stand 100 m apart, so its colour came round after 1,070 m. The relays beyond the gap could not raise their covers without jamming that next listener.

| Option | Outcome |
|---|---|
| 15 colours on a short floor | It mends this case, for 0.25 s more air. But over 400 rockfalls on floors of 2 km, 0.25% of the other floor was lost, against 0.13% with 11. The placer spends the colours on fewer relays |
| Guards beside each end, until it opens without its neighbours (`6a4d983e`) | Up to 15 more relays on floors of 1 to 8 km, since the search kept moving them away. No less floor was lost, and this case stayed shut. It could not help a fence that stands |
| **A plea** | Chosen. It costs no relay and no air |

A listener that is shut, and has no live neighbour within a range, works out the raise that would open it if nothing limited its covers. Its verdict pleads for that, and the listeners of its colour that hear it muffle as much.
Each still opens only on what was promised, so hiding is as it was. Their cells shrink, and `check` owes them only that.

It is rare. In 96 runs on 4 km with a flood of 900 m and 15% down, it changed no count.
