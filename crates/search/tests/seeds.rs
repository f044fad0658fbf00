//! A quick share of the search.

use quiet_mesh_core::MemoryStore;
use quiet_mesh_search::{Sweep, TornStore, Trial};

const SMALL: Trial = Trial {
    seed: 0,
    stations: None,
    runs: 10,
    epochs: false,
    cells: false,
    orders: false,
    own_entries: false,
    machines: false,
    unassuming: false,
    lasting: false,
    trace: false,
};

const MACHINES: Trial = Trial {
    machines: true,
    stations: Some(4),
    runs: 16,
    ..SMALL
};

#[track_caller]
fn passes(trial: Trial, seeds: u64, reached: &[&str]) {
    let sweep = Sweep::of::<MemoryStore>(trial, 0..seeds, || ());
    assert!(sweep.passed(), "{sweep}");
    for &what in reached {
        assert!(sweep.coverage.contains_key(what), "none reached: {what}");
    }
}

#[track_caller]
fn passes_with_seed(trial: Trial, seed: u64) {
    let sweep = Sweep::of::<MemoryStore>(trial, seed..seed + 1, || ());
    assert!(sweep.passed(), "{sweep}");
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
    passes(SMALL, 300, &reached);
}

#[test]
fn they_keep_orders_and_a_state() {
    let orders = true;
    let reached = ["orders delivered", "orders expired", "orders withdrawn"];
    passes(Trial { orders, ..SMALL }, 60, &reached);
}

#[test]
fn they_keep_them_when_own_entries_outlive_stores() {
    let mut trial = SMALL;
    (trial.own_entries, trial.orders) = (true, true);
    passes(trial, 100, &["logs that outlived a store"]);
}

/// Each counts a key twice if the own entry outlives a store and the log of keys does not.
#[test]
fn a_key_that_two_stores_took_counts_once() {
    let mut four = SMALL;
    (four.own_entries, four.stations) = (true, Some(4));
    let mut changing = SMALL;
    (changing.own_entries, changing.orders, changing.epochs) = (true, true, true);
    passes_with_seed(four, 832_049);
    passes_with_seed(changing, 820_839);
}

#[test]
fn small_fences_keep_it_all_while_their_relays_fail() {
    let reached = [
        "roots killed in mid-run",
        "whole fence down",
        "runs that were followed though nobody committed them",
        "orders delivered",
        "changes of roster",
    ];
    let (cells, mut trial) = (true, SMALL);
    passes(Trial { cells, ..SMALL }, 100, &reached[..3]);
    (trial.cells, trial.orders, trial.epochs) = (true, true, true);
    passes(trial, 60, &reached);
}

#[test]
fn fences_keep_it_through_epochs_and_lasting_faults() {
    let mut trial = SMALL;
    (trial.cells, trial.orders, trial.epochs) = (true, true, true);
    (trial.lasting, trial.runs) = (true, 6);
    passes(trial, 30, &["roots killed in mid-run"]);
}

#[test]
fn the_others_make_progress_while_some_stay_deaf_mute_or_dead() {
    for cells in [false, true] {
        let mut trial = Trial { cells, ..SMALL };
        (trial.lasting, trial.orders, trial.runs) = (true, true, 4);
        passes(trial, 60, &["stations with a lasting fault"]);
    }
}

/// In this history only the last deputy holds the newest book.
#[test]
fn a_late_deputy_proposes_in_time_when_the_others_cannot() {
    let cells = true;
    passes_with_seed(Trial { cells, ..SMALL }, 926);
}

/// In this history a rover is counted, misses that motion, and is then heard in runs that abort.
#[test]
fn a_rover_that_has_never_held_a_motion_is_a_member_once_the_faults_end() {
    passes_with_seed(SMALL, 910_462);
}

/// In this history a new rover's store is put back before it has committed as a member.
#[test]
fn a_new_rover_on_an_old_store_tells_its_lost_inputs() {
    passes_with_seed(SMALL, 1292);
}

#[test]
fn the_daemons_store_keeps_them_through_torn_writes() {
    let mut trial = SMALL;
    (trial.stations, trial.own_entries) = (Some(4), true);
    let sweep = Sweep::of::<TornStore>(trial, 0..30, || ());
    assert_eq!(sweep.failed, 0, "{sweep}");
    assert!(sweep.coverage.contains_key("power cuts in a torn write"));
}

#[test]
fn they_hold_through_changes_of_epoch() {
    let epochs = true;
    let reached = ["changes of roster", "changeovers with no restart"];
    passes(Trial { epochs, ..SMALL }, 100, &reached);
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
    ];
    passes(MACHINES, 200, &reached);
    let mut all = MACHINES;
    (all.cells, all.orders, all.epochs, all.own_entries) = (true, true, true, true);
    passes(all, 40, &reached[..1]);
}

/// The control: a bare key counts twice at a log that never had it.
#[test]
fn the_judge_of_marks_fails_a_client_that_breaks_the_rules() {
    let mut trial = MACHINES;
    trial.unassuming = true;
    let sweep = Sweep::of::<MemoryStore>(trial, 0..40, || ());
    let mut failures = sweep.failures.values();
    assert!(
        failures.any(|it| it.what.contains("counts twice")),
        "{sweep}"
    );
}

#[test]
fn a_seed_replays_step_for_step() {
    let mut traced = SMALL;
    traced.trace = true;
    let trace = |seed| Trial { seed, ..traced }.play::<MemoryStore>().trace;
    assert_eq!(trace(1), trace(1));
    assert_ne!(trace(1), trace(2));
}
