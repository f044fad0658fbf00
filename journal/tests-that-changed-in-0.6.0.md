# The tests and judges that changed in 0.6.0

A model that wrote none of the changes read those since 7bf7b0d to older tests, judges and fixtures, and to the promises and the threat model. `.ci` and `faults/` had none.
It went by the diff, and then by each author's reasons. Unless a row says otherwise, the verdict comes from reading. [Another](checking-the-checks-of-0.6.0.md#the-three-restorations) has since read the restorations.

## Eased without cause, and restored

Each passed in its one play.

| Test | What was eased | Now |
|---|---|---|
| `a_rover_learns_thirty_long_results` | It was written with four cases, and cut to two | Four |
| `a_run_that_fills_its_period_shares_…` | It let a save have 0.82 of `save_ms`, though the docs say five sixths | Five sixths, to the millisecond |
| `the_main_job_fits…` | Once its limits had risen, nothing held a run that is cut short to the old ones | `a_run_that_is_cut_short_takes_no_more_air_…` has 1.25 s and 1.75 s |

## Eased, and not restored

`search --own-entries` used to keep a rover's own entry without its `taken-keys`, and now keeps both. That is the usual loss of a store, but the old case can happen too, and no seed plays it now. Two cases on stations do.

We played `they_keep_them_when_own_entries_outlive_stores` the old way. Of its 100 seeds 7 failed, since a fate was `unknown`. With [the fix for a hidden twin](bugs/an-own-entry-with-no-log-hid-a-twin.md) undone, all passed.
So the old test was not wrong. That fix gives up those answers to prevent a key that counts twice, which 3 seeds of 8,000 may have shown. The known issues have this `unknown`, and the promises' list does not allow it.

## Promises that say less

| Change | Verdict |
|---|---|
| An input could count twice if two machines had had its store | For a while the promise excused this new bug, which came with [the fix for returning hardware](bugs/returning-hardware-dropped-its-inputs.md). It had no test. In the simulator, a first start in mid-run gave a sum of 1,100 for 600, and one between runs gave 600. It is [fixed](bugs/an-inherited-store-counted-twice.md), that test passes unchanged, and the excuse is gone |
| Replaced hardware that comes back late can call an input on a sound disk `unknown` | **Weaker.** Release 0.5.0 promised otherwise, and did not keep that. It is only fixed in part, and stays a known issue with its test |
| Hardware that joined after the first epoch has a salt of 15 bits for 16 | Weaker, as the cost of the fix for an inherited store. Two such copies claim alike twice as often |
| An input on an image from before its rover's first commit can be `unknown` | Weaker, as the cost of [birthmarks](bugs/equal-copies-of-a-new-folder.md). The old answer could be a false `counted` |
| A failed write or a long pause counts as one of the 64 starts | Weaker in words. It states a limit that 0.5.0 had too |
| With no spares, a rover that loses power in mid-poll shows | A leak that 0.5.0 had too, and that promise 4 forbids. Only the threat model named it. It is now a known issue |
| Copies of a new folder are not covered if they draw one birthmark | Stronger, since equal values used to be enough. The journal names two more cases with no birthmark, which the promise does not excuse |

## Eased, as the cost of a fix

| Test or judge | Change | Verdict |
|---|---|---|
| `the_main_job_fits…` | 1.5 s for 1.25 with no spares, and 1.95 s for 1.75 with them | The cost of [longer phases](bugs/phases-too-short-for-poor-links.md). The slow radios keep their limits, and have two more rows |
| `a_save_gets_the_time_of_two_syncs…` | It lost its row for a period of 15 s | That row held the motion's save to 5 s, by leaving the entry half of that. The three now share the time, and the known issue's test asks for 5 s |
| `an_epoch_that_is_forced_on_one_relay…` | The epoch that must be refused begins a run sooner | `rekey` now takes the old case. A new test holds that to not splitting the fleet |
| The known issue of an input to a new field, on a wrong clock | Its test now expects a refusal | The rover returns, at the cost of that refusal. Three older tests hide the earlier epoch to get such an input in, and assert what they did |
| `check` and the player, after an `epoch` event | A new season excuses membership as a restart does, and leaves an uncounted correction in doubt. A new epoch is owed a run only with the old quorums | Records with no such event are judged as before. The manual has the rules for seasons and quorums, and such records used to fail though they were sound |
| Random seasons' operator | If `rekey` says that a rover can reach no other, it tries the next, or waits a run | That refusal is [the fix](bugs/an-announcement-entered-at-a-stranded-rover.md), and seed 7323 needs both changes. Any other refusal fails, and the limit of 80 runs is the same |
| `plan`'s trial runs | Their rovers have no birthmarks | They stand for mid-season. So `plan` does not play a fleet's first run, whose motion is longer |

## Eased a little, and left

| Test | Change |
|---|---|
| `plant-bugs` | It plays its controls only if `WORDS` is left out or names them. A search ends once it has found its bug, and a known issue's test no longer counts as a finder |
| The ignored test of a million keys | It asks that three keys are filed, and no longer that each is filed only once. It was not played after the change |

## The old test was wrong

| Test | Why |
|---|---|
| Random seasons' last run | The judge read it at five rovers, but the driver waited for one, and a rover may abort a run that counts it. It now waits for all five, within the same 80 runs |
| `a_stations_memory_holds_this_runs_keys_…` | It tried the dump on each run's first frame, which can be filler that no key opens. It now takes one that was sealed, and asserts the same |

## Known issues that left the list

| Known issue | Verdict |
|---|---|
| Equal copies of a new folder, an untaken input, a store lost on a wrong clock, two epochs begun too soon, `802.15.4` with a relay down, and orders beside an announcement | Each test is ordinary now, with the same body |
| A long `floor` with a fifth of its frames lost | The same. On other seeds 2 runs of 30 still abort, which is listed with no test |
| A record that spans a retirement | Its test now has load, and asks more |
| Thirty long results, an entry's save, and a replacement that cannot commit | Each is fixed in part, and has a narrower row and test |
| A missed first motion, and floor that hears no turn | They had no test. The first has one now, and `plan` checks for the second |
| Shards with one rover each, and a moved-up clock | Each is fixed, with a test |
| An abort beside a killed channel, and stations that ended with status 0 | Closed with no fix, as [overload](an-abort-beside-a-killed-channel.md) and [a signal](bugs/a-station-ended-for-want-of-a-thread.md). Neither first case could be examined |

Each `known_issue_` test has a row, and each row of the tables has a test or a case. The list at the end of that page has none.

## As strict, or stricter

| Test or judge | Change |
|---|---|
| The folder of format 7 | It was written again, by 0.5.0 itself. We put the old one back for one play, and it passed too |
| The pinned frames | Recorded again, under a new version |
| `known_issue_a_lost_store_leaves_…` | It plays a run after its oldest input, since the old case now passes and has a test of its own |
| The ledger's `put_back` | It files lost keys by the station's own call. The random histories draw what they did |
| `a_rover_stays_in_an_epoch_…` | It waits for the rover to attach, so that it always meets the fault that had made it hang. That fault was fixed |
| `a_shards_message_that_is_out_of_range_…` | Its message was too short to reach the check of range, and is now whole |
| The channel's toy stations | They time the runs that they see begin, as real ones do |
| `plan`'s trial runs | Half of the relays that fail miss the roll call, also where the scenario has its own faults |
| The polls of `fence/spares.rs` | 300 runs for 200 |
| The audit | It no longer counts on a spare that is moved, deaf or cut off |
| The search and the model check | They also play spares, and roots that sleep. Older seeds draw the same faults |
| `check`, on a relay that loses its disk | It is no longer counted as a rover |
