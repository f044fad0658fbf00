//! Every history within a story's bounds.

use quiet_mesh_core::chain::Mark;
use stateright::{Checker, HasDiscoveries, Model, Path, Property};

use crate::fleet::{Breach, Fleet, Memory, Proposal, in_force};
use crate::story::{Bounds, Broken::*, Set, Story, members, subsets};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    /// The operator makes the next epoch. He may have looked at a station's last commit.
    Make {
        start: i128,
        has_looked: bool,
    },
    Hear {
        machine: usize,
        epoch: usize,
    },
    SwitchOn(usize),
    BackUp,
    LoseStore {
        machine: usize,
        has_backup: bool,
        keeps_mark: bool,
    },
    PutBackImage(usize),
    Play {
        proposal: Proposal,
        endorsers: Set,
        savers: Set,
    },
    EndorseTwo,
    Tick,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Point {
    fleet: Fleet,
    /// The epochs whose runs of this tick are over. Nothing else happens between those.
    played: Set,
    lost_stores: u8,
    images: u8,
    has_backup: bool,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// No history has a breach, and in some the last epoch commits.
    Sound,
    /// None has a breach, but the last epoch is refused or comes too late.
    Idle,
    Breached(Breach),
}

impl Bounds {
    pub fn search(self) -> Verdict {
        let checker = Story::new(self)
            .checker()
            .finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        let path = checker.discovery("no breach");
        let verdict = match path.as_ref().and_then(|it| it.last_state().fleet.breach) {
            Some(breach) => Verdict::Breached(breach),
            None if checker.discovery("the last epoch commits").is_some() => Verdict::Sound,
            None => Verdict::Idle,
        };
        println!(
            "{} states, {verdict:?}: {self:?}",
            checker.unique_state_count()
        );
        // Machines that can be exchanged are sorted after each move, so their places change.
        (path.into_iter().flat_map(Path::into_actions)).for_each(|it| println!("  {it:?}"));
        verdict
    }
}

impl Story {
    fn operator_moves(&self, Point { fleet, .. }: &Point, moves: &mut Vec<Move>) {
        if fleet.epochs.len() == self.rosters.len() {
            return;
        }
        for start in self.bounds.leads.iter().map(|it| fleet.now + it) {
            moves.extend([false, true].map(|has_looked| Move::Make { start, has_looked }));
        }
    }

    fn machine_moves(&self, point: &Point, machine: usize, moves: &mut Vec<Move>) {
        let (fleet, bounds) = (&point.fleet, &self.bounds);
        for epoch in (0..fleet.epochs.len()).filter(|&it| fleet.wants(self, machine, it)) {
            // One that is shut out need only stay away, which it may do anyhow.
            let is_audible = self.rosters[epoch] >> machine & 1 == 1
                && (bounds.hears_early || fleet.epochs[epoch].start.ns <= fleet.now);
            moves.extend(is_audible.then_some(Move::Hear { machine, epoch }));
        }
        moves.extend((!fleet.machines[machine].is_on).then_some(Move::SwitchOn(machine)));
        if point.lost_stores < bounds.lost_stores {
            for keeps_mark in [true]
                .into_iter()
                .chain(bounds.loses_marks.then_some(false))
            {
                moves.extend([false, true].map(|has_backup| Move::LoseStore {
                    machine,
                    has_backup,
                    keeps_mark,
                }));
            }
        }
        moves.extend((point.images < bounds.images).then_some(Move::PutBackImage(machine)));
    }

    fn run_moves(&self, point: &Point, epoch: usize, moves: &mut Vec<Move>) {
        let (fleet, players) = (&point.fleet, point.fleet.players(self, epoch));
        let has_lost_the_run = point.lost_stores > 0 && !fleet.has_a_sound_snapshot(self, epoch);
        let entrants =
            subsets(players).filter(|&it| it != self.rosters[epoch] || !has_lost_the_run);
        let proposals = |it| [false, true].map(|shows| fleet.proposals(self, epoch, it, shows));
        let mut proposals = Vec::from_iter(entrants.flat_map(proposals).flatten());
        proposals.sort_unstable();
        proposals.dedup();
        moves.extend(
            fleet
                .can_endorse_two(self, &proposals, players)
                .then_some(Move::EndorseTwo),
        );
        for proposal in proposals {
            let do_endorsers_matter = proposal.header.run >= fleet.lowest_run_after(fleet.now + 1);
            let endorsers = subsets(players).filter(|&it| do_endorsers_matter || it == players);
            for endorsers in endorsers.filter(|&it| fleet.is_quorum(self, &proposal, it)) {
                moves.extend(subsets(players).map(|savers| Move::Play {
                    proposal,
                    endorsers,
                    savers,
                }));
            }
        }
    }

    /// Plays a run with no fault, and then gives every epoch to each machine that is on.
    fn play_calmly(&self, fleet: &mut Fleet) {
        let epoch = in_force(&*fleet.epochs, fleet.now).unwrap().number as usize;
        let has_stayed = self.rosters[epoch] & self.rosters[0];
        fleet.hear_beacons(self);
        let committers = fleet.play_calmly(self);
        fleet.judge(committers & has_stayed == has_stayed, Breach::RunLost);
        for machine in members(fleet.on()) {
            (0..fleet.epochs.len()).for_each(|it| fleet.give(self, machine, it));
        }
    }
}

impl Model for Story {
    type State = Point;
    type Action = Move;

    fn init_states(&self) -> Vec<Point> {
        vec![Point {
            fleet: Fleet::new(self),
            played: 0,
            lost_stores: 0,
            images: 0,
            has_backup: false,
        }]
    }

    fn actions(&self, point: &Point, moves: &mut Vec<Move>) {
        let (fleet, bounds) = (&point.fleet, &self.bounds);
        if fleet.now == bounds.ticks {
            return;
        }
        if point.played == 0 {
            self.operator_moves(point, moves);
            (0..fleet.machines.len()).for_each(|it| self.machine_moves(point, it, moves));
            let may_restore =
                point.lost_stores < bounds.lost_stores || point.images < bounds.images;
            moves.extend(
                (may_restore && !point.has_backup && fleet.now > 0).then_some(Move::BackUp),
            );
        }
        let unplayed = (0..fleet.epochs.len()).filter(|&it| point.played >> it & 1 == 0);
        (unplayed.filter(|_| bounds.calm.is_none()))
            .for_each(|it| self.run_moves(point, it, moves));
        moves.push(Move::Tick);
    }

    fn next_state(&self, last: &Point, step: Move) -> Option<Point> {
        let mut point = last.clone();
        let fleet = &mut point.fleet;
        match step {
            Move::Make { start, has_looked } => {
                let seen = fleet.last_commit().filter(|_| has_looked);
                fleet.add(self, self.next_epoch(&fleet.epochs, start, seen).ok()?);
            }
            Move::Hear { machine, epoch } => fleet.give(self, machine, epoch),
            Move::SwitchOn(machine) => fleet.machines[machine].is_on = true,
            Move::BackUp => {
                fleet
                    .machines
                    .iter_mut()
                    .for_each(|it| it.backup = it.snapshot);
                point.has_backup = true;
            }
            Move::LoseStore {
                machine,
                has_backup,
                keeps_mark,
            } => {
                let it = &mut fleet.machines[machine];
                let backup = it.backup.filter(|_| has_backup);
                let marked = [it.snapshot, backup][usize::from(self.breaks(MarksGoBackWithStores))];
                it.memory = match it.memory {
                    _ if !keeps_mark => Memory::Nothing,
                    Memory::Whole => Memory::OnlyMark(
                        marked.map_or_else(Mark::default, |it| Mark::of(&it.header)),
                        true,
                    ),
                    Memory::OnlyMark(mark, _) => Memory::OnlyMark(mark, true),
                    Memory::Nothing => Memory::Nothing,
                };
                (it.snapshot, it.endorsed) = (backup, None);
                point.lost_stores += 1;
            }
            Move::PutBackImage(machine) => {
                let first = self.rosters.iter().position(|it| it >> machine & 1 == 1)?;
                let it = fleet.machines.get_mut(machine).filter(|it| it.held != 0)?;
                (it.snapshot, it.memory, it.endorsed, it.held) =
                    (it.backup, Memory::Whole, None, 1 << first);
                point.images += 1;
            }
            Move::Play {
                proposal,
                endorsers,
                savers,
            } => {
                fleet.play(self, &proposal, endorsers, savers);
                point.played |= 1 << proposal.epoch;
            }
            Move::EndorseTwo => fleet.judge(false, Breach::TwoResults),
            Move::Tick => {
                if self.bounds.calm.is_some() {
                    self.play_calmly(fleet);
                }
                point.fleet.tick(self);
                point.played = 0;
                // A broken rule is to show its own breach, which this one could hide.
                if let None | Some(AnyRosterMayFollow | BeaconKeepsTheEpochsCalendar) =
                    self.bounds.broken
                    && !self.bounds.epochs.iter().any(|it| it.contains('?'))
                {
                    let converges = point.fleet.clone().converges(self);
                    point.fleet.judge(converges, Breach::NoConvergence);
                }
            }
        }
        if (point.lost_stores, point.images) == (self.bounds.lost_stores, self.bounds.images) {
            point
                .fleet
                .machines
                .iter_mut()
                .for_each(|it| it.backup = None);
            point.has_backup = false;
        }
        // Machines that are in the same epochs can be exchanged.
        let mut rest = &mut point.fleet.machines[..];
        for kind in self.kinds.chunk_by(|a, b| a == b) {
            rest.split_off_mut(..kind.len()).unwrap().sort_unstable();
        }
        Some(point)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no breach", |_, it: &Point| it.fleet.breach.is_none()),
            Property::sometimes("the last epoch commits", |story: &Story, it: &Point| {
                let last = story.rosters.len() - 1;
                it.fleet
                    .last_commit()
                    .is_some_and(|it| it.epoch as usize == last)
            }),
        ]
    }
}
