//! What a station tells of its inputs, and what its clients do about a lost disk.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use quiet_mesh_client::{Delivery, Fate, Submission, Total};
use quiet_mesh_core::{Catalog, Receipt};
use quiet_mesh_station::{Arrival, StoppedLog, bind_to_this_machine};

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
    let mut site = Site::after_run_0(&rovers(4));
    let before = add_unkeyed(&site, 1);
    site.back_up();
    let doomed = add_unkeyed(&site, 2);
    site.restart_from_backup();
    let after = add_unkeyed(&site, 4);
    site.play_through(1);

    assert_eq!(site.census(1, 1), (4, 5));
    let fate = |key| site.fate(1, key);
    assert_eq!(fate(Some(&before)), Fate::Counted { run: 1 });
    assert_eq!(fate(Some(&doomed)), Fate::Lost { run: 1 });
    assert_eq!(fate(Some(&after)), Fate::Counted { run: 1 });
    // Any one answer would be false for one of the three.
    assert_eq!(fate(None), Fate::Unknown { run: 1 });
}

#[test]
fn an_input_from_well_before_a_restart_needs_no_key() {
    let mut site = Site::after_run_0(&rovers(4));
    site.control().set_cuts(&[vec![0]]).unwrap();
    site.start_stations([0]);
    site.play_through(1);
    add_unkeyed(&site, 1);
    site.play_through(3);
    site.start_stations([0]);
    site.control().set_cuts(&[]).unwrap();
    site.play_through(5);
    assert_eq!(site.fate(2, None), Fate::Counted { run: 4 });
}

#[test]
fn a_client_is_told_of_an_exclusion_that_its_station_learned() {
    let mut site = Site::start(&rovers(5));
    site.add(0, 5, "a");
    site.stop(0);
    site.play_through(0);
    // With no store it sits one more run out.
    fs::remove_file(site.folder(0).store()).unwrap();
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
    let mut site = Site::after_run_0(&rovers(4));
    let ack = site.offer(0, 5, None).unwrap();
    site.play_through(5);
    site.restart_wiped(0);
    let mut delivery = Delivery::resume(Submission::add(5), ack.receipt);
    site.play_through(7);
    attend(&site, &mut delivery);
    assert_eq!(delivery.fate(), Some(&Fate::Counted { run: 5 }));
}

#[test]
fn a_resumed_delivery_is_acknowledged_only_by_a_disk_that_has_that_very_input() {
    let mut site = Site::after_run_0(&rovers(4));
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
    assert_ne!(lost.ack().unwrap().receipt.number, receipt.number);
    for run in 1..=3 {
        site.play_through(run);
        (0..2).for_each(|_| attend(&site, &mut lost));
    }
    assert_eq!(site.census(1, 3), (4, 5));

    // The first receipt is still that of a lost input, and no file has the key of its replacement.
    site.restart_wiped(0);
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
    let site = Site::after_run_0(&rovers(4));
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
    assert_eq!(dropped.fate(), Some(&Fate::Counted { run: 2 }));
    assert_eq!(site.census(1, 3), (4, 5));
}

#[test]
fn a_rollback_that_the_mesh_cannot_see_raises_the_alarm_when_a_client_asks() {
    let mut site = Site::after_run_0(&rovers(4));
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
    let mut site = Site::after_run_0(&rovers(4));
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
    let mut site = Site::after_run_0(&rovers(4));
    site.start_stations([0]);
    site.play_to(1, site.timing().entry_slot);
    let first = site.offer(0, 5, None).unwrap().receipt;
    site.play_through(1);
    site.report(0, 1);
    let asked = site.client(0).track(&first, None, 0, LONG).unwrap().receipt;
    site.play_through(2);
    site.restart_wiped(0);
    site.play_through(4);
    let fates = [first, asked].map(|it| site.client(0).track(&it, None, 0, LONG).unwrap().fate);
    assert_eq!(fates, [2, 2].map(|run| Fate::Counted { run }));
}

#[test]
fn a_lost_or_restored_store_costs_no_input_and_no_key() {
    let mut site = Site::start(&rovers(4));
    let counted = site.offer(0, 5, Some("counted")).unwrap();
    site.play_through(0);
    site.back_up();
    site.add(0, 10, "uncounted");
    site.lose_store(0);
    let repeats = |site: &Site, amount, key| site.offer(0, amount, Some(key)).unwrap().repeat;
    assert!(repeats(&site, 10, "uncounted"));
    site.play_through(2);
    site.add(0, 20, "after the backup");
    replace_store(&mut site, "backup");
    site.play_through(4);
    assert_eq!(site.census(1, 4), (4, 35));

    let again = site.offer(0, 5, Some("counted")).unwrap();
    assert_eq!(again.receipt.number, counted.receipt.number);
    assert!(repeats(&site, 10, "uncounted") && repeats(&site, 20, "after the backup"));
    assert_eq!(problem(site.offer(0, 6, Some("counted"))), "key-reused");
}

#[test]
fn an_unanswered_input_that_a_lost_store_took_is_found_by_its_key() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "k");
    site.play_through(0);
    site.lose_store(0);
    site.play_through(2);
    let mut delivery = Delivery::resume(Submission::add(5).key("k"), Receipt::unanswered(0));
    attend(&site, &mut delivery);
    assert_eq!(delivery.fate(), Some(&Fate::Counted { run: 2 }));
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
    let mut site = Site::after_run_0(&rovers(4));
    site.stop(0);
    site.start_stations([0]);
    site.add(0, 7, "while it recovers");
    site.play_through(1);
    assert_eq!(site.census(0, 1), (4, 7));
    site.back_up();
    site.add(0, 20, "lost");
    site.restart_from_backup();
    site.add(0, 500, "after");
    site.play_through(3);
    assert_eq!(site.census(1, 3), (4, 507));
    assert_eq!(site.fate(2, Some("after")), Fate::Counted { run: 2 });
}

fn damage_key(log: &Path, key: &str) {
    let bytes = fs::read(log).unwrap();
    let at = bytes.windows(key.len()).position(|it| it == key.as_bytes());
    let file = fs::File::options().write(true).open(log).unwrap();
    file.write_all_at(b"?", at.unwrap() as u64).unwrap();
}

#[test]
fn a_damaged_log_with_no_store_is_named_and_left_as_it_is() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "the spot");
    site.add(0, 10, "later");
    site.stop(0);
    damage_key(&log_of(&site), "the spot");
    fs::remove_file(site.folder(0).store()).unwrap();
    let opened = StoppedLog::open(&site.folder(0), &Catalog::default());
    let error = format!("{:#}", opened.map(drop).unwrap_err());
    assert!(
        error.contains("identity/own-entry") && error.contains("damaged"),
        "{error}"
    );
}

#[test]
fn a_running_station_mends_its_damaged_log() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "the spot");
    site.add(0, 10, "later");
    damage_key(&log_of(&site), "the spot");
    site.play_through(0);
    site.report(0, 0);
    site.add(0, 20, "uncounted");
    site.lose_store(0);
    assert!(site.offer(0, 10, Some("later")).unwrap().repeat);
    site.play_through(2);
    assert_eq!(site.census(1, 2), (4, 35));
}

#[test]
fn a_log_that_is_behind_damaged_or_gone_is_mended_from_the_store() {
    let faults: [fn(&Path, Vec<u8>); 4] = [
        |log, before| fs::write(log, before).unwrap(),
        |log, _| fs::remove_file(log).unwrap(),
        |log, _| fs::write(log, "not a log").unwrap(),
        |log, _| damage_key(log, "copied"),
    ];
    for fault in faults {
        let mut site = Site::start(&rovers(4));
        site.add(0, 5, "copied");
        let before = fs::read(log_of(&site)).unwrap();
        site.add(0, 10, "not copied");
        site.stop(0);
        fault(&log_of(&site), before);
        site.start_stations([0]);
        site.lose_store(0);
        assert!(site.offer(0, 10, Some("not copied")).unwrap().repeat);
        site.play_through(1);
        assert_eq!(site.census(1, 1), (4, 15));
    }
}

#[test]
fn the_log_has_a_last_write_that_is_damaged_in_a_store_whose_head_a_power_cut_took() {
    let mut site = Site::after_run_0(&rovers(4));
    site.add(0, 1000, "the last");
    site.stop(0);
    let mut bytes = fs::read(site.folder(0).store()).unwrap();
    let key = bytes.windows(8).position(|it| it == b"the last").unwrap();
    bytes[key] ^= 1;
    fs::write(site.folder(0).store(), &bytes).unwrap();
    assert_says(site.refusal(0), "is damaged");
    bytes[..4096].fill(0);
    fs::write(site.folder(0).store(), &bytes).unwrap();
    site.start_stations([0]);
    site.play_through(2);
    assert_eq!(site.census(1, 2), (4, 1000));
    await_alarm(&site.client(0), "wiped or rolled back");
}

#[test]
fn a_lost_reading_that_is_sent_again_does_not_go_over_a_newer() {
    let mut site = Site::after_run_0(&rovers(4));
    let mut older = Delivery::new(Submission::set("priority", 10));
    attend(&site, &mut older);
    site.restart_wiped(0);
    site.client(0)
        .submit(&Submission::set("priority", 90))
        .unwrap();
    site.play_through(2);
    assert_eq!(
        problem(site.client(0).deliver(&mut older, LONG)),
        "superseded"
    );
}

#[test]
fn a_delivery_that_a_second_process_has_resumed_goes_on_through_two_lost_logs() {
    let mut site = Site::after_run_0(&rovers(4));
    let (submission, mut first) = (
        Submission::add(5).key("k"),
        Delivery::new(Submission::add(5).key("k")),
    );
    site.client(0).advance(&mut first, Duration::ZERO).unwrap();
    let mut delivery = Delivery::resume(submission, first.resume_with().unwrap());
    for run in [2, 4] {
        while delivery.ack().is_none() {
            site.client(0).advance(&mut delivery, LONG).unwrap();
        }
        site.restart_wiped(0);
        site.play_through(run);
        site.report(0, run);
        site.client(0).advance(&mut delivery, LONG).unwrap();
        assert_eq!(delivery.fate(), Some(&Fate::Lost { run }));
    }
    site.client(0).advance(&mut delivery, LONG).unwrap();
    site.play_through(5);
    assert_eq!(site.census(1, 5), (4, 5));
}

#[test]
fn a_noted_key_counts_once_though_the_log_and_its_delivery_are_lost() {
    let mut site = Site::start(&rovers(4));
    let [mut first, mut second] = [0; 2].map(|_| Delivery::new(Submission::add(5).key("k")));
    site.client(0).advance(&mut first, Duration::ZERO).unwrap();
    site.play_through(0);
    site.restart_wiped(0);
    site.play_through(2);
    for run in 3..5 {
        site.report(0, run - 1);
        site.client(0).advance(&mut second, Duration::ZERO).unwrap();
        site.play_through(run);
    }
    assert!(matches!(second.fate(), Some(Fate::Unknown { .. })));
    assert_eq!(site.census(1, 4), (4, 5));
}

#[test]
fn a_key_that_every_file_has_lost_counts_once() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "k");
    site.play_through(0);
    site.restart_wiped(0);
    site.play_through(2);
    let (bare, client) = (Submission::add(5).key("k"), site.client(0));
    assert_eq!(problem(client.submit(&bare)), "undated");
    // Nor do notes that have gone with the log vouch for it.
    let repeat = client.deliver(&mut Delivery::new(bare), LONG);
    assert_eq!(problem(repeat), "undated");
    site.play_through(3);
    assert_eq!(site.census(1, 3), (4, 5));
}

#[test]
fn notes_that_were_begun_again_vouch_for_no_earlier_key() {
    let mut site = Site::start(&rovers(4));
    let send = |site: &Site, amount, key| {
        let mut delivery = Delivery::new(Submission::add(amount).key(key));
        _ = site.client(0).advance(&mut delivery, Duration::ZERO);
    };
    send(&site, 100, "old");
    site.play_through(0);
    fs::remove_dir_all(site.path("notes")).unwrap();
    send(&site, 1, "new");
    site.play_through(1);
    site.restart_wiped(0);
    site.play_through(3);
    send(&site, 100, "old");
    site.play_through(4);
    assert_eq!(site.census(1, 4), (4, 101), "counted twice");
}

#[test]
fn notes_do_not_vouch_for_a_key_that_another_client_has_sent() {
    let mut site = Site::start(&rovers(4));
    let send = |site: &Site, key| {
        let mut delivery = Delivery::new(Submission::add(5).key(key));
        site.client(0).advance(&mut delivery, Duration::ZERO)
    };
    site.add(0, 5, "theirs");
    send(&site, "ours").unwrap();
    site.play_through(0);
    site.restart_wiped(0);
    site.play_through(2);
    assert_eq!(problem(send(&site, "theirs")), "undated");
    send(&site, "new").unwrap();
    site.play_through(3);
    assert_eq!(site.census(1, 3), (4, 15));
}

#[test]
fn notes_that_began_after_one_loss_vouch_for_nothing_after_the_next() {
    let mut site = Site::start(&rovers(4));
    let send = |site: &Site, amount, key| {
        let mut delivery = Delivery::new(Submission::add(amount).key(key));
        site.client(0).advance(&mut delivery, Duration::ZERO)
    };
    site.add(0, 5, "old");
    site.play_through(0);
    site.restart_wiped(0);
    site.play_through(2);
    send(&site, 100, "too great to be a repeat").unwrap();
    site.play_through(3);
    site.restart_wiped(0);
    site.play_through(5);
    assert_eq!(problem(send(&site, 5, "old")), "undated");
}

/// Has station 0 count `kept` and then `lost`, and starts it with no log, or with a backup from between the two.
fn site_with_a_lost_key(has_backup: bool, also_lost: &[&str]) -> Site {
    let mut site = Site::start(&rovers(4));
    site.add(0, 100, "kept");
    site.play_through(0);
    site.stop(0);
    fs::copy(site.folder(0).store(), site.path("backup")).unwrap();
    site.start_stations([0]);
    site.add(0, 20, "lost");
    site.play_through(2);
    site.stop(0);
    for file in ["state/store.redb", "identity/own-entry"]
        .iter()
        .chain(also_lost)
    {
        fs::remove_file(site.file(0, file)).unwrap();
    }
    if has_backup {
        fs::copy(site.path("backup"), site.folder(0).store()).unwrap();
    }
    site.start_stations([0]);
    site
}

fn send_bare(site: &Site, amount: u32, key: &str) -> Result<(), String> {
    match site.client(0).submit(&Submission::add(amount).key(key)) {
        Ok(_) => Ok(()),
        refusal => Err(problem(refusal)),
    }
}

#[test]
fn a_rover_that_knows_of_a_loss_acknowledges_no_key_that_it_may_have_to_drop() {
    for has_backup in [false, true] {
        let mut site = site_with_a_lost_key(has_backup, &["identity/key-list"]);
        assert_eq!(send_bare(&site, 1, "new"), Err("busy".into()));
        // It still knows after a restart.
        site.stop(0);
        site.start_stations([0]);
        assert_eq!(send_bare(&site, 1, "new"), Err("busy".into()));
        site.play_through(4);
        assert_eq!(send_bare(&site, 1, "new"), Err("undated".into()));
        assert_eq!(site.client(0).dropped().unwrap(), []);
        assert_eq!(site.census(1, 4), (4, 120));
    }
}

#[test]
fn a_list_that_has_outlived_the_log_tells_each_new_key_from_a_repeat() {
    for has_backup in [false, true] {
        let mut site = site_with_a_lost_key(has_backup, &[]);
        assert_eq!(send_bare(&site, 20, "lost"), Err("busy".into()));
        send_bare(&site, 1, "while it recovers").unwrap();
        site.play_through(4);
        assert_eq!(send_bare(&site, 20, "lost"), Err("undated".into()));
        send_bare(&site, 2, "after").unwrap();
        site.play_through(5);
        assert_eq!(site.census(1, 5), (4, 123));

        // The list outlives any number of logs, and its keys their season.
        site.stop(0);
        fs::remove_file(log_of(&site)).unwrap();
        fs::remove_file(site.folder(0).store()).unwrap();
        site.start_stations([0]);
        crate::epochs::announce_season(&site, rovers(4), 9);
        site.play_through(12);
        assert_eq!(site.client(0).status().unwrap().season, 1);
        for (amount, key) in [(100, "kept"), (20, "lost"), (2, "after")] {
            assert_eq!(send_bare(&site, amount, key), Err("undated".into()));
        }
        send_bare(&site, 4, "next season").unwrap();
    }
}

#[test]
fn a_listed_reading_that_is_repeated_with_no_date_goes_over_no_later_one() {
    let mut site = Site::start(&rovers(4));
    let set = |site: &Site, value, key| {
        (site.client(0)).submit(&Submission::set("priority", value).key(key))
    };
    set(&site, 80, "first").unwrap();
    set(&site, 20, "second").unwrap();
    site.play_through(1);
    restart_with_no_log(&mut site, |_| {});
    assert_eq!(problem(set(&site, 80, "first")), "busy");
    site.play_through(3);
    assert_eq!(problem(set(&site, 80, "first")), "undated");
    set(&site, 30, "new").unwrap();
}

/// The client's notes have a sending from the lost stretch, and none since the key came from another.
#[test]
fn no_client_s_word_makes_a_listed_key_new() {
    for is_at_once in [false, true] {
        let mut site = Site::start(&rovers(4));
        let mut ours = Delivery::new(Submission::add(1).key("ours"));
        site.client(0).advance(&mut ours, Duration::ZERO).unwrap();
        site.add(0, 100, "theirs");
        site.play_through(1);
        site.stop(0);
        fs::remove_file(log_of(&site)).unwrap();
        fs::remove_file(site.folder(0).store()).unwrap();
        site.start_stations([0]);
        let mut repeat = Delivery::new(Submission::add(100).key("theirs"));
        for run in 2..8 {
            if (is_at_once || run > 3) && !repeat.is_over() {
                _ = site.client(0).advance(&mut repeat, Duration::ZERO);
            }
            site.play_through(run);
            site.report(0, run);
        }
        assert!(matches!(repeat.fate(), Some(Fate::Unknown { .. })));
        assert_eq!(site.census(1, 7), (4, 101));
    }
}

/// A power cut takes the list's end, or damage takes all of it, between two lost logs.
#[test]
fn a_short_list_never_passes_for_whole() {
    for (is_cut, new_key) in [(true, Ok(())), (false, Err("undated".into()))] {
        let mut site = site_with_a_lost_key(false, &[]);
        site.add(0, 1000, "in between");
        site.stop(0);
        let list = fs::File::options()
            .write(true)
            .open(site.file(0, "identity/key-list"));
        let list = list.unwrap();
        let len = list.metadata().unwrap().len();
        list.set_len(if is_cut { len - 1 } else { 0 }).unwrap();
        site.start_stations([0]);
        site.play_through(4);
        site.stop(0);
        fs::remove_file(log_of(&site)).unwrap();
        fs::remove_file(site.folder(0).store()).unwrap();
        site.start_stations([0]);
        site.play_through(6);
        let mut resent = Submission::add(20).key("lost");
        resent.unanswered = Some(1);
        assert_eq!(problem(site.client(0).submit(&resent)), "unsettled");
        assert_eq!(send_bare(&site, 1000, "in between"), Err("undated".into()));
        assert_eq!(send_bare(&site, 1, "new"), new_key);
    }
}

#[test]
fn the_list_gives_no_correction_a_later_date() {
    let mut site = site_with_a_lost_key(false, &[]);
    site.play_through(4);
    let mut resent = Submission::subtract(5).key("fix");
    resent.unanswered = Some(1);
    assert_eq!(problem(site.client(0).submit(&resent)), "unsettled");
}

/// Starts station 0 with no log, once `change` has had its turn at the folders.
fn restart_with_no_log(site: &mut Site, change: impl FnOnce(&Site)) {
    site.stop(0);
    fs::remove_file(log_of(site)).unwrap();
    fs::remove_file(site.folder(0).store()).unwrap();
    change(site);
    site.start_stations([0]);
}

#[test]
fn another_rover_s_list_counts_for_nothing() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 100, "k");
    site.add(1, 7, "another");
    site.play_through(1);
    site.report(1, 1);
    restart_with_no_log(&mut site, |site| {
        for file in ["identity/key-list", "identity/log-trace"] {
            fs::copy(site.file(1, file), site.file(0, file)).unwrap();
        }
    });
    site.play_through(3);
    assert_eq!(send_bare(&site, 100, "k"), Err("undated".into()));
}

#[test]
fn a_lost_correction_with_no_date_takes_nothing_from_the_next_season() {
    let mut site = Site::start(&rovers(4));
    let correct = |site: &Site| site.client(0).submit(&Submission::subtract(30).key("fix"));
    site.add(0, 100, "sample");
    site.play_through(1);
    site.report(0, 1);
    correct(&site).unwrap();
    restart_with_no_log(&mut site, |_| {});
    crate::epochs::announce_season(&site, rovers(4), 5);
    site.play_through(7);
    site.add(0, 50, "of the next season");
    assert_eq!(problem(correct(&site)), "superseded");
}

/// A power cut may first take the list's end, with or without the trace's last write.
#[test]
fn a_refused_correction_is_not_taken_after_a_lost_log() {
    for cut in [&[][..], &["key-list"], &["key-list", "log-trace"]] {
        let mut site = Site::start(&rovers(4));
        let correct = |site: &Site| site.client(0).submit(&Submission::subtract(150).key("fix"));
        site.add(0, 100, "first");
        let files = Vec::from_iter(cut.iter().map(|it| site.file(0, "identity").join(it)));
        let earlier = Vec::from_iter(files.iter().map(|it| fs::read(it).unwrap()));
        assert_eq!(problem(correct(&site)), "underflow");
        site.play_through(0);
        site.stop(0);
        (files.iter().zip(earlier)).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
        site.start_stations([0]);
        site.add(0, 100, "second");
        site.play_through(2);
        restart_with_no_log(&mut site, |_| {});
        site.play_through(4);
        assert_eq!(problem(correct(&site)), "undated", "{cut:?}");
        send_bare(&site, 1, "new").unwrap();
    }
}

#[test]
fn a_list_that_is_begun_again_has_the_keys_of_the_log() {
    for (file, damage) in [
        ("key-list", &[0; 16][..]),
        ("key-list", &[]),
        ("log-trace", &[]),
    ] {
        let mut site = Site::start(&rovers(4));
        site.add(0, 5, "old");
        site.play_through(1);
        site.stop(0);
        fs::write(site.file(0, "identity").join(file), damage).unwrap();
        site.start_stations([0]);
        site.play_through(2);
        site.stop(0);
        fs::remove_file(log_of(&site)).unwrap();
        fs::remove_file(site.folder(0).store()).unwrap();
        site.start_stations([0]);
        site.play_through(4);
        assert_eq!(send_bare(&site, 5, "old"), Err("undated".into()));
        send_bare(&site, 1, "new").unwrap();
    }
}

#[test]
fn a_key_that_no_notes_vouch_for_is_not_noted_as_new() {
    let mut site = Site::start(&rovers(4));
    let send = |site: &Site| {
        let mut delivery = Delivery::new(Submission::add(5).key("k"));
        _ = site.client(0).advance(&mut delivery, Duration::ZERO);
    };
    site.add(0, 5, "k");
    site.play_through(0);
    site.restart_wiped(0);
    send(&site);
    site.restart_wiped(0);
    site.play_through(2);
    send(&site);
    site.play_through(3);
    assert_eq!(site.census(1, 3), (4, 5));
}

#[test]
fn a_key_that_was_undated_stays_so_when_only_the_list_is_left() {
    let mut site = site_with_a_lost_key(false, &["identity/key-list"]);
    site.play_through(4);
    assert_eq!(send_bare(&site, 20, "lost"), Err("undated".into()));
    crate::epochs::announce_season(&site, rovers(4), 7);
    site.play_through(9);
    site.add(0, 1, "of the next season");
    site.play_through(10);
    restart_with_no_log(&mut site, |_| ());
    site.play_through(13);
    assert_eq!(send_bare(&site, 20, "lost"), Err("undated".into()));
}

#[test]
fn a_client_s_correction_ends_an_overflow_after_a_lost_disk() {
    let mut site = Site::start(&rovers(4));
    let correct = |site: &Site, amount, key| {
        let mut delivery = Delivery::new(Submission::subtract(amount).key(key));
        site.client(0).advance(&mut delivery, Duration::ZERO)
    };
    site.add(0, 3_000_000_005, "first");
    correct(&site, 5, "second").unwrap();
    site.play_through(1);
    site.restart_wiped(0);
    (site.client(0).submit(&Submission::add(2_000_000_000))).unwrap();
    site.play_through(4);
    site.report(0, 4);
    correct(&site, 2_000_000_000, "fix").unwrap();
    site.play_through(8);
    assert_eq!(site.census(1, 8), (4, 3_000_000_000));
}

#[test]
fn a_delivery_that_0_16_0_has_saved_keeps_its_doubt() {
    let mut site = site_with_a_lost_key(false, &["identity/key-list"]);
    site.play_through(4);
    let mut saved = serde_json::to_value(Delivery::new(Submission::add(20).key("lost"))).unwrap();
    (saved["submission"].as_object_mut().unwrap()).remove("unsure");
    saved["notes"]["is_sure"] = false.into();
    let mut delivery: Delivery = serde_json::from_value(saved).unwrap();
    let sent = site.client(0).advance(&mut delivery, Duration::ZERO);
    assert_eq!(problem(sent), "undated");
}

#[test]
fn notes_that_have_missed_a_key_vouch_for_none() {
    let mut site = Site::start(&rovers(4));
    let notes = site.path("own notes");
    let send = |site: &Site, key| {
        let mut delivery = Delivery::new(Submission::add(5).key(key));
        (site.client(0).with_notes(Some(notes.clone()))).advance(&mut delivery, Duration::ZERO)
    };
    send(&site, "noted").unwrap();
    let file = notes.join(format!("keys/{:02x}", crc32fast::hash(b"missed") as u8));
    fs::create_dir(&file).unwrap();
    send(&site, "missed").unwrap();
    fs::remove_dir(file).unwrap();
    site.play_through(0);
    site.restart_wiped(0);
    site.play_through(2);
    assert_eq!(problem(send(&site, "missed")), "undated");
}

#[test]
fn notes_that_have_outlived_a_log_vouch_for_a_new_key() {
    let mut site = Site::start(&rovers(4));
    let send = |site: &Site, key| {
        let mut delivery = Delivery::new(Submission::add(5).key(key));
        site.client(0)
            .advance(&mut delivery, Duration::ZERO)
            .unwrap();
    };
    send(&site, "before");
    site.play_through(0);
    site.restart_wiped(0);
    send(&site, "while it recovers");
    site.play_through(2);
    send(&site, "after");
    site.play_through(3);
    assert_eq!(site.census(1, 3), (4, 15));
}

/// The restart's own lapse has no sending, and hides the earlier one until the next commit.
#[test]
fn so_do_they_for_one_that_first_comes_after_a_restart() {
    for is_new_process in [false, true] {
        let mut site = Site::start(&rovers(4));
        let delivery = |key| Delivery::new(Submission::add(5).key(key));
        let send = |site: &Site, it: &mut _| site.client(0).advance(it, Duration::ZERO);
        send(&site, &mut delivery("before")).unwrap();
        site.play_through(0);
        site.restart_wiped(0);
        site.play_through(3);
        site.stop(0);
        site.start_stations([0]);
        let mut after = delivery("after");
        assert_eq!(problem(send(&site, &mut after)), "busy");
        site.play_through(4);
        site.report(0, 4);
        if is_new_process {
            after = delivery("after");
        }
        send(&site, &mut after).unwrap();
        site.play_through(5);
        assert_eq!(site.census(1, 5), (4, 10));

        site.restart_wiped(0);
        site.play_through(7);
        site.report(0, 7);
        _ = send(&site, &mut delivery("after"));
        site.play_through(8);
        assert_eq!(site.census(1, 8), (4, 10));
    }
}

/// As from a backup of all its files, on the same card or on a new one, or into the old folder.
#[test]
fn a_folder_that_is_put_back_acknowledges_no_key_that_it_may_have_to_drop() {
    for (arrival, is_in_place) in [
        (None, false),
        (Some(Arrival::Restored), false),
        (None, true),
    ] {
        let mut site = Site::start(&rovers(4));
        let (folder, aside) = (site.folder(0).path().to_owned(), site.path("aside"));
        site.play_through(0);
        site.stop(0);
        copy_folder(&folder, &aside);
        site.start_stations([0]);
        site.add(0, 20, "lost");
        site.play_through(2);
        site.stop(0);
        if is_in_place {
            let trace = fs::File::options()
                .write(true)
                .open(aside.join("identity/log-trace"));
            (trace
                .unwrap()
                .set_modified(SystemTime::now() - Duration::from_secs(60)))
            .unwrap();
            let copy = Command::new("cp")
                .args(["-a", "--remove-destination"])
                .args([&aside.join("."), &folder])
                .status();
            assert!(copy.unwrap().success());
        } else {
            fs::remove_dir_all(&folder).unwrap();
            copy_folder(&aside, &folder);
        }
        if arrival.is_some() {
            let catalog = Catalog::default();
            bind_to_this_machine(&site.folder(0), &catalog, arrival, || Ok(None)).unwrap();
        }
        site.start_stations([0]);
        assert_eq!(send_bare(&site, 1, "new"), Err("busy".into()));
        site.play_through(4);
        assert_eq!(send_bare(&site, 20, "lost"), Err("undated".into()));
        assert_eq!(site.client(0).dropped().unwrap(), []);
    }
}

#[test]
fn a_folder_whose_files_are_given_their_mode_again_has_lost_nothing() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    site.stop(0);
    std::thread::sleep(Duration::from_millis(2100));
    let trace = site.file(0, "identity/log-trace");
    fs::set_permissions(&trace, fs::metadata(&trace).unwrap().permissions()).unwrap();
    site.start_stations([0]);
    assert_eq!(send_bare(&site, 1, "new"), Ok(()));
}

#[test]
fn notes_do_not_vouch_while_an_old_database_may_have_the_key() {
    let mut site = Site::start(&rovers(4));
    let send = |site: &Site, key| {
        let mut delivery = Delivery::new(Submission::add(5).key(key));
        site.client(0).advance(&mut delivery, Duration::ZERO)
    };
    send(&site, "noted").unwrap();
    site.add(0, 5, "in the database");
    fs::write(site.path("notes/keys.sqlite"), "").unwrap();
    site.play_through(0);
    site.restart_wiped(0);
    site.play_through(2);
    assert_eq!(problem(send(&site, "in the database")), "undated");
}

#[test]
fn a_correction_takes_nothing_once_its_total_is_lost_with_no_gap() {
    let mut site = Site::start(&rovers(4));
    let total = |site: &Site, it| site.client(0).send_total(&Total::new(it), Duration::ZERO);
    let correct = |site: &Site| {
        let mut delivery = Delivery::new(Submission::subtract(50).key("fix"));
        site.client(0).advance(&mut delivery, Duration::ZERO)
    };
    total(&site, 100).unwrap();
    site.play_through(1);
    site.stop(0);
    let backup = [log_of(&site), site.folder(0).store()].map(|it| (fs::read(&it).unwrap(), it));
    site.start_stations([0]);
    total(&site, 150).unwrap();
    assert_eq!(problem(correct(&site)), "busy");
    site.stop(0);
    (backup.iter()).for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    site.start_stations([0]);
    site.play_through(5);
    site.report(0, 5);
    assert_eq!(problem(correct(&site)), "superseded");
}

#[test]
fn notes_that_were_put_back_vouch_for_nothing_after_a_second_loss() {
    let mut site = Site::start(&rovers(4));
    let send = |site: &Site, key| {
        let mut delivery = Delivery::new(Submission::add(5).key(key));
        site.client(0).advance(&mut delivery, Duration::ZERO)
    };
    let disk = [
        (site.folder(0).path().to_owned(), site.path("folder-copy")),
        (site.path("notes"), site.path("notes-copy")),
    ];
    send(&site, "first").unwrap();
    site.play_through(0);
    site.stop(0);
    disk.iter().for_each(|it| copy_folder(&it.0, &it.1));
    site.start_stations([0]);
    site.play_through(2);
    send(&site, "second").unwrap();
    site.play_through(3);
    site.stop(0);
    for (place, copy) in &disk {
        fs::remove_dir_all(place).unwrap();
        copy_folder(copy, place);
    }
    site.start_stations([0]);
    site.play_through(6);
    restart_with_no_log(&mut site, |_| ());
    site.play_through(9);
    assert_eq!(problem(send(&site, "second")), "undated");
}

/// An image of a whole disk has the notes too, and its folder is the same one.
#[test]
fn a_key_that_is_repeated_at_an_image_before_and_after_its_first_commit_counts_once() {
    for (submission, sum) in [(Submission::add(30), 130), (Submission::subtract(30), 70)] {
        let mut site = Site::start(&rovers(4));
        let send = |site: &Site| {
            let mut delivery = Delivery::new(submission.clone().key("k"));
            _ = site.client(0).advance(&mut delivery, Duration::ZERO);
        };
        site.add(0, 100, "samples");
        site.play_through(1);
        site.stop(0);
        let files = [
            "state/store.redb",
            "identity/own-entry",
            "identity/key-list",
            "identity/log-trace",
        ];
        let image = files.map(|it| fs::read(site.file(0, it)).unwrap());
        site.start_stations([0]);
        site.play_through(3);
        site.report(0, 3);
        send(&site);
        site.play_through(6);
        site.stop(0);
        (files.iter().zip(image))
            .for_each(|(it, bytes)| fs::write(site.file(0, it), bytes).unwrap());
        fs::remove_dir_all(site.path("notes")).unwrap();
        site.start_stations([0]);
        for run in [9, 11] {
            send(&site);
            site.play_through(run);
            assert_eq!(site.census(0, run), (4, sum));
        }
    }
}

fn log_of(site: &Site) -> PathBuf {
    site.file(0, "identity/own-entry")
}

/// Replaces station 0's store with the file `name`, beside its log.
fn replace_store(site: &mut Site, name: &str) {
    site.stop(0);
    fs::copy(site.path(name), site.folder(0).store()).unwrap();
    site.start_stations([0]);
}

#[test]
fn a_key_that_two_logs_took_counts_once_whichever_comes_back() {
    for (is_counted_first, has_receipt) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut site = Site::after_run_0(&rovers(4));
        site.add(0, 5, "k");
        site.back_up();
        site.restart_wiped(0);
        let second = site.offer(0, 5, Some("k")).unwrap();
        assert!(!second.repeat);
        site.play_through(2 * u64::from(is_counted_first));
        site.restart_from_backup();
        let submission = Submission::add(5).key("k");
        let mut delivery = match has_receipt {
            true => Delivery::resume(submission, second.receipt),
            false => Delivery::new(submission),
        };
        for run in 3..=6 {
            attend(&site, &mut delivery);
            site.play_through(run);
        }
        assert_eq!(site.census(1, 6), (4, 5), "counted twice");
        assert!(delivery.is_over(), "{delivery:?}");
    }
}

#[test]
fn the_uncounted_inputs_of_another_log_s_store_are_listed_and_those_of_an_earlier_one_are_not() {
    for is_of_another_log in [false, true] {
        let mut site = Site::after_run_0(&rovers(4));
        let mut first = Delivery::new(Submission::add(500));
        attend(&site, &mut first);
        site.back_up();
        match is_of_another_log {
            true => site.restart_wiped(0),
            false => site.start_stations([0]),
        }
        site.add(0, 1, "later");
        site.play_through(1);
        replace_store(&mut site, "backup");
        for _ in 0..2 {
            let alarms = site.status(0).alarms.concat();
            assert_eq!(alarms.contains("has dropped 1 of"), is_of_another_log);
            site.start_stations([0]);
        }
        for run in 2..=5 {
            attend(&site, &mut first);
            site.play_through(run);
        }
        assert_eq!(site.census(1, 5), (4, 501));
    }
}

#[test]
fn no_input_is_acknowledged_until_a_log_that_cannot_be_written_is_up_to_date_again() {
    let mut site = Site::start(&rovers(4));
    fs::remove_file(log_of(&site)).unwrap();
    fs::create_dir_all(log_of(&site).join("in the way")).unwrap();
    assert_eq!(problem(site.offer(0, 5, Some("k"))), "not-saved");
    site.start_stations([0]);
    await_alarm(&site.client(0), "own-entry is not up to date");
    assert_eq!(problem(site.offer(0, 5, Some("k"))), "not-saved");
    fs::remove_dir_all(log_of(&site)).unwrap();
    wait_until(|| site.offer(0, 5, Some("k")).is_ok() && site.status(0).alarms.is_empty());
    site.lose_store(0);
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
    assert!(site.offer(0, 5, Some("k")).unwrap().repeat);
    assert_eq!(problem(site.offer(0, 5, Some("new"))), "not-saved");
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

#[test]
fn a_wait_on_a_lost_input_ends_with_a_mark_of_the_salt_that_another_s_resend_brings() {
    let mut site = Site::after_run_0(&rovers(4));
    let first = site.offer(0, 5, Some("k")).unwrap().receipt;
    site.restart_wiped(0);
    site.play_through(1);
    site.report(0, 1);
    let client = site.client(0);
    let asked = client.track(&first, None, 0, LONG).unwrap().receipt;
    let unanswered = Some(2);
    (client.submit(&Submission {
        unanswered,
        ..Submission::add(1).key("other")
    }))
    .unwrap();
    let waiting = std::thread::spawn(move || client.track(&asked, None, 1, 100 * LONG).unwrap());
    site.play_to(2, site.timing().entry_slot);
    wait_until(|| waiting.is_finished());
    let receipt = waiting.join().unwrap().receipt;
    site.play_through(2);
    site.restart_wiped(0);
    site.play_through(4);
    site.report(0, 4);
    let fate = site.client(0).track(&receipt, None, 0, LONG).unwrap().fate;
    assert_eq!(fate, Fate::Lost { run: 4 });
}

#[test]
fn a_counted_correction_is_told_counted_in_the_next_season_to_a_client_with_no_notes() {
    let mut site = Site::start(&rovers(4));
    let correction = |key| Submission::subtract(2).key(key);
    site.add(0, 5, "sample");
    site.client(0).submit(&correction("fix")).unwrap();
    crate::epochs::announce_season(&site, rovers(4), 3);
    site.play_through(4);
    site.add(0, 5, "of the next season");
    let client = (site.client(0)).with_notes(Some(site.path("fleet/roster.json/notes")));
    let mut repeat = Delivery::new(correction("fix"));
    client.deliver(&mut repeat, LONG).unwrap();
    assert_eq!(repeat.fate(), Some(&Fate::Counted { run: 0 }));
    let other = client.deliver(&mut Delivery::new(correction("other")), LONG);
    assert_eq!(problem(other), "not-noted");
}

#[test]
fn what_one_client_s_receipt_has_proven_is_told_to_a_client_with_an_older_one() {
    let mut site = Site::after_run_0(&rovers(4));
    let track = |site: &Site, receipt| {
        let client = site.client(0);
        client.track(receipt, Some("k"), 0, Duration::ZERO).unwrap()
    };
    let old = site.offer(0, 5, Some("k")).unwrap().receipt;
    site.start_stations([0]);
    site.play_through(2);
    let new = track(&site, &old).receipt;
    site.restart_wiped(0);
    site.play_through(4);
    assert_eq!(track(&site, &old).fate, Fate::Unknown { run: 4 });
    assert_eq!(track(&site, &new).fate, Fate::Counted { run: 2 });
    site.play_through(5);
    site.start_stations([0]);
    for receipt in [&old, &quiet_mesh_client::Receipt::unanswered(1)] {
        assert_eq!(track(&site, receipt).fate, Fate::Counted { run: 2 });
    }
    assert_eq!(problem(site.offer(0, 6, Some("k"))), "key-reused");
    let mut repeat = Delivery::new(Submission::add(5).key("k"));
    site.client(0).deliver(&mut repeat, LONG).unwrap();
    assert_eq!(repeat.fate(), Some(&Fate::Counted { run: 2 }));
}
