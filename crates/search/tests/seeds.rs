//! A quick share of the search, by the options of `quiet-mesh search`.
//!
//! Most seeds go to the fence, since gossip cannot hide a mesh. `.ci/deep search` plays more of each.

use std::ops::Range;

use clap::{Args, Command, FromArgMatches};
use quiet_mesh_core::MemoryStore;
use quiet_mesh_search::{Sweep, TornStore, Trial};

const MACHINES: &str = "--machines --stations 4 --runs 16";

fn trial(options: &str) -> Trial {
    let command = Trial::augment_args(Command::new("search").no_binary_name(true));
    Trial::from_arg_matches(&command.get_matches_from(options.split_whitespace())).unwrap()
}

#[track_caller]
fn passes(options: &str, seeds: Range<u64>, reached: &[&str]) {
    let sweep = Sweep::of::<MemoryStore>(trial(options), seeds, || ());
    assert!(sweep.passed(), "{options}: {sweep}");
    for &what in reached {
        assert!(sweep.coverage.contains_key(what), "none reached: {what}");
    }
}

/// The same for a sample so small that one rover whose claim has no room would fail it.
#[track_caller]
fn passes_but_for_third_starts(options: &str, seeds: Range<u64>) -> Sweep {
    let mut sweep = Sweep::of::<MemoryStore>(trial(options), seeds, || ());
    for calm in sweep.progress.values_mut() {
        calm.members.done -= calm.after_third_starts.done;
        calm.members.owed -= calm.after_third_starts.owed;
    }
    assert!(sweep.passed(), "{options}: {sweep}");
    sweep
}

#[test]
fn small_meshes_keep_every_promise_through_every_kind_of_fault() {
    let reached = [
        "crashes",
        "pauses",
        "wipes",
        "rollbacks",
        "cuts",
        "floods during recovery",
        "moves",
        "changes to lossy and one-way links",
        "slow disks",
        "failing disks",
        "clock steps back",
        "whole fleet down",
        "faults after a vote",
        "faults between runs",
        "faults during recovery",
        "inputs offered mid-run",
        "inputs lost with a disk",
        "deliveries lost and sent again",
        "deliveries unanswered and sent again",
        "recoveries from the mesh",
        "results learned later",
        "runs that some committed and some aborted",
    ];
    passes("", 0..100, &reached);
}

#[test]
fn they_keep_orders_and_a_state() {
    let reached = ["orders delivered", "orders expired", "orders withdrawn"];
    passes("--orders --cells", 0..60, &reached);
    passes("--orders", 0..20, &reached);
}

#[test]
fn they_keep_them_when_own_entries_outlive_stores() {
    let reached = ["logs that outlived a store"];
    passes("--own-entries --orders", 0..30, &reached);
    passes("--own-entries --orders --cells", 0..100, &reached);
}

#[test]
fn they_hold_through_changes_of_epoch() {
    let reached = ["changes of roster", "changeovers with no restart"];
    passes("--epochs --cells", 0..100, &reached);
    passes("--epochs", 0..30, &reached);
}

#[test]
fn small_fences_keep_it_all_while_their_relays_fail() {
    let reached = [
        "roots killed in mid-run",
        "whole fence down",
        "relays' disks lost",
        "pledges cut short",
        "lists of who was heard",
        "runs that were followed though nobody committed them",
        "orders delivered",
        "changes of roster",
    ];
    passes("--cells", 0..300, &reached[..6]);
    passes("--cells --orders --epochs", 0..60, &reached);
}

#[test]
fn no_run_is_undone_while_one_station_holds_it_and_no_recovery_waits_for_another() {
    let reached = [
        "marks lost",
        "recoveries by marks with a rover off",
        "recoveries that may need every station",
    ];
    passes("--disks --cells", 0..150, &reached);
    passes(
        "--disks --cells --epochs --own-entries",
        0..50,
        &reached[..1],
    );
    passes("--disks", 0..50, &reached);
}

#[test]
fn the_others_make_progress_while_some_stay_deaf_mute_or_dead() {
    let reached = ["stations with a lasting fault"];
    let on_a_fence = [reached[0], "owed runs with most rovers off"];
    passes("--lasting --orders --runs 4 --cells", 0..90, &on_a_fence);
    passes("--lasting --orders --runs 4", 0..30, &reached);
    let changing = "--lasting --orders --runs 6 --cells --epochs";
    passes(changing, 0..30, &["roots killed in mid-run"]);
}

#[test]
fn the_seeds_that_once_failed_pass() {
    for (options, seed) in [
        // These count a key twice if the own entry outlives a store and the log of keys does not.
        ("--own-entries --stations 4", 832_049),
        ("--own-entries --orders --epochs", 820_839),
        // A correction that a spare dated goes to the machine in service, and is resumed from that date.
        (MACHINES, 678),
        // A resumed reading gets a date that has seen a later one.
        (MACHINES, 860),
        // A client resumes from an old receipt, and then asks a backup from before its resend.
        (MACHINES, 888),
        // An old image starts, and its disk fails, so a sending gets no answer on a clock that is not proven.
        (MACHINES, 1201),
        // A client waits on a lost input while another's resend changes the salt.
        ("", 7_000_249),
        // A backup has an input whose write was told as failed, and its client repeats the key.
        ("--own-entries --orders --epochs", 7_000_539),
        // A store of the next season is put back beside a log of the last.
        (&format!("{MACHINES} --own-entries"), 7_001_317),
        // Only the last acceptor holds the newest snapshot, and must propose in time.
        ("--cells", 926),
        // A rover is counted, misses that proposal, and is then heard in runs that abort.
        ("", 910_462),
        // A new rover's store is put back before it has committed as a member.
        ("", 1292),
        // A rover that is let back in stays away, so 11 of the other 20 are still a quorum.
        ("--cells --orders --epochs", 5_101_591),
        // A quorum has saved a run that nobody has been told of, so one of them must keep it.
        ("--disks", 7_002_653),
    ] {
        passes_but_for_third_starts(options, seed..seed + 1);
    }
}

#[test]
#[should_panic(expected = "fell short")]
fn known_issue_a_guard_that_has_just_gone_deaf_costs_no_rover() {
    passes("--lasting --orders --runs 4 --cells", 158..159, &[]);
}

#[test]
#[should_panic(expected = "fell short")]
fn known_issue_a_guard_that_has_just_gone_deaf_costs_none_beside_other_ailing_relays() {
    passes("--lasting --orders --runs 4 --cells", 25..26, &[]);
}

/// Every relay is put back late in run 9, and run 10 has no fault. The rovers of one cell have three snapshots.
#[test]
fn a_fence_that_has_lost_every_store_commits_its_first_calm_run() {
    let mut trial = trial("--cells --orders --epochs");
    (trial.seed, trial.trace) = (40, true);
    let trace = trial.play::<MemoryStore>().trace;
    let has_fetched = |it: &String| it.contains("run: 10, stall: Some(FetchingSnapshot)");
    assert!(
        !trace.iter().any(has_fetched),
        "run 10 only fetched a snapshot"
    );
}

#[test]
fn runs_commit_beside_three_ailing_relays() {
    passes(
        "--lasting --orders --runs 4 --cells",
        7_001_480..7_001_481,
        &[],
    );
}

#[test]
fn ailing_relays_keep_no_rover_out_for_long() {
    for (options, seed) in [
        // A listener is short of covers, and one guard is too deaf to hear it ask for a raise.
        ("--lasting --orders --runs 4 --cells", 7_000_049),
        // Relays are carried off and back, and five others of the 15 then ail.
        ("--cells --lasting", 5_202_596),
        ("--lasting --orders --runs 4 --cells", 158),
        ("--lasting --orders --runs 4 --cells", 25),
    ] {
        let report = Trial {
            seed,
            ..trial(options)
        }
        .play::<MemoryStore>();
        assert_eq!(report.failures(), [""; 0], "{seed}");
    }
}

#[test]
#[should_panic(expected = "members after a third start")]
fn known_issue_rovers_are_members_after_storms_of_restarts() {
    let sweep = Sweep::of::<MemoryStore>(trial("--cells --own-entries --orders"), 40..100, || ());
    // Their own share, since that of all members hides them if enough others are owed.
    let share = sweep.progress["cells"].after_third_starts;
    assert!(
        sweep.passed() && 100 * share.done >= 99 * share.owed,
        "{sweep}"
    );
}

#[test]
fn the_daemons_store_keeps_them_through_torn_writes() {
    for (options, seeds) in [("", 0..30), ("--cells", 0..10)] {
        let trial = trial(&format!("--stations 4 --own-entries {options}"));
        let sweep = Sweep::of::<TornStore>(trial, seeds, || ());
        assert_eq!(sweep.failed, 0, "{sweep}");
        assert!(sweep.coverage.contains_key("power cuts in a torn write"));
    }
}

#[test]
fn marks_count_once_whichever_machine_has_the_id() {
    let reached = [
        "replacements",
        "replacements taken back",
        "machines that were let in again",
        "spares that joined",
        "copies that took over",
        "new seasons",
        "clocks that ran ahead",
        "marks sent out of reach",
        "marks resumed",
        "marks called lost",
        "marks listed as dropped",
        "dropped keys repeated bare",
    ];
    passes(&format!("{MACHINES} --cells"), 0..140, &reached);
    passes(MACHINES, 0..60, &reached);
    let all = format!("{MACHINES} --cells --orders --epochs --own-entries");
    let coverage = passes_but_for_third_starts(&all, 0..40).coverage;
    assert!(coverage.contains_key(reached[0]));
}

/// The control: a bare key counts twice at a log that never had it.
#[test]
fn the_judge_of_marks_fails_a_client_that_breaks_the_rules() {
    let trial = trial(&format!("{MACHINES} --unassuming"));
    let sweep = Sweep::of::<MemoryStore>(trial, 0..40, || ()).to_string();
    assert!(sweep.contains("counts twice"), "{sweep}");
}

#[test]
fn a_seed_replays_step_for_step() {
    let mut traced = trial("");
    traced.trace = true;
    let trace = |seed| Trial { seed, ..traced }.play::<MemoryStore>().trace;
    assert_eq!(trace(1), trace(1));
    assert_ne!(trace(1), trace(2));
}
