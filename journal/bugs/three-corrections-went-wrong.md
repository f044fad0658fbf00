# Three wrong answers to corrections

**Found by** independent tests of the fixes to inputs. The first two were leads, seen once each, and showed every time when they were played.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rover out of reach took 950, a total, and a correction of that total by 900. The season ended, and the next began with 50 | The total was void, and its correction went on with the addition that covered it | A correction is void if it follows a total that its season has left uncounted | `the_correction_of_a_void_total_…` |
| After a lost log, a copy of a counted correction was told `superseded`, which says to make it again under a new key | The station asked whether it came too late before it asked whether a row may have it | It asks in the other order, and says `undated` | `a_copy_of_a_counted_correction_…` |
| A correction that was refused as `underflow` was taken after a lost log, if it came again with no date | The refusal was only in the log | The [list of keys](../keys-with-no-date.md) has refused keys too | `a_refused_correction_is_not_taken_after_a_lost_log` |

**Cost.** A correction that was meant for the addition, and only follows such a total, is void too. It is `lost` and listed.
