# Room for a run that no rover has read

**Problem.** Runs with no fault in them counted a quarter of the rovers, left out evenly along the fence. It showed after a power cut of every relay, and after some aborts. We had put it down to a snapshot that takes the rows' time in the gather.

## How we found the causes

A sweep drew one to three bad runs, and then judged a calm one. In each bad run one or two groups were killed, paused, restarted or cut off before a random block. The groups were all relays, all rovers, the centre, one side, a flood, and a random share.
For each calm run that fell short it printed how many rows the proposer had. That split the cases at once.

| Calm runs under 99% | Before | With every row at the proposer | After |
|---|---|---|---|
| 300 rovers on 10.5 km | 8 of 120 | All 8 | 6 of 400 |
| 800 on 30 km, with 5% of frames lost | 9 of under 100 | 7 | 0 of 100 |

So mostly the rows had arrived, and **the proposer had cut them.** [A run that no rover has read](bugs/a-committed-run-had-no-result.md) keeps its rows in the next proposal, which had room for a quarter of them. Its members then gave way by lot, half at a time.
That cost was on record, but as the price of all rovers failing at once. It also falls on every abort whose proposal a few relays have saved, since the next run builds on that.

Two smaller causes have entries of their own: [a run that was read passed for unread](bugs/a-dead-proposal-hid-what-rovers-had-read.md), and [an abort's reason passed for a snapshot](bugs/an-abort-s-reason-made-a-senior.md).

## The options

| Option | Air | Verdict |
|---|---|---|
| Members first, and give the result up | None | A run that counts would have no result, and fates and orders name such runs |
| Relays keep the old proposal, and deliver it over three to five runs | None | Not built. It needs a second saved proposal, and the old epoch's roster at a rover |
| Send the old rows in the retry's idle spread | None in a calm run | Whether a run was read follows from the rovers, and posts hear a retry |
| A rover says that its values are unchanged, and keeps its row | None | It tells a stolen relay, and fails when rovers add in every run |
| Room for each row, as a fleet with a state has: 11 bytes a rover | About 7% more, by count | Not needed |
| **The same with the rows packed under a bitmap: 8 bytes and a bit** | 5% more | Built |

The room is no stated choice. A station works it out from the stated ones, and takes it if the run then fits half its period. So an epoch that 0.16.0 stored gets it too, and cannot outgrow its period.
Salts may not use it, or they would hold it when it is needed. Claims may, so more of them are granted in one run. A fleet of up to 30 had enough to spare, and its timetable is as it was.

## The cost

| 800 rovers on 30 km | Before | After |
|---|---|---|
| A proposal | 12.3 kB | 18.6 kB |
| Air | 1.19 s | 1.24 s |
| A rover listens for | 150 ms | 195 ms |
| Air for 10,000 on 150 km | 3.2 s | 3.8 s |
| Deadline | 5.6 s | 5.9 s |
| Air on `sx1262-sf5`, on the denser fence | Under 74 s | 78.5 s |

Relays save the longer proposal, and a rover holds it while it arrives.

## What stays

Two unread runs in a row need the room twice, and their members then give way as before. All six shortfalls that the sweep still found are of that kind. Each further run's room would cost another 5% of the air, and the results are worth more than one run's members, who are counted in the next.

**Tests.** `aftermath` cuts the power of all relays, all rovers and all stations at each phase, and judges the next run and the result of the bad one.
