//! Faults at the fence's centre, and between two lists of acceptors.

use std::sync::Arc;

use quiet_mesh_core::{Block, Census, PhaseKind, StationId};
use quiet_mesh_scenario::{FenceDuty, Scenario};
use quiet_mesh_sim::{Sim, player};

use crate::fence::{canyon, counted, decision, fleet, play_until, relays};
use crate::roots::{central, impair, served};
use crate::terrain::Retries;

fn east_m(scenario: &Scenario, id: StationId) -> f64 {
    scenario.station(id).place.x_m
}

pub fn blocks(sim: &Sim) -> Vec<Block> {
    let timing = sim.fleet().timing();
    Vec::from_iter((0..timing.blocks_per_run()).map(|it| timing.block(it)))
}

/// Ends the run, which must count all but one in a hundred of those that are `owed` it.
#[track_caller]
pub fn counts(sim: &mut Sim, owed: &[StationId], case: impl std::fmt::Debug) {
    let run = sim.play_run(&mut ());
    let is_member = |&&id: &&_| decision(sim, id, run).is_some_and(|it| !it.excluded.contains(&id));
    let (members, all) = (owed.iter().filter(is_member).count(), owed.len());
    assert!(all >= 10, "{case:?}: few are owed the run");
    assert!(100 * members >= 99 * all, "{case:?}: {members} of {all}");
}

/// The listeners within 750 m of the first root.
fn flood(scenario: &Scenario) -> Vec<StationId> {
    let mut flooded = central(scenario);
    flooded.retain(|&id| scenario.station(id).duty == Some(FenceDuty::Listener));
    let middle = scenario.station(flooded[0]).place;
    flooded.retain(|&id| scenario.station(id).place.distance(middle) < 750.0);
    flooded
}

/// The flooded relays come back each time, and have then missed a run.
#[test]
fn a_flood_on_the_centre_costs_no_run_at_any_block_from_the_gather_on() {
    let scenario = canyon(300, 10_500.0, 1);
    let (mut sim, flooded) = (fleet(&scenario), flood(&scenario));
    let owed = served(&scenario, &flooded);
    impair(&mut sim, &scenario, |_, _| 0.1);
    let mut moments = blocks(&sim);
    moments.drain(
        ..moments
            .iter()
            .position(|it| it.kind == PhaseKind::Gather)
            .unwrap(),
    );
    // A retry that nobody plays is one moment.
    moments.dedup_by(|a, b| a.is_retry && b.is_retry);
    for block in moments {
        sim.play_to(block.first_slot, &mut ());
        flooded.iter().for_each(|&id| sim.crash(id));
        counts(&mut sim, &owed, block);
        flooded.iter().for_each(|&id| sim.restart(id).unwrap());
    }
}

/// The cells on its shores have counted on the covers that the flooded offered.
#[test]
fn nor_does_one_between_the_roll_call_and_the_raises() {
    let scenario = canyon(300, 10_500.0, 1);
    let (mut sim, flooded) = (fleet(&scenario), flood(&scenario));
    play_until(&mut sim, PhaseKind::Verdicts);
    flooded.iter().for_each(|&id| sim.cut_power(id));
    counts(&mut sim, &served(&scenario, &flooded), "the shores");
}

/// The relays, from the one that speaks most in a retry's spread.
struct Busiest(Vec<StationId>);

impl quiet_mesh_sim::Probe for Busiest {
    fn plans(&mut self, block: quiet_mesh_sim::Block<'_>) {
        if block.layout.is_retry && block.layout.kind == PhaseKind::Spread {
            let turns = |id: &StationId| block.plans[usize::from(*id)].speak.len();
            self.0.sort_by_key(|it| std::cmp::Reverse(turns(it)));
        }
    }
}

#[test]
fn nor_does_the_death_of_one_of_its_detour_s_speakers_in_the_retry() {
    let scenario = canyon(600, 10_500.0, 1);
    let (mut sim, flooded) = (fleet(&scenario), flood(&scenario));
    let mut busiest = Busiest(relays(&scenario));
    flooded.iter().for_each(|&id| sim.crash(id));
    sim.play_run(&mut busiest);
    let is_gather = |it: &Block| it.is_retry && it.kind == PhaseKind::Gather;
    let gather = blocks(&sim).into_iter().find(is_gather).unwrap();
    for &speaker in &busiest.0[..4] {
        let owed = served(&scenario, &[&flooded[..], &[speaker]].concat());
        sim.play_to(gather.first_slot, &mut ());
        sim.crash(speaker);
        counts(&mut sim, &owed, speaker);
        sim.restart(speaker).unwrap();
        sim.play_run(&mut ());
    }
}

/// The relay that has last launched.
struct Proposer(StationId);

impl quiet_mesh_sim::Probe for Proposer {
    fn plans(&mut self, block: quiet_mesh_sim::Block<'_>) {
        let speaker = block.plans.iter().position(|it| !it.speak.is_empty());
        if let (PhaseKind::Launch, Some(id)) = (block.layout.kind, speaker) {
            self.0 = id as StationId;
        }
    }
}

#[test]
fn nor_does_that_of_the_retry_s_proposer_at_any_block_of_its_choice() {
    let scenario = canyon(300, 10_500.0, 1);
    let (mut sim, mut down) = (fleet(&scenario), flood(&scenario));
    let mut proposer = Proposer(0);
    down.iter().for_each(|&id| sim.crash(id));
    sim.play_run(&mut proposer);
    down.push(proposer.0);
    let (owed, mut moments) = (served(&scenario, &down), blocks(&sim));
    let choice = [PhaseKind::Offers, PhaseKind::Launch, PhaseKind::Locks];
    moments.retain(|it| it.is_retry && choice.contains(&it.kind));
    for block in moments {
        sim.play_to(block.first_slot, &mut ());
        sim.crash(proposer.0);
        counts(&mut sim, &owed, block);
        sim.restart(proposer.0).unwrap();
        sim.play_run(&mut ());
    }
}

#[test]
fn a_root_that_has_missed_a_run_yields_to_a_neighbour_and_needs_no_retry() {
    let scenario = canyon(300, 7_500.0, 1);
    let (mut sim, stale) = (fleet(&scenario), &central(&scenario)[..5]);
    sim.play_run(&mut ());
    stale.iter().for_each(|&id| sim.crash(id));
    sim.play_run(&mut ());
    stale.iter().for_each(|&id| sim.restart(id).unwrap());
    let mut retries = Retries(false);
    let run = sim.play_run(&mut retries);
    assert!(decision(&sim, 0, run).unwrap().excluded.is_empty() && !retries.0);
}

#[test]
fn relays_that_pause_with_the_proposal_unread_cost_the_next_run_nothing() {
    let scenario = canyon(800, 30_000.0, 1);
    let (mut sim, paused) = (fleet(&scenario), &central(&scenario)[..7]);
    let is_spread = |it: &&Block| it.kind == PhaseKind::Spread;
    let spread = *blocks(&sim).iter().rfind(is_spread).unwrap();
    sim.play_run(&mut ());
    sim.play_to(spread.end_slot(), &mut ());
    paused.iter().for_each(|&id| sim.pause(id));
    sim.play_run(&mut ());
    paused.iter().for_each(|&id| sim.resume(id));
    counts(&mut sim, &served(&scenario, &[]), "the next run");
}

#[test]
fn acceptors_that_sleep_through_the_voters_entries_do_not_propose() {
    let scenario = canyon(60, 15_000.0, 1);
    let (mut sim, paused) = (fleet(&scenario), &central(&scenario)[..7]);
    play_until(&mut sim, PhaseKind::VoterEntries);
    paused.iter().for_each(|&id| sim.pause(id));
    sim.step(&mut ());
    paused.iter().for_each(|&id| sim.resume(id));
    counted(&mut sim, &scenario.rovers());
}

#[test]
fn relays_whose_rows_are_lost_are_not_named_as_down() {
    let scenario = canyon(60, 15_000.0, 1);
    let (mut sim, [west, owed]) = (fleet(&scenario), parted(&scenario, 0.2));
    play_until(&mut sim, PhaseKind::Gather);
    sim.medium().set_cuts(&[west]);
    sim.step(&mut ());
    sim.medium().set_cuts(&[]);
    let run = sim.play_run(&mut ());
    let decision = decision(&sim, owed[0], run).unwrap();
    assert!(!decision.excluded.is_empty(), "no row was lost");
    assert_eq!(decision.result["relays_down"], serde_json::json!([]));
}

#[test]
fn a_relay_that_loses_nearly_all_its_frames_costs_no_run() {
    let scenario = canyon(60, 2_250.0, 1);
    for &weak in &central(&scenario)[..4] {
        let (mut sim, owed) = (fleet(&scenario), served(&scenario, &[weak]));
        impair(&mut sim, &scenario, |a, b| {
            0.95 * f64::from([a, b].contains(&weak))
        });
        (0..10).for_each(|run| counts(&mut sim, &owed, (weak, run)));
    }
}

/// The stations west of this `share` of the relays, and the rovers that are well clear of them.
fn parted(scenario: &Scenario, share: f64) -> [Vec<StationId>; 2] {
    let relays = relays(scenario);
    let line_m = east_m(scenario, relays[(share * relays.len() as f64) as usize]);
    let all = 0..scenario.stations.len() as StationId;
    let west = Vec::from_iter(all.filter(|&id| east_m(scenario, id) < line_m));
    let mut owed = served(scenario, &west);
    owed.retain(|&id| east_m(scenario, id) > line_m + 500.0);
    [west, owed]
}

/// A fleet whose frames across a break are lost at these rates, and the rovers beyond it that are owed its runs.
fn beside_a_poor_break(share: f64, eastward: f64, westward: f64) -> (Sim, Vec<StationId>) {
    let scenario = canyon(160, 6_000.0, 1);
    let (mut sim, [west, owed]) = (fleet(&scenario), parted(&scenario, share));
    impair(&mut sim, &scenario, |from, to| {
        match [from, to].map(|it| west.contains(&it)) {
            [true, false] => eastward,
            [false, true] => westward,
            _ => 0.0,
        }
    });
    (sim, owed)
}

#[test]
fn a_quorum_counts_all_beside_a_break_that_passes_a_few_frames_or_only_its_own() {
    for share in [0.36, 0.43] {
        for (eastward, westward) in [(0.97, 0.97), (1.0, 0.0)] {
            let (mut sim, owed) = beside_a_poor_break(share, eastward, westward);
            (0..6).for_each(|run| counts(&mut sim, &owed, (share, eastward, run)));
        }
    }
}

#[test]
fn it_commits_beside_one_that_passes_only_the_other_side_s() {
    let (mut sim, owed) = beside_a_poor_break(0.43, 0.0, 1.0);
    for _ in 0..6 {
        let run = sim.play_run(&mut ());
        assert!(owed.iter().all(|&id| decision(&sim, id, run).is_some()));
    }
}

#[test]
#[should_panic(expected = "a rover is left out")]
fn known_issue_it_counts_all_beside_a_break_that_passes_only_the_other_side_s_frames() {
    for share in [0.43, 0.4, 0.36] {
        let (mut sim, owed) = beside_a_poor_break(share, 0.0, 1.0);
        (0..20).for_each(|_| counts(&mut sim, &owed, "a rover is left out"));
    }
}

/// A side that has missed a change opens no frame of the other's, and still jams it.
#[test]
fn a_break_that_is_mended_in_mid_run_costs_the_quorum_no_run() {
    for (length_m, has_old_keys) in [(2_000.0, false), (2_000.0, true), (6_000.0, false)] {
        let scenario = canyon(40, length_m, 1);
        let (mut sim, [west, owed]) = (fleet(&scenario), parted(&scenario, 0.32));
        let old = Sim::new(&player::setup(&scenario, Arc::new(Census), 2).unwrap());
        for &id in west.iter().filter(|_| has_old_keys) {
            sim[id].keys = old[id].keys.clone();
            sim.restart(id).unwrap();
        }
        let mut moments = blocks(&sim);
        moments.retain(|it| it.in_phase == 0 && it.kind != PhaseKind::Silence);
        for block in moments {
            sim.medium().set_cuts(std::slice::from_ref(&west));
            sim.play_to(block.first_slot, &mut ());
            sim.medium().set_cuts(&[]);
            counts(&mut sim, &owed, (length_m, has_old_keys, block.kind));
        }
    }
}
