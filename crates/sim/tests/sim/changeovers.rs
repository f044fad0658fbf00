//! An epoch's first run, in which relays lack the snapshot and stations have forgotten what was delivered.

use std::ops::Range;
use std::sync::Arc;

use quiet_mesh_core::{Algorithm, Catalog, Census, Fleet, PhaseKind, Serial, StationId};
use quiet_mesh_sim::{Sim, player};

use crate::announcements::{Plans, noise};
use crate::fence::{canyon, decision, fleet, play_until, relays};
use crate::fleets::{order, resolve, restart_all, rovers};
use crate::roots::central;
use crate::terrain::Retries;

/// So many that a rover with a blob of its own may leave the snapshot to others.
const ROVERS: StationId = 320;

/// A fleet that has played a run, and has just changed over.
fn in_a_new_epoch(camp: usize, algorithms: &str) -> Sim {
    let mut scenario = canyon(ROVERS.into(), 12_000.0, camp);
    let algorithm = resolve(Catalog::default(), algorithms);
    scenario.class.fit(&*algorithm);
    let mut sim = Sim::new(&player::setup(&scenario, algorithm.clone(), 1).unwrap());
    assert_counts_nearly_all(&mut sim);
    change_over(&mut sim, algorithm);
    sim
}

pub fn change_over(sim: &mut Sim, algorithm: Arc<dyn Algorithm>) {
    let (old, roles) = (sim.fleet(), sim.fleet().roles().to_vec());
    let (class, layout) = (old.class().clone(), old.fence().unwrap().clone());
    let epoch = old.epoch() + 1;
    sim.begin_epoch(Fleet::fenced(class, epoch, roles, algorithm, layout).unwrap());
    rovers(sim).for_each(|id| sim.succeed(id).unwrap());
}

#[track_caller]
fn assert_counts_nearly_all(sim: &mut Sim) {
    let run = sim.play_run(&mut ());
    let commit = (0..ROVERS).find_map(|id| decision(sim, id, run));
    assert!(commit.expect("the run commits").excluded.len() <= usize::from(ROVERS) / 20);
}

fn hand(sim: &mut Sim, holders: Range<StationId>, announcements: &[&[u8]]) {
    let serials = (2..).map(|epoch: Serial| epoch << 44);
    let held = Vec::from_iter(serials.zip(announcements.iter().copied()));
    holders.for_each(|id| sim[id].node.announce(&held));
}

#[test]
fn the_snapshot_is_handed_in_although_every_rover_holds_the_next_announcement() {
    for (camp, len, have_relays) in [(1, 650, true), (1, 1_500, false), (20, 1_500, false)] {
        println!("{len} bytes, in camps of {camp}");
        let mut sim = in_a_new_epoch(camp, "census");
        let holders = if have_relays { rovers(&sim) } else { 0..ROVERS };
        hand(&mut sim, holders, &[&noise(0, len)]);
        assert_counts_nearly_all(&mut sim);
    }
}

#[test]
fn so_it_is_although_every_rover_has_an_order_or_one_in_each_camp() {
    for (camp, step) in [(1, 1), (20, 1), (20, 20)] {
        println!("one rover in {step}, in camps of {camp}");
        let mut sim = in_a_new_epoch(camp, "census orders");
        for id in (0..ROVERS).step_by(step) {
            sim.order(id, order("home", None, 100)).unwrap();
        }
        assert_counts_nearly_all(&mut sim);
    }
}

/// With a change in every run, it is then a run early, and so in time for the beacon.
#[test]
fn a_new_announcement_spreads_in_that_run_beside_the_one_that_all_hold() {
    for first in (0..ROVERS).step_by(80) {
        let mut sim = in_a_new_epoch(1, "census");
        let (all, [held, new]) = (rovers(&sim), [0, 1].map(|it| noise(it, 650)));
        hand(&mut sim, all.clone(), &[&held]);
        hand(&mut sim, first..first + 1, &[&held, &new]);
        assert_counts_nearly_all(&mut sim);
        let lacking = all.filter(|&id| !sim[id].node.take_announcements().contains(&new));
        assert_eq!(Vec::from_iter(lacking), [first]);
    }
}

#[test]
fn relays_plan_an_epoch_s_first_run_like_any_other_whichever_has_just_restarted() {
    let scenario = canyon(12, 1_200.0, 1);
    for relay in relays(&scenario) {
        let [plain, changed] = [false, true].map(|changes| {
            let (mut sim, mut plans) = (fleet(&scenario), Plans::default());
            (0..2).for_each(|_| _ = sim.play_run(&mut ()));
            if changes {
                change_over(&mut sim, Arc::new(Census));
            }
            sim.restart(relay).unwrap();
            play_until(&mut sim, PhaseKind::Launch);
            sim.step(&mut plans);
            plans.0.finalize()
        });
        assert_eq!(plain, changed, "relay {relay}");
    }
}

/// The relay's own carrier plays the standby's part, and its node is then put back to before the epoch.
#[test]
fn no_retry_follows_a_run_that_a_standby_carrier_has_played() {
    // A shorter fence has no retries.
    let scenario = canyon(12, 4_000.0, 1);
    let retries = |relay: StationId, is_node_ready: bool, has_replica: bool| {
        let mut sim = fleet(&scenario);
        (0..2).for_each(|_| _ = sim.play_run(&mut ()));
        let slow = sim[relay].node.clone();
        change_over(&mut sim, Arc::new(Census));
        sim.play_run(&mut ());
        let standby = sim[relay].node.standby_carrier(sim.fleet().clone(), 0);
        let mut handback = standby.unwrap().handback();
        handback.replica.take_if(|_| !has_replica);
        sim[relay].node = slow;
        if is_node_ready {
            sim.succeed(relay).unwrap();
            sim[relay].node.take_back(handback);
        } else {
            sim[relay].node.take_back(handback);
            sim.succeed(relay).unwrap();
        }
        let mut retries = Retries(false);
        let run = sim.play_run(&mut retries);
        assert!(decision(&sim, 0, run).is_some());
        retries.0
    };
    // An acceptor that lacks the snapshot must not ask for one either, and fetches it in the quick play.
    for &relay in &central(&scenario)[..3] {
        for (is_node_ready, has_replica) in [(false, true), (true, true), (true, false)] {
            assert!(!retries(relay, is_node_ready, has_replica), "{relay}");
        }
    }
    let (mut sim, mut control) = (fleet(&scenario), Retries(false));
    sim.play_run(&mut ());
    restart_all(&mut sim);
    sim.play_run(&mut control);
    assert!(control.0, "no acceptor remembers the last run");
}

/// The others have just restarted, so any acceptor that has not is the likely proposer.
#[test]
fn a_proposer_that_lacks_the_snapshot_is_sent_it_however_far_it_stands_from_the_root() {
    for length_m in [2_500.0, 4_000.0] {
        let scenario = canyon(12, length_m, 1);
        let (mut sim, relays) = (fleet(&scenario), relays(&scenario));
        for &relay in &relays {
            let mut stale = sim[relay].node.clone();
            sim.play_run(&mut ());
            stale.take_measured(sim[relay].node.measured());
            relays.iter().for_each(|&id| sim.restart(id).unwrap());
            sim[relay].node = stale;
            let run = sim.play_run(&mut ());
            assert!(decision(&sim, 0, run).is_some(), "relay {relay}");
        }
    }
}
