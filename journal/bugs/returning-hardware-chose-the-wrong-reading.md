# Hardware that came back chose the wrong one of two readings

**Found by** an independent test of the ledger's fixes, by a model, as `returned-hardware-drops-a-reading` and `returned-hardware-revives-an-old-reading`. No release has it.

**How it showed.** The replacement had a reading of 9 counted. The earlier hardware came back, acknowledged 5, and had 9 counted. In the other case it laid a 6 from before the replacement over the 9.

**Cause.** It kept its own reading exactly if that differed from its last counted one, whenever it was given.

**Fix.** The kept row has the run in which the replacement began. A reading that the other hardware changed is taken, unless this one has been given a reading since that run.

**Tests.** `hardware_that_is_back_has_the_later_of_two_readings`, which fails without the fix.

**Cost.** Up to five bytes in each kept row.

**What is left.** A row does not say when its reading was given. So if both machines took one while the replacement lasted, the returning one's stays. It also stays if the other was only given the value that the row already had.

**Since then.** This is the fix of 0.6.0. The inputs of earlier hardware are now [settled by the first run that counts its replacement](new-hardware-says-waiting-once-more.md).
