use std::collections::HashSet;

use quiet_mesh_client::{Fate, RadioState, RunStatus, Submission};
use quiet_mesh_core::Role;
use quiet_mesh_station::{Arrival, Folder, bind_to_this_machine};

use crate::fixture::*;

#[test]
fn an_outcome_shows_at_the_deadline_and_not_before() {
    let mut roles = [Role::Rover; 5];
    roles[4] = Role::Relay;
    let mut site = Site::start(&roster(&roles));
    assert_eq!(site.add(0, 5, "a"), 0);
    assert_eq!(site.add(3, u32::MAX, "a"), 0);
    assert_eq!(problem(site.offer(4, 1, None)), "not-a-rover");
    assert_eq!(problem(site.client(0).latest_run()), "no-run-yet");
    let waiting = site.client(1).begin_run(0, LONG).unwrap();

    // The outcome is on the disk from the cutoff slot on.
    site.play_to(0, site.timing().cutoff_slot);
    assert_eq!(site.add(1, 7, "late"), 1);
    assert_eq!(site.report(0, 0).status, RunStatus::Pending);
    assert_eq!(site.client(0).runs(0).unwrap(), []);
    let not_yet = waiting_after(&[]);
    assert_eq!(site.fate(0, Some("a")), not_yet);
    site.start_stations([2]);
    assert_eq!(site.report(2, 0).status, RunStatus::Pending);

    site.play_through(0);
    for id in 0..4 {
        assert_eq!(site.census(id, 0), (4, 5 + u64::from(u32::MAX)));
    }
    assert_eq!(
        waiting.finish().unwrap(),
        site.client(1).latest_run().unwrap()
    );
    assert_eq!(
        site.report(1, 0).end_slot,
        Some(site.timing().slots_per_run)
    );
    assert_eq!(site.fate(0, Some("a")), Fate::Counted { run: 0 });
    assert_eq!(site.report(4, 0).status, RunStatus::NoRecord);
    assert!(!site.folder(4).store().exists());
}

#[test]
fn a_restart_keeps_outcomes_and_keys_even_with_no_clock() {
    let mut site = Site::start(&rovers(3));
    site.add(0, 5, "a");
    site.play_through(1);
    let before = site.client(0).runs(0).unwrap();
    assert_eq!(before.len(), 2);
    site.start_stations([0]);
    let again = site.offer(0, 5, Some("a")).unwrap();
    assert_eq!((again.first_run, again.repeat), (0, true));
    assert_eq!(problem(site.offer(0, 6, Some("a"))), "key-reused");

    // Station 1 has written nothing since the cutoff slot.
    let last_run = site.file(1, "state/last-run");
    wait_until(|| std::fs::read(&last_run).unwrap().starts_with(&[1]));
    site.air = None;
    site.start_stations([0, 1]);
    assert_eq!(site.client(0).runs(0).unwrap(), before);
    assert_eq!(site.census(1, 1), (3, 5));
    assert_eq!(site.report(0, 2).status, RunStatus::Pending);
    assert_eq!(problem(site.offer(0, 1, None)), "no-time-lock");
    assert_eq!(site.status(0).input[0].value, Some(5));
}

#[test]
fn a_waiting_client_is_told_of_exclusion_and_then_of_the_count() {
    let mut site = Site::after_run_0(&rovers(4));
    // A rover with no disk takes a run to get its row back.
    site.restart_wiped(0);
    assert_eq!(site.add(0, 5, "a"), 1);
    let client = site.client(0);
    let told = std::thread::spawn(move || client.wait_for_fate(1, Some("a"), 0, LONG).unwrap());
    site.play_through(1);
    assert_eq!(told.join().unwrap(), waiting_after(&[1]));

    let client = site.client(0);
    let told = std::thread::spawn(move || client.wait_for_fate(1, Some("a"), 1, LONG).unwrap());
    site.play_through(2);
    assert_eq!(told.join().unwrap(), Fate::Counted { run: 2 });
    assert_eq!(site.census(3, 2), (4, 5));
}

#[test]
fn a_lost_disk_loses_nothing_counted_and_says_what_it_did_lose() {
    for keeps_a_backup in [false, true] {
        let mut site = Site::start(&rovers(4));
        site.add(0, 10, "first");
        site.play_through(0);
        site.back_up();
        let counted = site.offer(0, 5, Some("counted")).unwrap().receipt;
        site.play_through(1);
        let doomed = site.offer(0, 100, Some("doomed")).unwrap().receipt;
        match keeps_a_backup {
            true => site.restart_from_backup(),
            false => site.restart_wiped(0),
        }
        assert!(site.status(0).recovering);
        assert_eq!(site.report(0, 1).status, RunStatus::NoRecord);
        site.add(0, 3, "after");
        site.play_through(3);

        assert!(site.report(0, 2).recovery.unwrap().disk_was_old);
        assert_eq!(site.census(1, 3), (4, 18));
        let fate = |first_run, key| site.fate(first_run, Some(key));
        let told =
            [doomed, counted].map(|it| site.client(0).track(&it, None, 0, LONG).unwrap().fate);
        assert_eq!(told, [Fate::Lost { run: 3 }, Fate::Counted { run: 1 }]);
        assert_eq!(fate(2, "doomed"), Fate::Unknown { run: 3 });
        assert_eq!(fate(2, "after"), Fate::Counted { run: 3 });
    }
}

#[test]
fn only_the_first_start_trusts_an_empty_store() {
    let mut site = Site::start(&rovers(3));
    assert!(!site.status(0).recovering);
    site.add(0, 5, "a");
    site.restart_wiped(0);
    assert!(site.status(0).recovering);
    site.play_through(0);
    assert_eq!(site.report(1, 0).excluded, Some(vec![0]));
}

#[test]
fn a_missed_result_is_learned_and_never_passed_off_as_a_commit() {
    let mut site = Site::start(&rovers(5));
    site.add(1, 5, "a");
    site.control().set_cuts(&[vec![0]]).unwrap();
    site.play_through(0);
    assert_eq!(site.report(0, 0).learned, None);
    site.control().set_cuts(&[]).unwrap();
    site.play_through(2);

    let report = site.report(0, 0);
    assert_eq!((report.status, &report.result), (RunStatus::Aborted, &None));
    assert_eq!(
        report.learned,
        site.report(1, 0).outcome().unwrap().decision
    );
    assert_eq!(site.client(0).runs(0).unwrap()[0], report);
}

#[test]
fn a_copied_folder_is_reported_and_counted_once() {
    let mut site = Site::start(&rovers(3));
    site.add(0, 5, "a");
    let copy = Folder::new(site.path("copy"));
    copy_folder(site.folder(0).path(), copy.path());
    let _clone = Running::start(site.open(&copy).unwrap());
    await_alarm(&copy.client(), "clone");
    assert_eq!(copy.client().status().unwrap().radio, RadioState::Refused);
    assert_eq!(
        problem(copy.client().submit(&Submission::add(1))),
        "no-time-lock"
    );
    site.play_through(0);
    assert_eq!(site.census(1, 0), (3, 5));
}

#[test]
fn no_frame_repeats_after_a_whole_folder_is_put_back_mid_run() {
    let mut site = Site::provision(&rovers(3));
    copy_folder(site.folder(0).path(), &site.path("image"));
    site.start_air(quiet_mesh_radio::control::Clock::Virtual);
    site.start_stations(0..3);
    site.add(0, 5, "a");
    site.play_to(1, site.timing().vote_slot);
    site.stop(0);
    std::fs::remove_dir_all(site.folder(0).path()).unwrap();
    copy_folder(&site.path("image"), site.folder(0).path());
    site.start_stations([0]);
    site.play_through(3);

    let frames: Vec<String> = (0..4)
        .flat_map(|run| site.tap(run))
        .map(|it| it.1)
        .collect();
    assert!(frames.len() > 100);
    assert_eq!(frames.iter().collect::<HashSet<_>>().len(), frames.len());
    assert_eq!(site.census(0, 3), (3, 5));
}

/// Rovers 0 to 2 are a quorum of four. They are started again once `harm` has been done to rover 0
/// and `idle_runs` have passed. Returns whether they commit without the fourth.
fn three_commit_after(idle_runs: u64, harm: impl FnOnce(&Site)) -> bool {
    let mut site = Site::after_run_0(&rovers(4));
    site.back_up();
    site.add(0, 5, "a");
    site.play_through(2);
    [0, 3].into_iter().for_each(|id| site.stop(id));
    let run = 3 + idle_runs;
    site.play_through(run - 1);
    harm(&site);
    site.start_stations(0..3);
    site.play_through(run);
    let has_committed = site.report(1, run).status == RunStatus::Committed;
    if !has_committed {
        await_alarm(&site.client(1), "among them [3]");
    }
    site.start_stations([3]);
    site.play_through(run + 2);
    assert_eq!(site.census(0, run + 2), (4, 5));
    has_committed
}

#[test]
fn a_store_that_was_put_back_counts_by_its_mark_and_not_without() {
    fn put_back(site: &Site) {
        std::fs::copy(site.path("backup"), site.folder(0).store()).unwrap();
    }
    assert!(three_commit_after(1, |_| ()));
    assert!(three_commit_after(1, put_back));
    assert!(!three_commit_after(1, |site| {
        put_back(site);
        lose_mark(site);
    }));
}

fn lose_mark(site: &Site) {
    std::fs::remove_file(site.folder(0).path().join("identity/mark")).unwrap();
}

/// Its store could be a backup, and nothing is left to show that it is none.
#[test]
#[should_panic(expected = "runs wait")]
fn known_issue_a_voter_that_has_lost_only_its_mark_counts() {
    assert!(three_commit_after(1, lose_mark), "runs wait");
}

/// Three votes have left the latest mark in the odd pages.
fn damage_mark(site: &Site, pages: &[u64]) {
    let path = site.folder(0).path().join("identity/mark");
    let file = std::fs::File::options().write(true).open(path).unwrap();
    for page in pages {
        std::os::unix::fs::FileExt::write_all_at(&file, b"torn", 4096 * page + 2).unwrap();
    }
}

#[test]
fn no_bad_page_costs_a_mark() {
    for page in 0..4 {
        assert!(three_commit_after(0, |site| damage_mark(site, &[page])));
    }
}

#[test]
fn a_mark_that_lacks_a_slot_counts_only_where_the_store_has_a_later_one() {
    assert!(three_commit_after(0, |site| damage_mark(site, &[1, 3])));
    assert!(!three_commit_after(0, |site| damage_mark(site, &[0, 2])));
    assert!(!three_commit_after(0, |site| {
        damage_mark(site, &[1, 3]);
        std::fs::copy(site.path("backup"), site.folder(0).store()).unwrap();
    }));
}

#[test]
fn another_station_s_mark_does_not_count_though_the_folder_is_said_to_be_moved() {
    for (from, counts) in [(0, true), (3, false)] {
        let commits = three_commit_after(0, |site| {
            let [from, to] = [from, 0].map(|id| site.folder(id).path().join("identity/mark"));
            std::fs::write(to, std::fs::read(from).unwrap()).unwrap();
            let (catalog, moved) = (Default::default(), Some(Arrival::Moved));
            bind_to_this_machine(&site.folder(0), &catalog, moved, || Ok(None)).unwrap();
        });
        assert_eq!(commits, counts, "the mark of station {from}");
    }
}

#[test]
fn a_copy_of_a_folder_counts_toward_no_quorum_until_it_has_caught_up() {
    assert!(!three_commit_after(0, |site| {
        std::fs::rename(site.folder(0).path(), site.path("original")).unwrap();
        copy_folder(&site.path("original"), site.folder(0).path());
    }));
}

#[test]
fn a_copy_of_an_identity_with_no_store_is_known_for_a_copy_too() {
    assert!(!three_commit_after(0, |site| {
        std::fs::rename(site.folder(0).path(), site.path("original")).unwrap();
        copy_folder(&site.path("original"), site.folder(0).path());
        std::fs::remove_file(site.folder(0).store()).unwrap();
    }));
}

#[test]
fn the_rows_give_each_reading_as_its_rover_s_report_does() {
    let mut roster = rovers(4);
    roster.algorithms.push("max".into());
    let mut site = Site::start(&roster);
    for (id, value) in [(0, 0), (1, 7)] {
        let reading = Submission::set("reading", value);
        site.client(id).submit(&reading).unwrap();
    }
    site.play_through(0);
    site.report(3, 0);
    let rows = site.client(3).rows().unwrap().unwrap().rows;
    let readings = Vec::from_iter(rows.iter().map(|it| it.counted["reading"]));
    assert_eq!(readings, [Some(0), Some(7), None, None]);
}
