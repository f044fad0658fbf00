//! What a station tells of its inputs, and what its clients do about a lost disk.

use std::fs;
use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use quiet_mesh_client::{Delivery, Fate, Submission};
use quiet_mesh_core::Receipt;

use crate::disk::{Faults, volume};
use crate::fixture::*;

/// Adds to station 0's tally with no key, and returns the key that the station issues.
fn add_unkeyed(site: &Site, amount: u8) -> String {
    let mut stream = site.connect(0);
    let request =
        format!("POST /v1/inputs HTTP/1.1\r\nContent-Length: 9\r\n\r\n{{\"add\":{amount}}}");
    stream.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let key = response
        .lines()
        .find_map(|it| it.strip_prefix("Fate-Key: "));
    key.expect(&response).to_owned()
}

#[test]
fn issued_keys_tell_the_inputs_that_a_rollback_kept_from_the_one_it_lost() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    let before = add_unkeyed(&site, 1);
    site.back_up();
    let doomed = add_unkeyed(&site, 2);
    site.restart_from_backup();
    let after = add_unkeyed(&site, 4);
    site.play_through(2);

    assert_eq!(site.census(1, 2), (4, 5));
    let fate = |key| site.fate(1, key);
    assert_eq!(fate(Some(&before)), Fate::Counted { run: 2 });
    assert_eq!(fate(Some(&doomed)), Fate::Lost { run: 2 });
    assert_eq!(fate(Some(&after)), Fate::Counted { run: 2 });
    // Any one answer would be false for one of the three.
    assert_eq!(fate(None), Fate::Unknown { run: 2 });
}

#[test]
fn an_input_from_well_before_a_restart_needs_no_key() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    site.control().set_cuts(&[vec![0]]).unwrap();
    site.start_stations([0]);
    site.play_through(1);
    add_unkeyed(&site, 1);
    site.play_through(3);
    site.start_stations([0]);
    site.control().set_cuts(&[]).unwrap();
    site.play_through(5);
    assert_eq!(site.fate(2, None), Fate::Counted { run: 5 });
}

#[test]
fn a_client_is_told_of_an_exclusion_that_its_station_learned() {
    let mut site = Site::start(&rovers(5));
    site.add(0, 5, "a");
    site.stop(0);
    site.play_through(0);
    site.start_stations([0]);
    site.play_through(1);
    let fate = site.client(0).wait_for_fate(0, Some("a"), 1, LONG).unwrap();
    let both = waiting_after(&[0, 1]);
    assert_eq!(fate, both);
}

/// Has the delivery's client speak to station 0 until it has nothing new to hear or send.
fn attend(site: &Site, delivery: &mut Delivery) {
    for _ in 0..3 {
        site.client(0).advance(delivery, Duration::ZERO).unwrap();
    }
}

#[test]
fn deliveries_are_counted_once_through_one_wipe_after_another() {
    let mut site = Site::start(&rovers(4));
    let mut deliveries = Vec::new();
    for round in 0..4 {
        // One input is entered when the disk goes, and the other is on that disk alone.
        for amount in [1 << (4 * round), 4 << (4 * round)] {
            deliveries.push(Delivery::new(Submission::add(amount)));
            deliveries.iter_mut().for_each(|it| attend(&site, it));
            site.play_to(2 * round, site.timing().entry_slot);
        }
        site.restart_wiped(0);
        site.play_through(2 * round + 1);
    }
    for run in 8..10 {
        deliveries.iter_mut().for_each(|it| attend(&site, it));
        site.play_through(run);
    }
    for delivery in &mut deliveries {
        site.client(0).deliver(delivery, LONG).unwrap();
        assert!(matches!(delivery.fate(), Some(Fate::Counted { .. })));
    }
    assert_eq!(site.census(1, 9), (4, 0x5555));
    await_alarm(&site.client(0), "wiped or rolled back");
}

#[test]
fn a_receipt_from_many_runs_before_a_wipe_is_still_counted() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    let ack = site.offer(0, 5, None).unwrap();
    site.play_through(5);
    site.restart_wiped(0);
    let mut delivery = Delivery::resume(Submission::add(5), ack.receipt);
    site.play_through(7);
    attend(&site, &mut delivery);
    assert_eq!(delivery.fate(), Some(&Fate::Counted { run: 7 }));
}

#[test]
fn a_resumed_delivery_is_acknowledged_only_by_a_disk_that_has_that_very_input() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    let receipt = site.offer(0, 5, Some("a")).unwrap().receipt;
    let resume = |amount| Delivery::resume(Submission::add(amount).key("a"), receipt.clone());
    let other = site.client(0).deliver(&mut resume(500), Duration::ZERO);
    assert_eq!(problem(other), "key-reused");
    let mut kept = resume(5);
    attend(&site, &mut kept);
    assert_eq!(kept.ack().unwrap().receipt.number, receipt.number);

    site.restart_wiped(0);
    let mut lost = resume(5);
    attend(&site, &mut lost);
    assert_eq!(lost.ack(), None);
    for run in 1..=3 {
        site.play_through(run);
        (0..2).for_each(|_| attend(&site, &mut lost));
    }
    assert_eq!(site.census(1, 3), (4, 5));

    // The first receipt is still that of a lost input, and no file has the key of its replacement.
    site.stop(0);
    fs::remove_file(site.path("fleet/station-0/identity/taken-keys")).unwrap();
    fs::remove_file(site.folder(0).store()).unwrap();
    site.start_stations([0]);
    let mut again = resume(5);
    for run in 4..=7 {
        site.play_through(run);
        (0..2).for_each(|_| attend(&site, &mut again));
    }
    assert!(again.is_over());
    assert_eq!(site.census(1, 7), (4, 5));
}

#[test]
fn a_resumed_delivery_that_the_station_never_took_is_taken_at_once() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    let mut delivery = Delivery::resume(Submission::add(5), Receipt::unanswered(1));
    attend(&site, &mut delivery);
    assert_eq!(delivery.ack().map(|it| it.first_run), Some(1));
}

#[test]
fn an_unanswered_input_is_sent_again_only_if_no_run_can_have_counted_it() {
    let mut site = Site::start(&rovers(4));
    let [mut counted, mut dropped] = [(1, 0), (4, 1)].map(|(amount, next_run)| {
        let mut delivery = Delivery::new(Submission::add(amount));
        site.client(0).submit(delivery.submission()).unwrap();
        delivery.unanswered(next_run);
        site.play_through(0);
        delivery
    });
    site.restart_wiped(0);
    for run in 1..=3 {
        site.play_through(run);
        attend(&site, &mut counted);
        attend(&site, &mut dropped);
    }
    assert_eq!(counted.fate(), Some(&Fate::Unknown { run: 2 }));
    assert_eq!(dropped.fate(), Some(&Fate::Counted { run: 3 }));
    assert_eq!(site.census(1, 3), (4, 5));
}

#[test]
fn a_rollback_that_the_mesh_cannot_see_raises_the_alarm_when_a_client_asks() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    site.back_up();
    let mut delivery = Delivery::new(Submission::add(5));
    attend(&site, &mut delivery);
    site.restart_from_backup();
    site.play_through(2);
    assert_eq!(site.status(0).alarms, [""; 0]);
    attend(&site, &mut delivery);
    await_alarm(&site.client(0), "wiped or rolled back");
    site.play_through(3);
    assert_eq!(site.census(1, 3), (4, 5));
}

#[test]
fn a_station_with_no_clock_passes_off_no_run_as_the_latest() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    assert!(!site.client(0).latest_run().unwrap().stale);
    site.air = None;
    wait_until(|| site.client(0).latest_run().unwrap().stale);
    site.start_stations([0]);
    assert_eq!(problem(site.client(0).latest_run()), "no-time-lock");
    assert_eq!(site.census(0, 0), (4, 0));
}

#[test]
fn a_fleet_whose_every_store_is_put_back_keeps_its_sum() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "a");
    site.play_through(0);
    let backups = [0, 1, 2, 3].map(|id| fs::read(site.folder(id).store()).unwrap());
    site.add(0, 100, "b");
    site.play_through(1);
    for (id, backup) in (0..).zip(backups) {
        site.stop(id);
        fs::write(site.folder(id).store(), backup).unwrap();
    }
    site.start_stations(0..4);
    site.play_through(3);
    assert_eq!(site.census(1, 3), (4, 105));
    await_alarm(&site.client(0), "wiped or rolled back");
}

#[test]
fn an_input_taken_in_the_run_of_a_recovery_keeps_its_fate_through_a_wipe() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    site.start_stations([0]);
    site.play_to(1, site.timing().entry_slot);
    let ack = site.offer(0, 5, None).unwrap();
    site.play_through(2);
    site.restart_wiped(0);
    site.play_through(4);
    let tracked = site.client(0).track(&ack.receipt, None, 0, LONG).unwrap();
    assert_eq!(tracked.fate, Fate::Counted { run: 4 });
}

/// Loses station 0's store, and nothing beside its identity.
fn lose_store(site: &mut Site) {
    site.stop(0);
    fs::remove_file(site.folder(0).store()).unwrap();
    site.start_stations([0]);
}

#[test]
fn a_key_that_a_lost_store_took_counts_once() {
    let mut site = Site::start(&rovers(4));
    let counted = site.offer(0, 5, Some("counted")).unwrap();
    site.play_through(0);
    site.add(0, 10, "lost, and sent again at once");
    site.add(0, 20, "lost, and sent again later");
    lose_store(&mut site);
    let repeats = |site: &Site, amount, key| site.offer(0, amount, Some(key)).unwrap().repeat;
    assert!(!repeats(&site, 10, "lost, and sent again at once"));
    site.play_through(2);
    assert!(!repeats(&site, 20, "lost, and sent again later"));
    site.play_through(3);

    lose_store(&mut site);
    site.play_through(5);
    let again = site.offer(0, 5, Some("counted")).unwrap();
    assert_eq!(again.receipt.number, counted.receipt.number);
    assert!(repeats(&site, 10, "lost, and sent again at once"));
    assert!(repeats(&site, 20, "lost, and sent again later"));
    assert_eq!(problem(site.offer(0, 6, Some("counted"))), "key-reused");
    site.play_through(6);
    assert_eq!(site.census(1, 6), (4, 35));
}

#[test]
fn an_unanswered_input_that_a_lost_store_took_is_found_by_its_key() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "k");
    site.play_through(0);
    lose_store(&mut site);
    site.play_through(2);
    let mut delivery = Delivery::resume(Submission::add(5).key("k"), Receipt::unanswered(0));
    attend(&site, &mut delivery);
    assert_eq!(delivery.fate(), Some(&Fate::Counted { run: 2 }));
}

#[test]
fn a_key_may_begin_as_those_that_older_formats_issued() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    site.add(0, 5, "issued-17");
    site.start_stations([0]);
    site.play_through(2);
    assert_eq!(site.fate(1, Some("issued-17")), Fate::Counted { run: 2 });
}

#[test]
fn a_repeat_needs_no_clock() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "k");
    site.stop(0);
    site.air = None;
    site.start_stations([0]);
    assert!(site.offer(0, 5, Some("k")).unwrap().repeat);
    assert_eq!(problem(site.offer(0, 5, Some("new"))), "no-time-lock");
}

#[test]
fn a_store_from_the_end_of_a_recovery_that_is_put_back_at_once_keeps_its_next_input() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    site.stop(0);
    site.start_stations([0]);
    site.add(0, 7, "while it recovers");
    site.play_through(1);
    assert_eq!(site.census(0, 1), (3, 0));
    site.back_up();
    site.add(0, 20, "lost");
    site.restart_from_backup();
    site.add(0, 500, "after");
    site.play_through(3);
    assert_eq!(site.census(1, 3), (4, 507));
    assert_eq!(site.fate(2, Some("after")), Fate::Counted { run: 3 });
}

#[test]
fn a_key_whose_copy_a_crash_prevented_outlives_its_store() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "copied");
    let log = site.folder(0).path().join("identity/taken-keys");
    let before = fs::read(&log).unwrap();
    site.add(0, 10, "not copied");
    site.stop(0);
    fs::write(&log, before).unwrap();
    site.start_stations([0]);
    site.play_through(1);
    lose_store(&mut site);
    site.play_through(3);
    assert!(site.offer(0, 10, Some("not copied")).unwrap().repeat);
    site.play_through(4);
    assert_eq!(site.census(1, 4), (4, 15));
}

#[test]
fn a_lost_reading_whose_key_is_repeated_does_not_go_over_a_newer() {
    let mut site = Site::start(&rovers(4));
    let set = |site: &Site, value: u32| {
        let body = format!(r#"{{"field": "priority", "set": {value}, "key": "{value}"}}"#);
        site.http(0, "POST /v1/inputs", &body).1
    };
    site.play_through(0);
    assert_says(set(&site, 10), "receipt");
    lose_store(&mut site);
    assert_says(set(&site, 90), "receipt");
    assert_says(set(&site, 10), "busy");
    site.play_through(2);
    assert_says(set(&site, 10), "superseded");
}

#[test]
#[should_panic(expected = "counted twice")]
fn known_issue_a_key_that_every_file_has_lost_counts_once() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "k");
    site.play_through(0);
    site.restart_wiped(0);
    site.play_through(2);
    site.add(0, 5, "k");
    site.play_through(3);
    assert_eq!(site.census(1, 3), (4, 5), "counted twice");
}

/// Two stores take one key for run 1, and a backup has the first taking. Returns the second's receipt.
fn take_a_key_on_two_stores(site: &mut Site) -> Receipt {
    site.play_through(0);
    site.add(0, 5, "k");
    site.back_up();
    lose_store(site);
    let again = site.offer(0, 5, Some("k")).unwrap();
    assert!(!again.repeat);
    again.receipt
}

/// Replaces station 0's store with any `backup`, beside its own entry.
fn replace_store(site: &mut Site, backup: Option<&str>, keeps_log: bool) {
    site.stop(0);
    let folder = site.folder(0);
    fs::remove_file(folder.store()).unwrap();
    if let Some(name) = backup {
        fs::copy(site.path(name), folder.store()).unwrap();
    }
    if !keeps_log {
        fs::remove_file(folder.path().join("identity/taken-keys")).unwrap();
    }
    site.start_stations([0]);
}

fn assert_counts_once(site: &mut Site, mut delivery: Delivery, keeps_log: bool) {
    for run in 2..=6 {
        attend(site, &mut delivery);
        site.play_through(run);
    }
    assert_eq!(site.census(1, 6), (4, 5), "counted twice");
    match keeps_log {
        true => assert!(matches!(delivery.fate(), Some(Fate::Counted { .. }))),
        false => assert!(matches!(delivery.fate(), Some(Fate::Unknown { .. }))),
    }
}

fn repeat_a_key_at_the_store_that_took_it_first(keeps_log: bool) {
    let mut site = Site::start(&rovers(4));
    take_a_key_on_two_stores(&mut site);
    site.play_through(1);
    replace_store(&mut site, Some("backup"), keeps_log);
    assert_counts_once(
        &mut site,
        Delivery::new(Submission::add(5).key("k")),
        keeps_log,
    );
}

fn track_a_key_whose_first_taking_came_back(keeps_log: bool) {
    let mut site = Site::start(&rovers(4));
    let receipt = take_a_key_on_two_stores(&mut site);
    site.restart_from_backup();
    site.add(0, 0, "so that it has an own entry");
    site.play_through(1);
    replace_store(&mut site, None, keeps_log);
    assert_counts_once(
        &mut site,
        Delivery::resume(Submission::add(5).key("k"), receipt),
        keeps_log,
    );
}

#[test]
fn a_key_that_two_stores_took_counts_once_whichever_comes_back() {
    repeat_a_key_at_the_store_that_took_it_first(true);
    track_a_key_whose_first_taking_came_back(true);
}

#[test]
fn an_input_is_not_called_lost_if_an_own_entry_with_no_log_may_have_its_twin() {
    repeat_a_key_at_the_store_that_took_it_first(false);
    track_a_key_whose_first_taking_came_back(false);
}

#[test]
fn a_key_alone_is_not_called_lost_if_its_twin_came_back_with_no_log() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    site.add(0, 5, "k");
    site.back_up();
    lose_store(&mut site);
    site.play_through(1);
    let second = site.offer(0, 5, Some("k")).unwrap();
    site.restart_from_backup();
    site.play_through(2);
    replace_store(&mut site, None, false);
    site.play_through(6);
    assert_eq!(site.census(1, 6), (4, 5));
    let fate = site.fate(second.first_run, Some("k"));
    assert!(matches!(fate, Fate::Unknown { .. }), "{fate:?}");
}

#[test]
fn a_log_that_is_lost_gets_back_the_keys_of_an_earlier_store_too() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "k");
    site.play_through(0);
    lose_store(&mut site);
    site.play_through(2);
    site.stop(0);
    fs::remove_file(site.folder(0).path().join("identity/taken-keys")).unwrap();
    site.start_stations([0]);
    site.play_through(4);
    lose_store(&mut site);
    site.play_through(6);
    assert!(site.offer(0, 5, Some("k")).unwrap().repeat);
}

#[test]
fn a_key_that_the_log_could_not_take_is_added_once_it_can() {
    let mut site = Site::start(&rovers(4));
    let log = site.folder(0).path().join("identity/taken-keys");
    fs::create_dir(&log).unwrap();
    site.add(0, 5, "k");
    fs::remove_dir(&log).unwrap();
    site.play_through(0);
    lose_store(&mut site);
    site.play_through(2);
    assert!(site.offer(0, 5, Some("k")).unwrap().repeat);
}

#[test]
fn a_rover_whose_store_is_lost_starts_on_a_full_disk_and_takes_no_key_twice() {
    let (mut site, faults) = (Site::start(&rovers(4)), Arc::<Faults>::default());
    site.add(0, 5, "k");
    site.play_through(0);
    site.stop(0);
    fs::remove_file(site.folder(0).store()).unwrap();
    faults.is_full.store(true, Ordering::SeqCst);
    site.start_on(0, volume(&site, &faults));
    assert_eq!(problem(site.offer(0, 5, Some("k"))), "store-unreadable");
    faults.is_full.store(false, Ordering::SeqCst);
    site.play_through(2);
    assert!(site.offer(0, 5, Some("k")).unwrap().repeat);
}

#[test]
fn a_folder_that_is_moved_or_put_back_whole_is_no_clone() {
    let mut site = Site::start(&rovers(4));
    let (folder, aside) = (site.folder(0).path().to_owned(), site.path("aside"));
    site.add(0, 5, "a");
    site.play_through(0);
    site.stop(0);
    // As between file systems, `identity` is made anew each time.
    copy_folder(&folder, &aside);
    for last_run in [2, 4, 6] {
        fs::remove_dir_all(&folder).unwrap();
        copy_folder(&aside, &folder);
        site.start_stations([0]);
        site.play_through(last_run);
        assert_eq!(site.census(1, last_run), (4, 5));
        let alarms = site.status(0).alarms;
        assert!(!alarms.iter().any(|it| it.contains("clone")), "{alarms:?}");
        site.stop(0);
    }
}
