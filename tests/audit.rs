//! `audit`, as a customer runs it. `.ci/steps/audit` runs the remaining controls.

mod common;

use std::fs;
use std::path::Path;

use common::{assert_refused, printed, run};
use serde_json::Value;
use tempfile::{TempDir, tempdir};

/// A folder with the scenarios `a` and `b`: two unlike meshes of one class, heard by three posts.
fn meshes() -> TempDir {
    let folder = tempdir().unwrap();
    printed(folder.path(), "generate canyon --stations 48 --out a");
    printed(folder.path(), "generate ladder --stations 48 --out b");
    fs::copy(
        folder.path().join("a/posts.csv"),
        folder.path().join("b/posts.csv"),
    )
    .unwrap();
    folder
}

/// The report of an audit, whose exit code must match its verdict.
#[track_caller]
fn audit(folder: &Path, line: &str) -> Value {
    let output = run(folder, &format!("audit {line} --json"));
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    assert_eq!(
        output.status.code(),
        Some((report["verdict"] != "pass").into())
    );
    report
}

#[test]
fn aloha_fails_and_the_report_says_where() {
    let folder = meshes();
    let folder = folder.path();
    fs::rename(folder.join("a"), folder.join("<b>")).unwrap();
    let report = audit(
        folder,
        "<b> b --schedule aloha --train 20 --test 30 --out out --export",
    );
    assert_eq!(report["verdict"], "leak");
    for classifier in report["classifiers"].as_array().unwrap() {
        assert!(
            classifier["accuracy"].as_f64().unwrap() > 0.9,
            "{classifier}"
        );
    }
    let clues = report["clues"].as_array().unwrap();
    assert!(
        clues
            .iter()
            .any(|clue| clue["feature"] == "frames heard" && clue["posts"][0].is_u64())
    );
    let page = fs::read_to_string(folder.join("out/audit.html")).unwrap();
    assert!(
        page.contains("What gave the mesh away")
            && page.contains("&lt;b&gt;")
            && !page.contains("<b>")
    );
    let features = fs::read_to_string(folder.join("out/features.csv")).unwrap();
    assert_eq!(features.lines().count(), 1 + 2 * 50);
}

#[test]
fn too_few_runs_are_no_pass_and_shards_give_the_same_report() {
    let folder = meshes();
    let folder = folder.path();
    let line = "a a --with-b split=on --train 10 --test 20";
    let whole = audit(folder, &format!("{line} --out whole"));
    assert_eq!(whole["verdict"], "inconclusive");
    assert!(whole["meshes"][0]["committed_runs"].as_u64().unwrap() > 25);
    assert_eq!(whole["meshes"][1]["committed_runs"], 0);

    let files = || {
        fs::read_dir(folder.join("parts/recordings"))
            .unwrap()
            .count()
    };
    printed(folder, &format!("audit {line} --out parts --shard 0/2"));
    assert_eq!(files(), 2);
    printed(folder, &format!("audit {line} --out parts --shard 1/2"));
    assert_eq!(files(), 4);
    assert_eq!(audit(folder, &format!("{line} --out parts")), whole);
    assert_refused(
        folder,
        &format!("audit {line} --out parts"),
        "audit.json exists",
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
            "id,x_m,y_m,role\n0,0,0,rover\n1,1000,0,decoy\n".to_owned(),
        ),
        ("posts.csv", "id,x_m,y_m\n7,0,0\n9,1000,0\n".to_owned()),
        ("inputs.csv", "run,station,add\n".to_owned()),
    ];
    for (name, text) in files {
        fs::write(folder.join("far").join(name), text).unwrap();
    }
    let line = "far far --test 1500 --recordings kept";
    assert_eq!(
        audit(folder, &format!("{line} --out clean"))["verdict"],
        "pass"
    );
    let biased = audit(
        folder,
        &format!("{line} --with-b control=bias --out biased"),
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
        let options = format!("--runs 30 --seed {seed} --tap csv");
        printed(
            folder,
            &format!("simulate {mesh} {options} --out {mesh}-taps"),
        );
    }
    let line = "taps a b --taps-a a-taps --taps-b b-taps";
    let report = audit(folder, &format!("{line} --out spaced"));
    assert_eq!(report["verdict"], "inconclusive");
    assert_eq!(report["test_runs_each"], 20);
    let rate = report["meshes"][1]["frames_per_lap"][0].as_f64().unwrap();
    assert!((0.9..1.1).contains(&rate), "{rate}");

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
fn receivers_beyond_the_model_learn_the_shape() {
    let folder = meshes();
    for receiver in ["energy", "capture"] {
        let line = format!("a b --with receiver={receiver} --train 15 --test 25 --out {receiver}");
        assert_eq!(audit(folder.path(), &line)["verdict"], "leak", "{receiver}");
    }
}

#[test]
fn pooled_runs_of_aloha_give_away_earshots_and_crashes() {
    let folder = tempdir().unwrap();
    let report = audit(
        folder.path(),
        "pooled --stations 100 --pools 1 --with control=aloha --out out",
    );
    let answers = report["answers"].as_array().unwrap();
    let learned = |question| {
        answers
            .iter()
            .any(|it| it["question"] == question && it["learned"] == true)
    };
    assert!(
        learned("earshots") && learned("crash") && !learned("top rover"),
        "{report}"
    );
}

#[test]
fn what_cannot_be_audited_is_refused() {
    let folder = meshes();
    let folder = folder.path();
    printed(folder, "generate canyon --stations 60 --out larger");
    printed(
        folder,
        "generate canyon --stations 48 --posts 1 --out one-post",
    );
    assert_refused(folder, "audit a larger --out out", "a class is public");
    assert_refused(folder, "audit a one-post --out out", "one-post has 1");
    assert_refused(
        folder,
        "audit a b --with down=101 --out out",
        "expected 0 to 100",
    );
    assert_refused(
        folder,
        "audit a b --with receiver=ears --out out",
        "expected one of packet",
    );
    assert_refused(folder, "audit a b --with top=48 --out out", "no such rover");
    assert!(!folder.join("out").exists());
}
