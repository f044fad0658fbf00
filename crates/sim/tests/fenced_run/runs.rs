//! What holds in whole runs, on fences that the placer has laid.

use std::sync::LazyLock;

use quiet_mesh_core::RadioRate;
use quiet_mesh_core::cells::{Layout, Load, Shape, Stage, Timetable};
use quiet_mesh_core::fence::{Design, Fence, Index, Station};
use quiet_mesh_core::fenced::Text;

use crate::air::{Played, Site, Trial, is_member, luck, motion_of, play, row};
use crate::floors::{Floor, at, floor, scatter};

const ROVERS: usize = 120;

static FLOOR: LazyLock<Floor> = LazyLock::new(|| floor("winding", 5_000));
static FENCE: LazyLock<Fence> = LazyLock::new(|| fence("winding", Design::default()));
static SITE: LazyLock<Site> =
    LazyLock::new(|| Site::new(FENCE.clone(), ROVERS, RadioRate::REFERENCE));

/// Listeners that hear as far as rovers do, each with two callers.
static CALLED: LazyLock<Site> = LazyLock::new(|| {
    let fence = fence("called", Design::reference(2));
    Site::new(fence, ROVERS, RadioRate::REFERENCE).rough(0.0, 4, 0.0)
});

/// As the placer once laid it, in decimetres, so that a change to the placer changes no luck here.
fn fence(name: &str, design: Design) -> Fence {
    let fences: serde_json::Value = serde_json::from_str(include_str!("fences.json")).unwrap();
    let rows: Vec<(f64, f64, Option<u8>)> = serde_json::from_value(fences[name].clone()).unwrap();
    let station = |(id, (x, y, colour))| Station::new(id, at(x / 10.0, y / 10.0), colour);
    let stations = (0..).zip(rows).map(station).collect();
    Fence::new(design, stations)
}

fn trial(crowds: &str, seed: u64) -> Trial {
    let (rovers, loss) = (scatter(&FLOOR, ROVERS, crowds, seed), 0.1);
    Trial {
        seed,
        rovers,
        loss,
        ..Trial::default()
    }
}

/// Plays a run in which all who hold a motion must hold the same, of its members' own rows.
fn checked(site: &Site, trial: &Trial) -> Played {
    let played = play(site, trial);
    let rovers = 0..trial.rovers.len();
    let held = played.relays.iter().filter_map(|it| match it.text()? {
        Text::Motion(motion) => Some(&motion[..]),
        Text::Report(_) => None,
    });
    let motions = Vec::from_iter(held.chain(rovers.clone().filter_map(|it| played.motion(it))));
    if let Some(first) = motions.first() {
        let members = rovers.filter(|&it| is_member(first, it));
        let rows = Vec::from_iter(members.map(|it| (it as u16, row(trial.seed, it))));
        let exact = motion_of(
            site.timetable.load().rovers,
            rows.iter().map(|it| (it.0, &*it.1)),
        );
        assert!(motions.iter().all(|it| *it == exact), "seed {}", trial.seed);
    }
    played
}

/// Of the rovers that are invited. How many those are is up to the fence, and must be nearly all.
fn share_counted(site: &Site, trials: impl Iterator<Item = Trial>) -> f64 {
    let played = Vec::from_iter(trials.map(|it| checked(site, &it)));
    let sum = |count: fn(&Played) -> usize| played.iter().map(count).sum::<usize>() as f64;
    assert!(sum(|it| it.invited.len()) >= 0.95 * sum(|it| it.live.len()));
    sum(Played::counted) / sum(|it| it.invited.len())
}

/// Has one station in twenty lose power, before the run or at any time in it.
fn with_deaths(site: &Site, mut trial: Trial, is_in_mid_run: bool) -> Trial {
    let (stations, seed) = (
        0..site.layout.shape().stations + trial.rovers.len(),
        trial.seed,
    );
    let when =
        |it| (luck((seed, "when", it)) * site.slots() as f64) as u64 * u64::from(is_in_mid_run);
    trial.deaths.extend(
        stations
            .filter(|it| luck((seed, "down", it)) < 0.05)
            .map(|it| (it, when(it))),
    );
    trial
}

fn by_rank(layout: &Layout) -> Vec<usize> {
    let mut stations = Vec::from_iter(0..layout.shape().stations);
    stations.sort_by_key(|&it| layout.rank(it as Index));
    stations
}

#[test]
fn rovers_are_counted_with_stations_down_or_dying_and_frames_lost() {
    for site in [&*SITE, &*CALLED] {
        // A cell at the fence's end may have two of these camps to itself.
        assert!(share_counted(site, (0..12).map(|it| trial("packed", it))) >= 0.95);
        for (crowds, is_in_mid_run) in [("even", false), ("even", true), ("camps", false)] {
            let trials = (0..12).map(|seed| with_deaths(site, trial(crowds, seed), is_in_mid_run));
            let share = share_counted(site, trials);
            assert!(share >= 0.99, "{crowds}: {share}");
        }
    }
}

#[test]
fn waves_cross_a_fork_a_loop_and_a_hairpin_on_a_radio_that_is_slow_to_turn_round() {
    let radio = RadioRate {
        turnaround_slots: 2,
        max_frame_len: 127,
        ..RadioRate::REFERENCE
    };
    for shape in ["fork", "loop", "hairpin"] {
        let floor = floor(shape, 9_000);
        let site = Site::new(fence(shape, Design::default()), ROVERS, radio);
        let trial = |seed| Trial {
            rovers: scatter(&floor, ROVERS, "even", seed),
            ..trial("even", seed)
        };
        let share = share_counted(&site, (0..6).map(|it| with_deaths(&site, trial(it), false)));
        assert!(share >= 0.99, "{shape}: {share}");
    }
}

#[test]
fn a_run_outlives_any_two_stations_at_the_centre_that_die_before_the_offers() {
    let centre = &by_rank(&SITE.layout)[..6];
    let stages = [Stage::Naming, Stage::Contest, Stage::Gather, Stage::Pool];
    for (nth, stage) in stages.into_iter().enumerate() {
        for &other in &centre[1..] {
            let slot = SITE.block(stage).first_slot + 3;
            let deaths = vec![(centre[0], slot), (other, slot)];
            let played = checked(
                &SITE,
                &Trial {
                    deaths,
                    ..trial("even", nth as u64)
                },
            );
            assert!(played.counted() >= ROVERS * 9 / 10, "{stage:?}, {other}");
        }
    }
}

#[test]
fn a_fence_that_has_lost_its_centre_names_a_root_on_the_side_of_the_rovers() {
    let is_gone = |it: &usize| (1_500.0..3_100.0).contains(&FENCE.stations[*it].place().x_m);
    let deaths = Vec::from_iter((0..FENCE.stations.len()).filter(is_gone).map(|it| (it, 0)));
    assert!(deaths.contains(&(by_rank(&SITE.layout)[0], 0)));
    let played = checked(
        &SITE,
        &Trial {
            deaths,
            ..trial("packed", 0)
        },
    );
    let heard = (0..ROVERS).filter(|&it| played.was_heard(it)).count();
    assert!(played.counted() == heard && heard > ROVERS * 3 / 4);
}

#[test]
fn a_station_that_restarts_neither_enters_nor_locks() {
    let (fixed, all) = (FENCE.stations.len(), trial("even", 0));
    let restart = |stations: std::ops::Range<usize>, stage| {
        let restarts = stations.map(|it| (it, SITE.block(stage).index)).collect();
        checked(
            &SITE,
            &Trial {
                restarts,
                ..all.clone()
            },
        )
    };
    assert_eq!(checked(&SITE, &all).counted(), ROVERS);
    let played = restart(fixed..fixed + 5, Stage::RollCall);
    assert!((0..5).all(|it| played.rovers[it].is_decided() && !played.was_heard(it)));
    let played = restart(0..fixed, Stage::RollCall);
    assert!(played.relays.iter().all(|it| it.text().is_none()));
}

#[test]
fn with_no_quorum_a_report_travels_and_nothing_is_decided() {
    let mut few = trial("even", 0);
    few.rovers.truncate(ROVERS / 2);
    let played = checked(&SITE, &few);
    let report = Text::Report((ROVERS / 2).to_le_bytes().to_vec());
    assert!(
        played
            .rovers
            .iter()
            .all(|it| it.text() == Some(&report) && !it.is_decided())
    );
}

#[test]
fn no_fixed_station_s_plan_follows_from_the_rovers() {
    for (site, seed) in [&*SITE, &*CALLED]
        .into_iter()
        .flat_map(|it| (0..3).map(move |seed| (it, seed)))
    {
        let plans = |crowds, rovers, dying: bool| {
            let mut trial = trial(crowds, seed);
            trial.rovers.truncate(rovers);
            play(
                site,
                &if dying {
                    with_deaths(site, trial, true)
                } else {
                    trial
                },
            )
            .fixed_plans
        };
        let empty = plans("even", 0, true);
        for (crowds, rovers) in [("even", ROVERS), ("packed", ROVERS), ("camps", 50)] {
            assert_eq!(plans(crowds, rovers, true), empty, "{crowds}");
        }
        assert_ne!(plans("even", 0, false), empty, "the control");
    }
}

/// A post stands at each listener. Luck moves the ratio by about 2%.
#[test]
fn posts_hear_as_much_from_crowded_cells_as_from_empty_ones_unless_every_caller_dies() {
    let stations = &CALLED.layout.fence().stations;
    let listeners = Vec::from_iter((0..stations.len()).filter(|&it| stations[it].colour.is_some()));
    let frames = |rovers, dying: &dyn Fn(usize) -> bool| {
        let heard = (0..6).flat_map(|seed| {
            let mut trial = trial("even", seed + rovers as u64);
            trial.rovers.truncate(rovers);
            let watched = listeners.iter().step_by(4);
            trial.posts = watched.map(|&it| stations[it].place()).collect();
            let slot = CALLED.block(Stage::Contest).first_slot;
            trial.deaths = (0..stations.len())
                .filter(|&it| dying(it))
                .map(|it| (it, slot))
                .collect();
            play(&CALLED, &trial).heard.concat()
        });
        let in_cells =
            Vec::from_iter(heard.filter(|it| matches!(it.0, Stage::Contest | Stage::Poll)));
        assert_eq!(in_cells.iter().any(|it| it.1 >= stations.len()), rovers > 0);
        in_cells.len() as f64
    };
    let ratio = |dying: &dyn Fn(usize) -> bool| frames(ROVERS, dying) / frames(0, dying);
    assert!((ratio(&|_| false) - 1.0).abs() < 0.07);
    assert!(
        (ratio(&|it| listeners.iter().step_by(4).any(|&watched| watched == it)) - 1.0).abs() < 0.07
    );
    assert!(ratio(&|_| true) > 2.0, "the control");
}

#[test]
fn on_the_default_fence_no_post_hears_a_rover() {
    let mut trial = trial("even", 0);
    trial.posts = scatter(&FLOOR, 300, "even", 1);
    trial
        .posts
        .extend(FENCE.stations.iter().map(|it| it.place()));
    let hears_rover = |trial: &Trial| {
        play(&SITE, trial)
            .heard
            .concat()
            .iter()
            .any(|it| it.1 >= FENCE.stations.len())
    };
    assert!(!hears_rover(&trial));
    trial.deaths = (0..FENCE.stations.len())
        .map(|it| (it, SITE.block(Stage::Contest).first_slot))
        .collect();
    assert!(hears_rover(&trial), "the control");
}

#[test]
fn stations_that_have_measured_rough_ground_serve_it() {
    let site = |runs| Site::new(FENCE.clone(), ROVERS, RadioRate::REFERENCE).rough(0.15, runs, 0.1);
    assert!(share_counted(&site(60), (0..6).map(|it| trial("even", it))) >= 0.97);
    assert!(
        checked(&site(0), &trial("even", 0)).counted() < ROVERS / 2,
        "the control"
    );
}

/// The shape is that of 30 km of winding floor.
#[test]
fn the_main_job_takes_under_a_second_of_air_and_a_radio_with_short_frames_is_refused() {
    let shape = Shape {
        stations: 255,
        colours: 10,
        callers: 1,
        answer_slots: 400,
        order_slots: 8,
        echo_slots: 8,
        verdict_slots: 31,
        muster_slots: 50,
        crossing: 14,
    };
    let load = Load {
        rovers: 800,
        motion_len: 4_396,
        ..SITE.timetable.load()
    };
    assert!(Timetable::new(shape, load).unwrap().air_ns() < 800_000_000);
    let radio = RadioRate {
        max_frame_len: 40,
        ..load.radio
    };
    assert_eq!(Timetable::new(shape, Load { radio, ..load }), None);
}
