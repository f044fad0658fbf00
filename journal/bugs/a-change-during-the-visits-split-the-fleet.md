# A change during the visits split the fleet

**Found by.** An independent test of changes of the fleet.

**Seen.** An epoch by hand was written to a stick. A change under the old key then took force, and every visited station was out for good.

**Cause.** A round was known only by a folder that lay beside `fleet`.

**Fix.** The folder that it is made from notes it. Only a theft may follow, and only once the fleet has committed past the round's first run without it.

**Cost.** Giving a round up takes erasing the note too.

**Test.** `stolen::a_round_by_hand_bars_changes_wherever_its_keys_are_and_a_late_one_gives_way_to_a_theft`, in `tests/epochs`.
