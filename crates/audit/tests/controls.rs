//! Every planted leak is caught, where the same audit without it finds less or nothing.

use quiet_mesh_audit::{
    Arena, Conditions, Deployment, Finding, LIMIT, Pooling, Population, Recorder, Recordings,
    RunCounts, Subject,
};
use quiet_mesh_core::ScheduleKind::{self, Apertures, OneSpeaker};
use quiet_mesh_scenario::generate::{CanyonRecipe, scatter};
use quiet_mesh_scenario::{FenceRule, Post, Scenario};

fn canyon(recipe: CanyonRecipe, schedule: ScheduleKind) -> Scenario {
    let mut scenario = recipe.generate(1).unwrap().scenario;
    scenario.class.schedule = schedule;
    let places = Deployment::Spaced.places(&[&subject(&scenario, "", 0)], 50, None, 1);
    scenario.posts = Post::numbered(places);
    scenario
}

fn conditions(settings: &str) -> Conditions {
    Conditions::parse(&settings.split_whitespace().collect::<Vec<_>>()).unwrap()
}

fn subject(scenario: &Scenario, settings: &str, number: u64) -> Subject {
    Subject::new(scenario.clone(), conditions(settings), 1, number).unwrap()
}

#[test]
fn flaws_in_the_aperture_schedule_raise_the_score() {
    let templates = [canyon(CanyonRecipe::new(400), Apertures)];
    let settings = ["", "control=fixed-cover", "control=shared-level"];
    let [sound, flawed @ ..] = settings.map(|settings| {
        let mut arena = Arena::new(&templates, &[Deployment::Spaced], 1);
        (arena.population, arena.conditions) = (Population::Degrees, conditions(settings));
        let played = arena.tournament(1, RunCounts::new(100, 150), Recorder::default());
        played.unwrap().scores[0].median
    });
    let is_raised = flawed.iter().all(|&it| it > sound.max(LIMIT) + 0.05);
    assert!(is_raised, "{flawed:?} against {sound}");
}

#[test]
fn without_masks_one_run_places_a_crash_more_often() {
    let templates = [canyon(CanyonRecipe::new(200), Apertures)];
    let [sound, flawed] = ["", "control=no-masks"].map(|settings| {
        let mut arena = Arena::new(&templates, &[Deployment::Random], 1);
        arena.conditions = conditions(settings);
        let pooling = Pooling {
            meshes: 100,
            repeats: 2,
            runs: &[1],
        };
        let scores = pooling.play(&arena, Recorder::default()).unwrap();
        scores[0].crash.unwrap()
    });
    let is_raised = flawed.is_learned() && flawed.score.lower > sound.score.accuracy;
    assert!(is_raised, "{flawed:?} against {sound:?}");
}

/// Whether anything differs in two meshes' real frames, given the conditions of both and of B.
fn leaks([a, b]: [&Scenario; 2], both: &str, second: &str, each: usize) -> bool {
    let a = subject(a, &format!("protocol=on {both}"), 0);
    let b = subject(b, &format!("protocol=on {both} {second}"), 1);
    let recordings = Recordings::play([&a, &b], RunCounts::new(each, each), Recorder::default());
    let report = recordings.unwrap().compare().unwrap();
    !report.clues.is_empty() || report.classifiers.iter().any(|it| it.significant)
}

#[test]
fn an_audit_plays_on_until_it_can_decide() {
    let mesh = canyon(CanyonRecipe::new(32), OneSpeaker);
    let ([a, b], recorder) = ([0, 1].map(|it| subject(&mesh, "", it)), Recorder::default());
    let mut recordings = Recordings::play([&a, &b], RunCounts::new(100, 20), recorder).unwrap();
    recordings.play_until_decided(100, recorder).unwrap();
    let capped = recordings.compare().unwrap();
    assert_eq!(capped.verdict, Finding::Inconclusive);
    assert_eq!(capped.runs.test, 80);
    recordings.play_until_decided(10_000, recorder).unwrap();
    assert_eq!(recordings.compare().unwrap().verdict, Finding::Pass);
}

#[test]
fn flaws_in_one_speaker_are_caught() {
    let [sparse, dense] = [6, 12].map(|degree| {
        let recipe = CanyonRecipe {
            degree: Some(degree),
            length_m: 1600.0,
            ..CanyonRecipe::new(48)
        };
        canyon(recipe, OneSpeaker)
    });
    assert!(!leaks([&sparse, &dense], "", "", 60));
    for control in ["aloha", "mixture", "turns", "late", "clear-byte"] {
        let control = format!("control={control}");
        assert!(leaks([&sparse, &dense], &control, "", 60), "{control}");
    }
}

#[test]
fn real_frames_in_cells_show_rovers_only_if_they_falter() {
    let mut spread = canyon(CanyonRecipe::new(40), Apertures);
    // No post hears the cells of the default rule.
    spread.relays.rule = Some(FenceRule::Plain);
    spread.lay_fence().unwrap();
    let mut camped = spread.clone();
    scatter(&mut camped, 20, 1);
    let subjects = [
        subject(&spread, "control=too-quiet", 0),
        subject(&camped, "", 0),
    ];
    spread.posts = Post::numbered(Deployment::Corners.places(&subjects.each_ref(), 12, None, 1));
    camped.posts.clone_from(&spread.posts);
    assert!(!leaks([&camped, &spread], "", "inputs=huge", 30));
    assert!(leaks([&camped, &spread], "", "control=too-quiet", 30));
}

#[test]
fn an_abort_and_the_top_rover_show_only_if_stations_react_to_them() {
    for schedule in [Apertures, OneSpeaker] {
        let mesh = canyon(CanyonRecipe::new(32), schedule);
        let earshots = mesh.mesh().earshots();
        let [first, last] =
            [0, earshots.len() - 1].map(|post| format!("top={}", earshots[post][0]));
        let cases = [
            (first.clone(), format!("{last} split=on inputs=huge"), false),
            ("control=quiet".into(), "split=on".into(), true),
            (format!("control=reacts {first}"), last, true),
        ];
        for (both, second, is_leak) in cases {
            let found = leaks([&mesh; 2], &both, &second, 25);
            assert_eq!(found, is_leak, "{schedule:?} {both}");
        }
    }
}
