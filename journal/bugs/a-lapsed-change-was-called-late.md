# A change that had lapsed was called late for good

**Found by** season 302003005.

**How it showed.** Forty runs after a change had lapsed, every station's alarm still said that it would take force once a quorum held it.

**Cause.** A station keeps such a change, in case it has missed its commit. The alarm asked only whether that was past its first run.

**Fix.** The alarm ends when the station stops carrying the change.

**Test.** `a_change_lapses_if_its_rover_is_away_past_its_last_run`.
