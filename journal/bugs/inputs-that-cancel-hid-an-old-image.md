# Inputs that cancelled made an old image look sound, and one that had counted was called lost

**Found by** [the fix for old disks](an-old-disk-was-told-by-its-totals.md), which left it.

**How it showed.** A machine is imaged between two runs, takes +40 and -40, is counted, and is put back. The -40, whose answer never came, was `lost`, so its client sent it again.

**Cause.** A rover entered a run with no write. The image was then byte for byte a sound disk that had lost power just after its entry, and the row was the same too.

**Fix.** A rover saves its entry before it sends it. A disk that lacks the entry in its row is old. Only a store of format 6 or less is still judged by its totals, until its first recovery.

Either the sound disk or the row must differ, so there were few options.

| Option | Verdict |
|---|---|
| Say `unknown` whenever the disk lacks the entry | Not built. An ordinary crash would then give `unknown` on a sound disk |
| Sit out a run whose inputs cancel | Not built. The commonest correction would cost a run |
| A bit in each entry and row | Not built. It costs air time in every run, and the flagged entries would still need the save |
| Save the entry first | Built |

Comparing totals had hidden another mistake. A row from two seasons back was taken to be of the last one, so the disk's own entry did not match it. The random seasons found that at once.

**Test.** `inputs_that_cancel_do_not_make_an_old_disk_look_sound`, with an old own entry and no run between. It failed before the fix.

**Cost.** A run takes three saves, not two, and so six syncs. On a fence the first silence is as long as the others.

The same save cures `restart-in-run-0-false-old-disk`, from an independent test of the operator's tools, by a model: a rover that had entered run 0 with no write called its sound disk old.
