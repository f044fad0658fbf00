# Three more faults of senders

**Found by** independent tests of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new reading by MQTT ended `unknown` at an image | It went with no date, so the gateway doubted it. Its repeat had the image's last run, which the gap covers | Its first sending names the gateway's process, which has every key since its own date | `test_a_new_reading_counts_at_an_image` |
| A correction that had found no station and no `api.date` took from the next season, when a later process repeated it | With no fleet's name, its wait was not noted | It is noted under no fleet. A later process dates it to run 0 | `test_a_correction_that_waited_with_no_date_…` |
| Under MQTT 3.1.1, a correction that was refused as `retained` stayed refused when it was sent as advised | The gateway knew it by its bytes, which a bridge's copy has too, and the advice changed none | With no retain flag, one that has its `fleet` is taken. The station still keeps an earlier refusal | `test_a_retained_correction_counts_once_…` |

**Cost.** After the first season, a correction of the second row is refused as `superseded` even if its season is still open, and needs a new key. The second line of `api.date` could say more, but the station makes that file again whenever it is gone.

The Python client also dated a new reading to any time if it could not write its notes, so that it ended `unknown` at any rover that had ever lost a log. It now does so only while the station has a lapse.
