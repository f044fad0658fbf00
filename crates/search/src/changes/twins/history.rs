//! All that twins share: what befalls the relays and the air, and what the operator asks for.

use std::collections::BTreeMap;
use std::sync::Arc;

use quiet_mesh_core::layout::MarkRecord;
use quiet_mesh_core::{MemoryStore, PhaseKind, Place, Record, Run, StationId};
use quiet_mesh_scenario::{Link, Mesh};
use quiet_mesh_sim::air::Medium;
use quiet_mesh_sim::{Disk, Host, WriteFault};
use rand::prelude::*;

use super::super::hand_over;
use super::super::operator::Change;
use super::super::station::Station;
use super::super::world::World;
use super::ground::{CAMP, Ground, ROVERS};
use super::{Control, RUNS};

#[derive(Clone, Debug)]
pub(super) enum Event {
    LosePower(Vec<StationId>),
    StartAll,
    RestartCamp,
    /// Parts these relays from the other stations, or with none mends that.
    Cut(Vec<StationId>),
    Disk(StationId, Disk),
    BackUp,
    /// Starts them with an empty store, or with that of the backup.
    LoseStores {
        ids: Vec<StationId>,
        has_backup: bool,
        keeps_mark: bool,
    },
    Command {
        via: StationId,
        change: Change,
        put_off: Run,
    },
    /// The relays from this id on are destroyed, and the vote is forced on the rest.
    Force(StationId),
    /// The crew puts up each relay that the latest epoch has made a folder for.
    PutUpSpares,
}

#[derive(Clone)]
pub(super) struct History {
    /// By run, and by the block that each comes before.
    events: BTreeMap<(Run, u64), Vec<Event>>,
    /// The share of frames that each run loses.
    losses: Vec<f64>,
    cut: Vec<StationId>,
    backups: BTreeMap<StationId, Host>,
    destroyed_from: Option<StationId>,
    control: Option<Control>,
    /// The first run whose proposal has named the change that is under way.
    named_in: Option<Run>,
    /// The last in which many stores were lost.
    lost_in: Option<Run>,
    /// The last in which a change was signed for a later run than it needs.
    put_off_in: Option<Run>,
    /// One of those in [`recoveries`](super::recoveries), after which twins may differ.
    pub has_met_a_known_issue: bool,
}

impl History {
    pub fn draw(ground: &Ground, control: Option<Control>, rng: &mut SmallRng) -> History {
        let timing = ground.setup.fleet.timing();
        let blocks = 0..timing.blocks_per_run();
        // This air plays no pledge out, and the covers bear only so many losses of power.
        let is_pledged = |at: &u64| {
            let mut pledges = blocks.clone().map(|from| from + 1..timing.pledge(from).end);
            pledges.any(|it| !timing.pledge(it.start - 1).is_empty() && it.contains(at))
        };
        let (pledged, free): (Vec<_>, Vec<_>) = blocks.clone().partition(is_pledged);
        let mut events = BTreeMap::<_, Vec<_>>::new();
        let (storm, loss) = (
            rng.random_range(0.1..0.6),
            [0.0, 0.1, 0.6][rng.random_range(0..3)],
        );
        for run in 0..RUNS {
            let mut add = |block, event| events.entry((run, block)).or_default().push(event);
            while rng.random_bool(storm) {
                let block = *free.choose(rng).unwrap() * rng.random_range(0..2);
                add(block, draw_fault(ground, rng));
            }
            if rng.random_bool(0.15) {
                let ids = ground.relays.choose_multiple(rng, 3).copied().collect();
                add(*pledged.choose(rng).unwrap(), Event::LosePower(ids));
            }
            if ground.is_camp_on && rng.random_bool(0.15) {
                add(
                    rng.random_range(0..2) * rng.random_range(blocks.clone()),
                    Event::RestartCamp,
                );
            }
            if rng.random_bool(0.4) {
                let mends = [Event::StartAll, Event::Cut(Vec::new()), Event::PutUpSpares];
                (mends.into_iter()).for_each(|it| add(*free.last().unwrap(), it));
            }
            if control == Some(Control::LostCovers) {
                let block = pledged
                    .iter()
                    .find(|&&it| timing.block(it).kind == PhaseKind::Contest);
                let ids = ground.relays.clone();
                add(*block.unwrap(), Event::LosePower(ids));
            }
            if rng.random_bool(0.3) {
                let block = rng.random_range(blocks.clone()) * rng.random_range(0..2);
                add(block, draw_command(ground, rng));
                // Posts hear when a change begins, so faults matter most while one is under way.
                if rng.random_bool(0.6) {
                    let at = (run + rng.random_range(0..3), *free.choose(rng).unwrap());
                    events.entry(at).or_default().push(draw_fault(ground, rng));
                }
            }
        }
        if rng.random_bool(0.15) {
            let (run, gone) = (
                rng.random_range(1..RUNS - 5),
                ROVERS + ground.relays.len() as StationId / 2,
            );
            events.entry((run, 0)).or_default().push(Event::Force(gone));
        }
        History {
            events,
            losses: (0..RUNS).map(|_| loss * rng.random::<f64>()).collect(),
            cut: Vec::new(),
            backups: BTreeMap::new(),
            destroyed_from: None,
            control,
            named_in: None,
            lost_in: None,
            put_off_in: None,
            has_met_a_known_issue: false,
        }
    }

    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.events.values().flatten()
    }

    /// Whether the stations that are to be given a change in this period have committed the last run, as the
    /// operator's commands require.
    pub fn may_sign(&self, world: &World) -> bool {
        let mut events = self
            .events
            .range((world.run, 0)..(world.run + 1, 0))
            .flat_map(|it| it.1);
        events.all(|event| {
            let Event::Command { via, .. } = event else {
                return true;
            };
            let station = &world.stations[usize::from(*via)];
            let rest = station.epoch().fleet.rest();
            (station.host.node.last_commit()).is_some_and(|it| it.run + rest >= world.run)
        })
    }

    /// Gives the `world` the air of its next period, between stations at these `places`.
    pub fn lay_air(&self, world: &mut World, ground: &Ground, places: &[Place]) {
        let mut mesh = Mesh {
            stations: places.to_vec(),
            ..ground.setup.mesh.clone()
        };
        let (loss, one_way) = (self.losses[world.run as usize], true);
        let pairs = (0..)
            .zip(mesh.hearers())
            .flat_map(|(a, all)| all.into_iter().map(move |b| (a, b)));
        mesh.links = Some(
            pairs
                .map(|(a, b)| Link {
                    a,
                    b,
                    loss,
                    one_way,
                })
                .collect(),
        );
        world.medium = Medium::new(mesh, ground.setup.seed);
        world.note(format_args!("a loss of {loss:.2}"));
        self.lay_cut(world);
    }

    /// A rover is on the side of the relay that is nearest to it.
    fn lay_cut(&self, world: &mut World) {
        let places = &world.medium.mesh().stations;
        let x_m = |id: &StationId| places[usize::from(*id)].x_m;
        let border_m = self.cut.iter().map(x_m).fold(f64::NEG_INFINITY, f64::max);
        let mut side = self.cut.clone();
        side.extend((0..ROVERS).filter(|id| x_m(id) <= border_m));
        world
            .medium
            .set_cuts(&[side][..usize::from(!self.cut.is_empty())]);
    }

    /// Plays what comes before a `block`.
    pub fn strike(&mut self, world: &mut World, ground: &Ground, block: u64, are_signed: bool) {
        let is_named = |&id: &StationId| world.stations[usize::from(id)].changes.named().is_some();
        self.named_in =
            (ground.relays.iter().any(is_named)).then(|| self.named_in.unwrap_or(world.run));
        for event in self.events.remove(&(world.run, block)).unwrap_or_default() {
            world.note(format_args!("before block {block}: {event:?}"));
            let is_unseen = block > 0 && self.lost_in.is_some_and(|it| it + 1 >= world.run);
            self.has_met_a_known_issue |=
                is_unseen && are_signed && matches!(event, Event::Command { .. });
            self.play(event, world, ground, are_signed);
        }
    }

    fn play(&mut self, event: Event, world: &mut World, ground: &Ground, are_signed: bool) {
        let is_left = |id: &StationId| self.destroyed_from.is_none_or(|it| *id < it);
        let left = Vec::from_iter(ground.relays.iter().copied().filter(is_left));
        match event {
            Event::LosePower(ids) => ids.iter().for_each(|&id| station(world, id).host.crash()),
            Event::StartAll => {
                for id in left {
                    let station = station(world, id);
                    station.host.disk = Disk::default();
                    (!station.is_up()).then(|| station.restart());
                }
            }
            Event::RestartCamp => station(world, CAMP).restart(),
            Event::Cut(ids) => {
                self.cut = ids;
                self.lay_cut(world);
            }
            Event::Disk(id, disk) => station(world, id).host.disk = disk,
            Event::BackUp => {
                self.backups =
                    (left.iter().map(|&id| (id, station(world, id).host.clone()))).collect();
            }
            Event::LoseStores {
                ids,
                has_backup,
                keeps_mark,
            } => {
                // Fewer leave a quorum that needs no rover.
                let are_many = 4 * ids.len() > ground.relays.len();
                self.lost_in = self.lost_in.max(are_many.then_some(world.run));
                self.has_met_a_known_issue |= are_many && self.put_off_in == Some(world.run);
                for id in ids.into_iter().filter(|it| left.contains(it)) {
                    let (station, backup) = (station(world, id), self.backups.get(&id));
                    let backup = backup.filter(|_| has_backup).map(|it| it.store.clone());
                    let mark = station.host.mark.as_ref().filter(|_| keeps_mark);
                    let mark = mark.map(|it| Record::Mark.decode::<MarkRecord>(it).unwrap().mark);
                    let may_have_voted = |run| mark.is_none_or(|it| it.idle_from > run);
                    self.has_met_a_known_issue |=
                        are_many && self.named_in.is_some_and(may_have_voted);
                    station.host.store = backup.unwrap_or_else(MemoryStore::default);
                    station.host.mark.take_if(|_| !keeps_mark);
                    station.restart();
                }
            }
            Event::Command {
                via,
                change,
                put_off,
            } => {
                let is_rover = |id| ground.setup.fleet.index_of(id).is_none();
                let is_exempt = matches!(change, Change::Force(_))
                    || matches!(change, Change::Theft(id) if is_rover(id));
                let via = match self.control {
                    Some(Control::ViaAnyRover) => CAMP + 1,
                    _ => via,
                };
                if are_signed || is_exempt {
                    hand_over(world, via, change, put_off, true);
                    self.put_off_in = (put_off > 0).then_some(world.run).or(self.put_off_in);
                }
            }
            Event::Force(first_gone) if self.destroyed_from.replace(first_gone).is_none() => {
                let gone = ground.relays.iter().filter(|&&id| id >= first_gone);
                gone.for_each(|&id| station(world, id).host.crash());
                let via = ground.central.iter().find(|&&id| id < first_gone).unwrap();
                let (change, put_off) = (Change::Force(first_gone), 0);
                let event = Event::Command {
                    via: *via,
                    change,
                    put_off,
                };
                self.events
                    .entry((world.run + 2, 0))
                    .or_default()
                    .push(event);
            }
            Event::Force(_) => {}
            Event::PutUpSpares => {
                let latest = world
                    .operator
                    .epochs
                    .values()
                    .next_back()
                    .map(Arc::clone)
                    .unwrap();
                for id in left {
                    let (since, old) = (
                        latest.memberships[usize::from(id)].since,
                        station(world, id),
                    );
                    if since > 0
                        && since == latest.fleet.epoch()
                        && old.identity.joined != latest.serial
                    {
                        *station(world, id) = Station::new(id, latest.clone(), &world.operator);
                        self.backups.remove(&id);
                    }
                }
            }
        }
    }
}

fn station(world: &mut World, id: StationId) -> &mut Station {
    &mut world.stations[usize::from(id)]
}

fn draw_fault(ground: &Ground, rng: &mut SmallRng) -> Event {
    let (relays, count) = (&ground.relays, ground.relays.len());
    let share = |rng: &mut SmallRng| {
        let share = *[0.1, 0.3, 0.7, 1.0].choose(rng).unwrap();
        Vec::from_iter(relays.iter().copied().filter(|_| rng.random_bool(share)))
    };
    let faults = [Disk::new(1, None), Disk::new(0, Some(WriteFault::Lost))];
    match rng.random_range(0..13) {
        0 => Event::LosePower(share(rng)),
        1 => Event::LosePower(ground.central[..rng.random_range(1..8)].to_vec()),
        2 => Event::LosePower(
            relays[rng.random_range(0..count)..]
                .iter()
                .copied()
                .take(6)
                .collect(),
        ),
        3 | 4 => Event::StartAll,
        5 => Event::Cut(relays[..rng.random_range(1..count)].to_vec()),
        6 | 7 => Event::Cut(Vec::new()),
        8 => Event::Disk(
            ground.central[rng.random_range(0..3)],
            *faults.choose(rng).unwrap(),
        ),
        9 => Event::BackUp,
        _ => Event::LoseStores {
            ids: share(rng),
            has_backup: rng.random_bool(0.4),
            keeps_mark: rng.random_bool(0.8),
        },
    }
}

fn draw_command(ground: &Ground, rng: &mut SmallRng) -> Event {
    let relay = |rng: &mut SmallRng| *ground.relays.choose(rng).unwrap();
    let (rover, other) = (rng.random_range(CAMP + 2..ROVERS), relay(rng));
    let is_relay = Some(other) != ground.parked;
    let change = match rng.random_range(0..10) {
        0 => Change::Theft(rover),
        1 if is_relay => Change::Theft(other),
        2 => Change::Replace(rover),
        3 if is_relay => Change::Replace(other),
        4 => Change::Rest(rng.random_range(1..3)),
        5 => Change::Season,
        6 => Change::Unvote(other),
        _ => Change::Move,
    };
    Event::Command {
        via: if ground.is_camp_on && rng.random() {
            CAMP
        } else {
            relay(rng)
        },
        change,
        put_off: rng.random_range(0..6_u64).saturating_sub(3),
    }
}
