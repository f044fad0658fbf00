# Relays that lost power showed rovers that had left the floor

**Found by** the audit of 0.10.0's hiding, and raised again by an independent review, by a model. With 5% of all stations losing power as the entries begin, one run in 2,000 bared a rover that stood off the floor. Over 500 runs that allows a rival 61%, and the promise is 55%.

**Cause.** The rule kept three covers over all ground that an invited rover reaches, and three relays fail together once in 8,000 runs. The placer added a fourth cover where a rover *on the floor* could be heard. But a listener invites any rover within 195 m, so strays were heard on ground that the placer had never looked at, and 25 pairs of posts each had such a place.

**Why it seemed to rise.** It did not. The audit of 0.9.0 and that of 0.10.0 used different seeds, and so different grounds. On the same seeds the two releases agree:

    quiet-mesh audit pairs --pairs 10 --train 20 --test 2000 --seed SEED --population strays --posts slivers --with failing=entries

| Runs that bare a rover | Seed 9600 | Seed 10400 |
|---|---|---|
| 0.9.0 | 0.015% | 0.050% |
| 0.10.0 | 0.015% | 0.050% |

**Fix.** The default `k` is 3, so each listener itself insists on four covers.

| Option | Verdict |
|---|---|
| Guards for all invited ground | Not built. A listener asks for the least raise that gives it k + 1 covers, so a new guard lets it ask for less. Guards also help only while all are up at the roll call |
| A secret start | Not built. It does nothing against a battery that fails under the load of its covers |
| k = 3 | Chosen. On seed 10400, 20 pairs bared a rover in 0.005% of runs, which allows 51.2% from 500 |

A fleet in the field keeps its `k` until a scenario states another, since a theft must not become a change of the fence. `provision` needs `--unfenced` for a smaller one, [as for any fence that leaks](fences-that-leak-were-provisioned.md), unless the fleet has it already. Release 0.12.0 only warned. At first a small `k` hid any other flaw, as an independent test found (`finds/crossing/small-k-lets-a-sparse-fence-pass`), so each is now judged alone.

The new fences failed two tests that the old ones had passed by luck. On one, a single failure bared a post that hears 0.8 as far. On another, all who could call for a row's last listener stood to one side, where one rockfall took them. The placer now adds a guard in both cases.

**Cost.** 279 relays for 256 on one winding ground of 30 km. A fence that was laid for k = 2 can take the new rule where it stands: that one still served all of its floor, and 98.16% with 14% down, where the aim is 98.3%.

**Test.** `lost_power_does_not_add_up_over_500_runs_though_rovers_leave_the_floor`, whose control is k = 2. The test before it played only rovers on the floor, for 300 runs.
