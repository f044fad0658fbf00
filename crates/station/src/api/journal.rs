//! What the station tells its operator: the log, and the counts behind its metrics.

use log::{error, info, warn};
use quiet_mesh_client::{RadioState, Status};
use quiet_mesh_core::{Event, Outcome, Run, Time};

/// One abort, or two, may be bad luck.
const ALARMING_ABORTS: u64 = 3;

/// The log names no neighbour, and holds no key, input or result.
#[derive(Default)]
pub(super) struct Journal {
    pub acknowledged: u64,
    pub refused: u64,
    pub committed: u64,
    pub excluded: u64,
    pub aborted: u64,
    pub learned: u64,
    /// Whether the answer to a request has panicked.
    pub has_panicked: bool,
    /// The aborts since the last commit, and the first of them.
    aborts: Option<(u64, Run)>,
    /// The last run that those take in. A start may both recall an outcome and be told of it.
    counted_through: Option<Run>,
    clone_heard: Option<Run>,
    /// The first run that showed a lost disk.
    loss: Option<Run>,
    undone: Option<Run>,
    overflowed: Option<Run>,
    algorithm_failed: Option<Run>,
    logged: Option<Status>,
}

impl Journal {
    pub fn count(&mut self, event: &Event) {
        if let Event::Outcome(outcome) = event
            && (outcome.recovery.as_ref()).is_some_and(|it| it.disk_was_old && !it.was_replaced)
        {
            self.note_loss(outcome.run);
        }
        match *event {
            Event::Answer {
                answer: Ok(ref ack),
                ..
            } => self.acknowledged += u64::from(!ack.repeat),
            Event::Answer { .. } => self.refused += 1,
            Event::Outcome(ref outcome) if outcome.decision.is_some() => {
                self.committed += 1;
                self.undone = self.undone.or(outcome.undone);
                self.count_aborts(outcome);
                self.algorithm_failed.take_if(|&mut run| run < outcome.run);
                self.excluded += u64::from(outcome.counted.is_none());
                self.overflowed.take_if(|_| outcome.recovery.is_some());
            }
            Event::Outcome(ref outcome) => {
                self.aborted += 1;
                self.count_aborts(outcome);
            }
            Event::Learned(_) => self.learned += 1,
            Event::CloneHeard(run) => self.clone_heard = Some(run),
            Event::RecoveryOverflow(run) => self.overflowed = Some(run),
            Event::AlgorithmFailed(run) => self.algorithm_failed = Some(run),
            Event::KeysAdvanced
            | Event::OrdersSaved
            | Event::DroppedSettled(_)
            | Event::Window(_) => {}
        }
    }

    pub fn count_aborts(&mut self, outcome: &Outcome) {
        let is_new = self.counted_through.replace(outcome.run) != Some(outcome.run);
        match outcome.decision {
            Some(_) => self.aborts = None,
            None => self.aborts.get_or_insert((0, outcome.run)).0 += u64::from(is_new),
        }
    }

    /// The runs that a wrong clock has aborted are pending again.
    pub fn go_back(&mut self, time: Time) {
        let next_run = time.next_run();
        warn!("the clock was wrong, so the station has gone back to before run {next_run}");
        self.aborts = None;
    }

    /// How many dropped inputs the last status listed.
    pub fn dropped(&self) -> u64 {
        self.logged.as_ref().map_or(0, |it| it.dropped)
    }

    pub fn note_loss(&mut self, run: Run) {
        self.loss.get_or_insert(run);
    }

    pub fn alarms(&self) -> impl Iterator<Item = String> {
        let clone = self.clone_heard.map(|run| {
            format!("a clone entered run {run} under this station's id: find the copy of its folder and stop it")
        });
        // The Rust and Python clients know this alarm by its last two words.
        let overflow = self.overflowed.map(|_| {
            "the station stays excluded: the mesh's tally for it and the inputs since its restart overflow together".to_owned()
        });
        let failure = self
            .algorithm_failed
            .map(|run| format!("the algorithm failed on the inputs of run {run}, which aborted"));
        let loss = self.loss.map(|run| {
            format!("the disk was wiped or rolled back before run {run}, or this is new hardware under an id that had run, or other hardware has had the id: any input that its log lacks, and that no run had counted, is lost until its client sends it again")
        });
        let undone = self.undone.map(|run| {
            format!("the fleet has undone committed run {run}, since its voters' disks were put back or its vote was forced: `season_sum` may lack tallies until each rover has been counted again")
        });
        let aborts = self.aborts.filter(|&(count, _)| count >= ALARMING_ABORTS);
        let aborts = aborts.map(|(_, first)| {
            format!(
                "every run since run {first} has aborted here: the latest one's report says why"
            )
        });
        let panic = self.has_panicked.then(|| {
            "a request made the station panic, and got no answer: the log says where".to_owned()
        });
        [aborts, clone, loss, undone, overflow, failure, panic]
            .into_iter()
            .flatten()
    }

    pub fn log_event(event: &Event) {
        match event {
            Event::Outcome(outcome) => log_outcome(outcome),
            Event::Learned(run) => info!("learned the result of run {run}"),
            _ => {}
        }
    }

    /// Logs how `status` differs from the last one. Returns whether its alarms do.
    pub fn log_status(&mut self, status: &Status) -> bool {
        let before = self.logged.as_ref();
        if before.map(|it| it.epoch) != Some(status.epoch) {
            let Status { station, epoch, .. } = status;
            info!(
                "station {station} runs {} in epoch {epoch}",
                status.algorithm
            );
        }
        let next = |it: &Status| it.next_epoch.as_ref().map(|it| (it.epoch, it.first_run));
        if let Some((epoch, first_run)) = next(status)
            && before.and_then(next) != next(status)
        {
            info!("epoch {epoch} begins with run {first_run}");
        }
        if status.radio == RadioState::Attached && before.is_none_or(|it| it.radio != status.radio)
        {
            info!("the radio is attached");
        }
        if before.is_some_and(|it| it.disk_failing) && !status.disk_failing {
            info!("the disk works again");
        }
        let logged = before.map_or(&[][..], |it| &it.alarms);
        for alarm in status.alarms.iter().filter(|it| !logged.contains(it)) {
            // A station often starts before its radio.
            match alarm.starts_with("the radio is down") {
                true => warn!("{alarm}"),
                false => error!("{alarm}"),
            }
        }
        let has_changed = logged != status.alarms;
        self.logged = Some(status.clone());
        has_changed
    }
}

fn log_outcome(outcome: &Outcome) {
    let run = outcome.run;
    match (&outcome.decision, &outcome.counted) {
        (None, _) => info!("run {run} aborted"),
        (Some(_), Some(_)) => info!("run {run} committed"),
        (Some(_), None) => info!("run {run} committed, with this station excluded"),
    }
    if outcome.recovery.is_some() {
        info!("recovered in run {run}");
    }
}
