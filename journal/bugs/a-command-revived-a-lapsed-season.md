# A command revived a lapsed season

**Found by.** An independent test of thefts, on the first version of [the list](../a-theft-is-a-standing-goal.md).

**Seen.** Via a station that had just restarted, or after an upgrade, `fleet retire` handed in a season that was 27 runs overdue.

**Cause.** A lapse was judged by the station's last commit, which a restart forgets. A change of 0.15.0 has no last run at all.

**Fix.** Handing in goes by the clock. A change with no signed last run gets the usual grace from its first.

**Test.** `stolen::no_command_hands_in_a_change_that_is_long_overdue`, in `tests/epochs`.
