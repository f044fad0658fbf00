//! What a record comes to once it has been read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde_json::Value;

use crate::{
    ClockReading, OfferedChange, RecordedEpoch, RecordedFault, Run, StationId, Summary, ToldFate,
    ToldOrder, ToldStatus,
};

/// The field that `ack` lines add to.
pub(crate) const TALLY: &str = "tally";

pub(crate) const CENSUS: &str = "census";

/// The end of a fault that has not ended.
const NEVER: ClockReading = ClockReading {
    run: i64::MAX,
    slot: u64::MAX,
};

/// A committed run's member set and result, as the first station told them.
pub(crate) struct Decision {
    pub told_by: StationId,
    /// Ascending.
    pub excluded: Vec<StationId>,
    pub result: Value,
    /// The run's epoch, if the record names it.
    pub epoch: Option<Arc<RecordedEpoch>>,
}

impl Decision {
    pub fn counts(&self, rover: StationId) -> bool {
        self.excluded.binary_search(&rover).is_err()
            && (self.epoch.as_ref()).is_none_or(|it| it.rovers.contains(&rover))
    }
}

/// What became of an offer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Answer {
    /// It may have landed at any time after it was made.
    Unanswered,
    Refused,
    Acknowledged {
        first_run: Run,
        /// Its place among all the lines and events.
        position: u64,
    },
}

pub(crate) struct Input {
    pub station: StationId,
    pub field: String,
    pub change: OfferedChange,
    pub offered_at: ClockReading,
    pub answer: Answer,
    /// The client's first firm answer on it, or else the latest.
    pub fate: Option<(ClockReading, ToldFate)>,
    /// When it was first called `unknown`, and last called `waiting`.
    pub first_unknown: Option<ClockReading>,
    pub last_waiting: Option<ClockReading>,
}

pub(crate) struct SentOrder {
    pub to: Option<StationId>,
    pub last_run: Option<Run>,
    pub is_urgent: bool,
    /// Each answer that differs from the one before.
    pub told: Vec<(ClockReading, ToldOrder)>,
    /// The first run in which its addressee had it outside a result.
    pub received: Option<Run>,
}

/// A wipe or a rollback.
pub(crate) struct DiskLoss {
    pub struck: ClockReading,
    /// A station always notices a wipe. A rollback can look like having been off.
    pub is_wipe: bool,
    /// Unless the record says that it cannot be.
    pub may_be_noticed: bool,
    /// Otherwise its log went too, and the inputs in it.
    pub kept_log: bool,
    /// Nothing on the disk shows that it is old.
    pub is_image: bool,
    /// Where in the record the station came back. An input acknowledged before then is at risk.
    pub back_at: u64,
}

#[derive(Default)]
pub(crate) struct StationFacts {
    pub outcomes: BTreeMap<Run, ToldStatus>,
    /// The results that it told as learned, each with when it first did.
    pub learned: BTreeMap<Run, ClockReading>,
    /// The runs of which it had no record, though it had kept its disk.
    pub unrecorded: BTreeSet<Run>,
    pub disk_losses: Vec<DiskLoss>,
    /// The runs in or after which the station was killed, started again, or woke from a pause
    /// of whole runs.
    pub restarts: BTreeSet<i64>,
    /// Those of them in which it came back.
    pub starts: BTreeSet<i64>,
    /// Those in which it lost a disk, or came back with another.
    pub new_disks: BTreeSet<i64>,
    /// Those in which the restart was before the deadline.
    pub interrupted: BTreeSet<i64>,
    /// The runs in or after which any fault of the station began or ended.
    pub troubles: BTreeSet<i64>,
    /// Whether its disk has ever been slow, full or failing.
    pub had_bad_disk: bool,
    /// How many of its faults have begun and not ended.
    pub open_faults: usize,
    /// Each stretch in which some fault had begun and not ended.
    outages: Vec<RangeInclusive<ClockReading>>,
    /// The run in which each pause began that has not ended.
    paused_in: Vec<i64>,
    /// The runs that it did not tell at their deadlines, and whether it did by the next.
    pub overdue: BTreeMap<Run, bool>,
    /// The runs of which it had no record before it told any outcome, with no fault since they began.
    pub denied: BTreeSet<Run>,
}

impl StationFacts {
    pub fn committed(&self, run: Run) -> bool {
        self.outcomes.get(&run) == Some(&ToldStatus::Committed)
    }

    /// How often it has come back between its last commit and `run`.
    pub fn starts_since_commit(&self, run: Run) -> usize {
        let last_commit = self.outcomes.range(..run).rfind(|it| self.committed(*it.0));
        let since = last_commit.map_or(i64::MIN, |it| *it.0 as i64);
        self.starts.range(since..run as i64).count()
    }

    /// Whether it is known not to have committed `run`: it says so, or was down for all of it.
    pub fn missed(&self, run: Run) -> bool {
        let at = run as i64;
        let was_down =
            !self.was_sound(at..=at) && !self.troubles.contains(&at) && !self.had_bad_disk;
        match self.outcomes.get(&run) {
            Some(&told) => told == ToldStatus::Aborted,
            None => was_down || self.unrecorded.contains(&run),
        }
    }

    /// Whether it had no fault in or after any of these runs.
    pub fn was_sound(&self, runs: RangeInclusive<i64>) -> bool {
        let overlaps = |it: &RangeInclusive<ClockReading>| {
            it.start().run <= *runs.end() && *runs.start() <= it.end().run
        };
        !self.outages.iter().any(overlaps)
    }

    /// Whether it has had its disk since `run` began.
    pub fn kept_disk_since(&self, run: Run) -> bool {
        (self.disk_losses.iter()).all(|loss| loss.struck < ClockReading::at(run, 0))
    }

    /// Notes that a fault begins, or that it has `healed` at that place in the record.
    pub fn suffer(
        &mut self,
        kind: RecordedFault,
        at: ClockReading,
        is_mid_run: bool,
        healed: Option<u64>,
    ) {
        let loses_disk = matches!(kind, RecordedFault::Wipe | RecordedFault::Rollback);
        let mut slept_long = false;
        match (kind, healed) {
            (RecordedFault::Pause, None) => self.paused_in.push(at.run),
            // Of pauses that overlap, the last to end is measured from the first to begin.
            (RecordedFault::Pause, Some(_)) => {
                slept_long = (self.paused_in.pop()).is_some_and(|it| at.run.abs_diff(it) >= 2)
            }
            _ => {}
        }
        let open = self.outages.pop_if(|it| *it.end() == NEVER);
        let since = open.map_or(at, |it| at.min(*it.start()));
        self.troubles.insert(at.run);
        self.had_bad_disk |= kind == RecordedFault::Disk;
        self.open_faults = (self.open_faults).saturating_add_signed(healed.map_or(1, |_| -1));
        let until = if self.open_faults == 0 { at } else { NEVER };
        self.outages.push(since..=until);
        if loses_disk || slept_long || kind == RecordedFault::Crash {
            self.restarts.insert(at.run);
            self.starts.extend(healed.map(|_| at.run));
            self.new_disks.extend(loses_disk.then_some(at.run));
            self.interrupted.extend(is_mid_run.then_some(at.run));
        }
        let (struck, is_wipe, back_at) = (at, kind == RecordedFault::Wipe, u64::MAX);
        let open = self.disk_losses.iter_mut().find(|it| it.back_at == back_at);
        match (loses_disk, healed, open) {
            (true, None, _) => self.disk_losses.push(DiskLoss {
                struck,
                is_wipe,
                may_be_noticed: true,
                kept_log: false,
                is_image: false,
                back_at,
            }),
            (true, Some(position), Some(loss)) => loss.back_at = position,
            _ => {}
        }
    }
}

#[derive(Default)]
pub(crate) struct Facts {
    pub summary: Summary,
    /// The first run of each epoch that changed the length of a run, and the length from then on.
    pub lengths: BTreeMap<Run, u64>,
    /// By first run. There is none at first if the summary does not tell the roster.
    pub epochs: BTreeMap<Run, Arc<RecordedEpoch>>,
    /// Every rover that the summary or the record names, in any epoch.
    pub stations: BTreeMap<StationId, StationFacts>,
    /// The faults of the other stations.
    pub others: BTreeMap<StationId, StationFacts>,
    pub decisions: BTreeMap<Run, Decision>,
    pub inputs: Vec<Input>,
    /// By sender and text.
    pub orders: BTreeMap<(StationId, String), SentOrder>,
    /// For each run, the relays that were up and joined throughout, and those that were down.
    pub relays: BTreeMap<Run, [Vec<StationId>; 2]>,
    pub joined: BTreeMap<Run, Vec<StationId>>,
    /// The runs in which long links join more, and all whom they join.
    pub joined_by_long_links: BTreeMap<Run, Vec<StationId>>,
}

impl Facts {
    pub fn station(&mut self, station: StationId) -> &mut StationFacts {
        self.stations.entry(station).or_default()
    }

    /// The wipes and rollbacks of a rover or a relay.
    pub fn disk_losses(&self, station: StationId) -> &[DiskLoss] {
        let own = self.stations.get(&station).or(self.others.get(&station));
        own.map_or(&[], |it| &it.disk_losses)
    }

    /// Whether a rover was dead or stopped from the start of run `first` to the deadline of `last`.
    pub fn was_off(&self, rover: StationId, first: Run, last: Run) -> bool {
        let (own, span) = (
            &self.stations[&rover],
            [ClockReading::at(first, 0), self.deadline(last)],
        );
        !own.had_bad_disk && (own.outages.iter()).any(|it| span.iter().all(|at| it.contains(at)))
    }

    /// The last run up to `until` that counts though nobody told it, if it or one before it may have had `rover` as a member.
    pub fn last_untold(&self, rover: StationId, until: Run) -> Option<Run> {
        let mut first = 0;
        let untold = self.decisions.keys().filter_map(|&run| {
            let first = std::mem::replace(&mut first, run + 1);
            let last = self.followed(run)?.min(until);
            (first <= last && !self.was_off(rover, first, last)).then_some(last)
        });
        untold.max()
    }

    pub fn deadline(&self, run: Run) -> ClockReading {
        let changed = self.lengths.range(..=run).next_back();
        ClockReading::at(run, changed.map_or(self.summary.slots_per_run, |it| *it.1))
    }

    /// Whether the run of this reading had come to its deadline.
    pub fn is_over(&self, at: ClockReading) -> bool {
        at.slot >= self.deadline(at.run.max(0) as Run).slot
    }

    pub fn begin_epoch(&mut self, epoch: RecordedEpoch) {
        epoch.rovers.iter().for_each(|&id| _ = self.station(id));
        self.epochs.insert(epoch.run, Arc::new(epoch));
    }

    pub fn epoch(&self, run: Run) -> Option<&Arc<RecordedEpoch>> {
        self.epochs.range(..=run).next_back().map(|it| it.1)
    }

    /// Whether `station` can be a rover in `run`, as far as the record tells.
    pub fn is_rover(&self, station: StationId, run: Run) -> bool {
        match self.epoch(run) {
            Some(epoch) => epoch.rovers.contains(&station),
            None => !self.summary.non_rovers.contains(&station),
        }
    }

    /// Whether it can be one in any epoch so far.
    pub fn is_ever_rover(&self, station: StationId) -> bool {
        (self.epochs.keys().chain([&0])).any(|&run| self.is_rover(station, run))
    }

    /// The number of rovers in `run`, if the record tells it.
    pub fn rovers(&self, run: Run) -> Option<usize> {
        self.epoch(run).map(|it| it.rovers.len())
    }

    /// The same, or else the number that the record names.
    pub fn rovers_known(&self, run: Run) -> usize {
        self.rovers(run).unwrap_or(self.stations.len())
    }

    /// The fixed stations that have the vote in `run`, unless the rovers have it.
    pub fn fixed_voters(&self, run: Run) -> Option<&BTreeSet<StationId>> {
        Some(&self.epoch(run)?.voters).filter(|it| !it.is_empty())
    }

    /// How many stations have it.
    pub fn voters(&self, run: Run) -> usize {
        (self.fixed_voters(run)).map_or(self.rovers_known(run), BTreeSet::len)
    }

    /// The algorithms of `run`. The census goes first, since its sum settles doubts.
    pub fn algorithms(&self, run: Run) -> Vec<&str> {
        let names = (self.epoch(run)).map_or(&self.summary.algorithms, |it| &it.algorithms);
        let mut names = Vec::from_iter(names.iter().map(String::as_str));
        names.extend(names.is_empty().then_some(CENSUS));
        names.sort_by_key(|&name| name != CENSUS);
        names
    }

    /// The first run of the season that has `run`.
    pub fn season_start(&self, run: Run) -> Run {
        let season = self.epoch(run).map_or(0, |it| it.season);
        let epochs = self.epochs.range(..=run).rev();
        let first = epochs.take_while(|it| it.1.season == season).last();
        first.filter(|_| season > 0).map_or(0, |it| *it.0)
    }

    /// How many voters of run `first` lost a disk `so` from then on, up to the end of `last`.
    pub fn disks_lost(&self, first: Run, last: Run, so: fn(&DiskLoss) -> bool) -> usize {
        let span = ClockReading::at(first, 0)..self.deadline(last);
        let has_lost = |&&id: &&StationId| {
            (self.disk_losses(id).iter()).any(|it| so(it) && span.contains(&it.struck))
        };
        match self.fixed_voters(first) {
            Some(voters) => voters.iter().filter(has_lost).count(),
            None => self.stations.keys().filter(has_lost).count(),
        }
    }

    /// The run that a result says it follows, or if it does not say, the last to commit before it.
    pub fn followed(&self, run: Run) -> Option<Run> {
        match self.decisions[&run].result.get("follows") {
            Some(told) => told.as_u64(),
            None => self.decisions.range(..run).next_back().map(|(&it, _)| it),
        }
    }

    /// The first committed run from `from` on that has `station` as a member.
    pub fn next_membership(&self, station: StationId, from: Run) -> Option<Run> {
        let mut later = self.decisions.range(from..);
        let (&run, _) = later.find(|(_, decision)| decision.counts(station))?;
        Some(run)
    }
}
