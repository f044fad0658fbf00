//! Plays one history of faults and commands on fleets that differ only in their rovers, and compares their taps
//! exactly: every slot and power of every fixed station, and every frame that posts hear all over the ground.
//!
//! `TWINS=1000..2000` plays other histories, and prints how each one that differs came about.

mod crew;
mod ground;
mod history;
mod recoveries;

use std::iter::zip;

use quiet_mesh_core::{PhaseKind, Run};
use rand::prelude::*;
use rayon::prelude::*;

use self::crew::Crew;
use self::ground::Ground;
use self::history::{Event, History};
use super::world::{Sound, World};
use crate::Coverage;

const RUNS: Run = 16;

/// A leak that is planted, to show that the comparison finds it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Control {
    /// The operator gives each change to a rover that may be off.
    ViaAnyRover,
    /// The relays lose power as the rovers begin to speak.
    LostCovers,
}

struct Twin {
    world: World,
    crew: Crew,
    history: History,
}

/// Plays the history of a `seed`. Fails with the first block that sounds different, and what had happened by then.
fn play(seed: u64, control: Option<Control>) -> Result<Coverage, String> {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let ground = Ground::draw(rng);
    let history = History::draw(&ground, control, rng);
    let mut twins = [
        Crew::absent(&ground),
        Crew::draw(&ground, rng),
        Crew::draw(&ground, rng),
    ]
    .map(|crew| Twin {
        world: ground.world(),
        crew,
        history: history.clone(),
    });
    let mut coverage = Coverage::new();
    let mut count =
        |what, has_happened| *coverage.entry(what).or_default() += u64::from(has_happened);
    while twins[0].world.run < RUNS {
        // A command that a twin refuses while it waits for a recovery is given to none.
        let may_sign = twins.each_ref().map(|it| it.history.may_sign(&it.world));
        let are_signed = may_sign == [true; 3];
        if may_sign.contains(&!may_sign[0]) && !hangs_on_rovers(&ground, &twins) {
            return Err(format!(
                "seed {seed}: in run: {}, only some twins refuse a change",
                twins[0].world.run
            ));
        }
        twins
            .iter_mut()
            .for_each(|it| it.play_period(&ground, are_signed));
        let taps = twins.each_mut().map(|it| std::mem::take(&mut it.world.tap));
        for (twin, tap) in zip(&twins, &taps).skip(1) {
            if let Some(sounds) = difference(&taps[0], tap) {
                let traces = [&twins[0], twin].map(|it| it.world.trace.clone().unwrap_or_default());
                let traces = traces.map(|it| it.join("\n")).join("\n\nIts twin:\n");
                return Err(format!("seed {seed}: {sounds:?}\n{ground}\n{traces}"));
            }
        }
        let has = |is_meant: &dyn Fn(&Sound) -> bool| taps[0].iter().any(is_meant);
        let timing = ground.setup.fleet.timing();
        count("runs", true);
        count("runs that posts heard", has(&|it| it.posts != 0));
        count("retries", has(&|it| timing.block(it.block.0).is_retry));
        count("windows", has(&|it| it.block.1 == PhaseKind::Exchange));
        count("runs that hung on rovers", hangs_on_rovers(&ground, &twins));
        // A theft is never starved, so it begins wherever runs commit. Keys and draws then differ.
        if twins
            .iter()
            .any(|it| ground.thefts(&it.world) != ground.thefts(&twins[0].world))
        {
            count("thefts that waited for a rover", true);
            break;
        }
        if twins.iter().any(|it| it.history.has_met_a_known_issue) {
            count("losses that a change cannot hide", true);
            break;
        }
    }
    for what in ["changes that began", "periods with two timetables"] {
        *coverage.entry(what).or_default() += twins[0].world.coverage.get(what).unwrap_or(&0);
    }
    let is_forced = |it: &Event| matches!(it, Event::Force(_));
    *coverage.entry("forced votes").or_default() += u64::from(history.events().any(is_forced));
    Ok(coverage)
}

/// Whether the relays of one have seen other commits than those of another.
fn hangs_on_rovers(ground: &Ground, twins: &[Twin; 3]) -> bool {
    let commits = twins.each_ref().map(|it| ground.commits(&it.world));
    commits.iter().any(|it| *it != commits[0])
}

impl Twin {
    fn play_period(&mut self, ground: &Ground, are_signed: bool) {
        let Twin {
            world,
            crew,
            history,
        } = self;
        crew.begin_period(world, ground);
        history.lay_air(world, ground, crew.places());
        // A rover that was away may play an earlier part of the period by itself.
        let fence_shift = ground
            .relays
            .iter()
            .map(|&id| world.stations[usize::from(id)].epoch().shift_ns)
            .min();
        world.play_parts(|world, shift_ns, block| {
            if Some(shift_ns) == fence_shift {
                history.strike(world, ground, block.index, are_signed);
                crew.stir(world);
            }
        });
    }
}

fn difference(a: &[Sound], b: &[Sound]) -> Option<[Option<Sound>; 2]> {
    let pairs = (0..a.len().max(b.len())).map(|at| [a, b].map(|it| it.get(at).copied()));
    pairs.into_iter().find(|[a, b]| a != b)
}

#[test]
fn twins_sound_alike_through_any_faults_and_commands() {
    let seeds = std::env::var("TWINS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let (mut coverage, mut leaks) = (Coverage::new(), Vec::new());
    for played in Vec::from_par_iter(seeds.map(|it| play(it, None))) {
        match played {
            Ok(it) => (it.into_iter()).for_each(|it| *coverage.entry(it.0).or_default() += it.1),
            Err(leak) => leaks.push(leak),
        }
    }
    println!("{coverage:#?}");
    assert!(leaks.is_empty(), "{}", leaks.join("\n\n"));
    coverage.retain(|what, _| !what.starts_with("thefts") && !what.starts_with("losses"));
    assert!(coverage.values().all(|&it| it > 0), "{coverage:#?}");
}

/// Most relays lose their stores, the fence breaks, and a change then begins only where rovers were on.
#[test]
#[should_panic(expected = "twins differ")]
fn known_issue_a_change_after_lost_stores_and_a_break_shows_no_rover() {
    assert!(play(1321, None).is_ok(), "twins differ");
}

/// A break moves late in a run, and the relay beyond it hears frames that are filler unless rovers are on.
#[test]
fn rovers_do_not_decide_whether_a_relay_is_deaf() {
    play(1296, None).unwrap();
}

#[test]
fn they_would_not_if_a_change_hung_on_a_rover_or_the_covers_failed() {
    for control in [Control::ViaAnyRover, Control::LostCovers] {
        assert!(
            (0..12).any(|seed| play(seed, Some(control)).is_err()),
            "{control:?}"
        );
    }
}
