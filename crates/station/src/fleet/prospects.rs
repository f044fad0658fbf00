//! Which of the epochs on record the fleet will play. One that it never begins keeps its number and its
//! leaves, and shapes nothing else.

use anyhow::{Result, bail, ensure};
use quiet_mesh_core::Run;

use super::history::History;
use super::{Roster, RosterChanges};

/// What a running station shows of its fleet's epochs.
#[derive(Clone, Debug)]
pub struct Sighting {
    /// Those that it holds, from the one in force.
    pub held: Vec<Roster>,
    /// When the period of its next run starts, if it has the time.
    pub next_run_ns: Option<i128>,
    /// Whether it heard most of its fleet in its last run. Only then does it speak for the others.
    pub is_with_fleet: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Prospect {
    /// The fleet has it, or is to get it.
    Meant,
    /// The fleet lacks it, but it may yet arrive.
    Lacked,
    /// It is taken back, and nothing shows whether it was given out.
    Unknown,
    /// No fleet begins it.
    Never,
}

/// Every epoch on record, from the oldest, as one who makes the next after `last` sees it.
pub(super) struct Prospects<'a> {
    all: Vec<Entry<'a>>,
    last: &'a Roster,
    sighting: Option<&'a Sighting>,
    reached: u32,
}

struct Entry<'a> {
    roster: &'a Roster,
    start_ns: i128,
    is_taken_back: bool,
    prospect: Prospect,
}

impl Sighting {
    /// The epoch that the station plays.
    pub fn in_force(&self) -> &Roster {
        &self.held[0]
    }

    /// Whether the station has that very epoch.
    pub fn holds(&self, epoch: &Roster) -> bool {
        self.held.iter().any(|it| it.serial() == epoch.serial())
    }

    /// No station takes an announcement with less than two runs to spread.
    fn is_too_late_to_announce(&self, epoch: &Roster) -> bool {
        let period_ns = i128::from(self.in_force().start().period_ns);
        Some(epoch.start().ns - 2 * period_ns) < self.next_run_ns
    }

    /// Whether the station has played on in an earlier epoch since this one was due.
    pub fn has_missed(&self, epoch: &Roster) -> bool {
        epoch.epoch > self.in_force().epoch && Some(epoch.start().ns) < self.next_run_ns
    }
}

impl<'a> Prospects<'a> {
    /// The fleet has `reached` that epoch.
    pub fn new(
        history: &'a History,
        last: &'a Roster,
        changes: &'a RosterChanges,
        reached: u32,
    ) -> Self {
        let (sighting, kept) = (changes.sighting.as_ref(), history.kept(last));
        let entry = |(roster, _): (&'a Roster, _)| {
            let is_taken_back = !kept.contains(&roster.rank());
            let prospect = match sighting {
                Some(seen) if seen.holds(roster) && seen.has_missed(roster) => Prospect::Lacked,
                Some(seen) if seen.holds(roster) => Prospect::Meant,
                _ if roster.epoch == reached => Prospect::Meant,
                _ if history.was_never_begun(roster) => Prospect::Never,
                Some(seen) if is_taken_back && roster.epoch > seen.in_force().epoch => {
                    // It may have been handed to another station a moment ago, while there is time for that.
                    let may_come = match history.is_by_hand(roster) {
                        true => !seen.has_missed(roster),
                        false => !seen.is_too_late_to_announce(roster),
                    };
                    match seen.is_with_fleet && !may_come && !roster.is_unlinked {
                        true => Prospect::Never,
                        false => Prospect::Lacked,
                    }
                }
                Some(seen) if seen.has_missed(roster) => Prospect::Lacked,
                _ if is_taken_back => Prospect::Unknown,
                _ => Prospect::Meant,
            };
            Entry {
                roster,
                start_ns: roster.start().ns,
                is_taken_back,
                prospect,
            }
        };
        Prospects {
            all: history.through(last).into_iter().map(entry).collect(),
            last,
            sighting,
            reached,
        }
    }

    pub fn never_begun(&self) -> impl Iterator<Item = &'a Roster> {
        let never = self.all.iter().filter(|it| it.prospect == Prospect::Never);
        never.map(|it| it.roster)
    }

    /// The epochs that the fleet has left, or will not enter before one that starts at `start_ns`.
    pub fn ruled_out(&self, start_ns: i128) -> Vec<u32> {
        let is_cancelled = |it: &Entry| {
            let mut meant = self.all.iter().filter(|by| by.prospect == Prospect::Meant);
            meant.any(|by| by.roster.epoch > it.roster.epoch && by.start_ns <= it.start_ns)
        };
        let is_ruled_out = |it: &&Entry| {
            let is_taken_back_in_time =
                it.roster.epoch > self.last.epoch && it.start_ns >= start_ns;
            it.roster.epoch < self.reached
                || it.prospect == Prospect::Never
                || is_taken_back_in_time
                || is_cancelled(it)
        };
        (self
            .all
            .iter()
            .filter(is_ruled_out)
            .map(|it| it.roster.epoch))
        .collect()
    }

    /// The epochs that the fleet is to play, in order, if it `has` these of the unknown ones.
    fn line(&self, has: impl Fn(u32) -> bool) -> Vec<&'a Roster> {
        let mut line = Vec::<&Entry>::new();
        for it in &self.all {
            if it.prospect == Prospect::Meant
                || it.prospect == Prospect::Unknown && has(it.roster.epoch)
            {
                line.retain(|sooner| sooner.start_ns < it.start_ns);
                line.push(it);
            }
        }
        line.into_iter().map(|it| it.roster).collect()
    }

    /// The epoch that is to be in force just before `ns`.
    pub fn before(&self, ns: i128) -> &'a Roster {
        let line = self.line(|_| true);
        let before = line.iter().rfind(|it| it.start().ns < ns);
        before.or(line.first()).unwrap_or(&self.last)
    }

    /// When the period starts that the operator calls `run`. An epoch that is taken back is presumed to be
    /// in force until then, unless a wrong guess would move `changes` that must keep their time.
    pub fn time_of(&self, run: Run, changes: &RosterChanges) -> Result<i128> {
        // The first run of an epoch that is taken back is named in order to cancel it.
        let is_named = |it: &&Entry| {
            it.roster.first_run == run
                && it.roster.epoch > self.last.epoch
                && it.prospect != Prospect::Never
        };
        if let Some(named) = self.all.iter().rfind(is_named) {
            return Ok(named.start_ns);
        }
        let time = |line: Vec<_>| time_on(&line, run).unwrap_or(self.last.start().ns_of(run));
        let is_timed =
            changes.new_season || !(changes.retire.is_empty() && changes.replace.is_empty());
        for it in (self.all.iter()).filter(|it| is_timed && it.prospect == Prospect::Unknown) {
            let Roster {
                epoch, first_run, ..
            } = *it.roster;
            ensure!(
                time(self.line(|it| it == epoch)) == time(self.line(|_| false)),
                "epoch {epoch} is taken back, and changes the period or skips numbers from run {first_run}, so the time of run {run} depends on whether the fleet has it. Show that with --via FOLDER"
            );
        }
        Ok(time(self.line(|_| true)))
    }

    /// Whether `epoch` went without the old quorum, and is to pass that on to no epoch from `start_ns`.
    pub fn is_void_era(&self, epoch: u32, start_ns: i128) -> Result<bool> {
        let is_in_doubt = |it: &&Entry| {
            (it.roster.epoch, it.roster.floor.epoch) == (epoch, epoch)
                && epoch > self.reached.max(self.last.epoch)
                && it.is_taken_back
                && !it.roster.is_unlinked
        };
        let Some(era) = self.all.iter().find(is_in_doubt) else {
            return Ok(false);
        };
        let is_cancelled_in_time = |seen: &Sighting| {
            start_ns <= era.start_ns && seen.next_run_ns.is_some_and(|it| it <= era.start_ns)
        };
        Ok(match self.sighting {
            Some(seen) if seen.in_force().epoch >= epoch => false,
            Some(seen) if is_cancelled_in_time(seen) => true,
            Some(seen) if seen.holds(era.roster) => false,
            Some(seen) if seen.is_with_fleet => true,
            _ if era.prospect == Prospect::Never => true,
            _ => bail!(
                "epoch {epoch} is taken back, and went without the old quorum, so who has the vote depends on whether it has begun. Show that with --via the folder of a station that takes part in runs. If no quorum is left, go by hand with --without-old-quorum"
            ),
        })
    }
}

/// A number that an epoch skips means that epoch's start, so a lower number is never a later time.
fn time_on(line: &[&Roster], run: Run) -> Option<i128> {
    let begun = line.iter().rposition(|it| it.first_run <= run).unwrap_or(0);
    let ns = line.get(begun)?.start().ns_of(run);
    Some(line.get(begun + 1).map_or(ns, |it| ns.min(it.start().ns)))
}
