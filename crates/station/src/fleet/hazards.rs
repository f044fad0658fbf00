//! What a new epoch may do to the fleet, as far as one station's folder shows. `provision` cannot
//! tell, since it does not know which epochs have begun.

use std::fs;
use std::path::Path;

use anyhow::Result;
use quiet_mesh_core::{Catalog, Timing, quorum_of};

use super::epochs::{Epochs, current};
use super::{Identity, Installed, Roster};
use crate::Folder;

/// What `rekey` weighs before it installs an epoch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hazards {
    /// Whether it was made after every epoch that the station holds. If not, it has no hazard.
    pub is_new: bool,
    /// The epoch in force, if the new one takes it back.
    pub taken_back: Option<Installed>,
    /// The new epoch's quorum, if it never commits once an epoch that it takes back has.
    pub outnumbered_quorum: Option<usize>,
    /// The seconds by which its first run is later than the station would play that run, if it takes
    /// back an epoch that the station holds, and is a period off or cuts into the run before.
    pub leap_s: Option<i64>,
    /// The waiting epoch that it takes back, if there is no such leap once that has begun.
    pub timed_by: Option<u32>,
    /// An epoch that it supersedes, and that would have begun before it.
    pub puts_off: Option<Installed>,
    /// The last epoch that the fleet may be in until it begins, if the station knows of none so late.
    pub lacked: Option<u32>,
    /// The last such epoch after the station's own that it has no keys for. It may have been shut out of that.
    pub unheld: Option<u32>,
}

impl Hazards {
    /// Those of the epoch in `from`, an announcement or a station's folder, at the station in `folder`.
    pub fn of(from: &Path, folder: &Folder, catalog: &Catalog) -> Result<Self> {
        let epochs = Epochs::lock(folder, catalog)?;
        let own = &epochs.in_force.card.roster;
        let new = match from.is_file() {
            true => epochs.verify(&fs::read(from)?)?.1.roster(own),
            false => current(&Folder::new(from), catalog)?.card.roster,
        };
        if new.made() <= epochs.last().card.roster.made() {
            return Ok(Hazards::default());
        }
        let rosters = || epochs.all().map(|it| &it.card.roster);
        let before = (rosters().skip(1).filter(|it| it.leads_to(&new)).last()).unwrap_or(own);
        let leap_s =
            leap_between(before, &new).filter(|_| rosters().any(|it| new.takes_back(it.epoch)));
        let is_timed_by =
            |it: &&Roster| new.takes_back(it.epoch) && leap_between(it, &new).is_none();
        let timed_by = leap_s.and(rosters().skip(1).find(is_timed_by));
        let is_put_off =
            |it: &&Identity| it.first_run() < new.first_run && !it.card.roster.leads_to(&new);
        let next = epochs.standing().next.map(|it| &epochs.waiting[it]);
        let earlier = (new.old_quorums.iter().map(|it| it.0))
            .chain((new.taken_back.iter().filter(|it| !it.is_guess)).map(|it| it.epoch));
        let known = || rosters().chain(epochs.refused());
        let is_lacked = |&epoch: &u32| known().all(|it| it.epoch < epoch);
        let is_unheld = |&epoch: &u32| epoch > own.epoch && rosters().all(|it| it.epoch != epoch);
        // If it lacks the epoch that the new one follows, that may be where the leap comes from.
        let followed = new.old_quorums.last().map(|it| it.0);
        let timed_by = timed_by.filter(|_| followed == Some(before.epoch));
        Ok(Hazards {
            is_new: true,
            taken_back: new.takes_back(own.epoch).then(|| Installed::of(own)),
            outnumbered_quorum: (new.is_outnumbered())
                .then(|| quorum_of(new.rovers_since(new.epoch).count())),
            leap_s,
            timed_by: timed_by.map(|it| it.epoch),
            puts_off: (next.filter(is_put_off)).map(|it| Installed::of(&it.card.roster)),
            lacked: earlier.clone().filter(is_lacked).max(),
            unheld: earlier.filter(is_unheld).max(),
        })
    }
}

/// The seconds by which `new` starts its first run later than `before` would, if that is a period off or
/// cuts into the run before.
fn leap_between(before: &Roster, new: &Roster) -> Option<i64> {
    let leap_ns = new.start_ns(new.first_run) - before.start_ns(new.first_run);
    let [was, is] = [before, new].map(|it| Timing::of(&it.class));
    // An epoch's runs may be put off by up to a period, to keep clear of another's. With the same
    // period they may wait for one more, in case an epoch that is taken back has begun.
    let periods = 1 + u64::from(was.period_ns == is.period_ns);
    let is_far = leap_ns >= (periods * was.period_ns.max(is.period_ns)).into();
    let cuts_in = -leap_ns > (was.period_ns - was.ns_at(was.slots_per_run)).into();
    (is_far || cuts_in).then_some(leap_ns.div_euclid(1_000_000_000) as i64)
}
