//! `audit`, as a customer runs it. The audit crate's tests have the other controls.

mod common;

use std::fs;
use std::path::Path;

use common::{assert_refused, printed, run};
use serde_json::Value;
use tempfile::{TempDir, tempdir};

/// A folder with the scenarios `a` and `b`: two unlike meshes of one class on `one-speaker`, heard by
/// three posts.
fn meshes() -> TempDir {
    let folder = tempdir().unwrap();
    let path = folder.path();
    printed(path, "generate canyon --stations 48 --no-ground --out a");
    printed(path, "generate ladder --stations 48 --out b");
    fs::copy(path.join("a/posts.csv"), path.join("b/posts.csv")).unwrap();
    folder
}

/// What an audit reports, and whether it exited with 0.
#[track_caller]
fn report(folder: &Path, line: &str) -> (Value, bool) {
    let output = run(folder, &format!("audit {line} --json"));
    let report = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    (report, output.status.success())
}

/// The report of an audit whose exit code must match its verdict.
#[track_caller]
fn audit(folder: &Path, line: &str) -> Value {
    let (report, kept) = report(folder, line);
    assert_eq!(
        kept,
        report["verdict"] == "pass" || report["verdict"] == "faint"
    );
    report
}

#[track_caller]
fn number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

#[test]
fn aloha_fails_and_the_report_says_where() {
    let folder = meshes();
    let folder = folder.path();
    fs::rename(folder.join("a"), folder.join("<b>")).unwrap();
    let report = audit(
        folder,
        "<b> b --schedule aloha --train 30 --test 30 --out out --export",
    );
    assert_eq!(report["verdict"], "leak");
    for classifier in report["classifiers"].as_array().unwrap() {
        assert!(number(&classifier["accuracy"]) > 0.9, "{classifier}");
    }
    let clues = report["clues"].as_array().unwrap();
    assert!(
        clues
            .iter()
            .any(|clue| clue["feature"] == "frames heard" && clue["posts"][0].is_u64())
    );
    let page = fs::read_to_string(folder.join("out/audit.html")).unwrap();
    assert!(page.contains("On aloha,") && page.contains("The top clue is"));
    assert!(page.contains("&lt;b&gt;") && !page.contains("<b>"));
    let features = fs::read_to_string(folder.join("out/features.csv")).unwrap();
    assert_eq!(features.lines().count(), 1 + 2 * 60);
}

#[test]
fn one_speaker_hides_only_from_posts_that_share_no_station() {
    let folder = meshes();
    let folder = folder.path();
    let spaced = audit(folder, "a b --test 1500 --out spaced");
    assert_eq!(spaced["verdict"], "pass");
    assert_eq!(audit(folder, "a b --test 1500 --out again"), spaced);
    assert_eq!(
        audit(folder, "a b --train 10 --test 20 --out few")["verdict"],
        "inconclusive"
    );
    assert_eq!(
        audit(folder, "a b --posts pairs --train 50 --test 50 --out pairs")["verdict"],
        "leak"
    );
    assert_refused(folder, "audit a b --out few", "audit.json exists");
}

#[test]
fn receivers_beyond_the_model_learn_the_shape() {
    let folder = meshes();
    for receiver in ["energy", "capture"] {
        let line = format!("a b --with receiver={receiver} --train 25 --test 25 --out {receiver}");
        assert_eq!(audit(folder.path(), &line)["verdict"], "leak", "{receiver}");
    }
}

#[test]
fn a_ground_secret_is_a_fingerprint() {
    let folder = tempdir().unwrap();
    printed(
        folder.path(),
        "generate canyon --fence none --stations 100 --winding --out a",
    );
    let report = audit(
        folder.path(),
        "a a --posts random --post-count 20 --train 200 --test 300 --out out",
    );
    assert_eq!(report["schedule"], "apertures");
    assert_eq!(report["clues"], Value::Array(Vec::new()));
    assert!(
        number(&report["fresh_secrets"]["accuracy"]) < 0.55,
        "{report}"
    );
    assert!(
        number(&report["own_secrets"]["accuracy"]) > 0.58,
        "{report}"
    );
}

#[test]
fn one_mesh_gets_a_verdict_a_place_and_a_remedy() {
    let folder = meshes();
    let folder = folder.path();
    let report = audit(folder, "a --rivals 1 --train 60 --test 60 --out out");
    assert_eq!(report["verdict"], "leak");
    assert!(number(&report["deployments"][0]["median"]) > 0.9);
    assert!(report["hotspots"][0]["x_m"].is_number());
    assert_eq!(report["cause"], "no-fence");
    assert!(
        number(&report["remedy"]["deployments"][0]["median"]) < 0.7,
        "{report}"
    );
    let page = fs::read_to_string(folder.join("out/audit.html")).unwrap();
    assert!(page.contains("On one-speaker") && page.contains("leak 1"));
}

#[test]
fn the_commands_of_a_leak_close_it() {
    let folder = tempdir().unwrap();
    let folder = folder.path();
    printed(
        folder,
        "generate canyon --stations 40 --fence none --out bare",
    );
    printed(folder, "generate canyon --stations 40 --out rough");
    let path = folder.join("rough/scenario.toml");
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(
        path,
        format!("{settings}\n[impairments]\nposition_error_m = 20\n"),
    )
    .unwrap();
    for mesh in ["bare", "rough"] {
        let effort = "--rivals 1 --meshes 0 --train 100";
        let output = run(
            folder,
            &format!("audit {mesh} {effort} --test 100 --out {mesh}-audit"),
        );
        let words = String::from_utf8(output.stdout).unwrap();
        assert!(words.contains("LEAK: "), "{words}");
        let commands = words
            .lines()
            .filter_map(|it| it.strip_prefix("    quiet-mesh "));
        let [plan, again] = Vec::from_iter(commands)[..] else {
            panic!("{words}");
        };
        printed(folder, &format!("{plan} --runs 0"));
        let words = printed(folder, &format!("{again} {effort} --test 1500"));
        assert!(words.contains("PASS: "), "{words}");
    }
    let few = audit(
        folder,
        "bare-fenced --rivals 1 --meshes 0 --train 20 --test 1500 --out few",
    );
    assert_eq!(few["verdict"], "inconclusive");
}

#[test]
fn pooled_runs_give_away_chokepoints_and_crashes_only_where_they_should() {
    let folder = tempdir().unwrap();
    let line = "pooled --stations 200 --meshes 60 --repeats 1 --runs 5 --schedule one-speaker";
    let (scores, kept) = report(folder.path(), &format!("{line} --posts random,spaced"));
    let gain = |row: usize, key: &str| {
        number(&scores[row][key]["accuracy"]) - number(&scores[row][key]["chance"])
    };
    assert!(
        !kept && gain(0, "chokepoint") > 0.25 && gain(0, "crash") > 0.4,
        "{scores}"
    );
    assert!(
        gain(1, "chokepoint") < 0.2 && gain(1, "crash") < 0.2,
        "{scores}"
    );
    assert!(
        number(&scores[0]["density"]) > 0.5 && number(&scores[1]["density"]) < 0.2,
        "{scores}"
    );
}

/// Two posts that hear one station each are the cheapest source of real frames.
#[test]
fn a_bias_of_one_percent_is_caught_and_its_absence_passes() {
    let folder = tempdir().unwrap();
    let folder = folder.path();
    fs::create_dir(folder.join("far")).unwrap();
    let class = "stations = 2\nmax_diameter = 1\nmin_degree = 1\nmax_degree = 1\nmin_cut = 1";
    let files = [
        (
            "scenario.toml",
            format!("range_m = 250\nruns = 1\n[class]\n{class}\nlaps = 1000\n"),
        ),
        (
            "stations.csv",
            "id,x_m,y_m,role\n0,0,0,rover\n1,1000,0,rover\n".to_owned(),
        ),
        ("posts.csv", "id,x_m,y_m\n7,0,0\n9,1000,0\n".to_owned()),
        ("inputs.csv", "run,station,add\n".to_owned()),
    ];
    for (name, text) in files {
        fs::write(folder.join("far").join(name), text).unwrap();
    }
    let line = "far far --with down=0 --with protocol=on";
    assert_eq!(
        audit(folder, &format!("{line} --out clean"))["verdict"],
        "pass"
    );
    let biased = audit(
        folder,
        &format!("{line} --with-b control=bias --train 100 --test 100 --out biased"),
    );
    assert_eq!(biased["verdict"], "leak");
    let clues = biased["clues"].as_array().unwrap();
    let counts = clues.iter().find(|clue| clue["feature"] == "frames heard");
    assert_eq!(counts.unwrap()["posts"], serde_json::json!([9]));
}

#[test]
fn recorded_taps_are_scored() {
    let folder = meshes();
    let folder = folder.path();
    for (mesh, seed) in [("a", 1), ("b", 2)] {
        printed(
            folder,
            &format!("simulate {mesh} --runs 30 --seed {seed} --tap csv --out {mesh}-taps"),
        );
    }
    let line = "taps a b --taps-a a-taps --taps-b b-taps";
    let report = audit(folder, &format!("{line} --out spaced"));
    assert_eq!(report["verdict"], "inconclusive");
    assert_eq!(report["test_runs_each"], 20);
    let rates = [0, 1].map(|mesh| number(&report["meshes"][mesh]["frames_per_run"][0]));
    assert!((0.9..1.1).contains(&(rates[0] / rates[1])), "{rates:?}");

    assert_refused(
        folder,
        "audit taps a b --taps-a a-taps --taps-b a-taps --out same",
        "same tap",
    );
    for run in 0..30 {
        let path = folder.join(format!("b-taps/tap/run-{run}.csv"));
        let tap = fs::read_to_string(&path).unwrap();
        let rows: Vec<&str> = tap.lines().collect();
        fs::write(path, rows[..rows.len() - 30].join("\n")).unwrap();
    }
    assert_eq!(
        audit(folder, &format!("{line} --out cut"))["verdict"],
        "leak"
    );
    fs::write(
        folder.join("b-taps/tap/run-3.csv"),
        "slot,post,len,frame\n5,77,1,00\n",
    )
    .unwrap();
    assert_refused(
        folder,
        &format!("audit {line} --out bad"),
        "run-3.csv: line 2: the scenario has no post 77",
    );
}

#[test]
fn what_cannot_be_audited_is_refused() {
    let folder = meshes();
    let folder = folder.path();
    printed(
        folder,
        "generate canyon --stations 60 --no-ground --out larger",
    );
    printed(
        folder,
        "generate canyon --stations 48 --no-ground --posts 1 --out one-post",
    );
    let refusals = [
        ("a larger", "a class is public"),
        ("a one-post", "B has 1"),
        ("a b --with down=101", "expected 0 to 100"),
        ("a b --with receiver=ears", "expected one of `packet`"),
        ("a b --with top=48", "no such rover"),
        ("a b --with control=no-masks", "for the apertures schedule"),
        (
            "a b --with split=on --with reach=2",
            "the protocol is played only",
        ),
        ("a --schedule apertures", "need a ground"),
    ];
    for (line, message) in refusals {
        assert_refused(folder, &format!("audit {line} --out out"), message);
    }
    assert!(!folder.join("out").exists());
}
