//! The rival catches each flaw that is planted in a fence's cells, and finds nothing without them.

use quiet_mesh_audit::{
    Conditions, Deployment, Finding, Pooling, Population, Recorder, RunCounts, Tournament,
};
use quiet_mesh_core::Catalog;
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_scenario::{FenceLayout, Scenario};

fn fenced(rovers: usize) -> [Scenario; 1] {
    let mut scenario = CanyonRecipe::new(rovers).generate(1).unwrap().scenario;
    scenario.lay_fence(FenceLayout::Sides).unwrap();
    [scenario]
}

fn verdict(population: Population, deployments: &[Deployment], settings: &[&str]) -> Finding {
    // A law for a camp of 40 is close enough for a depot of 100.
    let rovers = if population == Population::Depots {
        800
    } else {
        300
    };
    let tournament = Tournament {
        templates: &fenced(rovers),
        population,
        own_mesh: false,
        pairs: 1,
        deployments: deployments.to_vec(),
        gap_m: None,
        conditions: Conditions::parse(settings).unwrap(),
        runs: RunCounts {
            train: 150,
            test: if settings.is_empty() { 800 } else { 150 },
        },
        seed: 1,
    };
    let recorder = Recorder {
        catalog: &Catalog::default(),
        progress: &|_| (),
    };
    tournament.verdict(&tournament.play(recorder).unwrap())
}

#[test]
fn a_sound_fence_hides_stretches_and_depots() {
    let all = [Deployment::Holes, Deployment::Corners, Deployment::Slivers];
    for population in [Population::Stretches, Population::Depots] {
        assert_eq!(
            verdict(population, &all, &[]),
            Finding::Pass,
            "{population:?}"
        );
    }
}

#[test]
fn every_flaw_in_the_gate_or_the_levels_is_caught() {
    let flaws = [
        ("no-roll-call", Population::Stretches, Deployment::Slivers),
        ("dead-listener", Population::Camps, Deployment::Holes),
        ("wide-fixes", Population::Canyons, Deployment::Corners),
        ("too-quiet", Population::Canyons, Deployment::Corners),
        ("shared-level", Population::Canyons, Deployment::Holes),
        ("few-levels", Population::Depots, Deployment::Holes),
        ("fixed-poll", Population::Canyons, Deployment::Holes),
        ("half-vote", Population::Canyons, Deployment::Holes),
        ("stale-relay", Population::Camps, Deployment::Holes),
    ];
    for (flaw, population, deployment) in flaws {
        let verdict = verdict(population, &[deployment], &[&format!("control={flaw}")]);
        assert_eq!(verdict, Finding::Leak, "{flaw}");
    }
}

#[test]
fn pooled_runs_show_density_only_through_a_flaw() {
    let [sound, flawed] = [&[][..], &["control=shared-level"]].map(|settings| {
        let pooling = Pooling {
            templates: &fenced(150),
            population: Population::Canyons,
            meshes: 20,
            repeats: 1,
            deployments: vec![Deployment::Holes],
            gap_m: None,
            conditions: Conditions::parse(settings).unwrap(),
            runs: vec![50],
            seed: 1,
        };
        let recorder = Recorder {
            catalog: &Catalog::default(),
            progress: &|_| (),
        };
        pooling.play(recorder).unwrap()[0].density
    });
    assert!(sound < 0.2 && flawed > 0.4, "{sound} {flawed}");
}
