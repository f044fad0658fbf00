# A theft from an older folder sent an edit of its scenario

**Found by** an independent test of [the fix for unasked changes](a-theft-sent-changes-that-nobody-asked-for.md), and the other rows by reading. A folder of 0.12.0 or before has only the copy of its scenario that the operator edits.

| How it showed | Cause | Fix |
|---|---|---|
| A theft also changed `save_ms`, or the radio | The copy was held against the roster only in what no upgrade changes, so that none bars a theft | If the copy is newer than the roster, `fleet` takes the radio, `save_ms`, `order_bytes` and `laps` from the roster. That refuses nothing |
| A waiting epoch was made again with the old ground | One `--scenario` stood for every epoch with no sound copy | It stands for a waiting epoch only if it agrees with that one's roster and ground. Otherwise the theft goes ahead, drops that epoch, and says how to make it again |
| A row that was marked `retired` for a later epoch passed for no edit | No roles were compared | Such a copy counts as edited, so the command asks for `--scenario` |

An edit of a fenced ground was thought to travel too. In the test it leaves the fence as it was.

**Tests.** `nor_of_an_older_folder_s_radio_…`, `one_given_scenario_does_not_stand_…` and `a_theft_takes_no_retirement_…`, in `tests/epochs/unasked.rs`. All fail on 0.13.0. The case is `finds/sooner/older-folder-s-theft-sends-an-edit`.

**Cost.** None.
