//! One bad run does not spoil the next.

use quiet_mesh_core::{Block, PhaseKind, Run, StationId};
use quiet_mesh_sim::Sim;

use crate::centre::{blocks, counts};
use crate::fence::{canyon, decision, fleet, play_until, relays};
use crate::roots::central;

/// The first block of each phase. The contests are one moment, and so is a retry that nobody plays.
fn moments(sim: &Sim) -> Vec<Block> {
    let is_in_cell = |it: &Block| {
        use PhaseKind::*;
        matches!(it.kind, Contest | Echoes | Reports)
    };
    let mut all = blocks(sim);
    all.dedup_by(|a, b| a.is_retry && b.is_retry || is_in_cell(a) && is_in_cell(b));
    all
}

/// Ends the run with no power at the stations that are `struck`, which then start again.
fn end_without(sim: &mut Sim, struck: &[StationId]) -> Run {
    struck.iter().for_each(|&id| sim.cut_power(id));
    let run = sim.play_run(&mut ());
    struck.iter().for_each(|&id| sim.restart(id).unwrap());
    run
}

/// The next run must count every rover, and each must have the result of any run with members that it follows.
fn spoils_nothing_at_any_moment(struck: fn(&[StationId], &[StationId]) -> Vec<StationId>) {
    let scenario = canyon(160, 6_000.0, 1);
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    let struck = struck(&rovers, &relays(&scenario));
    sim.play_run(&mut ());
    for block in moments(&sim) {
        sim.play_to(block.first_slot, &mut ());
        let bad = end_without(&mut sim, &struck);
        counts(&mut sim, &rovers, block);
        let result = decision(&sim, 0, bad + 1).unwrap().result;
        let is_told = decision(&sim, 0, bad).is_some()
            || sim[0].node.learned(bad, &sim[0].store).unwrap().is_some();
        let had_members = block.first_slot >= first_slot(&sim, PhaseKind::Gather);
        assert!(
            is_told || result["follows"] != bad || !had_members,
            "{block:?}"
        );
    }
}

fn first_slot(sim: &Sim, kind: PhaseKind) -> u64 {
    let block = blocks(sim).into_iter().find(|it| it.kind == kind);
    block.unwrap().first_slot
}

#[test]
fn a_power_cut_of_every_relay_costs_the_next_run_nothing() {
    spoils_nothing_at_any_moment(|_, relays| relays.to_vec());
}

/// The rovers hold a proposal that no relay has. This period has no time for an unread run's rows.
#[test]
fn nor_does_it_between_the_spread_and_the_save_in_a_short_period() {
    let mut scenario = canyon(160, 6_000.0, 1);
    scenario.class.period_s = 10;
    let mut sim = fleet(&scenario);
    assert_eq!(sim.fleet().timetable().unwrap().load().unread_len, 0);
    sim.play_run(&mut ());
    play_until(&mut sim, PhaseKind::Spread);
    sim.step(&mut ());
    end_without(&mut sim, &relays(&scenario));
    counts(&mut sim, &scenario.rovers(), "the next run");
}

#[test]
fn nor_does_one_of_every_rover() {
    spoils_nothing_at_any_moment(|rovers, _| rovers.to_vec());
}

#[test]
fn nor_does_one_of_every_station() {
    spoils_nothing_at_any_moment(|rovers, relays| [rovers, relays].concat());
}

#[test]
fn nor_does_one_of_800_rovers_whose_result_is_then_learned() {
    let scenario = canyon(800, 30_000.0, 1);
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    sim.play_run(&mut ());
    play_until(&mut sim, PhaseKind::Gather);
    let unread = end_without(&mut sim, &rovers);
    counts(&mut sim, &rovers, "the next run");
    let learned = sim[0].node.learned(unread, &sim[0].store).unwrap();
    assert_eq!(learned.unwrap().result["count"], 800);
}

#[test]
#[should_panic(expected = "after two")]
fn known_issue_nor_do_two_in_a_row() {
    let scenario = canyon(160, 6_000.0, 1);
    let (mut sim, rovers) = (fleet(&scenario), scenario.rovers());
    for _ in 0..2 {
        play_until(&mut sim, PhaseKind::Gather);
        end_without(&mut sim, &rovers);
    }
    counts(&mut sim, &rovers, "after two");
}

/// The centre misses a commit, and then hears only why the next run has none.
#[test]
fn a_root_that_has_had_only_an_abort_s_reason_fetches_the_snapshot_in_a_retry() {
    let scenario = canyon(800, 30_000.0, 1);
    let (mut sim, central) = (fleet(&scenario), central(&scenario));
    sim.play_run(&mut ());
    end_without(&mut sim, &central[..7]);
    let outer = &central[central.len() / 3..];
    outer.iter().for_each(|&id| sim.pause(id));
    sim.play_run(&mut ());
    outer.iter().for_each(|&id| sim.resume(id));
    counts(&mut sim, &scenario.rovers(), "the run after the abort");
}
