# What the ledger cannot promise

We went through each limit of [the promises](../docs/promises.md) again. Some became fixes: [equal copies](bugs/equal-copies-of-a-new-folder.md), [untaken inputs](bugs/an-untaken-input-was-unknown.md) and
[a store lost on a wrong clock](bugs/a-store-lost-on-a-wrong-clock.md). For most of the rest there are two histories that a station cannot tell apart, and that need different answers.

| Limit | One history | The other |
|---|---|---|
| An input with no key that gets `not-saved` may count | The failed write did not land, and the station died | It landed. The station saw the same error, and could write nothing more to undo it |
| A lost disk leaves the quorum only if that is known | The rover was off, and has its latest vote | An image from before a later vote was put back. Every byte is the same |
| A copy is not reported if the original restarts | A copy restarted and was counted while the original was off | The rover itself did so, and an image was then put back |
| Copies from one process's memory | The process went on | Its snapshot did, and sent the same frames. No salt that it has drawn differs |
| [The last run of 0.1.3](bugs/an-aborted-entry-counted-after-an-upgrade.md) is in `season_sum` | Every rover aborted it | One rover committed it, and is away. The other stores are the same, and must keep what it counted |

Three limits are not of that kind.

- [A correction whose season closes](bugs/a-correction-for-a-season-that-had-ended.md) is in no result under any rule, so `lost` is true.
- With every file lost, an input from before the latest season is `unknown` because `counted` must name a run, and the book keeps one row for a rover, not one for each season.
- The limit of 64 starts could go if each span that leaves the own entry were appended to `taken-keys`. Void corrections would have to go there too. We have not built that, and the fate there is `unknown`, never false.
