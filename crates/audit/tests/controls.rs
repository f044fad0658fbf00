//! Every planted leak is caught, where the same audit without it finds less or nothing.

use quiet_mesh_audit::{
    Conditions, Deployment, Finding, LIMIT, Pooling, Population, Recorder, Recordings, RunCounts,
    Subject, Tournament,
};
use quiet_mesh_core::{Catalog, ScheduleKind};
use quiet_mesh_scenario::generate::{CanyonRecipe, scatter};
use quiet_mesh_scenario::{FenceLayout, Scenario};

fn canyon(recipe: CanyonRecipe, schedule: ScheduleKind) -> Scenario {
    let mut scenario = recipe.generate(1).unwrap().scenario;
    scenario.class.schedule = schedule;
    let subject = Subject::new(scenario.clone(), conditions(""), 0, 0).unwrap();
    scenario.posts = Deployment::Spaced.posts(&[&subject], 50, None, 1);
    scenario
}

fn conditions(settings: &str) -> Conditions {
    Conditions::parse(&settings.split_whitespace().collect::<Vec<_>>()).unwrap()
}

fn with_recorder<T>(work: impl FnOnce(Recorder) -> T) -> T {
    work(Recorder {
        catalog: &Catalog::default(),
        progress: &|_| (),
    })
}

/// The median accuracy for degree 6 against degree 30 on apertures.
fn accuracy(deployment: Deployment, settings: &str) -> f64 {
    let template = canyon(CanyonRecipe::new(400), ScheduleKind::Apertures);
    let tournament = Tournament {
        templates: &[template],
        population: Population::Degrees,
        own_mesh: false,
        pairs: 1,
        deployments: vec![deployment],
        gap_m: None,
        conditions: conditions(settings),
        runs: RunCounts {
            train: 100,
            test: 150,
        },
        seed: 1,
    };
    with_recorder(|it| tournament.play(it)).unwrap()[0].median
}

#[test]
fn flaws_in_the_aperture_schedule_raise_the_score() {
    for flaw in ["control=fixed-cover", "control=shared-level"] {
        let [sound, flawed] = ["", flaw].map(|settings| accuracy(Deployment::Spaced, settings));
        assert!(
            flawed > sound.max(LIMIT) + 0.05,
            "{flaw}: {flawed} against {sound}"
        );
    }
}

#[test]
fn without_masks_one_run_places_a_crash_more_often() {
    let templates = [canyon(CanyonRecipe::new(200), ScheduleKind::Apertures)];
    let [sound, flawed] = ["", "control=no-masks"].map(|settings| {
        let pooling = Pooling {
            templates: &templates,
            population: Population::Canyons,
            meshes: 100,
            repeats: 2,
            deployments: vec![Deployment::Random],
            gap_m: None,
            conditions: conditions(settings),
            runs: vec![1],
            seed: 1,
        };
        with_recorder(|it| pooling.play(it)).unwrap()[0]
            .crash
            .unwrap()
    });
    assert!(
        flawed.is_learned() && flawed.score.lower > sound.score.accuracy,
        "{flawed:?} against {sound:?}"
    );
}

/// Whether anything differs in two meshes' real frames, given the conditions of both and of B.
fn leaks(meshes: [&Scenario; 2], both: &str, second: &str, each: usize) -> bool {
    let subject = |at: usize| {
        let conditions = conditions(&format!("protocol=on {both} {}", ["", second][at]));
        Subject::new(meshes[at].clone(), conditions, 1, at as u64).unwrap()
    };
    let (a, b, runs) = (
        subject(0),
        subject(1),
        RunCounts {
            train: each,
            test: each,
        },
    );
    let recordings = with_recorder(|it| Recordings::play([&a, &b], runs, it)).unwrap();
    let report = recordings.compare().unwrap();
    !report.clues.is_empty() || report.classifiers.iter().any(|it| it.significant)
}

#[test]
fn an_audit_plays_on_until_it_can_decide() {
    let mesh = canyon(CanyonRecipe::new(32), ScheduleKind::OneSpeaker);
    let [a, b] = [0, 1].map(|it| Subject::new(mesh.clone(), conditions(""), 1, it).unwrap());
    with_recorder(|recorder| {
        let mut recordings = Recordings::play(
            [&a, &b],
            RunCounts {
                train: 100,
                test: 20,
            },
            recorder,
        )
        .unwrap();
        recordings.play_until_decided(100, recorder).unwrap();
        let capped = recordings.compare().unwrap();
        assert_eq!(
            (capped.verdict, capped.runs.test),
            (Finding::Inconclusive, 80)
        );
        recordings.play_until_decided(10_000, recorder).unwrap();
        assert_eq!(recordings.compare().unwrap().verdict, Finding::Pass);
    });
}

#[test]
fn flaws_in_one_speaker_are_caught() {
    let [sparse, dense] = [6, 12].map(|degree| {
        let recipe = CanyonRecipe {
            degree: Some(degree),
            length_m: 1600.0,
            ..CanyonRecipe::new(48)
        };
        canyon(recipe, ScheduleKind::OneSpeaker)
    });
    assert!(!leaks([&sparse, &dense], "", "", 60));
    for control in ["aloha", "mixture", "turns", "late", "clear-byte"] {
        assert!(
            leaks([&sparse, &dense], &format!("control={control}"), "", 60),
            "{control}"
        );
    }
}

#[test]
fn real_frames_in_cells_show_rovers_only_if_they_falter() {
    let mut spread = canyon(CanyonRecipe::new(40), ScheduleKind::Apertures);
    spread.lay_fence(FenceLayout::Sides).unwrap();
    let mut camped = spread.clone();
    scatter(&mut camped, 20, 1);
    let subjects =
        [&spread, &camped].map(|it| Subject::new(it.clone(), conditions(""), 1, 0).unwrap());
    spread.posts = Deployment::Corners.posts(&subjects.each_ref(), 12, None, 1);
    camped.posts.clone_from(&spread.posts);
    assert!(!leaks([&camped, &spread], "", "inputs=huge", 30));
    assert!(leaks([&camped, &spread], "", "control=too-quiet", 30));
}

#[test]
fn an_abort_and_the_top_rover_show_only_if_stations_react_to_them() {
    for schedule in [ScheduleKind::Apertures, ScheduleKind::OneSpeaker] {
        let mesh = canyon(CanyonRecipe::new(32), schedule);
        let earshots = mesh.mesh().earshots();
        let [first, last] =
            [0, earshots.len() - 1].map(|post| format!("top={}", earshots[post][0]));
        let changed = format!("{last} split=on inputs=huge");
        assert!(!leaks([&mesh; 2], &first, &changed, 25), "{schedule:?}");
        assert!(
            leaks([&mesh; 2], "control=quiet", "split=on", 25),
            "{schedule:?}"
        );
        assert!(
            leaks([&mesh; 2], &format!("control=reacts {first}"), &last, 25),
            "{schedule:?}"
        );
    }
}
