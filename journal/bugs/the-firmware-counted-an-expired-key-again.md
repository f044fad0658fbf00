# The firmware counted an expired key again

**Found by** an independent test of the connectors, which read it in the code.

**How it showed.** `add 5 sample-17` would count a second time if it came again after a day and 64 other keys.

**Cause.** The flash has room for 400 inputs, so the log lets old ones expire. A daemon's clients date their repeats, and the log refuses one from before what it has forgotten. A line on the serial port has no date, so it looked new.

**Fix.** The write that erases a key also adds it to a Bloom filter of 32 KiB. An input whose key is in the filter and not in the log is refused. The filter misses no key, however many it holds.

| Other way | Why not |
|---|---|
| A hash of every key | At 400 inputs a day, a season's hashes alone are as large as the store |
| A date in each line | Senders that follow today's manual would still count twice |

**Test.** `no_key_of_a_season_passes_for_new_and_hardly_a_new_one_for_old` plays the store and the filter. No play on the emulator lasts a day, so none reaches the refusal.

**Cost.** After 12,960 keys, 2 of 20,000 new ones were refused. By the formula it is about 3% after 36,000. The most erasures of a page in 90 days go from 4,468 to 4,793. Keys that expired under an earlier release are not in the filter.
