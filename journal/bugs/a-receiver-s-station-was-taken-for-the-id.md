# A receiver's `Station ID` was taken for a relay's

**Found by** an independent test with surveys from other programs, by a model. ArcGIS Field Maps gives the source of its GPS corrections as `Station ID`. The survey was refused for a relay 133 that it did not have.

**Cause.** A heading alone decided which column is the id, and `station`, `station_id`, `rover` and `rover_id` all counted. A surveyor uses each for something else. The same refused a file of rovers as duplicates, and GeoJSON whose features a map program had numbered.

**Fix.** Such a heading is a guess, which the cells must bear out (`files/table/keys.rs`). The column is skipped, with a warning, if names tell the rows apart and either most rows share its values or the file notes corrections. A survey also skips ids that agree with none of its names, if each name is a relay's and some id is not. An error names the heading that was taken for the id.

**Rejected.** Dropping those headings would break files that use them well. Skipping any column that repeats would read a track of one rover as many rovers.

**Tests.** `a_receiver_s_own_ids_are_not_taken_for_the_relays`, and `nor_for_the_rovers_unless_nothing_else_tells_a_track_s_rows_apart`.
