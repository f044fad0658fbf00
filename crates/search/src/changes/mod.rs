//! Plays real changes over the air, through the core's [`Changeover`](quiet_mesh_core::change::Changeover).
//!
//! Announcements are signed, abridged, carried in frames and opened with each station's own keys. Epochs with
//! one timetable share their slots, and the others meet only in a search.

mod operator;
mod station;
mod world;

use std::collections::BTreeSet;
use std::sync::Arc;

use quiet_mesh_check::Report;
use quiet_mesh_core::{Allowance, Input, MemoryStore, Role, Run, StationId, abridge, quorum_of};
use quiet_mesh_sim::{Host, Setup};
use rand::prelude::*;

use self::operator::{Change, Signed};
use self::station::Identity;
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
    /// The rover that has lost its store. The promises allow a small fleet one.
    wiped: Option<StationId>,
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
    if let Some(epoch) = play_until_one_epoch(&mut world) {
        storm.check_calm_change(&mut world, &epoch);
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

/// The epoch that every station is in, or shut out of, once none has another to come.
fn play_until_one_epoch(world: &mut World) -> Option<Arc<Signed>> {
    let due = world
        .operator
        .epochs
        .values()
        .map(|it| it.fleet.link().start.run)
        .max();
    let rest = world
        .operator
        .epochs
        .values()
        .map(|it| it.fleet.rest())
        .max()
        .unwrap_or(1);
    let last_run = due.unwrap_or(0).max(world.run) + RUNS_TO_MEET * rest;
    while world.run < last_run {
        world.play_period(|_| {});
        let latest = world.operator.epochs[world.begun.last()?].clone();
        // A run of an earlier epoch may have had as many members.
        let is_played = world.stations.iter().any(|it| {
            it.host
                .node
                .last_commit()
                .is_some_and(|it| it.epoch == latest.fleet.epoch())
        });
        let is_settled = |(it, &role): (&station::Station, &Role)| match role {
            Role::Retired => it.changes.is_shut_out(world.run),
            _ => it.epoch().serial == latest.serial && it.changes.pending().is_none(),
        };
        let counted = world
            .decisions
            .get(&(world.run - 1))
            .and_then(|it| it.0.result["count"].as_u64());
        if world
            .stations
            .iter()
            .zip(latest.fleet.roles())
            .all(is_settled)
            && is_played
            && counted == Some(latest.fleet.rovers() as u64)
        {
            return Some(latest);
        }
    }
    world.fail(format!(
        "{RUNS_TO_MEET} calm runs did not bring every station into one epoch"
    ));
    None
}

impl Storm {
    fn strike(&mut self, world: &mut World) {
        let (rng, stations) = (&mut self.rng, world.stations.len() as StationId);
        let id = rng.random_range(0..stations);
        let (fleet, station) = (
            self.setup.fleet.clone(),
            &mut world.stations[usize::from(id)],
        );
        let what = match rng.random_range(0..20) {
            0..5 => {
                let change = self.draw_change(world, id);
                let put_off = self
                    .rng
                    .random_range(0..=2 * MOST_PUT_OFF)
                    .saturating_sub(MOST_PUT_OFF);
                self.hand_over(world, id, change, put_off);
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
            14 if !fleet.is_rover(id) => {
                self.image = Some((id, station.host.clone(), station.identity.clone()));
                format!("copy the disk of {id}")
            }
            14 if self.wiped.is_none() && world.run > 1 => {
                (self.wiped, station.host.store) = (Some(id), MemoryStore::default());
                station.restart();
                world.count("lost stores", true);
                format!("wipe the store of {id}")
            }
            15 if let Some((id, host, identity)) = self.image.take() => {
                let station = &mut world.stations[usize::from(id)];
                (station.host, station.identity) = (host, identity);
                station.restart();
                world.count("disks put back", true);
                format!("put the disk of {id} back")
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

    /// A theft leaves a quorum of the first rovers, and one to lose its store.
    fn draw_change(&mut self, world: &World, via: StationId) -> Change {
        let (first, fleet) = (
            &self.setup.fleet,
            &world.stations[usize::from(via)].epoch().fleet,
        );
        // With no fence a stolen rover may be all that joins two others.
        let may_go =
            |&id: &StationId| fleet.fence().is_some() && fleet.index_of(id).is_none() && id != via;
        let stolen = fleet.link().ids().filter(may_go).choose(&mut self.rng);
        match (self.rng.random_range(0..8), stolen) {
            (0..3, Some(id)) if fleet.rovers() > quorum_of(first.rovers()) + 1 => Change::Theft(id),
            (0..6, _) => Change::Move,
            (6, _) => Change::Rest(self.rng.random_range(1..3)),
            _ => Change::Nothing,
        }
    }

    /// Signs a change of the epoch that `via` is in, for the earliest run and `put_off` more. Returns it if
    /// the station takes it.
    fn hand_over(
        &mut self,
        world: &mut World,
        via: StationId,
        change: Change,
        put_off: Run,
    ) -> Option<Arc<Signed>> {
        let station = &world.stations[usize::from(via)];
        let (parent, next_run) = (
            station.epoch().clone(),
            station.host.running()?.time()?.next_run(),
        );
        // The commands refuse a station that did not hear most of its fleet.
        if station.changes.runs_lost() > 0 {
            return None;
        }
        // A copy of the operator's folder may know nothing of a rival.
        let rival = station.changes.pending().filter(|_| self.rng.random());
        let number = rival.map_or(parent.fleet.epoch(), |it| {
            world.operator.epochs[&it.epoch.serial].fleet.epoch()
        }) + 1;
        let trial = world.operator.sign(&parent, (number, next_run + 1), change);
        let len = abridge(&trial.announcement, &parent.common_text).len();
        let earliest = next_run + Allowance::of(&parent.fleet, len as u16).runs;
        let first_run = earliest + put_off;
        let signed = world.operator.sign(&parent, (number, first_run), change);
        let answer = world.stations[usize::from(via)]
            .take(&signed.announcement, false, &world.operator)
            .ok();
        world.note(format!(
            "hand {via} epoch {} from run {first_run}, {change:?}: {answer:?}",
            name(signed.serial)
        ));
        let rivals = BTreeSet::from_iter(
            world
                .stations
                .iter()
                .filter_map(|it| Some(it.changes.pending()?.epoch.serial)),
        );
        world.count("changes that met a rival", rivals.len() > 1);
        world.count("changes that were refused", matches!(answer, Some(Err(_))));
        answer?.ok().map(|()| signed)
    }

    /// With no fault, a change begins with its first run, and costs no rover a run.
    fn check_calm_change(&mut self, world: &mut World, parent: &Signed) {
        let via = parent
            .fleet
            .link()
            .ids()
            .choose(&mut self.rng)
            .expect("a rover is left");
        let change = self.draw_change(world, via);
        let Some(signed) = self.hand_over(world, via, change, 0) else {
            return world.fail("a calm fleet refused a change");
        };
        let first_run = signed.fleet.link().start.run;
        while world.run <= first_run.next_multiple_of(signed.fleet.rest()) {
            let (run, epoch) = (
                world.run,
                if world.run < first_run {
                    parent
                } else {
                    &signed
                },
            );
            world.play_period(|_| {});
            let is_in_it =
                |id: StationId| world.stations[usize::from(id)].epoch().serial == signed.serial;
            if world.decisions.contains_key(&run) != epoch.fleet.plays(run) {
                world.fail("a change cost a calm fleet a run, or a resting one played");
            } else if run >= first_run && !signed.fleet.link().ids().all(is_in_it) {
                world.fail("a calm fleet was late for a change");
            }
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
