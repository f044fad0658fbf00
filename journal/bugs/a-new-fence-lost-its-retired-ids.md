# A new fence lost the places that it gave to retired ids

**Found by** an independent test of upgrades, backups and restores. A fleet of 0.8.0 had retired four relays, and then went through the changelog's steps. The fence was planned and surveyed with 14 relays. The fleet played it with ten, which no plan had checked, and nothing warned of that.

**Cause.** `provision --retire` leaves the scenario as it is, and `plan` reads only the scenario. A retired id stays retired, so the next `provision` took those ids out of whatever fence it was given. That is right for the fence that the fleet already plays, and wrong for any other, with or without an upgrade.

**Fix.** In the upgrade the crew puts up every relay anew, so a retired relay's id that has a place is reinstated. `provision` lists it, and writes a folder for its new hardware. The lost hardware gets no key, since that epoch goes by hand. At any other time, a fence that has changed and counts on a retired id is refused. The message names both ways on: `--reinstate`, or a plan without that id.

**Tests.** `the_new_fence_has_every_relay_that_was_planned_though_some_ids_were_retired`, on folders that 0.8.0 wrote, and `a_fence_that_is_laid_again_on_a_retired_relay_is_refused`.

**Cost.** An operator who moves a relay by editing the scenario must first mark the retired ones in it.
