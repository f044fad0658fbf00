# An old operator's folder began a second chain

**Found by** an independent test of backups and restores. That two copies could give two results was known, and another test showed it on real stations.

**How it showed.** A backup lacked epoch 1. Its own epoch 1 was refused, but its epoch 2 was taken. A later new season then got a number that the fleet had used, and kept every tally.
With five retired rovers and two others apart from the rest, one run committed with two results.

**Cause.** Votes and seasons go by number, and a station asked of a new epoch only that its number be higher.

**Fix.** Each epoch names those before it, by number and 24 bits of the time at which each was made. A station refuses one that names another epoch under the number of its own.
A parent's hash alone would not do: a station may have missed epochs, or be in one that was taken back. A folder that goes by hand names all. An announcement names those since the last that was seen to commit, and 16 at most.
The list follows the announcement's old content, which earlier readers and the firmware take as before, so the layout keeps its number.

An epoch by hand may still cancel a waiting one that it does not know, since that is how a stolen operator key is overruled.

`provision --via` gives such an operator a way on. It takes the station's roster for the last epoch, so retirements, the season and the calendar stay. The lost epochs' key tree is gone, so it goes by hand.

**Tests:** `tests/epochs/old_folders.rs`.

**Cost.** Six bytes or more in an announcement, and one round by hand after a restore.
