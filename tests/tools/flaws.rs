//! Fences that cannot hide: `plan` mends them, `provision` refuses them, and the stand-in plays them.

use quiet_mesh_core::Role;
use quiet_mesh_core::fence::decibels;

use super::*;

/// What a crew would measure between the relays of a folder, on ground with this shadowing.
fn sound(folder: &Scratch, name: &str, shadowing: f64) {
    let mut rough = folder.load(name);
    (rough.impairments.shadowing, rough.soundings) = (shadowing, Default::default());
    let (truth, mut rows) = (rough.fence().unwrap(), "a,b,margin_db\n".to_owned());
    let id = |it: u16| truth.stations[usize::from(it)].id;
    for (a, b) in (0..truth.stations.len() as u16).flat_map(|a| (0..a).map(move |b| (a, b))) {
        if let db @ 0.0.. = decibels(truth.design.reach_m / truth.path_m(a, b)) {
            rows += &format!("{},{},{db}\n", id(a), id(b));
        }
    }
    folder.write(&format!("{name}/soundings.csv"), &rows);
}

#[test]
fn stated_shadowing_gets_a_thicker_fence_and_a_thin_one_is_only_played() {
    let folder = &Scratch::planned("--fence new");
    let plan = |options| {
        printed(
            folder,
            &format!("plan planned --runs 0 --shadowing 0.15 {options}"),
        )
    };
    assert!(plan("--out thick").contains("posts anywhere"));
    assert!(!plan("--deaf-posts 3.25 --out thin").contains("posts anywhere"));
    assert_eq!(folder.load("thick").design().deaf_db, 8.0);
    printed(folder, "provision thick --out hidden");
    folder.refuses("provision thin --out fleet", "too thin for its ground");
    folder.plan("thick --deaf-posts 3.25 --out thinned");
    folder.refuses(
        "provision thinned --after hidden --first-run 9 --out next",
        "too thin",
    );
    printed(folder, "simulate thin --runs 1 --out played");
    folder.plan("thin --out mended");
    printed(folder, "provision mended --out fleet");
}

#[test]
fn so_does_the_shadowing_that_soundings_show() {
    let folder = &Scratch::planned("--fence new");
    sound(folder, "planned", 0.04);
    printed(folder, "provision planned --out uneven-radios");
    sound(folder, "planned", 0.15);
    folder.refuses("provision planned --out fleet", "too thin for its ground");
    folder.plan("planned --out mended");
    sound(folder, "mended", 0.15);
    assert!(folder.load("mended").design().deaf_db > 7.0);
    printed(folder, "provision mended --out fleet");
}

#[test]
fn a_fleet_takes_a_flawed_fence_only_on_request_and_can_then_shut_out_a_thief() {
    for options in ["--rule plain", "--k 2", "--shadowing 0.15 --deaf-posts 4"] {
        let folder = &Scratch::planned(&format!("--fence new {options}"));
        folder.refuses("provision planned --out fleet", "say --unfenced");
        printed(folder, "provision planned --unfenced --out fleet");
        printed(
            folder,
            "provision planned --after fleet --first-run 9 --retire 3 --out next",
        );
    }
}

#[test]
fn one_flaw_that_a_fleet_has_lets_no_other_in() {
    let folder = &Scratch::planned("--fence new --k 2");
    printed(folder, "provision planned --unfenced --out fleet");
    folder.plan("planned --rule plain --out plain");
    folder.refuses(
        "provision plain --after fleet --first-run 20 --out next",
        "the plain rule",
    );
}

#[test]
fn plan_gives_a_plain_fleet_of_two_callers_a_third() {
    let folder = &Scratch::planned("--fence new --rule plain");
    let mut scenario = folder.load("planned");
    let mut standing = scenario.design();
    standing.callers = 2;
    scenario.follow_design(&standing);
    assert_eq!(scenario.design().callers, 3);
    // The control: a scenario that states nothing keeps the fleet's two.
    scenario.relays.spare_caller = None;
    scenario.follow_design(&standing);
    assert_eq!(scenario.design().callers, 2);
}

const EXPOSED: &str = "too few covers";

/// A canyon in `whole`, and the same with every `nth` guard retired in `bare`. Returns their ids.
fn without_guards(folder: &Scratch, nth: usize) -> String {
    folder.generate("canyon --stations 60 --winding --faults 0 --out whole");
    let mut bare = folder.load("whole");
    let guards = bare.fence().unwrap().stations.into_iter();
    let guards = guards.filter(|it| it.colour.is_none());
    let gone = Vec::from_iter(guards.step_by(nth).map(|it| it.id));
    for &id in &gone {
        let guard = &mut bare.stations[usize::from(id)];
        (guard.role, guard.duty) = (Role::Retired, None);
    }
    bare.fit_fence().unwrap();
    bare.save(folder.join("bare")).unwrap();
    Vec::from_iter(gone.iter().map(u16::to_string)).join(",")
}

#[test]
fn a_fence_that_lacks_guards_is_refused_until_plan_has_mended_it() {
    for nth in [1, 2] {
        let folder = &Scratch::new();
        without_guards(folder, nth);
        folder.refuses("provision bare --out fleet", EXPOSED);
        assert!(folder.plan("bare --out mended")["fence"]["flaw"].is_null());
        printed(folder, "provision mended --out fleet");
        std::fs::remove_file(folder.join("bare/ground.csv")).unwrap();
        folder.refuses("provision bare --out groundless", EXPOSED);
    }
}

#[test]
fn a_fence_with_fewer_relays_that_hides_as_well_is_taken() {
    let folder = &Scratch::planned("--fence new --bears 0.05");
    printed(folder, "provision planned --out fleet");
}

#[test]
fn stolen_guards_are_shut_out_with_word_of_what_that_exposes() {
    let folder = &Scratch::new();
    let gone = without_guards(folder, 1);
    printed(folder, "provision whole --out fleet");
    let warns = |line: &str| {
        let output = common::run(folder, &format!("provision {line} --first-run 9"));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains(EXPOSED)
    };
    assert!(!warns("whole --after fleet --retire 3 --out rover"));
    assert!(warns(&format!(
        "whole --after rover --retire {gone} --out guards"
    )));
    assert!(warns("whole --after guards --out later"));

    let line = "audit later/scenario --rivals 1 --meshes 0 --train 2 --test 2 --out told --json";
    let audit: Value = serde_json::from_slice(&common::run(folder, line).stdout).unwrap();
    assert_eq!(
        audit["relays"],
        folder.load("bare").ids_of(Role::Relay).len()
    );
    let plan = folder.plan("later/scenario --out mended");
    assert!(!items(&plan["crew"]["additions"]).is_empty());
    assert!(!warns("mended --after later --out last"));
}

#[test]
fn less_margin_than_the_usual_lays_no_more_relays() {
    let folder = &Scratch::with(&["canyon --stations 60 --winding --faults 0 --out usual"]);
    let relays = |line: &str| number(&folder.plan(line)["fence"]["relays"]);
    let usual = relays("usual");
    for options in ["3", "3 --fence new", "0 --fence new"] {
        let eased = relays(&format!("usual --deaf-posts {options}"));
        assert!(eased <= usual, "{options}: {eased} against {usual}");
    }
}
