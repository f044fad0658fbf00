//! `audit`, as a customer runs it. The audit crate's tests have the other controls.

use std::fs;

use quiet_mesh_core::{Place, Role, Timing};
use quiet_mesh_scenario::{Scenario, Station};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::common::taps::{Recording, difference};
use crate::common::{Scratch, printed, run};
use crate::{items, number};

impl Scratch {
    /// With `a` and `b`: two unlike meshes of one class on `one-speaker`, heard by three posts.
    fn with_two_meshes() -> Self {
        let a = "canyon --stations 48 --no-ground --out a";
        let folder = Scratch::with(&[a, "ladder --stations 48 --out b"]);
        folder.write("b/posts.csv", &folder.read("a/posts.csv"));
        folder
    }

    /// What an audit reports, and whether it exited with 0.
    #[track_caller]
    fn report(&self, line: &str) -> (Value, bool) {
        let output = run(self, &format!("audit {line} --json"));
        let report = serde_json::from_slice(&output.stdout)
            .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
        (report, output.status.success())
    }

    /// The report of an audit that must have this verdict, and the exit code for it.
    #[track_caller]
    fn audit(&self, line: &str, verdict: &str) -> Value {
        let (report, kept) = self.report(line);
        assert_eq!(report["verdict"], verdict, "{line}");
        assert_eq!(kept, verdict == "pass");
        report
    }
}

/// The posts at which the frames heard differ.
fn telling_posts(report: &Value) -> &Value {
    let mut clues = items(&report["clues"]).iter();
    &clues.find(|it| it["feature"] == "frames heard").unwrap()["posts"]
}

#[test]
fn aloha_fails_and_the_report_says_where() {
    let folder = &Scratch::with_two_meshes();
    fs::rename(folder.join("a"), folder.join("<b>")).unwrap();
    let line = "<b> b --schedule aloha --train 30 --test 30 --out out --export";
    let report = folder.audit(line, "leak");
    for classifier in items(&report["classifiers"]) {
        assert!(number(&classifier["accuracy"]) > 0.9, "{classifier}");
    }
    assert!(telling_posts(&report)[0].is_u64());
    let page = folder.read("out/audit.html");
    assert!(page.contains("On aloha,") && page.contains("The top clue is"));
    assert!(page.contains("&lt;b&gt;") && !page.contains("<b>"));
    assert_eq!(folder.read("out/features.csv").lines().count(), 1 + 2 * 60);
}

#[test]
fn one_speaker_hides_only_from_packet_receivers_that_share_no_station() {
    let folder = &Scratch::with_two_meshes();
    let spaced = folder.audit("a b --test 1500 --out spaced", "pass");
    assert_eq!(folder.audit("a b --test 1500 --out again", "pass"), spaced);
    folder.audit("a b --train 10 --test 20 --out few", "inconclusive");
    folder.audit("a b --posts pairs --train 50 --test 50 --out pairs", "leak");
    folder.refuses("audit a b --out few", "audit.json exists");
    for receiver in ["energy", "capture"] {
        let line = format!("a b --with receiver={receiver} --train 25 --test 25 --out {receiver}");
        folder.audit(&line, "leak");
    }
}

#[test]
fn a_ground_secret_is_a_fingerprint() {
    let folder = &Scratch::with(&["canyon --fence none --stations 100 --winding --out a"]);
    let line = "a a --posts random --post-count 20 --train 200 --test 300 --out out";
    let (report, kept) = folder.report(line);
    assert_eq!(kept, report["verdict"] == "pass");
    assert_eq!(report["schedule"], "apertures");
    assert_eq!(report["clues"], json!([]));
    let [fresh, own] = ["fresh_secrets", "own_secrets"].map(|it| number(&report[it]["accuracy"]));
    assert!(fresh < 0.55 && own > 0.58, "{report}");
}

#[test]
fn one_mesh_gets_a_verdict_a_place_and_a_remedy() {
    let folder = &Scratch::with_two_meshes();
    let report = folder.audit("a --rivals 1 --train 60 --test 60 --out out", "leak");
    assert!(report["hotspots"][0]["x_m"].is_number());
    assert_eq!(report["cause"], "no-fence");
    let best = |of: &Value| number(&of["deployments"][0]["median"]);
    assert!(best(&report) > 0.9 && best(&report["remedy"]) < 0.7);
    let page = folder.read("out/audit.html");
    assert!(page.contains("On one-speaker") && page.contains("leak 1"));
}

#[test]
fn a_plain_leak_stops_an_audit_early_unless_its_runs_are_given() {
    let folder = &Scratch::with_two_meshes();
    let report = folder.audit("a --rivals 1 --out brief", "leak");
    assert_eq!(report["stops_early"], true);
    assert_eq!(report["train_runs_each"], 20);
    let fenced = &report["remedy"]["deployments"][0];
    assert_eq!(fenced["together"]["trials"], 1000);
    let report = folder.audit("a --rivals 1 --train 25 --test 25 --out asked", "leak");
    assert_eq!(report["stops_early"], false);
    assert_eq!(report["train_runs_each"], 25);
}

#[test]
fn the_commands_of_a_leak_close_it() {
    let bare = "canyon --stations 40 --fence none --out bare";
    let frail = "canyon --stations 40 --stretch 0 0.3 --rule plain --k 0 --out frail";
    let folder = &Scratch::with(&[bare, frail]);
    for (mesh, failing) in [("bare", "mixed"), ("frail", "entries")] {
        let effort = "--rivals 1 --meshes 0 --train 100";
        let line =
            format!("audit {mesh} {effort} --with failing={failing} --test 400 --out {mesh}-audit");
        let words = String::from_utf8(run(folder, &line).stdout).unwrap();
        assert!(words.contains("LEAK: "), "{words}");
        let [plan, again] = commands(&words)[..] else {
            panic!("{words}");
        };
        printed(folder, &format!("{plan} --runs 0"));
        let words = printed(
            folder,
            &format!("{again} {effort} --test 1500").replace('\'', ""),
        );
        assert!(words.contains("PASS: "), "{words}");
    }
    let few = "bare-fenced --rivals 1 --meshes 0 --train 20 --test 1500 --out few";
    folder.audit(few, "inconclusive");
}

/// The commands that an audit's words end with, without the program's name.
fn commands(words: &str) -> Vec<&str> {
    Vec::from_iter((words.lines()).filter_map(|it| it.strip_prefix("    quiet-mesh ")))
}

#[test]
fn the_advice_names_every_cause_and_keeps_the_posts_that_leaked() {
    let folder = &Scratch::with_two_meshes();
    let line = "audit a b --posts pairs --post-gap 30 --with down=2 --train 30 --test 30 --out out";
    let words = String::from_utf8(run(folder, line).stdout).unwrap();
    let report = folder.parse("out/audit.json");
    assert_eq!(items(&report["posts"]).len(), 50);
    assert!(folder.read("out/audit.html").contains("with 50 posts"));
    assert_eq!(report["cause"], "no-fence");
    assert_eq!(report["further_causes"], json!(["other-fence"]));
    let commands = commands(&words);
    assert!(commands[0].contains("--fence new"), "{words}");
    let kept = "--posts pairs --post-gap 30 --seed 1 --with 'down=2'";
    assert!(commands[2].contains(kept), "{words}");

    folder.generate("canyon --stations 40 --out fenced");
    let line = "fenced --schedule aloha --rivals 1 --meshes 0 --train 30 --test 30 --out aloha";
    assert_eq!(folder.audit(line, "leak")["cause"], "other-schedule");
}

#[test]
fn meshes_whose_fences_differ_get_no_pass() {
    let folder = &Scratch::with(&[
        "canyon --stations 40 --length 2000 --faults 0 --out a",
        "canyon --stations 40 --length 2000 --faults 0 --out b",
    ]);
    let line = "a b --train 100 --test 1500";
    folder.audit(&format!("{line} --out same"), "pass");
    let relays = 1 + 40..=folder.load("a").stations.len();
    let times = |mesh: &str| {
        let scenario = Scenario::load(folder.join(mesh)).ok()?;
        Some(Timing::of(&scenario.class))
    };
    let usual = times("a").unwrap();
    // The first moves of one relay that keep the run's times, and that do not.
    for (keeps_length, verdict) in [(true, "inconclusive"), (false, "leak")] {
        let mut moves = relays
            .clone()
            .flat_map(|it| [(it, 30.0), (it, -30.0), (it, 0.1)]);
        let found = moves.any(|(moved, east_m)| {
            let x_m = |row, x_m: f64| match row == moved {
                true => format!("{:.1}", x_m + east_m),
                false => x_m.to_string(),
            };
            folder.edit(["a/stations.csv", "b/stations.csv"], "x_m", x_m);
            times("b").is_some_and(|it| (it == usual) == keeps_length)
        });
        assert!(found, "{verdict}");
        let report = folder.audit(&format!("{line} --out {verdict}"), verdict);
        assert_eq!(report["cause"], "other-fence");
    }
}

#[test]
fn meshes_whose_posts_would_hear_other_turns_get_no_pass() {
    let folder = &Scratch::with(&["canyon --stations 20 --length 1000 --faults 0 --out a"]);
    let (usual, posts) = (folder.read("a/scenario.toml"), "id,x_m,y_m\n0,500,-300\n");
    let further = "id,x_m,y_m\n0,500,-340\n";
    folder.write("a/posts.csv", posts);
    for (name, impairment, posts, obstacle) in [
        ("same", "position_error_m = 4", posts, None),
        ("deaf", "deaf_db = 1", posts, Some("unplayed-turns")),
        ("shadows", "shadowing = 0.01", posts, Some("unplayed-turns")),
        ("posts", "", further, Some("unplayed-turns")),
    ] {
        let write = |file: &str, text: &str| folder.write(&format!("{name}/{file}"), text);
        for file in ["stations.csv", "ground.csv"] {
            write(file, &folder.read(&format!("a/{file}")));
        }
        let settings = format!("{usual}\n[impairments]\n{impairment}\n");
        write("scenario.toml", &settings);
        write("posts.csv", posts);
        let line = format!("a {name} --train 100 --test 1500 --out {name}-audit");
        let (report, kept) = folder.report(&line);
        assert_eq!(kept, obstacle.is_none(), "{name}");
        // A fence's slots follow from its measured paths, so shadows may change a run's times too.
        if name != "shadows" || report["obstacle"] != "other-times" {
            assert_eq!(report["obstacle"].as_str(), obstacle, "{name}");
        }
    }
}

#[test]
fn an_audit_says_that_it_gives_both_meshes_the_relays_faults() {
    let folder = &Scratch::with(&[
        "canyon --stations 20 --faults 0 --out a",
        "canyon --stations 20 --faults 0 --out b",
    ]);
    for (station, is_told) in [(3, false), (20, true)] {
        folder.write(
            "b/faults.csv",
            &format!("at,until,kind,stations\n0,,crash,{station}\n"),
        );
        let said = run(
            folder,
            &format!("audit a b --train 20 --test 20 --out {station}"),
        )
        .stderr;
        assert_eq!(
            String::from_utf8(said)
                .unwrap()
                .contains("different relays"),
            is_told
        );
    }
}

/// Changes one thing about a mesh of 20 rovers. Some changes are of its rovers, and others can be heard.
fn vary(it: &mut Scenario, kind: usize, rng: &mut StdRng) {
    let relay = rng.random_range(20..it.stations.len());
    match kind {
        0 => it.spread_over_floor(),
        1 => it.stations[rng.random_range(0..20)].place.y_m += rng.random_range(50.0..400.0),
        2 => it.inputs.clear(),
        3 => it.impairments.position_error_m = 50.0,
        4 => it.ground_seed = rng.random_range(1..99),
        5 => it.impairments.deaf_db = rng.random_range(-3.0..3.0),
        6 => it.impairments.power_step_db = 1.0,
        7 => it.impairments.shadowing = 0.02,
        8 => it.stations[relay].place.x_m += rng.random_range(1.0..40.0),
        9 => it.stations.swap(20, relay.max(21)),
        10 => it.posts[0].place.y_m += rng.random_range(10.0..200.0),
        _ => it.relays.k = Some(1),
    }
}

#[test]
fn no_pair_passes_whose_real_taps_differ() {
    let folder =
        &Scratch::with(&["canyon --stations 20 --length 1000 --posts 12 --faults 0 --out a"]);
    let taps = |name: &str| {
        printed(
            folder,
            &format!("simulate {name} --runs 2 --seed 1 --tap csv --out {name}-taps"),
        );
        let timing = Timing::of(&folder.load(name).class);
        [0, 1].map(|it| {
            Recording::read(
                &folder.join(format!("{name}-taps/tap/run-{it}.csv")),
                &timing,
            )
        })
    };
    let (usual, rng) = (taps("a"), &mut StdRng::seed_from_u64(1));
    let (mut passed, mut heard) = (0, 0);
    // Whether posts hear a small change depends on the fence, so each kind is drawn twice.
    for (nth, kind) in (0..12).chain(0..12).enumerate() {
        let (mut other, name) = (folder.load("a"), format!("b{nth}"));
        vary(&mut other, rng.random_range(0..5), rng);
        vary(&mut other, kind, rng);
        other.save(folder.join(&name)).unwrap();
        let passes = folder
            .report(&format!(
                "a {name} --train 100 --test 1500 --out {name}-audit"
            ))
            .1;
        let found = difference(&taps(&name), &usual);
        assert!(!passes || found.is_none(), "{name}: {found:?}");
        (passed, heard) = (
            passed + usize::from(passes),
            heard + usize::from(found.is_some()),
        );
    }
    assert!(passed >= 5 && heard >= 5, "{passed} {heard}");
}

#[test]
fn pooled_runs_give_away_chokepoints_and_crashes_only_where_they_should() {
    let line = "pooled --stations 200 --meshes 180 --repeats 1 --runs 5 --schedule one-speaker";
    let (scores, kept) = Scratch::new().report(&format!("{line} --posts random,spaced"));
    let [random, spaced] = [&scores[0], &scores[1]].map(|row| {
        let gain = |key: &str| number(&row[key]["accuracy"]) - number(&row[key]["chance"]);
        [gain("chokepoint"), gain("crash"), number(&row["density"])]
    });
    let is_learned = random[0] > 0.35 && random[1] > 0.4 && random[2] > 0.53;
    assert!(!kept && is_learned, "{scores}");
    assert!(spaced.iter().all(|&it| it < 0.14), "{scores}");
}

/// Two posts that hear one station each are the cheapest source of real frames.
#[test]
fn a_bias_of_one_percent_is_caught_and_its_absence_passes() {
    let folder = &Scratch::new();
    let class = "stations = 2\nmax_diameter = 1\nmin_degree = 1\nmax_degree = 1\nmin_cut = 1";
    let settings = format!("range_m = 250\nruns = 1\n[class]\n{class}\nlaps = 1000\n");
    folder.write("far/scenario.toml", &settings);
    folder.write("far/stations.csv", "id,x_m,y_m\n0,0,0\n1,1000,0\n");
    folder.write("far/posts.csv", "id,x_m,y_m\n7,0,0\n9,1000,0\n");
    let line = "far far --with down=0 --with protocol=on";
    folder.audit(&format!("{line} --out clean"), "pass");
    let line = format!("{line} --with-b control=bias --train 100 --test 100 --out biased");
    assert_eq!(telling_posts(&folder.audit(&line, "leak")), &json!([9]));
}

#[test]
fn recorded_taps_are_scored() {
    let folder = &Scratch::with_two_meshes();
    printed(
        folder,
        "simulate a --runs 30 --seed 1 --tap csv --out a-taps",
    );
    printed(
        folder,
        "simulate b --runs 30 --seed 2 --tap csv --out b-taps",
    );
    let line = "taps a b --taps-a a-taps --taps-b";
    let report = folder.audit(&format!("{line} b-taps --out spaced"), "inconclusive");
    assert_eq!(report["test_runs_each"], 20);
    let rates = [0, 1].map(|mesh| number(&report["meshes"][mesh]["frames_per_run"][0]));
    assert!((0.9..1.1).contains(&(rates[0] / rates[1])), "{rates:?}");

    folder.refuses(&format!("audit {line} a-taps --out same"), "same tap");
    for file in (0..30).map(|run| format!("b-taps/tap/run-{run}.csv")) {
        let tap = folder.read(&file);
        let rows: Vec<&str> = tap.lines().collect();
        folder.write(&file, &rows[..rows.len() - 30].join("\n"));
    }
    folder.audit(&format!("{line} b-taps --out cut"), "leak");
    folder.write("b-taps/tap/run-3.csv", "slot,post,len,frame\n5,77,1,00\n");
    let message = "run-3.csv: line 2: the scenario has no post 77";
    folder.refuses(&format!("audit {line} b-taps --out bad"), message);
}

#[test]
fn taps_of_a_fence_count_as_heard_though_no_post_hears_a_cell() {
    let folder = &Scratch::with(&["canyon --stations 20 --length 1000 --faults 0 --out a"]);
    for seed in [1, 2] {
        let line = format!("simulate a --runs 9 --seed {seed} --tap csv --out taps-{seed}");
        printed(folder, &line);
    }
    let line = "taps a a --taps-a taps-1 --taps-b";
    let report = folder.audit(&format!("{line} taps-2 --out out"), "inconclusive");
    assert!(report["obstacle"].is_null(), "{report}");
    folder.refuses(&format!("audit {line} taps-1 --out same"), "same tap");
}

#[test]
fn the_order_of_a_tap_s_rows_is_read_and_empty_taps_get_no_pass() {
    let folder = &Scratch::with(&["ladder --stations 6 --faults 0 --out a"]);
    let Place { x_m, y_m } = folder.load("a").stations[0].place;
    let posts = format!("id,x_m,y_m\n0,{x_m},{y_m}\n1,{x_m},{y_m}\n");
    folder.write("a/posts.csv", &posts);
    let record = |name: &str, runs: std::ops::Range<u64>, posts: &[u8]| {
        for (run, seed) in runs.enumerate() {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut tap = "slot,post,len,frame\n".to_owned();
            for slot in Vec::from_iter((0..20).map(|it| 5 * it + rng.random_range(0..5))) {
                let frame: u64 = rng.random();
                let row = |post| format!("{slot},{post},8,{frame:016x}\n");
                tap.extend(posts.iter().map(row));
            }
            folder.write(&format!("{name}/run-{run}.csv"), &tap);
        }
    };
    record("first", 0..1500, &[0, 1]);
    record("second", 1500..3000, &[0, 1]);
    record("reversed", 1500..3000, &[1, 0]);
    record("empty", 0..1500, &[]);
    let line = |a: &str, b: &str| {
        format!("taps a a --taps-a {a} --taps-b {b} --train 100 --out {b}-audit")
    };
    folder.audit(&line("first", "second"), "pass");
    folder.audit(&line("first", "reversed"), "leak");
    folder.audit(&line("empty", "empty"), "inconclusive");
}

#[test]
fn what_cannot_be_audited_is_refused() {
    let folder = &Scratch::with_two_meshes();
    folder.generate("canyon --stations 60 --no-ground --out larger");
    folder.generate("canyon --stations 48 --no-ground --posts 1 --out one-post");
    folder.generate("canyon --stations 48 --no-ground --out deaf");
    folder.write("deaf/posts.csv", "id,x_m,y_m\n0,450000,4100000\n");
    let refusals = [
        ("deaf deaf", "no post has a station in range"),
        ("a larger", "a class is public"),
        ("a one-post", "B has 1"),
        ("a b --with down=101", "expected 0 to 100"),
        ("a b --with receiver=ears", "expected one of `packet`"),
        ("a b --with top=48", "no such rover"),
        ("a b --with control=no-masks", "no effect on `one-speaker`"),
        (
            "a b --with split=on --with receiver=energy",
            "is played only",
        ),
        ("a --schedule apertures", "need a ground"),
    ];
    for (line, message) in refusals {
        folder.refuses(&format!("audit {line} --out out"), message);
    }
    assert!(!folder.join("out").exists());
}

#[test]
fn posts_are_searched_for_two_given_meshes() {
    let folder = &Scratch::with(&[
        "canyon --stations 48 --fence none --ground-seed 7 --seed 1 --out a",
        "canyon --stations 48 --fence none --ground-seed 7 --seed 2 --out b",
    ]);
    for posts in ["searched", "searched-floor"] {
        let options = format!("--posts {posts} --post-count 4 --train 40 --test 40");
        let line = format!("a b --schedule aloha {options} --out {posts}");
        folder.audit(&line, "leak");
        let found = folder.read(&format!("{posts}/posts.csv")).lines().count() - 1;
        assert!((1..=4).contains(&found), "{found} posts");
    }
}

#[test]
fn meshes_with_other_links_between_their_relays_get_no_pass() {
    let folder = &Scratch::with(&["canyon --stations 20 --length 1000 --faults 0 --out a"]);
    folder.write("a/posts.csv", "id,x_m,y_m\n0,500,-300\n");
    let places = folder.load("a").positions();
    let pairs = (0..places.len()).flat_map(|b| (0..b).map(move |a| (a, b)));
    let links = Vec::from_iter(pairs.filter(|&(a, b)| places[a].distance(places[b]) <= 250.0));
    let list = |lossy: Option<&(usize, usize)>| {
        let row =
            |it: &(usize, usize)| format!("{},{},{}\n", it.0, it.1, u8::from(Some(it) == lossy));
        format!("a,b,loss\n{}", String::from_iter(links.iter().map(row)))
    };
    folder.write("a/links.csv", &list(None));
    for (name, blocked) in [("rovers", links.first()), ("relays", links.last())] {
        for file in ["scenario.toml", "stations.csv", "ground.csv", "posts.csv"] {
            folder.write(
                &format!("{name}/{file}"),
                &folder.read(&format!("a/{file}")),
            );
        }
        folder.write(&format!("{name}/links.csv"), &list(blocked));
        let (_, kept) = folder.report(&format!(
            "a {name} --train 100 --test 1500 --out {name}-audit"
        ));
        assert_eq!(kept, name == "rovers");
    }
}

/// As after a `fleet add` and a `fleet move`: a rover's row follows the relays', and some are retired.
#[test]
fn a_changed_fleet_gets_a_verdict_and_a_plan() {
    let folder = &Scratch::with(&["canyon --stations 16 --faults 0 --runs 2 --out new"]);
    let mut changed = folder.load("new");
    let added = changed.station(8).place;
    let roles = [[Role::Retired; 3].as_slice(), &[Role::Rover; 2]].concat();
    (changed.stations).extend(roles.into_iter().map(|it| Station::new(added, it)));
    changed.stations[3].role = Role::Retired;
    changed.inputs.clear();
    changed.fit_fence().unwrap();
    changed.save(folder.join("changed")).unwrap();
    // Deaf posts lie under no cover, so the cells are played.
    for line in [
        "changed --meshes 2 --rivals 1 --out one",
        "changed changed --posts holes --with reach=0.5 --out two",
    ] {
        let (report, _) = folder.report(&format!("{line} --train 5 --test 5"));
        assert!(report["verdict"].is_string(), "{line}");
    }
    let plan = folder.plan("changed --runs 2 --down 0");
    assert_eq!(plan["commits"]["committed"], 2, "{}", plan["commits"]);
}

#[test]
fn a_pass_says_which_receivers_it_holds_against() {
    let folder = &Scratch::with(&["canyon --stations 16 --faults 0 --out a"]);
    for (nth, (with, words)) in [
        (
            "--seed 1",
            "take a collision for silence, and hear 100% as far",
        ),
        (
            "--with receiver=capture --with reach=2",
            "strongest frame, and hear 200% as far",
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let said = printed(folder, &format!("audit a a {with} --out {nth}")).replace('\n', " ");
        assert!(said.contains("PASS") && said.contains(words), "{said}");
        assert!(folder.read(&format!("{nth}/audit.html")).contains(words));
    }
}
