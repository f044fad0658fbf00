//! The rival catches each flaw that is planted in a fence's cells, and finds nothing without them.

use quiet_mesh_audit::Deployment::{self, Corners, Holes, Own, Random, Slivers, Thin};
use quiet_mesh_audit::Finding::{Leak, Pass};
use quiet_mesh_audit::Population::{self, Camps, Canyons, Depots, Strays, Stretches};
use quiet_mesh_audit::{Arena, Conditions, Pooling, Recorder, RunCounts, Tournament};
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_scenario::geometry::shifted;
use quiet_mesh_scenario::{Channel, FenceRule, Post, Scenario, Shadows};

/// Enough runs to show a leak, and to show a pass.
const FEW: usize = 100;
const MANY: usize = 2000;

fn fenced(prepare: impl Fn(&mut Scenario)) -> [Scenario; 1] {
    let mut scenario = CanyonRecipe::new(120).generate(1).unwrap().scenario;
    prepare(&mut scenario);
    scenario.lay_fence().unwrap();
    [scenario]
}

fn muffled() -> [Scenario; 1] {
    fenced(|_| {})
}

/// Posts hear its cells, so a flaw in the law shows by itself.
fn plain() -> [Scenario; 1] {
    fenced(|it| it.relays.rule = Some(FenceRule::Plain))
}

/// It has no callers, and no cover to spare.
fn frail() -> [Scenario; 1] {
    fenced(|it| {
        (it.relays.rule, it.relays.k) = (Some(FenceRule::Plain), Some(0));
        (it.relays.colours, it.relays.bears) = (Some(9), Some(0.01));
    })
}

fn play(
    templates: &[Scenario],
    (population, deployments): (Population, &[Deployment]),
    settings: &str,
    scored: usize,
) -> Tournament {
    let mut arena = Arena::new(templates, deployments, 1);
    let conditions = Conditions::parse(&Vec::from_iter(settings.split_whitespace()));
    (arena.population, arena.conditions) = (population, conditions.unwrap());
    let runs = RunCounts::new(150, scored);
    arena.tournament(1, runs, Recorder::default()).unwrap()
}

fn most_bared(played: &Tournament) -> f64 {
    (played.scores.iter().map(|it| it.bared.unwrap())).fold(0.0, f64::max)
}

#[test]
fn where_powers_add_any_radio_finds_the_rovers() {
    let fence = fenced(|it| it.impairments.channel = Channel::Sinr);
    for receiver in ["receiver=packet", "receiver=energy"] {
        let played = play(&fence, (Canyons, &[Random]), receiver, FEW);
        assert!(played.verdict == Leak && played.scores[0].median > 0.95);
    }
}

#[test]
fn a_sound_fence_hides_strays_and_depots() {
    for (fence, population) in [
        (muffled(), Strays),
        (muffled(), Depots),
        (plain(), Strays),
        (plain(), Depots),
    ] {
        let played = play(
            &fence,
            (population, &[Thin, Holes, Corners, Slivers]),
            "",
            MANY,
        );
        assert_eq!(played.verdict, Pass, "{population:?}");
        // Luck takes one score in a thousand this far, and a true 52% one in four.
        assert!(
            played.scores.iter().all(|it| it.worst < 0.525),
            "{played:?}"
        );
    }
}

#[test]
fn stations_that_lose_power_at_the_worst_moment_show_rovers_only_if_the_fence_allows_for_none() {
    let posts = (Stretches, &[Holes, Slivers][..]);
    for moment in ["failing=entries", "failing=blobs"] {
        assert_eq!(
            play(&muffled(), posts, moment, MANY).verdict,
            Pass,
            "{moment}"
        );
        let bare = play(&frail(), posts, moment, 4 * FEW);
        assert!(bare.verdict == Leak && most_bared(&bare) > 0.1, "{bare:?}");
        let crashes = play(&frail(), posts, &format!("{moment} sudden=off"), FEW);
        assert_eq!(most_bared(&crashes), 0.0, "{moment}");
    }
}

/// Runs that bare no rover sound alike, so no rival does better than to know the mesh after any that does.
#[test]
fn lost_power_does_not_add_up_over_500_runs_though_rovers_leave_the_floor() {
    let best_rival = |k: Option<u8>, population, down: u8| {
        let mut recipe = CanyonRecipe::new(400);
        recipe.winding = true;
        let mut scenario = recipe.generate(1).unwrap().scenario;
        (scenario.relays.k, scenario.relays.thin) = (k, Some(k.is_none()));
        scenario.lay_fence().unwrap();
        let played = play(
            &[scenario],
            (population, &[Thin, Slivers]),
            &format!("failing=entries down={down}"),
            if down == 5 { 10_000 } else { 3 * FEW },
        );
        1.0 - (1.0 - most_bared(&played)).powi(500) / 2.0
    };
    for population in [Stretches, Strays] {
        let score = best_rival(None, population, 5);
        assert!(score <= 0.55, "{population:?}: {score}");
    }
    // The thin fence has covers to spare whatever its `k`, so it fails only as far more lose power.
    let controls = [best_rival(Some(1), Strays, 5), best_rival(None, Strays, 50)];
    assert!(controls.iter().all(|&it| it > 0.55), "{controls:?}");
}

#[test]
fn posts_in_hollows_hear_rovers_only_through_a_fence_for_flat_ground() {
    let bared = |deaf_db, runs| {
        let rough = fenced(|it| {
            (it.impairments.shadowing, it.impairments.shadows) = (0.2, Shadows::Places);
            it.relays.deaf_db = deaf_db;
        });
        most_bared(&play(&rough, (Strays, &[Slivers]), "failing=entries", runs))
    };
    let [laid_for_it, flat] = [bared(None, 1_000), bared(Some(3.25), FEW)];
    assert!(laid_for_it <= 0.001 && flat > 0.01, "{laid_for_it} {flat}");
}

#[test]
fn callers_hide_rovers_from_single_deaf_posts_when_a_listener_dies() {
    let (mut fence, settings) = (muffled(), "reach=0.7 failing=entries");
    let listeners = fence[0].stations.iter().filter(|it| it.colour.is_some());
    let mut places = Vec::from_iter(listeners.map(|it| shifted(it.place, 0.1, 0.0)));
    // Two posts in one hole are a pair, so those of listeners that stand side by side take turns.
    for way in [1.0, -1.0] {
        places.sort_by_key(|it| (way * it.x_m) as i64);
        let mut posts = places.clone();
        posts.dedup_by(|next, last| next.distance(*last) < 30.0);
        fence[0].posts = Post::numbered(posts);
        let played = play(&fence, (Stretches, &[Own]), settings, MANY);
        assert!(played.verdict == Pass && most_bared(&played) > 0.0, "{way}");
    }
    let control = play(&frail(), (Stretches, &[Holes]), settings, 6 * FEW);
    assert_eq!(control.verdict, Leak);
}

#[test]
fn pairs_of_posts_win_only_if_they_are_deafer_than_the_fence_allows_for() {
    let posts = (Stretches, &[Corners, Slivers][..]);
    for (reach, scored, verdict) in [(1.2, MANY, Pass), (0.8, MANY, Pass), (0.65, FEW, Leak)] {
        let played = play(&muffled(), posts, &format!("reach={reach}"), scored);
        assert_eq!(played.verdict, verdict, "{reach}");
    }
}

#[test]
fn posts_at_random_learn_nothing_under_shadowing() {
    for shadows in [Shadows::Pairs, Shadows::Smooth, Shadows::Places] {
        let rough =
            fenced(|it| (it.impairments.shadowing, it.impairments.shadows) = (0.15, shadows));
        assert_eq!(
            play(&rough, (Stretches, &[Random]), "", MANY).verdict,
            Pass,
            "{shadows:?}"
        );
    }
}

#[test]
fn every_flaw_in_the_rule_or_the_law_is_caught() {
    let flaws = [
        ("no-roll-call failing=whole down=40", Depots, Holes),
        ("dead-listener failing=whole down=20", Camps, Holes),
        ("wide-invitation", Canyons, Corners),
        ("too-quiet", Canyons, Corners),
        ("shared-level", Depots, Holes),
        ("few-levels", Depots, Holes),
        ("fixed-calls", Canyons, Holes),
        ("no-noise", Canyons, Holes),
        ("stale-relay failing=whole", Camps, Holes),
    ];
    // A spare caller makes up for much of a missing roll call.
    let fence = fenced(|it| {
        (it.relays.rule, it.relays.spare_caller) = (Some(FenceRule::Plain), Some(false))
    });
    for (flaw, population, posts) in flaws {
        let played = play(
            &if flaw.starts_with("no-roll-call") {
                fence.clone()
            } else {
                plain()
            },
            (population, &[posts]),
            &format!("control={flaw}"),
            FEW,
        );
        assert_eq!(played.verdict, Leak, "{flaw}");
    }
    let played = play(
        &muffled(),
        (Canyons, &[Corners]),
        "control=short-covers",
        FEW,
    );
    assert_eq!(played.verdict, Leak);
}

/// One rover speaks there for any crowd, so only a cell with none sounds different.
#[test]
fn so_is_one_in_the_few_rounds_of_the_blobs_or_the_hail_alone() {
    for flaw in ["fixed-blobs", "no-blob-noise", "no-hail-noise"] {
        let played = play(
            &plain(),
            (Stretches, &[Holes]),
            &format!("control={flaw}"),
            4 * FEW,
        );
        assert_eq!(played.verdict, Leak, "{flaw}");
    }
    assert_eq!(
        play(&plain(), (Stretches, &[Holes]), "", MANY).verdict,
        Pass,
        "with no flaw"
    );
}

#[test]
fn pooled_runs_show_density_only_through_a_flaw() {
    let templates = plain();
    let [sound, flawed] = [&[][..], &["control=no-noise"]].map(|settings| {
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
