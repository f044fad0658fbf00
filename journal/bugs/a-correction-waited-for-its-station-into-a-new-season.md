# A correction waited for its station into a new season

**Found by** an independent test of the core and the clients. A rover died in a season's last run, and `submit` and Python were each given a correction. It restarted in the new season, and both came off that season's tally.

**Cause.** A client dates an input by the first status that it gets, and a station that is down gives none.

**Fix.** The status has `down_from`, the run that was next when the station stopped, by its keys and its log. A correction that had to wait for the station takes that as its date.

**Not taken.** The client's own clock could date the wait, but a virtual clock has no period to convert it with.

**Cost.** A correction that is given while a rover is down across the start of a season is refused, even if it was given after that start. The refusal says to use a new key.

**Test.** `test_a_correction_that_waits_for_its_station_stays_in_its_season`.

An independent test of the first version found three faults, all mended:

| Fault | Mend |
|---|---|
| A station lost its radio for 3 s, and a correction was refused, since its process had begun in an earlier season | With no clock, `down_from` is the run in which that went. A client keeps the first that it is told, and no other error counts as a wait |
| After a long stop the status's own date was kept, and with it the cover of a later addition | A wait always replaces the date |
| A spare gave its own first run | New hardware gives 0. So in any season but the first, a correction that waited for a spare needs a new key |

## The date is now read as the wait begins

A second independent test found three more faults. `down_from` is told after the wait, and speaks only of the latest stop. So it missed a pause, and a wait across two starts. And a spare's 0 was advised as a receipt, which reads as a sending before run 0, so the repeat ended `unknown`.

**Fix.** At its start and at each deadline a station writes the run after its last commit to `api.date`, beside each socket. A client reads that before it asks for the status, and takes it as the date if no status with a clock comes within 2 s. Whatever was written earlier is a lower bound, so no clock and no count of starts is needed. The wait is noted under its key, so a later process that repeats the key keeps it too. The advised receipt has the wait and the sending as two runs.

**Not taken.** The station could look the time of the wait up in its runs' starting times. That rests on the wall clock, and goes with the store.

A wait that began with no file, as in an upgrade or after a reboot with `--api` in memory, was first dated 0. An independent test showed that this refused sound corrections. The file's second line now keeps what its maker's log had, and dates such a wait: `test_a_correction_that_waits_with_no_date_file_…`.

**Cost.** One unsynced write of 100 bytes a run. `down_from` stays for earlier clients.

**Left.** A process that gives up on a folder with no such file notes nothing, since it cannot name the fleet. Its repeat is a new correction.

**Tests.** `test_a_correction_that_gave_up_on_its_station_stays_in_its_season` and `test_the_advice_for_a_correction_that_waited_for_a_spare_has_it_counted`. Both fail on 0.12.0.
