# Comparing taps slot by slot

No audit showed the leaks of release 0.3.0 that needed no fault. So an independent test of the fence, by a model, played meshes on real processes, and then the same fence, seed and
faults of relays with no rover on the air. [The audit's page](../docs/audit.md#real-processes) says what must be equal.

It found no difference in nine meshes of 8 runs each: plain, a depot of 160, a winding `floor`, masts, `lr2021`, two thirds retired, parked rovers, fixes at their bound with steps of 2 dB, and a floor of 400 m.
Relays and rovers were killed and paused at random blocks. The contests' totals differed by at most 1.4%. All of it was on the virtual clock.

| Planted in the product | The test in `tests/stand_in/hiding.rs` |
|---|---|
| The contests' law counts only rovers that are not retired | Fails: 10,118 frames against 35,743 |
| Two guests share each seat | Fails in run 0, at a poll |
| Guests who come after the last seat share the first ones | **Passes**, so its depot seems to fill no cell. The simulator's tests of crowds are for that |

The first version of the test retired 40 rovers of 150, and passed with the first of these bugs. The fence with no rovers now has all but one retired, which makes that difference as large as it can be.
