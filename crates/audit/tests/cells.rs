//! The rival catches each flaw that is planted in a fence's cells, and finds nothing without them.

use quiet_mesh_audit::Deployment::{self, Corners, Holes, Slivers};
use quiet_mesh_audit::Population::{self, Camps, Canyons, Depots, Stretches};
use quiet_mesh_audit::{Arena, Conditions, Finding, Pooling, Recorder, RunCounts, Tournament};
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_scenario::{FenceLayout, Scenario};

fn fenced(rovers: usize) -> [Scenario; 1] {
    with_spares(rovers, 2)
}

fn with_spares(rovers: usize, spares: usize) -> [Scenario; 1] {
    let mut scenario = CanyonRecipe::new(rovers).generate(1).unwrap().scenario;
    scenario.lay_fence(FenceLayout::Sides).unwrap();
    scenario.relays.spares = Some(spares);
    scenario.staff_spares().unwrap();
    [scenario]
}

fn play(population: Population, deployments: &[Deployment], settings: &[&str]) -> Tournament {
    play_with_spares(2, population, deployments, settings)
}

fn play_with_spares(
    spares: usize,
    population: Population,
    deployments: &[Deployment],
    settings: &[&str],
) -> Tournament {
    // A law for a camp of 40 is close enough for a depot of 100.
    let templates = with_spares(if population == Depots { 800 } else { 300 }, spares);
    let mut arena = Arena::new(&templates, deployments, 1);
    // Only spares hide a loss of power.
    let failures: &[_] = if spares == 0 { &["sudden=off"] } else { &[] };
    let conditions = Conditions::parse(&[settings, failures].concat()).unwrap();
    (arena.population, arena.conditions) = (population, conditions);
    let runs = RunCounts::new(150, if settings.is_empty() { 2000 } else { 150 });
    arena.tournament(1, runs, Recorder::default()).unwrap()
}

#[test]
fn a_sound_fence_hides_stretches_and_depots() {
    for (spares, population) in [(0, Stretches), (0, Depots), (2, Stretches), (2, Depots)] {
        let Tournament { verdict, scores } =
            play_with_spares(spares, population, &[Holes, Corners, Slivers], &[]);
        assert_eq!(verdict, Finding::Pass, "{population:?}, {spares} spares");
        // Luck takes one score in a thousand this far, and a true 52% one in four.
        assert!(scores.iter().all(|it| it.worst < 0.525), "{scores:?}");
    }
}

#[test]
fn relays_that_lose_power_at_the_worst_moment_show_rovers_only_if_they_have_no_spares() {
    for moment in ["failing=entries", "failing=votes"] {
        let [bare, spared] = [(0, 150), (2, 2000)].map(|(spares, scored)| {
            let templates = with_spares(300, spares);
            let mut arena = Arena::new(&templates, &[Holes, Slivers], 1);
            (arena.population, arena.conditions) =
                (Stretches, Conditions::parse(&[moment]).unwrap());
            let played = arena.tournament(1, RunCounts::new(150, scored), Recorder::default());
            played.unwrap().verdict
        });
        assert_eq!([bare, spared], [Finding::Leak, Finding::Pass], "{moment}");
    }
}

#[test]
fn every_flaw_in_the_gate_the_contests_or_the_polls_is_caught() {
    let flaws = [
        ("no-roll-call", Stretches, Slivers),
        ("dead-listener", Camps, Holes),
        ("wide-fixes", Canyons, Corners),
        ("too-quiet", Canyons, Corners),
        ("shared-level", Canyons, Holes),
        ("few-levels", Depots, Holes),
        ("fixed-poll", Canyons, Holes),
        ("half-vote", Canyons, Holes),
        ("stale-relay", Camps, Holes),
    ];
    for (flaw, population, deployment) in flaws {
        let played = play(population, &[deployment], &[&format!("control={flaw}")]);
        assert_eq!(played.verdict, Finding::Leak, "{flaw}");
    }
}

#[test]
fn pooled_runs_show_density_only_through_a_flaw() {
    let templates = fenced(150);
    let [sound, flawed] = [&[][..], &["control=shared-level"]].map(|settings| {
        let mut arena = Arena::new(&templates, &[Holes], 1);
        arena.conditions = Conditions::parse(settings).unwrap();
        let pooling = Pooling {
            meshes: 20,
            repeats: 1,
            runs: &[50],
        };
        pooling.play(&arena, Recorder::default()).unwrap()[0].density
    });
    assert!(sound < 0.2 && flawed > 0.4, "{sound} {flawed}");
}
