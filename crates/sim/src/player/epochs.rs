//! Follows the epochs that an operator gives to a running fleet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quiet_mesh_check::{RecordedEpoch, RecordedEvent, RecordedFault};
use quiet_mesh_core::{Fleet, Role, Run, StationId};

use super::{Backend, Condition, Epoch, Experiment, Player, RunAnswer, fixed_voters, time_of};

impl Epoch {
    pub(super) fn first(experiment: &Experiment) -> Arc<Self> {
        Arc::new(Epoch {
            fleet: experiment.setup.fleet.clone(),
            first_run: 0,
            algorithms: experiment.scenario.algorithms.clone(),
            plain_fields: Vec::new(),
            joined: BTreeMap::new(),
        })
    }

    fn hardware(&self, id: StationId) -> u32 {
        self.joined.get(&id).copied().unwrap_or(0)
    }
}

impl<S: Backend> Player<'_, S> {
    /// The epoch in which the fleet played `run`, or plays now.
    pub(super) fn epoch(&self, run: Run) -> &Arc<Epoch> {
        let latest = self.epochs.range(..=run).next_back();
        latest.expect("the first epoch is from run 0").1
    }

    pub(super) fn fleet(&self) -> &Fleet {
        &self.epoch(Run::MAX).fleet
    }

    /// Finds the epoch of the latest `run`. Only one epoch can commit it, whoever has missed the
    /// news, so that is the one. With no commit, it is that of most of the voters that are up.
    pub(super) fn follow_epoch(&mut self, run: Run, answers: &[(StationId, RunAnswer)]) {
        let stations = Vec::from_iter((0..).take(self.conditions.len()));
        let held = self.backend.epochs(&stations);
        // A station changes over at a deadline, so its folder is best read before that.
        let is_over = self.now >= time_of(run as f64 + 1.0, self.script.timing());
        if !is_over || self.epochs_read_in != Some(run) {
            self.epochs_read_in = Some(run).filter(|_| !is_over);
            for (condition, held) in self.conditions.iter_mut().zip(&held) {
                if let Some(held) = held.as_ref().filter(|it| it.first_run <= run) {
                    condition.epoch = held.clone();
                }
            }
        }
        let has_committed =
            |it: &&(_, RunAnswer)| it.1.outcome().is_some_and(|it| it.decision.is_some());
        let committed = BTreeSet::from_iter(answers.iter().filter(has_committed).map(|it| it.0));
        let mut support = BTreeMap::new();
        for (id, Condition { epoch, .. }) in (0..).zip(&self.conditions).filter(|it| it.1.is_up()) {
            let ((commits, up), _) =
                (support.entry(epoch.fleet.epoch())).or_insert(((0, 0), epoch));
            *commits += usize::from(committed.contains(&id));
            *up += usize::from(epoch.fleet.may_vote(id));
        }
        let found = support.into_values().max_by_key(|it| it.0);
        // Those that have missed an epoch do not take the fleet back, unless they commit.
        let known = self.fleet().epoch();
        let is_news = |((commits, _), it): &(_, &Arc<Epoch>)| {
            it.fleet.epoch() > known || it.fleet.epoch() < known && *commits > 0
        };
        if let Some((_, epoch)) = found.filter(is_news) {
            self.begin_epoch(run, epoch.clone());
        }
        for (id, held) in stations.into_iter().zip(held) {
            held.inspect(|held| self.follow_hardware(id, held));
        }
    }

    fn begin_epoch(&mut self, run: Run, epoch: Arc<Epoch>) {
        let (fleet, ids) = (&epoch.fleet, (0..).take(epoch.fleet.roles().len()));
        let rovers = Vec::from_iter(ids.filter(|&id| fleet.is_rover(id)));
        self.history.event(RecordedEvent::Epoch(RecordedEpoch {
            run,
            rovers: rovers.iter().copied().collect(),
            voters: fixed_voters(fleet),
            algorithms: epoch.algorithms.clone(),
            plain_fields: epoch.plain_fields.clone(),
            season: fleet.season(),
        }));
        // A rover that the scenario lacks has no process here, so to these clients it is down.
        let known = self.experiment.scenario.rovers();
        let is_new = |&id: &StationId| {
            !known.contains(&id) && !self.epochs.values().any(|it| it.fleet.is_rover(id))
        };
        let added = Vec::from_iter(rovers.into_iter().filter(is_new));
        if !added.is_empty() {
            self.history.fault(RecordedFault::Crash, &added, false);
        }
        let note = format!("run {run} is in epoch {}", fleet.epoch());
        self.observer.note(&note);
        self.board.lock().fleet = fleet.clone();
        self.epochs.insert(run, epoch);
    }

    /// To clients, an id that passes to other hardware has lost its disk. That lasts for as long as its
    /// folder, which is in the epoch `held`, is not the hardware that the fleet goes by.
    pub(super) fn follow_hardware(&mut self, id: StationId, held: &Epoch) {
        let (epoch, hardware) = (self.epoch(Run::MAX).clone(), held.hardware(id));
        let condition = &mut self.conditions[usize::from(id)];
        let is_new = std::mem::replace(&mut condition.hardware, hardware) != hardware;
        let is_stranger = match epoch.fleet.roles()[usize::from(id)] {
            Role::Retired => is_new || condition.is_stranger,
            _ => hardware != epoch.hardware(id),
        };
        let was_stranger = std::mem::replace(&mut condition.is_stranger, is_stranger);
        if !is_new && is_stranger == was_stranger {
            return;
        }
        condition.lost_disk = true;
        if !was_stranger {
            self.history.fault(RecordedFault::Wipe, &[id], false);
        }
        if !is_stranger {
            self.history.fault(RecordedFault::Wipe, &[id], true);
        }
        self.note_moment();
    }

    /// With no fence, whether these `rovers` are sure to commit the latest run, whoever has the vote. The rovers of an
    /// epoch have it once all of them have committed a run, or a quorum has if it added none.
    pub(super) fn is_quorum(&self, rovers: &[StationId]) -> bool {
        let (link, mut voters) = (self.fleet().link(), self.epoch(0).fleet.link().electorate());
        for run in self.runs.iter().filter(|it| it.committed > 0) {
            let fleet = &self.epoch(run.run).fleet;
            if fleet.epoch() > voters.epoch
                && (fleet.quorum() <= voters.quorum.into() || run.committed == fleet.rovers())
            {
                voters = fleet.link().electorate();
            }
        }
        let played = self.epochs.values().map(|it| it.fleet.link().electorate());
        let since = voters.epoch.max(link.floor.epoch);
        (played
            .chain([link.floor])
            .filter(|it| (since..=link.number).contains(&it.epoch)))
        .all(|it| link.margin(it, rovers.iter().copied()) >= 0)
    }
}
