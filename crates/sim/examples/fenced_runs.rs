//! Plays runs on the fence, and prints their air time and the share of live rovers that is counted.
//!
//!     cargo run --release -p quiet-mesh-sim --example fenced_runs -- runs=200 floor=fork dying=0.05

#![allow(dead_code, reason = "the tests use the rest")]

#[path = "../tests/fenced_run/air.rs"]
mod air;
#[path = "../tests/fenced_run/floors.rs"]
mod floors;

use std::collections::BTreeMap;
use std::str::FromStr;

use air::{Site, Trial, is_member, luck, play};
use quiet_mesh_core::cells::Stage;
use quiet_mesh_core::fence::{Design, Fence};
use quiet_mesh_core::{Ground, GroundPoint, Place, RadioRate};
use quiet_mesh_scenario::placer::{Aim, Terrain};

/// The value of a word `name=value` on the command line.
fn setting<T: FromStr>(name: &str, usual: T) -> T {
    let given = |word: String| Some(word.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
    (std::env::args().find_map(given)).map_or(usual, |it| it.expect(name))
}

fn lay(floor: &floors::Floor, design: Design, colours: u8) -> Fence {
    let point = |place| GroundPoint {
        place,
        width_m: 100.0,
    };
    let line = |it: &Vec<Place>| {
        it.iter()
            .step_by(100)
            .chain(it.last())
            .copied()
            .map(point)
            .collect()
    };
    let ground = Ground {
        lines: floor.iter().map(line).collect(),
    };
    let aim = Aim {
        colours: colours..=32,
        ..Aim::default()
    };
    Terrain::new(Some(&ground), &[], &[])
        .lay(design, &aim)
        .unwrap()
        .fence
}

fn main() {
    let floor = floors::floor(
        &setting("floor", "winding".to_owned()),
        setting("metres", 30_000),
    );
    let design = match setting("callers", 0) {
        0 => Design {
            callers: setting("c", 2),
            ..Design::default()
        },
        k => Design::reference(k),
    };
    // A fence takes seconds to lay, so `fence=FILE` keeps it.
    let file = setting("fence", String::new());
    let fence: Fence = match std::fs::read(&file) {
        Ok(json) => serde_json::from_slice(&json).unwrap(),
        Err(_) => lay(&floor, design, setting("colours", 10)),
    };
    if !file.is_empty() {
        std::fs::write(file, serde_json::to_vec(&fence).unwrap()).unwrap();
    }
    let radio = RadioRate {
        bits_per_s: setting("bits_per_s", RadioRate::REFERENCE.bits_per_s),
        overhead_us: setting("overhead_us", RadioRate::REFERENCE.overhead_us),
        turnaround_slots: setting("turnaround", 1),
        max_frame_len: setting("longest", RadioRate::REFERENCE.max_frame_len),
    };
    let (rovers, fixed) = (setting("rovers", 800), fence.stations.len());
    let shadowing = setting("shadowing", 0.0);
    let fence = if shadowing > 0.0 && setting("sounded", true) {
        fence.sounded(|a, b| {
            a.place().distance(b.place()) / air::shadow(shadowing, 0, a.id.into(), b.id.into())
        })
    } else {
        fence
    };
    let site = Site::new(fence.clone(), rovers, radio);
    let loss = setting("loss", 0.1);
    let site = site.rough(setting("shadowing", 0.0), setting("measured", 0), loss);
    let mut stages = BTreeMap::new();
    for it in site
        .timetable
        .blocks()
        .iter()
        .filter(|it| it.stage != Stage::Silence)
    {
        let (slots, len, ns) = stages.entry(it.stage).or_insert((0, 0, 0));
        (*slots, *len, *ns) = (*slots + it.slots, it.body_len, *ns + it.ns);
    }
    if setting("stages", false) {
        println!("{:?}", site.layout.shape());
        for (stage, (slots, len, ns)) in stages {
            println!(
                "{stage:?}: {slots} slots of {len} bytes, {:.1} ms",
                ns as f64 / 1e6
            );
        }
    }
    println!(
        "{fixed} stations, {} ms",
        site.timetable.air_ns() / 1_000_000
    );

    let (first, runs) = (setting("seed", 0), setting("runs", 40));
    for crowds in setting("crowds", "even,camps,packed".to_owned()).split(',') {
        let one = |seed: u64| {
            let mut trial = Trial {
                seed,
                rovers: floors::scatter(&floor, rovers, crowds, seed),
                loss,
                ..Trial::default()
            };
            let (down, dying) = (setting("down", 0.05), setting("dying", 0.0));
            let when = |it| (luck((seed, "when", it)) * site.slots() as f64) as u64;
            let line = &floor[0];
            let struck = line[(luck((seed, "where")) * line.len() as f64) as usize];
            let (flood_m, rockfall_m) = (setting("flood", 0.0), setting("rockfall", 0.0));
            for station in 0..fixed + rovers {
                let is_struck = fence.stations.get(station).is_some_and(|it| {
                    let along_m = it.place().distance(struck);
                    2.0 * along_m < rockfall_m || 2.0 * along_m < flood_m && it.colour.is_some()
                });
                let is_root = station < fixed && site.layout.rank(station as u16) == 0;
                match luck((seed, "down", station)) {
                    it if it < down || is_struck => trial.deaths.push((station, 0)),
                    it if it < down + dying || is_root && setting("root_dies", false) => {
                        trial.deaths.push((station, when(station)));
                    }
                    _ => {}
                }
            }
            let played = play(&site, &trial);
            if setting("each", false) {
                let up = |it: usize| !trial.deaths.iter().any(|d| d.0 == it);
                let mut seen = vec![
                    (0..fixed)
                        .filter(|&it| up(it))
                        .min_by_key(|&it| site.layout.rank(it as u16))
                        .unwrap(),
                ];
                let mut n = 0;
                while n < seen.len() {
                    for o in 0..fixed {
                        if up(o)
                            && !seen.contains(&o)
                            && fence.path_m(o as u16, seen[n] as u16) <= 1500.0
                        {
                            seen.push(o)
                        }
                    }
                    n += 1;
                }
                let ups = (0..fixed).filter(|&it| up(it)).count();
                let m = played.live.iter().find_map(|&it| played.motion(it));
                if played.counted() + 8 < played.invited.len() {
                    println!(
                        "seed {seed} x {:.0} joined {}/{ups} invited {} members {} holders {} counted {}",
                        struck.x_m,
                        seen.len(),
                        played.invited.len(),
                        played
                            .live
                            .iter()
                            .filter(|&&it| m.is_some_and(|m| is_member(m, it)))
                            .count(),
                        played
                            .live
                            .iter()
                            .filter(|&&it| played.motion(it).is_some())
                            .count(),
                        played.counted()
                    );
                }
            }
            let motion = played.live.iter().find_map(|&it| played.motion(it));
            let drafted = played
                .live
                .iter()
                .filter(|&&it| motion.is_some_and(|motion| is_member(motion, it)));
            let holders = played
                .live
                .iter()
                .filter(|&&it| played.motion(it).is_some());
            [
                played.live.len(),
                played.invited.len(),
                played
                    .live
                    .iter()
                    .filter(|&&it| played.was_heard(it))
                    .count(),
                drafted.count(),
                holders.count(),
                played.counted(),
            ]
        };
        let all = std::thread::scope(|scope| {
            let seeds = |part| (first + part..first + runs).step_by(4);
            let parts =
                [0, 1, 2, 3].map(|it| scope.spawn(move || Vec::from_iter(seeds(it).map(one))));
            parts.map(|it| it.join().unwrap()).concat()
        });
        let sum = |nth: usize| all.iter().map(|it| it[nth]).sum::<usize>() as f64;
        let [invited, entered, gathered, holders, counted] =
            [1, 2, 3, 4, 5].map(|it| 100.0 * sum(it) / sum(0));
        let worst = all
            .iter()
            .map(|it| 100 * it[5] / it[0])
            .filter(|&it| it > 0)
            .min();
        let aborts = all.iter().filter(|it| it[5] == 0).count();
        println!(
            "{crowds:6}: invited {invited:.2}%, heard {entered:.2}%, members {gathered:.2}%, has the motion {holders:.2}%, \
             counted {counted:.2}%, at worst {}%, {aborts} of {runs} abort",
            worst.unwrap_or(0)
        );
    }
}
