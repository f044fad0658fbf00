//! A fence on the channel in which powers add.

use quiet_mesh_core::{Change, Input, PhaseKind};
use quiet_mesh_scenario::{Channel, Scenario};
use quiet_mesh_sim::air::Medium;
use quiet_mesh_sim::{Sim, on_frames};

use crate::fence::{canyon, decision, fleet};
use crate::fleets::order;
use crate::terrain::share_counted;

/// With 6 dB of shadowing.
fn planned() -> Scenario {
    let mut scenario = canyon(120, 3_750.0, 1);
    (scenario.impairments.channel, scenario.impairments.shadowing) = (Channel::Sinr, 0.42);
    scenario.lay_fence().unwrap();
    scenario
}

#[test]
fn a_fence_that_is_laid_for_it_counts_98_percent_and_the_usual_one_none() {
    let mut scenario = planned();
    let shares = (0..12).map(|seed| {
        scenario.ground_seed = seed;
        scenario.fit_fence().unwrap();
        share_counted(&scenario, 1, seed)
    });
    let share = shares.sum::<f64>() / 12.0;
    assert!(share >= 0.98, "{share}");

    let covered = canyon(120, 3_750.0, 1);
    let (mut sim, mut mesh) = (fleet(&covered), covered.mesh());
    mesh.impairments.channel = Channel::Sinr;
    *sim.medium() = Medium::new(mesh, 0);
    let run = sim.play_run(&mut ());
    assert!((0..120).all(|id| decision(&sim, id, run).is_none_or(|it| it.excluded.len() == 120)));
}

#[test]
fn posts_hear_where_rovers_are_but_no_input_coordinator_or_vote() {
    let scenario = planned();
    // The slots in which each post hears a frame in three runs, and the last one's result.
    let play = |before: &dyn Fn(&mut Sim), loses_proposal: bool| {
        let (mut sim, mut mesh, mut tap) = (fleet(&scenario), scenario.mesh(), Vec::new());
        mesh.posts = mesh.stations[..120].to_vec();
        *sim.medium() = Medium::new(mesh, 0);
        before(&mut sim);
        let timing = sim.fleet().timing().clone();
        for run in 0..3 {
            sim.play_run(&mut on_frames(|it, frame| {
                tap.extend(it.posts.iter().map(|&post| (run, it.slot, post)));
                let is_spread = timing.block_at(it.slot).unwrap().kind == PhaseKind::Spread;
                frame[0] ^= u8::from(loses_proposal && is_spread && run == 1);
            }));
        }
        assert_eq!(decision(&sim, 0, 1).is_none(), loses_proposal);
        (tap, decision(&sim, 0, 2).map(|it| it.result))
    };
    let finds = |sim: &mut Sim| {
        sim.submit(7, 1, &Input::new("tally", Change::Add(5)));
        sim.submit(7, 2, &Input::new("priority", Change::Set(100)));
    };
    let [(usual, result), (tap, other)] = [play(&|_| {}, false), play(&finds, false)];
    let (result, other) = (result.unwrap(), other.unwrap());
    assert!(result["sum"] != other["sum"] && result["coordinator"] != other["coordinator"]);
    assert!(tap == usual);
    assert!(play(&|_| {}, true).0 == usual);
    assert!(play(&|sim| sim.crash(7), false).0 != usual, "the control");
}

#[test]
fn nor_who_sends_an_order_nor_that_rovers_hand_over_the_snapshot() {
    let mut scenario = planned();
    let mut tap = |sender: Option<u16>, spoiled: Option<PhaseKind>, absent: Option<u16>| {
        let (mut sim, mut tap) = (crate::fenced_orders::start(&mut scenario), Vec::new());
        let mut mesh = scenario.mesh();
        mesh.posts = mesh.stations[..120].to_vec();
        *sim.medium() = Medium::new(mesh, 0);
        sender.inspect(|&id| sim.order(id, order("a", Some(0), 20)).unwrap());
        absent.inspect(|&id| sim.crash(id));
        let timing = sim.fleet().timing().clone();
        let [first, second] = [0, 1].map(|nth| {
            let run = sim.play_run(&mut on_frames(|it, frame| {
                tap.extend(it.posts.iter().map(|&post| (nth, it.slot, post)));
                frame[0] ^=
                    u8::from(nth == 0 && timing.block_at(it.slot).map(|it| it.kind) == spoiled);
            }));
            decision(&sim, 0, run)
        });
        assert!(
            first.is_none() == spoiled.is_some() && second.is_some(),
            "{spoiled:?}"
        );
        let from = first.and_then(|it| it.result["orders"][0]["from"].as_u64());
        assert_eq!(from, sender.map(u64::from));
        tap
    };
    let usual = tap(None, None, None);
    assert!(tap(Some(7), None, None) == usual && tap(Some(90), None, None) == usual);
    for phase in [PhaseKind::Locks, PhaseKind::Count, PhaseKind::Decision] {
        assert!(tap(None, Some(phase), None) == usual, "{phase:?}");
    }
    assert!(tap(None, None, Some(7)) != usual, "the control");
}

#[test]
fn shared_blobs_ask_no_more_of_a_fence_that_was_laid_before_them() {
    let mut scenario = planned();
    scenario.class.radio = quiet_mesh_scenario::RadioProfile::named("802.15.4")
        .unwrap()
        .radio;
    scenario.fit_fence().unwrap();
    let travel_m = scenario.fence().unwrap().design.travel_m;
    let seconds = fleet(&scenario).fleet().timing().invited_seconds();
    assert!(
        3.0 * travel_m < quiet_mesh_core::ROVER_SPEED_M_S * seconds,
        "{travel_m} {seconds}"
    );
}
