//! No epoch that a station holds opens a run from before the one that its keys in force are at.

use std::fs::File;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{Keys, Ratchet};

use super::epochs::{Epochs, hold};
use super::identity::KEYS;
use super::{Identity, Roster};
use crate::Folder;

/// Marks an epoch that took the place of keys which a wrong clock had erased.
pub(super) const MENDED: &str = "mended";

/// How a station's radio has the time. Its keys alone do not tell a wrong clock from a long absence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RadioClock {
    /// The station follows it.
    #[default]
    Believed,
    /// It is behind what the station has seen. Either time may be the wrong one.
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
        (keys.run() >= self.not_before()).then(|| self.card.roster.run_times().ns_of(keys.run()))
    }

    /// The time that its keys on the disk have reached.
    fn reached_ns(&self) -> Option<i128> {
        self.time_of(&self.open_keys().ok()?.1)
    }

    /// Whether its keys are past the first run of `later`.
    pub(super) fn is_past(&self, later: &Roster) -> bool {
        self.reached_ns() > Some(first_ns(later))
    }

    /// Whether they were there before that epoch was made, by the two computers' clocks. Only a wrong time
    /// can have taken them there.
    fn was_misled(&self, later: &Roster) -> bool {
        let written = self.path.join(KEYS).metadata().and_then(|it| it.modified());
        // A computer that dates them before their own epoch has no sound clock.
        let before = made_at(&self.card.roster)..made_at(later);
        self.is_past(later) && written.is_ok_and(|it| before.contains(&it))
    }

    /// Whether it was mended with a ratchet that it still waits for, and `later` needs an earlier one.
    fn was_mended_beyond(&self, later: &Roster) -> bool {
        self.path.join(MENDED).exists()
            && self.reached_ns().is_none()
            && first_ns(&self.card.roster) > first_ns(later)
    }

    /// A computer that followed a wrong clock has dated the keys ahead, so no epoch would be newer.
    fn date_keys_back(&self, later: &Roster) -> std::io::Result<()> {
        let (file, now) = (File::open(self.path.join(KEYS))?, SystemTime::now());
        match (made_at(later)..file.metadata()?.modified()?).contains(&now) {
            true => file.set_modified(now),
            false => Ok(()),
        }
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

fn first_ns(roster: &Roster) -> i128 {
    roster.run_times().ns_of(roster.not_before)
}

fn made_at(roster: &Roster) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(roster.issued_ms)
}

impl Epochs<'_> {
    /// Gives the `keys` that an announcement has for `roster` the station's ratchet, and moves them on as far
    /// as its own. At a station that was misled they stay where they are, and need a fresh ratchet.
    /// Returns whether they got that.
    pub(super) fn bring_up_to_date(
        &self,
        keys: &mut Keys,
        roster: &Roster,
        Recovery { clock, fresh }: Recovery,
    ) -> Result<bool> {
        let (times, is_stuck) = (roster.run_times(), self.in_force.was_mended_beyond(roster));
        if is_stuck || self.in_force.was_misled(roster) {
            if !roster.has_ratchet {
                return Ok(false);
            }
            if let Some(ratchet) = fresh {
                keys.take_ratchet(ratchet, times, true);
                return Ok(true);
            }
            // The station could not open this announcement a second time. But two computers' dates prove nothing
            // by themselves: only a radio that is behind the keys shows that one of its times was wrong.
            ensure!(
                clock != RadioClock::Behind && !is_stuck,
                "a wrong clock has made this station erase its keys beyond run {}: give it epoch {} with `rekey --catch-up`, with the file `ratchet` from that epoch's folder beside the announcement, and erase the copy afterwards",
                roster.not_before,
                roster.epoch
            );
        } else if clock == RadioClock::Behind && self.in_force.is_past(roster) {
            drop(self.in_force.date_keys_back(roster));
            bail!(
                "this station's keys are beyond run {}, and its clock is behind them. If that clock is wrong, mend it and repeat this. If it is right, make another epoch now, and give the station that with `rekey --catch-up`",
                roster.not_before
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
                keys.advance_ratchet_to(times.ns_of(roster.not_before));
            }
        }
        let now_ns = self.in_force.time_of(&self.in_force.open_keys()?.1);
        now_ns.inspect(|&ns| keys.erase_before(ns, times));
        Ok(false)
    }
}
