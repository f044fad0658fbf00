//! No epoch that a station holds opens a run from before the one that its keys in force are at.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{Keys, Ratchet};

use super::epochs::{Epochs, hold};
use super::identity::KEYS;
use super::{Identity, Roster};
use crate::Folder;

/// How a station's radio has the time. Its keys alone do not tell a wrong clock from a long absence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RadioClock {
    /// The station follows it.
    #[default]
    Believed,
    /// It is behind what the station has seen.
    Behind,
    /// The station is stopped, or has no reading.
    Unknown,
}

/// What decides whether an announced epoch's keys start before those that the station has.
#[derive(Clone, Copy, Default)]
pub struct Recovery<'a> {
    /// The station's clock at present.
    pub clock: RadioClock,
    /// The operator's ratchet for that epoch's first run.
    pub fresh: Option<&'a Ratchet>,
}

impl Identity {
    /// The time that its `keys` have reached, unless they still wait for its first run.
    fn time_of(&self, keys: &Keys) -> Option<i128> {
        (keys.run() >= self.first_run()).then(|| self.card.roster.run_times().ns_of(keys.run()))
    }

    /// Whether a wrong time has taken its keys past the first run of `later`. Either its `clock` has since gone
    /// back, or they were there before that epoch was made, by the two computers' clocks.
    pub(super) fn was_misled(&self, later: &Roster, clock: RadioClock) -> bool {
        let made = UNIX_EPOCH + Duration::from_millis(later.issued_ms);
        let reached_ns = self.open_keys().ok().and_then(|it| self.time_of(&it.1));
        let written = self.path.join(KEYS).metadata().and_then(|it| it.modified());
        // A computer that dates them before their own epoch has no sound clock.
        let own = UNIX_EPOCH + Duration::from_millis(self.card.roster.issued_ms);
        reached_ns > Some(later.run_times().ns_of(later.first_run))
            && (clock == RadioClock::Behind || written.is_ok_and(|it| (own..made).contains(&it)))
    }

    /// Moves the keys of this epoch, which waits in `folder`, on as far as the `keys` of the one that is `running`.
    /// It may be overdue, or have gone by hand with a ratchet that an epoch which starts sooner shares.
    pub fn keep_up_with(&self, folder: &Folder, running: &Identity, keys: &Keys) -> Result<()> {
        let Some((ns, _turn)) = running.time_of(keys).zip(hold(folder, self)?) else {
            return Ok(());
        };
        let (mut file, old) = self.open_keys()?;
        let mut own = old.clone();
        own.erase_before(ns, self.card.roster.run_times());
        if own != old {
            file.overwrite_with(&own)?;
        }
        Ok(())
    }
}

impl Epochs<'_> {
    /// Gives the `keys` that an announcement has for `roster` the station's ratchet, and moves them on as far
    /// as its own. At a station that was misled they stay where they are, and need a fresh ratchet.
    pub(super) fn bring_up_to_date(
        &self,
        keys: &mut Keys,
        roster: &Roster,
        Recovery { clock, fresh }: Recovery,
    ) -> Result<()> {
        let times = roster.run_times();
        if self.in_force.was_misled(roster, clock) {
            if !roster.has_ratchet {
                return Ok(());
            }
            if let Some(ratchet) = fresh {
                keys.take_ratchet(ratchet, times, true);
                return Ok(());
            }
            // The station could not open this announcement a second time.
            ensure!(
                clock == RadioClock::Believed,
                "a wrong clock has made this station erase its keys beyond run {}: give it epoch {} with `rekey --catch-up`, with the file `ratchet` from that epoch's folder beside the announcement, and erase the copy afterwards",
                roster.first_run,
                roster.epoch
            );
        }
        if roster.has_ratchet {
            let kin = (self
                .all()
                .find(|it| it.card.roster.has_operator_key_of(roster)))
            .context("this station has no epoch of that operator key")?;
            let own = kin.open_keys()?.1;
            keys.take_ratchet(
                own.ratchet().context("its keys lack a ratchet")?,
                times,
                true,
            );
            // That epoch keeps the ratchet for any that starts sooner than this one.
            if kin.is_entered() {
                keys.advance_ratchet_to(times.ns_of(roster.first_run));
            }
        }
        let now_ns = self.in_force.time_of(&self.in_force.open_keys()?.1);
        now_ns.inspect(|&ns| keys.erase_before(ns, times));
        Ok(())
    }
}
