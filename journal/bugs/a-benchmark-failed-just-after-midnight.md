# A benchmark failed just after midnight

**Found by** a run of CI that began at four minutes to midnight. `benches/history` makes up runs that end ten minutes ago, and wanted a report from today.

**Fix.** It asks for those since yesterday.

**Test.** The benchmark itself, in the first ten minutes of a day.
