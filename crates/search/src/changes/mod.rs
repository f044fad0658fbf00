//! Plays real changes over the air, through the core's [`Changeover`](quiet_mesh_core::change::Changeover).
//!
//! Announcements are signed, abridged, carried in frames and opened with each station's own keys. Epochs with
//! one timetable share their slots, and the others meet only in a search.

mod operator;
mod station;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod twins;
mod world;

use std::collections::BTreeSet;
use std::sync::Arc;

use quiet_mesh_check::Report;
use quiet_mesh_core::{Allowance, Input, MemoryStore, Role, Run, StationId, abridge};
use quiet_mesh_sim::{Host, Setup};
use rand::prelude::*;

use self::operator::{Change, Signed};
use self::station::{Identity, Station};
use self::world::{World, name};
use crate::{Trial, TrialReport, meshes};

/// The runs after a heal by which every station is in one epoch. At the usual period that is two hours.
const RUNS_TO_MEET: Run = 12;

/// A change that is planned for later starts up to so many runs after the earliest.
const MOST_PUT_OFF: Run = 5;

struct Storm {
    rng: SmallRng,
    setup: Setup,
    /// A copy of a relay's whole disk, from some earlier time.
    image: Option<(StationId, Host, Identity)>,
    /// The rover that has lost its store.
    wiped: Option<StationId>,
    /// Whether a voter has lost its disk, or has been put back. The promises allow a small fleet one.
    has_hurt_a_voter: bool,
    /// The relay that the crew has taken down for a spare, before it knew whether that would be let in.
    shelved: Option<Station>,
    /// The relays whose theft any command has reported.
    stolen: BTreeSet<StationId>,
}

pub(crate) fn play(trial: Trial) -> TrialReport {
    let mut rng = SmallRng::seed_from_u64(trial.seed);
    let setup = draw_fleet(trial, &mut rng);
    let mut world = World::new(&setup, trial.trace);
    let design = setup.fleet.class().schedule.to_string();
    let blocks = setup.fleet.timing().blocks_per_run() as f64;
    let chance = (rng.random_range(1.0..5.0) / blocks).min(1.0);
    let mut storm = Storm {
        rng,
        setup,
        image: None,
        wiped: None,
        has_hurt_a_voter: false,
        shelved: None,
        stolen: BTreeSet::new(),
    };
    world.play_period(|_| {});
    for _ in 0..trial.runs {
        world.play_period(|world| {
            if storm.rng.random_bool(chance) {
                storm.strike(world);
            }
        });
    }
    heal(&mut world);
    if let Some(epoch) = play_until_one_epoch(&mut world, storm.shelved.take()) {
        storm.check_tallies(&mut world);
        match storm.rng.random_range(0..4) {
            0 if trial.cells => storm.check_forcing(&mut world),
            _ => storm.check_calm_change(&mut world, &epoch),
        }
        storm.check_tallies(&mut world);
    }
    *world.coverage.entry("runs").or_default() += world.run;
    *world.coverage.entry("runs committed").or_default() += world.decisions.len() as u64;
    world.faults.truncate(1);
    TrialReport {
        design,
        report: Report::default(),
        faults: world.faults,
        marks: Vec::new(),
        coverage: world.coverage,
        trace: world.trace.unwrap_or_default(),
    }
}

fn draw_fleet(trial: Trial, rng: &mut SmallRng) -> Setup {
    let rovers = trial.stations.map_or(rng.random_range(5..=9), usize::from);
    if trial.cells {
        let setup = meshes::fenced(
            rovers,
            rng.random_range(0..2),
            rng.random_range(200.0..2500.0),
            1,
        );
        return Setup {
            seed: rng.random(),
            ..setup
        };
    }
    let drawn = std::iter::repeat_with(|| meshes::draw(Some(rovers), rng));
    drawn
        .into_iter()
        .find(|it| it.site.is_none() && it.fleet.roles().len() == rovers)
        .expect("the draws never end")
}

fn heal(world: &mut World) {
    world.note("heal");
    world.medium.set_cuts(&[]);
    for station in &mut world.stations {
        (station.writes_left, station.clock_error) = (None, 0);
        if !station.is_up() {
            station.restart();
        }
    }
}

/// The epoch that every station is in, or shut out of, once none has another to come. The crew gives each
/// relay's place the hardware that the latest epoch has let in, which may be the one that it had `shelved`.
fn play_until_one_epoch(world: &mut World, mut shelved: Option<Station>) -> Option<Arc<Signed>> {
    let all = || world.operator.epochs.values().map(|it| &it.fleet);
    let due = all()
        .map(|it| it.link().start.run)
        .fold(world.run, Run::max);
    let last_run = due + RUNS_TO_MEET * all().map(|it| it.rest()).fold(1, Run::max);
    while world.run < last_run {
        world.play_period(|_| {});
        let latest = world.operator.epochs[world.begun.last()?].clone();
        let (fleet, ids) = (&latest.fleet, 0..world.stations.len() as StationId);
        for id in ids
            .clone()
            .filter(|&id| fleet.roles()[usize::from(id)] == Role::Relay)
        {
            let since = latest.memberships[usize::from(id)].since;
            let mut line =
                std::iter::successors(Some(&latest), |it| world.operator.epochs.get(&it.parent?));
            let maker = line.find(|it| it.fleet.epoch() == since)?.clone();
            if !world.has_keys_of(id, &latest) {
                let spare = shelved.take_if(|it| it.host.id == id && since == 0);
                let station = &mut world.stations[usize::from(id)];
                *station = spare.unwrap_or_else(|| Station::new(id, maker, &world.operator));
                (station.writes_left, station.clock_error) = (None, 0);
                station.restart();
            }
        }
        let is_settled = |id: StationId| {
            let it = &world.stations[usize::from(id)];
            match world.has_keys_of(id, &latest) {
                true => {
                    it.epoch().serial == latest.serial
                        && it.changes.pending().is_none()
                        && !it.changes.awaits_epoch()
                        && (it.host.node.last_commit()).is_some_and(|it| it.run + 1 == world.run)
                }
                false => it.changes.is_shut_out(world.run),
            }
        };
        let counted = (world.decisions.get(&(world.run - 1)))
            .filter(|it| it.1 == latest.serial)
            .and_then(|it| it.0.result["count"].as_u64());
        if ids.into_iter().all(is_settled) && counted == Some(fleet.rovers() as u64) {
            return Some(latest);
        }
    }
    world.fail(format!(
        "{RUNS_TO_MEET} calm runs did not bring every station into one epoch"
    ));
    None
}

/// Signs a change of the epoch that `via` is in, for the earliest run and `put_off` more. Returns it if the
/// station takes it. A copy of the operator's folder may not know the number of a rival.
fn hand_over(
    world: &mut World,
    via: StationId,
    change: Change,
    put_off: Run,
    knows_rival: bool,
) -> Option<Arc<Signed>> {
    let station = &world.stations[usize::from(via)];
    let (parent, next_run) = (
        station.epoch().clone(),
        station.host.running()?.time()?.next_run(),
    );
    // The commands refuse a silent station.
    if station.changes.awaits_epoch() || station.changes.is_shut_out(next_run) {
        return None;
    }
    let rival = station.changes.pending().filter(|_| knows_rival);
    let number = rival
        .map_or(&parent, |it| &world.operator.epochs[&it.epoch.serial])
        .fleet
        .epoch()
        + 1;
    let trial = world.operator.sign(&parent, (number, next_run + 1), change);
    let len = abridge(&trial.announcement, &parent.common_text).len();
    let first_run = next_run + Allowance::of(&parent.fleet, len as u16).runs + put_off;
    let signed = world.operator.sign(&parent, (number, first_run), change);
    let answer = world.stations[usize::from(via)]
        .hand(&signed, &world.operator)
        .ok();
    world.note(format!(
        "hand {via} epoch {} from run {first_run}, {change:?}: {answer:?}",
        name(signed.serial)
    ));
    let rivals = world
        .stations
        .iter()
        .filter_map(|it| Some(it.changes.pending()?.epoch.serial));
    world.count(
        "changes that met a rival",
        BTreeSet::from_iter(rivals).len() > 1,
    );
    world.count("changes that were refused", matches!(answer, Some(Err(_))));
    answer?.ok().map(|()| signed)
}

impl Storm {
    fn strike(&mut self, world: &mut World) {
        let (rng, stations) = (&mut self.rng, world.stations.len() as StationId);
        let id = rng.random_range(0..stations);
        let (fleet, station) = (
            self.setup.fleet.clone(),
            &mut world.stations[usize::from(id)],
        );
        let may_hurt = !self.has_hurt_a_voter || !fleet.may_vote(id);
        let what = match rng.random_range(0..22) {
            0..5 => {
                let change = self.draw_change(world, id);
                let put_off = self
                    .rng
                    .random_range(0..=2 * MOST_PUT_OFF)
                    .saturating_sub(MOST_PUT_OFF);
                hand_over(world, id, change, put_off, self.rng.random());
                return;
            }
            5..8 => {
                let places = &self.setup.mesh.stations;
                let is_west = |&it: &StationId| {
                    (places[usize::from(it)].x_m, it) <= (places[usize::from(id)].x_m, id)
                };
                let west = Vec::from_iter((0..stations).filter(is_west));
                world.medium.set_cuts(std::slice::from_ref(&west));
                format!("cut off {west:?}")
            }
            8 | 9 => {
                world.medium.set_cuts(&[]);
                "mend the cut".into()
            }
            10 => {
                station.host.crash();
                format!("kill {id}")
            }
            11 | 12 => {
                station.writes_left = Some(rng.random_range(0..5));
                format!("kill {id} after {:?} writes", station.writes_left)
            }
            13 => {
                station.clock_error = *[-3, -1, 1, 2].choose(rng).expect("not empty");
                format!("put the clock of {id} out by {}", station.clock_error)
            }
            14 if !fleet.is_rover(id) && self.image.is_none() => {
                self.image = Some((id, station.host.clone(), station.identity.clone()));
                format!("copy the disk of {id}")
            }
            14 | 17
                if world.run > 1 && may_hurt && (!fleet.is_rover(id) || self.wiped.is_none()) =>
            {
                self.wiped = self.wiped.or(fleet.is_rover(id).then_some(id));
                self.has_hurt_a_voter |= fleet.may_vote(id);
                station.host.store = MemoryStore::default();
                station.restart();
                world.count("lost stores of rovers", fleet.is_rover(id));
                world.count("lost stores of relays", !fleet.is_rover(id));
                format!("wipe the store of {id}")
            }
            15 if let Some((id, host, identity)) =
                self.image.take().filter(|_| !self.has_hurt_a_voter) =>
            {
                let station = &mut world.stations[usize::from(id)];
                (station.host, station.identity, self.has_hurt_a_voter) = (host, identity, true);
                station.restart();
                world.count("disks put back", true);
                format!("put the disk of {id} back")
            }
            18 if let Some(epoch) = world
                .operator
                .epochs
                .values()
                .max_by_key(|it| it.fleet.link().start.run)
                && let Some(&id) = self.stolen.first().filter(|_| self.shelved.is_none())
                && epoch.memberships[usize::from(id)].since == epoch.fleet.epoch() =>
            {
                let spare = Station::new(id, epoch.clone(), &world.operator);
                let old = std::mem::replace(&mut world.stations[usize::from(id)], spare);
                (self.shelved, self.image) = (Some(old), None);
                world.count("spares that were started early", true);
                format!("put up the spare of {id}")
            }
            16 if fleet.is_rover(id) => {
                let amount = rng.random_range(1..100);
                station.host.submit(amount, &Input::add(amount as _));
                format!("add {amount} at {id}")
            }
            _ => {
                world.stations.iter_mut().for_each(|it| it.clock_error = 0);
                world
                    .stations
                    .iter_mut()
                    .filter(|it| !it.is_up())
                    .for_each(|it| it.restart());
                "start all, and mend their clocks".into()
            }
        };
        world.note(what);
    }

    /// Thefts leave two rovers, and take one relay at most, which leaves a quorum.
    fn draw_change(&mut self, world: &World, via: StationId) -> Change {
        let fleet = &world.stations[usize::from(via)].epoch().fleet;
        let may_go = |&id: &StationId| match fleet.roles()[usize::from(id)] {
            // With no fence a stolen rover may be all that joins two others.
            _ if fleet.fence().is_none() || id == via => false,
            Role::Rover => fleet.index_of(id).is_none() && fleet.rovers() > 2,
            _ => !fleet.is_rover(id) && fleet.may_vote(id) && self.stolen.is_empty(),
        };
        let stolen = (0..world.stations.len() as StationId)
            .filter(may_go)
            .choose(&mut self.rng);
        match (self.rng.random_range(0..8), stolen) {
            (0..3, Some(id)) => {
                self.stolen.extend((!fleet.is_rover(id)).then_some(id));
                Change::Theft(id)
            }
            (0..6, _) => Change::Move,
            (6, _) => Change::Rest(self.rng.random_range(1..3)),
            _ => Change::Nothing,
        }
    }

    /// With no fault, a change begins with its first run, and costs no run. A theft does so behind another
    /// change too, and on a fence either does with every rover off that roams.
    fn check_calm_change(&mut self, world: &mut World, parent: &Signed) {
        let is_night = parent.fleet.fence().is_some() && self.rng.random();
        let is_on = |id: &StationId| !is_night || parent.fleet.may_vote(*id);
        let ids =
            (0..world.stations.len() as StationId).filter(|&id| world.has_keys_of(id, parent));
        let (on, off): (Vec<_>, Vec<_>) = ids.partition(is_on);
        off.iter()
            .for_each(|&id| world.stations[usize::from(id)].host.crash());
        let via = *on.choose(&mut self.rng).expect("a voter is left");
        let change = self.draw_change(world, via);
        if matches!(change, Change::Theft(_)) {
            hand_over(world, via, Change::Move, 0, true);
        }
        let Some(signed) = hand_over(world, via, change, 0, true) else {
            return world.fail("a calm fleet refused a change");
        };
        let first_run = signed.fleet.link().start.run;
        while world.run <= first_run.next_multiple_of(signed.fleet.rest()) {
            let run = world.run;
            let epoch = if run < first_run { parent } else { &signed };
            world.play_period(|_| {});
            let mut staying = on
                .iter()
                .filter(|&&id| world.has_keys_of(id, &signed))
                .map(|&id| &world.stations[usize::from(id)]);
            let has_committed =
                |it: &Station| it.host.node.last_commit().is_some_and(|it| it.run == run);
            let is_as_due = match epoch.fleet.plays(run) {
                true => staying.clone().all(has_committed),
                false => !staying.clone().any(has_committed),
            };
            if !is_as_due {
                world.fail("a change cost a calm fleet a run, or a resting one played");
            } else if run >= first_run && !staying.all(|it| it.epoch().serial == signed.serial) {
                world.fail("a calm fleet was late for a change");
            }
        }
        off.iter()
            .for_each(|&id| world.stations[usize::from(id)].restart());
        if is_night && play_until_one_epoch(world, None).is_some() {
            world.count("mornings after a change", true);
        }
    }

    /// Once most of the fence is destroyed no run commits, until the vote is forced on the rest.
    fn check_forcing(&mut self, world: &mut World) {
        let fleet = world.stations[0].epoch().fleet.clone();
        let fixed = Vec::from_iter(fleet.link().voters());
        let (via, first_gone) = (fixed[fixed.len() / 2 - 1], fixed[fixed.len() / 2]);
        world.stations[usize::from(first_gone)..]
            .iter_mut()
            .for_each(|it| it.host.crash());
        let commits_in = |world: &mut World, runs: Run| {
            let from = world.run;
            (0..runs * 2).for_each(|_| world.play_period(|_| {}));
            let last = world.stations[usize::from(via)].host.node.last_commit();
            last.is_some_and(|it| it.run >= from)
        };
        if commits_in(world, 1) {
            world.fail("half of a fence committed");
        }
        hand_over(world, via, Change::Force(first_gone), 0, true);
        world.count("forced changes", true);
        if !commits_in(world, 4) {
            world.fail("a forced change brought no commit");
        }
    }

    /// Every input that a rover has acknowledged is counted once.
    fn check_tallies(&self, world: &mut World) {
        let Some((&run, &(_, epoch))) = world.decisions.last_key_value() else {
            return;
        };
        let fleet = world.operator.epochs[&epoch].fleet.clone();
        let rows = world
            .stations
            .iter()
            .find_map(|it| it.host.node.rows_of(run));
        for (id, values) in rows.expect("a rover has committed that run") {
            let acknowledged = world.acknowledged.get(&id).copied().unwrap_or(0);
            if fleet.is_rover(id) && Some(id) != self.wiped && u64::from(values[0]) != acknowledged
            {
                world.fail(format!("promise 3 is broken: rover {id} has a tally of {}, and acknowledged {acknowledged}", values[0]));
            }
        }
    }
}
