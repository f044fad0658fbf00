# After the relays lost power, an older book took the parcels from the newest

Found in 0.4.0 by `search --cells --orders --epochs`, whose seeds 609 and 953 lost their first calm run as `fetching-book`.

**Cause.** Every rover with a newer book than the root's asked for the parcels, and a listener gave them to the highest id. Its book could be older than most entries named, which then did not count.

**Fix.** Among those rovers the newest book has the parcels.

**Test.** `the_newest_book_is_handed_back_first`, which failed without the fix. It costs nothing.

**Wrong guess.** We first took the parcels to be too short for a small fleet's book, and meant to lengthen them.
