# Radios of unlike power passed for rough ground

**Found by** [a second reader of the fence's design](../thin-fence-read-by-a-second-reader.md), a model, who did not check whether it leaked.

**How it showed.** We drew 2,000 fences on flat ground, with each radio's power up to 3 dB off, and searched round one cell of each by brute force. In 17 of the 1,319 cells that opened, some post could tell speakers apart. At 1 dB none could.

**Cause.** Under shadowing a cover has no sharp edge, so a listener counts each for more than its disc. It took the ground for rough if the answers to its roll call were unlike what the survey calls for.
Powers that have drifted apart look the same, but their covers are still discs.

**Fix.** The listener's own paths tell the two apart. Its own power changes them all alike, and no other radio's changes any. If three in four of them go by distance, it counts covers as discs. None of 1,318 cells then leaked.

**Not taken.** To trust only the soundings would take the allowance from rough ground that was not sounded, where a quarter of the cells need it.

**Tests.** `nor_does_one_if_unlike_powers_are_not_taken_for_rough_ground`, whose control is the old rule, and `a_listener_tells_even_ground_from_rough_whatever_its_own_power`.

**Cost.** One cell of those 1,319 stayed shut. Receivers of unlike sensitivity still look like rough ground, and so does any ground to a listener with under four paths.
