//! All that differs between twins: which rovers are on, where they stand, what they hold and what befalls them.

use quiet_mesh_core::reports::{CampKey, Condition, Progress, Reporter};
use quiet_mesh_core::{Input, MemoryStore, Order, OrderId, Place, StationId};
use quiet_mesh_sim::Disk;
use rand::prelude::*;

use super::super::world::World;
use super::ground::{CAMP, Ground, ROVERS};

pub(super) struct Crew {
    rng: SmallRng,
    places: Vec<Place>,
    /// Those that it may switch off, move and harm.
    roaming: Vec<StationId>,
    /// The rest, which only have inputs and orders of their own.
    steady: Vec<StationId>,
    /// The share of the roaming ones that is on, and the chance in each run that this is drawn again.
    on_share: f64,
    restless: f64,
    /// The chance that a rover has something to send in a run.
    busy: f64,
    tickets: u64,
}

impl Crew {
    /// One that is never on, and sends nothing.
    pub fn absent(ground: &Ground) -> Crew {
        let is_steady = |&id: &StationId| id == CAMP && ground.is_camp_on;
        let (mut steady, roaming): (Vec<_>, _) = (0..ROVERS).partition(is_steady);
        steady.extend(ground.parked);
        Crew {
            rng: SmallRng::seed_from_u64(0),
            places: ground.setup.mesh.stations.clone(),
            roaming,
            steady,
            on_share: 0.0,
            restless: 0.0,
            busy: 0.0,
            tickets: 0,
        }
    }

    pub fn draw(ground: &Ground, rng: &mut SmallRng) -> Crew {
        Crew {
            on_share: *[0.1, 0.6, 1.0, 1.0].choose(rng).unwrap(),
            restless: *[0.0, 0.1, 0.5].choose(rng).unwrap(),
            busy: *[0.0, 0.2, 1.0].choose(rng).unwrap(),
            rng: SmallRng::from_rng(rng),
            ..Crew::absent(ground)
        }
    }

    /// Those of all stations.
    pub fn places(&self) -> &[Place] {
        &self.places
    }

    pub fn begin_period(&mut self, world: &mut World, ground: &Ground) {
        let is_restless = self.rng.random_bool(self.restless);
        if is_restless {
            self.on_share = *[0.0, 0.1, 0.6, 1.0].choose(&mut self.rng).unwrap();
        }
        if is_restless || world.run == 0 {
            self.scatter(ground);
            for &id in &self.roaming {
                let station = &mut world.stations[usize::from(id)];
                match self.rng.random_bool(self.on_share) {
                    true if !station.is_up() => station.restart(),
                    true => {}
                    false => station.host.crash(),
                }
            }
            let on = self
                .roaming
                .iter()
                .filter(|&&id| world.stations[usize::from(id)].is_up());
            world.note(format!("rovers on: {:?}", Vec::from_iter(on)));
        }
        for id in [self.roaming.clone(), self.steady.clone()].concat() {
            if self.rng.random_bool(self.busy) {
                self.send(world, id);
            }
        }
    }

    /// Between two blocks, now and then something befalls one rover, or it has more to send.
    pub fn stir(&mut self, world: &mut World) {
        if !self.rng.random_bool(0.1 * self.restless) {
            return;
        }
        let id = *self.roaming.choose(&mut self.rng).unwrap();
        let station = &mut world.stations[usize::from(id)];
        match self.rng.random_range(0..6) {
            0 => station.host.crash(),
            1 => station.restart(),
            2 => {
                station.host.store = MemoryStore::default();
                station.restart();
            }
            3 => station.host.disk = Disk::new(self.rng.random_range(0..2), None),
            _ => self
                .steady
                .clone()
                .into_iter()
                .for_each(|id| self.send(world, id)),
        }
    }

    /// Spreads the rovers out, or has them crowd round base camp, the root or any place.
    fn scatter(&mut self, ground: &Ground) {
        let (all, rng) = (&ground.setup.mesh.stations, &mut self.rng);
        let ids = [CAMP, ground.central[0], rng.random_range(0..ROVERS)];
        let crowd = rng.random_bool(0.6).then(|| *ids.choose(rng).unwrap());
        for &id in &self.roaming {
            let near = all[usize::from(crowd.unwrap_or_else(|| rng.random_range(0..ROVERS)))];
            self.places[usize::from(id)] = Place {
                x_m: near.x_m + rng.random_range(-20.0..20.0),
                y_m: near.y_m + rng.random_range(-20.0..20.0),
            };
        }
    }

    /// An input, an order that may be urgent, and a record.
    fn send(&mut self, world: &mut World, id: StationId) {
        self.tickets += 1;
        let (station, rng) = (&mut world.stations[usize::from(id)], &mut self.rng);
        let (fleet, key) = (station.epoch().fleet.clone(), self.tickets.to_string());
        (station.host).submit(self.tickets, &Input::add(rng.random_range(0..1 << 20)));
        let is_urgent = rng.random_bool(0.3);
        let order = Order {
            id: OrderId::of_key(&key),
            to: rng.random::<bool>().then(|| rng.random_range(0..ROVERS)),
            text: "x".repeat(rng.random_range(1..if is_urgent { 100 } else { 400 })),
            last_run: None,
            is_urgent,
            given: None,
            place: None,
        };
        station.host.call(|node, _| node.order(order));
        if fleet.class().reports > 0 {
            let mut reporter = Reporter::new(id, rng.random(), Vec::new(), Progress::default());
            let record = reporter.admit(key, vec![1; rng.random_range(0..500)], 0);
            reporter.add(record.unwrap().unwrap());
            let camp = CampKey::from_bytes(&[1; 32]).unwrap().public();
            let offer = reporter.offer(&fleet, &camp, Condition::default()).unwrap();
            station.host.call(|node, _| node.offer_report(offer));
        }
    }
}
