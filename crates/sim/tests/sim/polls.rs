//! The window's polls and knocks.

use std::collections::BTreeSet;

use quiet_mesh_core::fence::timetable::Contest;
use quiet_mesh_core::{Slot, StationId};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Block, Probe, Sim};

use crate::crowds::{invitations, inviting, place_with_one_cell, post_the_holes};
use crate::fence::{canyon, fleet};
use crate::roots::impair;

const CAMP: StationId = 40;

fn camp() -> Scenario {
    let mut scenario = canyon(CAMP.into(), 2_000.0, CAMP.into());
    scenario.class.reports = 128;
    scenario
}

fn listeners(scenario: &Scenario) -> Vec<StationId> {
    inviting(&invitations(scenario, &[]), scenario.stations[0].place)
}

/// What the window's contests of one `kind` have had.
struct Tally {
    kind: Contest,
    /// The first slot of each.
    blocks: Vec<Slot>,
    is_on: bool,
    /// A control: rovers send no noise.
    lacks_noise: bool,
    /// The most rovers that have transmitted in one slot.
    most_at_once: usize,
    heard: BTreeSet<StationId>,
    overheard: usize,
}

impl Tally {
    fn new(sim: &Sim, kind: Contest) -> Tally {
        let window = sim.fleet().timetable().unwrap().window().unwrap();
        let blocks = (window.blocks().iter()).filter(|it| window.contest(it) == Some(kind));
        Tally {
            kind,
            blocks: blocks.map(|it| it.first_slot).collect(),
            is_on: false,
            lacks_noise: false,
            most_at_once: 0,
            heard: BTreeSet::new(),
            overheard: 0,
        }
    }

    fn of_runs(mut self, sim: &mut Sim, runs: usize) -> Tally {
        (0..runs).for_each(|_| _ = sim.play_run(&mut self));
        self
    }
}

impl Probe for Tally {
    fn plans(&mut self, block: Block<'_>) {
        self.is_on = self.blocks.contains(&block.first_slot);
        let rovers = &mut block.plans[..usize::from(CAMP) * usize::from(self.is_on)];
        for plan in rovers.iter_mut().filter(|_| self.lacks_noise) {
            plan.transmit.fill(0);
            (plan.speak.iter()).for_each(|&at| plan.transmit[at as usize / 64] |= 1 << (at % 64));
        }
        for at in 0..block.layout.slots as usize {
            let words = rovers.iter().filter_map(|it| it.transmit.get(at / 64));
            let count = words.filter(|&it| it >> (at % 64) & 1 == 1).count();
            self.most_at_once = self.most_at_once.max(count);
        }
    }

    fn frame(&mut self, _: u64, it: Reception<'_>, _: &mut [u8]) {
        if self.is_on {
            self.overheard += it.posts.len();
            let is_heard = it.speaker < CAMP && it.listeners.iter().any(|&id| id >= CAMP);
            self.heard.extend(is_heard.then_some(it.speaker));
        }
    }
}

fn play_until_the_window(sim: &mut Sim) {
    while sim.next_block().1 < sim.fleet().timing().window().unwrap().start {
        sim.step(&mut ());
    }
}

fn rows_heard(sim: &mut Sim) -> StationId {
    Tally::new(sim, Contest::Poll).of_runs(sim, 1).heard.len() as StationId
}

#[test]
fn a_camp_with_one_cell_is_polled_without_knocking() {
    let mut scenario = camp();
    let place = place_with_one_cell(&scenario);
    (scenario.stations[..CAMP.into()].iter_mut()).for_each(|it| it.place = place);
    let sim = &mut fleet(&scenario);
    assert_eq!([(); 4].map(|()| rows_heard(sim)), [CAMP; 4]);
    assert_eq!(
        Tally::new(sim, Contest::Knocks)
            .of_runs(sim, 1)
            .most_at_once,
        0
    );
}

#[test]
fn rovers_knock_if_their_listener_has_died_or_restarted_since_the_run() {
    let scenario = camp();
    for (id, restarts) in
        (listeners(&scenario).into_iter()).flat_map(|it| [(it, false), (it, true)])
    {
        let sim = &mut fleet(&scenario);
        play_until_the_window(sim);
        sim.crash(id);
        restarts.then(|| sim.restart(id).unwrap());
        assert_eq!(rows_heard(sim), CAMP, "{id}, {restarts}");
    }
}

#[test]
fn a_camp_that_has_missed_the_run_knocks() {
    let sim = &mut fleet(&camp());
    sim.step(&mut ());
    (0..CAMP).for_each(|id| sim.pause(id));
    play_until_the_window(sim);
    (0..CAMP).for_each(|id| sim.resume(id));
    assert_eq!(rows_heard(sim), CAMP);
}

/// The law of a poll holds for one rover in a turn. Half of all echoes are lost, and a listener lends its slots.
#[test]
fn no_two_rovers_share_a_turn_whichever_echoes_they_miss() {
    let scenario = camp();
    for down in [None, listeners(&scenario).first().copied()] {
        let sim = &mut fleet(&scenario);
        impair(sim, &scenario, |_, to| if to < CAMP { 0.5 } else { 0.0 });
        down.inspect(|&id| sim.crash(id));
        let [polls, knocks] = [Contest::Poll, Contest::Knocks].map(|it| Tally::new(sim, it));
        assert_eq!(polls.of_runs(sim, 10).most_at_once, 1, "{down:?}");
        assert!(knocks.of_runs(sim, 10).most_at_once > 1, "the control");
    }
}

#[test]
fn a_post_that_no_cover_reaches_hears_polls_and_knocks_alike_with_a_camp_and_with_none() {
    let mut scenario = camp();
    post_the_holes(&mut scenario);
    let place = scenario.stations[0].place;
    scenario.posts.retain(|it| it.place.distance(place) < 200.0);
    for kind in [Contest::Poll, Contest::Knocks] {
        let overheard = |is_on: bool, lacks_noise: bool| {
            let sim = &mut fleet(&scenario);
            (0..CAMP).filter(|_| !is_on).for_each(|id| sim.crash(id));
            let mut tally = Tally {
                lacks_noise,
                ..Tally::new(sim, kind)
            };
            for _ in 0..30 {
                // Only a camp that has missed the run knocks.
                let late = || (0..CAMP).filter(|_| is_on && tally.kind == Contest::Knocks);
                sim.step(&mut ());
                late().for_each(|id| sim.pause(id));
                play_until_the_window(sim);
                late().for_each(|id| sim.resume(id));
                tally = tally.of_runs(sim, 1);
            }
            tally.overheard as f64
        };
        let empty = overheard(false, false);
        // Each slot is drawn alone, so these are deviations.
        let [camp, control] =
            [false, true].map(|it| (overheard(true, it) - empty) / (2.0 * empty).sqrt());
        assert!(
            empty > 1_000.0 && camp.abs() < 3.0,
            "{kind:?}: {empty}, {camp}"
        );
        assert!(control > 6.0, "{kind:?}: {control}");
    }
}
