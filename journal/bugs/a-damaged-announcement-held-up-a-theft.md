# A damaged announcement held up a theft

**Found by** an independent test of the commands, as a lead.

**Seen.** The file `announcement` of the operator's last change was damaged, and the station of `--via` lacked that change. `fleet stolen` failed with "it is damaged", and named no file. If the damaged one was a theft, which never lapses, every later command failed so.

**Cause.** Each command first hands the last change over again, and took any error of that for its own.

**Fix.** A file that is lost, or whose signature fails, gets a warning that names it, and the command goes on. That change still counts as a rival, since another station may have it. Its thefts are on the list, so the new change carries them.

**Test.** `a_damaged_announcement_of_an_earlier_change_holds_up_no_theft`.
