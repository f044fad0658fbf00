# A request was judged before its key was looked up, or long before its run was chosen

**Found by** independent tests of the clients and of the leads on loss, by a model, at 89fbf0b. Cases: `refused-but-counted`, `ack-from-shut-out-rover`, `replaces-counts-twice`,
`key-that-begins-with-issued`, `known-23-expired-key-called-lost`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The repeat of a counted input was refused for good | `shut-out` was checked before the key, for orders too | The key goes first, even with no clock | `a_repeat_needs_no_clock` |
| An input was acknowledged for a run that its rover was shut out of | That was checked on arrival, and the first run is chosen as the write starts | It is checked as the write starts | `an_input_that_waits_for_the_disk_until_its_station_is_shut_out_is_refused` |
| `replaces` had a counted input taken again | The station believed the client | It asks the fate. A counted input gets its first answer, and a waiting one `busy` | `an_input_that_is_not_lost_is_not_replaced` |
| The key `issued-17` was `unknown` | Older formats issued such keys, so they were not looked up | Only one that no store has is ignored | `a_key_may_begin_as_those_that_older_formats_issued` |
| An unanswered input whose key had expired was `lost`, and counted twice | A missing key was taken for an input that never came | It is `unknown`, and its retry `unsettled` | `an_unanswered_input_whose_key_may_have_expired_is_not_called_lost` |
| An unanswered input was `lost` again after its second sending had counted (`resume-twice-counts-twice`) | The receipt's note of one recovery was taken to hold for the whole term | It holds only until the client can have sent the key again | `an_unanswered_input_is_not_called_lost_once_its_key_may_have_come_again` |

**Cost.** None.
