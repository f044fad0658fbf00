# Alarms that the log never had

**Found by** a model that started a rover with no store, and one on a disk that took no write.

**Cause.** The log had what differed from the last status, and the first had nothing to differ from. Reading for others of the kind gave two more. An alarm that no thread tells of, such as a
missing identity file, waited for the next news. And while the radio was down every alarm was a warning, which `QUIET_MESH_LOG=error` drops.

**Fix.** Working out a status logs it, whoever asked, so no client sees an alarm that the log lacks. The station asks itself once a second. Only the radio's own alarm is a warning.

**Cost.** A few `stat` calls a second.

**Test.** `the_log_has_the_alarms_of_the_start_and_those_that_nobody_asks_for`.
