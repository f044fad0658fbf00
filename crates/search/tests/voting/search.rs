//! Every order in which things can happen to a fleet.

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::fleet::{Delivered, Fleet, Gathered, Snapshot};
use crate::story::Breach::{self, *};
use crate::story::Broken::*;
use crate::story::{Bounds, Fault, Set, each, subsets};

/// A snapshot may have to be carried, and then repeated, before a run can have members.
const CALM_RUNS: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    fleet: Fleet,
    phase: Phase,
    /// Those of the run that are yet to be delivered, with the rovers that entered for each.
    proposals: Vec<(Snapshot, Set)>,
    /// By the place of its kind in the bounds.
    struck: Vec<u8>,
    is_forced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Between,
    Entering,
    Voting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    BeginRun,
    Gather(Gathered),
    Deliver(Delivered),
    /// No list has gathered a quorum.
    EndRun,
    /// With the backup that it puts back, and whom it strikes.
    Strike(Fault, usize, usize),
    RestartRover(usize),
    SwitchOff(Set),
    SwitchOn,
    Force,
    HearOfForce(usize),
}

/// What some history must reach, since a fleet that never commits breaks no promise.
pub type Goal = fn(&Fleet, &Snapshot) -> bool;

#[derive(Clone, Copy)]
pub struct Case {
    pub bounds: Bounds,
    pub goal: Goal,
}

impl Case {
    /// The first breach, with its history, or else whether the goal was reached and the number of states.
    pub fn search(self) -> Result<(bool, usize), (Breach, Vec<Action>)> {
        let checker = (self.checker().threads(1))
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join();
        match checker.discovery("sound") {
            Some(path) => Err((self.breach(path.last_state()).unwrap(), path.into_actions())),
            None => Ok((
                checker.discovery("goal").is_some(),
                checker.unique_state_count(),
            )),
        }
    }

    fn breach(&self, world: &World) -> Option<Breach> {
        let is_judged =
            |breach| world.phase == Phase::Between && !self.bounds.excused.contains(&breach);
        (world.fleet.breach)
            .or_else(|| {
                (is_judged(CommitShowsRovers) && self.shows_rovers(world))
                    .then_some(CommitShowsRovers)
            })
            .or_else(|| (is_judged(Stall) && self.stalls(world)).then_some(Stall))
    }

    /// Whether in the next run some relays' entries would give a proposal, or its voters, only with some rovers.
    fn shows_rovers(&self, world: &World) -> bool {
        let (bounds, mut fleet) = (&self.bounds, world.fleet.clone());
        fleet.begin_run();
        subsets(fleet.those(|it| it.is_on)).any(|relays| {
            let voters = |rovers| {
                let gathered = Gathered {
                    relays,
                    rovers,
                    has_change: bounds.next_voters.is_some(),
                };
                fleet
                    .draft(bounds, gathered, 0)
                    .map(|it| (it.header.voters, it.header.joining))
            };
            subsets(bounds.rovers).any(|rovers| rovers != 0 && voters(rovers) != voters(0))
        })
    }

    /// Whether calm runs fail a shift of one rover, or of none. Before its first commit a converted fleet needs most.
    fn stalls(&self, world: &World) -> bool {
        let bounds = &self.bounds;
        let relays = world.fleet.those(|it| it.is_on);
        let needs_force =
            !world.is_forced && (relays & bounds.voters).count_ones() < bounds.quorum();
        let shifts = match bounds.is_converted && world.fleet.committed == 1 {
            true => vec![bounds.rovers],
            false => each(bounds.rovers)
                .map(|it| 1 << it)
                .chain([0, bounds.rovers])
                .collect(),
        };
        let counts = |rovers: Set| {
            let mut fleet = world.fleet.clone();
            for nth in each(fleet.those(|it| it.is_forced != world.is_forced)) {
                fleet.hear_of_force(nth);
            }
            (0..CALM_RUNS).any(|_| {
                fleet.begin_run();
                let gathered = Gathered {
                    relays,
                    rovers,
                    has_change: bounds.next_voters.is_some(),
                };
                fleet.draft(bounds, gathered, 0).is_some_and(|proposal| {
                    let to = Delivered {
                        savers: relays,
                        unmarked: 0,
                        knowers: relays,
                        rovers,
                    };
                    fleet.deliver(bounds, proposal, rovers, to);
                    fleet.has_committed(&proposal) && proposal.members == rovers
                })
            })
        };
        let mut owed = shifts
            .into_iter()
            .filter(|&it| world.fleet.is_owed_a_run(bounds, it));
        !needs_force && !owed.all(counts)
    }

    fn faults(&self, world: &World, actions: &mut Vec<Action>) {
        for (&(fault, most), &struck) in self.bounds.faults.iter().zip(&world.struck) {
            // In a run, only a restart between two entries differs from a fault before or after it.
            if struck < most && (world.phase == Phase::Between || fault == Fault::Restart) {
                let (victims, backups) = match fault {
                    Fault::RoversDisk => (self.bounds.rovers, 1),
                    Fault::OldFiles | Fault::Restored | Fault::OldDisk => (
                        world.fleet.those(|it| it.is_on),
                        world.fleet.backups.len().max(1),
                    ),
                    _ => (world.fleet.those(|it| it.is_on), 1),
                };
                for backup in 0..backups {
                    actions.extend(each(victims).map(|it| Action::Strike(fault, backup, it)));
                }
            }
        }
    }

    fn forcing(&self, world: &World, actions: &mut Vec<Action>) {
        let (bounds, fleet) = (&self.bounds, &world.fleet);
        let on = fleet.those(|it| it.is_on);
        let may_force = match bounds.broken {
            Some(ForcesOverTheLiving) => true,
            Some(ForcesOverTheOldQuorumOnly) => (on & bounds.voters).count_ones() < bounds.quorum(),
            _ => on & bounds.doomed == 0,
        };
        if !world.is_forced {
            let doomed = each(on & bounds.doomed).map(|it| Action::SwitchOff(1 << it));
            actions
                .extend(doomed.chain((may_force && bounds.doomed != 0).then_some(Action::Force)));
            return;
        }
        actions.extend(each(on & fleet.those(|it| !it.is_forced)).map(Action::HearOfForce));
        actions.extend((bounds.come_back && on != bounds.relays).then_some(Action::SwitchOn));
    }
}

impl Model for Case {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            fleet: Fleet::new(&self.bounds),
            phase: Phase::Between,
            proposals: Vec::new(),
            struck: vec![0; self.bounds.faults.len()],
            is_forced: false,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let (bounds, fleet) = (&self.bounds, &world.fleet);
        if world.phase == Phase::Between {
            if fleet.run < bounds.runs {
                actions.push(Action::BeginRun);
                self.faults(world, actions);
                self.forcing(world, actions);
            }
            let unsaved = each(bounds.rovers).filter(|&it| fleet.rovers[it].has_unsaved_outcome);
            return actions.extend(unsaved.map(Action::RestartRover));
        }
        if world.phase == Phase::Entering && world.proposals.len() < 2 {
            let entered = world.proposals.first().map_or(0, |&(_, rovers)| rovers);
            for relays in subsets(fleet.those(|it| it.is_on && !it.has_entered)).skip(1) {
                for rovers in subsets(bounds.rovers & !entered) {
                    let changes = [false].into_iter().chain(bounds.next_voters.map(|_| true));
                    actions.extend(changes.map(|has_change| {
                        Action::Gather(Gathered {
                            relays,
                            rovers,
                            has_change,
                        })
                    }));
                }
            }
            if !world.proposals.is_empty() {
                self.faults(world, actions);
            }
        }
        let Some((proposal, _)) = world.proposals.last() else {
            return actions.push(Action::EndRun);
        };
        for savers in subsets(fleet.those(|it| it.is_on)) {
            // Only a joint step rests on who knows of its commit.
            for knowers in subsets(savers * Set::from(proposal.header.joining.is_some())) {
                let others = fleet.those(|it| it.is_on) & !savers;
                for unmarked in subsets(others * Set::from(bounds.dies_between_syncs)) {
                    // A rover keeps no idle run, unless it has to settle its state.
                    let is_heard = proposal.header.idle_from.is_none() || !bounds.loses_snapshots();
                    actions.extend(subsets(bounds.rovers * Set::from(is_heard)).map(|rovers| {
                        Action::Deliver(Delivered {
                            savers,
                            unmarked,
                            knowers,
                            rovers,
                        })
                    }));
                }
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let bounds = &self.bounds;
        let proposal = match action {
            Action::Gather(it) => Some(world.fleet.draft(bounds, it, world.proposals.len())?),
            _ => None,
        };
        let mut next = world.clone();
        let fleet = &mut next.fleet;
        match action {
            Action::BeginRun => {
                fleet.begin_run();
                next.phase = Phase::Entering;
            }
            Action::Gather(gathered) => {
                fleet.enter(bounds, gathered, &proposal?);
                next.proposals.push((proposal?, gathered.rovers));
            }
            Action::Deliver(to) => {
                let (proposal, entered) = next.proposals.pop()?;
                fleet
                    .relays
                    .iter_mut()
                    .for_each(|it| it.has_entered = false);
                fleet.deliver(bounds, proposal, entered, to);
                // The 5% count from one commit to the next.
                let images = bounds.faults.iter().position(|it| it.0 == Fault::OldDisk);
                if let Some(images) = images.filter(|_| fleet.has_committed(&proposal)) {
                    next.struck[images] = 0;
                }
                next.phase = if next.proposals.is_empty() {
                    Phase::Between
                } else {
                    Phase::Voting
                };
            }
            Action::EndRun => next.phase = Phase::Between,
            Action::Strike(fault, backup, nth) => {
                next.struck[bounds.faults.iter().position(|&(it, _)| it == fault)?] += 1;
                fleet.strike(bounds, (fault, backup), nth, world.phase != Phase::Between);
                fleet.has_a_holder(bounds).then_some(())?;
            }
            Action::RestartRover(rover) => fleet.restart_rover(bounds, rover),
            Action::SwitchOff(relays) => each(relays).for_each(|it| fleet.relays[it].is_on = false),
            Action::SwitchOn => fleet.relays.iter_mut().for_each(|it| it.is_on = true),
            Action::Force => next.is_forced = true,
            Action::HearOfForce(relay) => fleet.hear_of_force(relay),
        }
        // Where relays differ in nothing but their places, one order stands for all.
        if bounds.loses_snapshots()
            && bounds.next_voters.is_none()
            && bounds.doomed == 0
            && next.phase == Phase::Between
        {
            next.fleet.relays.sort_unstable();
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("sound", |case: &Case, world| case.breach(world).is_none()),
            Property::sometimes("goal", |case: &Case, world: &World| {
                let mut held = world.fleet.relays.iter().filter_map(|it| it.snapshot);
                held.any(|it| {
                    it.run > 0 && world.fleet.has_committed(&it) && (case.goal)(&world.fleet, &it)
                })
            }),
        ]
    }
}
