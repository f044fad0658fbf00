//! Real processes go through drawn faults and commands twice, with base camp's rover alone and with a busy crew.
//! `TWINS=100..120` plays other histories.

use quiet_mesh_core::{PhaseKind, Run, Timing};
use quiet_mesh_scenario::{Post, generate};
use rand::prelude::*;

use crate::common::run;
use crate::fleet::{Fleet, ROVERS};

const RUNS: Run = 10;

/// What posts have heard in each run, and which commands were taken.
#[derive(Default)]
struct Record {
    taps: Vec<Vec<(u64, String, usize)>>,
    taken: Vec<(String, bool)>,
    has_retried: bool,
}

/// The crew sends inputs and orders, and restarts. The control gives its changes to a rover of the crew.
fn play(seed: u64, has_crew: bool, via: usize) -> Record {
    let (mut fleet, rng) = (Fleet::empty(), &mut SmallRng::seed_from_u64(seed));
    let mut scenario = generate::fenced_canyon(ROVERS, 4_000.0, 1);
    scenario.algorithms = vec!["census".into(), "orders".into()];
    scenario.posts = Post::numbered(scenario.stations.iter().map(|it| it.place));
    scenario.save(fleet.dir().join("mesh")).unwrap();
    fleet.run("provision mesh --out fleet");
    fleet.write("new.csv", "x_m,y_m\n100,0\n");
    let (crew, timing) = (
        1..if has_crew { ROVERS } else { 1 },
        Timing::of(&fleet.roster("fleet").class),
    );
    let mut relays = Vec::from_iter(ROVERS..scenario.stations.len());
    relays.sort_by_key(|&id| scenario.stations[id].place.x_m as i64);
    fleet.start_channel("virtual");
    ([0].into_iter().chain(crew.clone()).chain(relays.clone()))
        .for_each(|id| fleet.start_station(id));
    fleet.play_through(0);

    // A flood in mid-run brings a retry.
    let mut blocks = (0..timing.blocks_per_run()).map(|it| timing.block(it));
    let gather = blocks
        .find(|it| it.kind == PhaseKind::Gather)
        .unwrap()
        .first_slot;
    fleet.run(&format!("steer air hold 1 --slot {gather} --wait"));
    let flood = relays[rng.random_range(8..20)..][..12].to_vec();
    flood.iter().for_each(|id| _ = fleet.stations.remove(id));
    let mut record = Record::default();
    for now in 1..RUNS {
        fleet.play_through(now);
        for id in crew.clone().filter(|id| id % 3 == now as usize % 3) {
            // These may have been shut out.
            run(
                fleet.dir(),
                &format!("order fleet/station-{id} help-{now} --urgent"),
            );
            run(
                fleet.dir(),
                &format!("submit fleet/station-{id} --add {now}"),
            );
            fleet.stations.remove(&id);
            fleet.switch_on(id);
        }
        if now == 2 {
            flood.iter().for_each(|&id| fleet.start_station(id));
        }
        // A second would wait for the first.
        if now % 4 == 1 {
            let line = draw_command(&relays, rng);
            let output = run(
                fleet.dir(),
                &format!("fleet {line} --via fleet/station-{via}"),
            );
            record.taken.push((line, output.status.success()));
        }
    }
    let heard = |run| {
        Vec::from_iter(
            fleet
                .tap(run)
                .into_iter()
                .map(|it| (it.0, it.1, it.2.len())),
        )
    };
    record.taps = (0..RUNS).map(heard).collect();
    record.has_retried = (record.taps[1].iter()).any(|it| timing.block_at(it.0).unwrap().is_retry);
    record
}

fn draw_command(relays: &[usize], rng: &mut SmallRng) -> String {
    let (rover, relay) = (rng.random_range(2..ROVERS), relays.choose(rng).unwrap());
    match rng.random_range(0..7) {
        0 => format!("stolen fleet {rover} --no-wait"),
        1 => format!("stolen fleet {relay} --no-wait"),
        2 => format!("replace fleet {relay}"),
        3 => format!("retire fleet {relay}"),
        4 => format!("retire fleet {rover}"),
        5 => "season fleet".into(),
        _ => "add fleet new.csv".into(),
    }
}

#[test]
fn they_sound_alike_through_a_retry_and_any_commands() {
    let seeds = std::env::var("TWINS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        let [alone, crewed] = [false, true].map(|it| play(seed, it, 0));
        println!("seed {seed}: {:?}", alone.taken);
        assert_eq!(alone.taken, crewed.taken);
        assert!(alone.has_retried, "seed {seed}");
        assert!(alone.taken.iter().any(|it| it.1));
        let differing = (0..RUNS as usize).find(|&run| alone.taps[run] != crewed.taps[run]);
        assert_eq!(differing, None, "seed {seed}");
    }
}

#[test]
fn they_would_not_if_the_changes_went_by_a_rover_of_the_crew() {
    let [alone, crewed] = [false, true].map(|it| play(0, it, 1));
    assert!(alone.taps[..3] == crewed.taps[..3] && alone.taps != crewed.taps);
}
