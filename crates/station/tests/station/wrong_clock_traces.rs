//! What a wrong clock must not leave behind, once the station has the right one.

use std::fs;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use quiet_mesh_client::{Delivery, Fate, NewOrder, OrderStatus, RunStatus, Submission};
use quiet_mesh_core::Time;
use quiet_mesh_radio::Address;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_station::{Daemon, read_history};

use crate::disk::{Faults, volume_of};
use crate::events::Stream;
use crate::fixture::*;
use crate::identity::holds_keys_of;
use crate::orders::with_orders;
use crate::wrong_clock::{air_from, counted_site, link_to, mislead, start_linked, wrong_air};

/// [`counted_site`], with rover 3 running again.
fn linked_site() -> Site {
    let mut site = counted_site();
    link_to(&site, "air");
    start_linked(&mut site);
    site.await_time();
    site
}

/// Has rover 3 take the first sending of a delivery on a wrong clock, and stops it.
fn sent_on_a_wrong_clock(site: &mut Site) -> Delivery {
    let _air = wrong_air(site, 400, None);
    let mut delivery = Delivery::new(Submission::add(7));
    (site.client(3).advance(&mut delivery, Duration::ZERO)).unwrap();
    site.stop(3);
    delivery
}

fn roll_back(site: &mut Site) {
    site.stop(3);
    site.folder(3).roll_back(&site.path("backup")).unwrap();
    site.start_stations([3]);
}

fn back_up(site: &Site) {
    site.folder(3).back_up(&site.path("backup")).unwrap();
}

#[test]
fn a_second_wrong_reading_does_not_prove_the_first() {
    let mut site = counted_site();
    for run in [400, 800] {
        let _air = wrong_air(&mut site, run, None);
        site.stop(3);
    }
    assert_eq!(holds_keys_of(&site.folder(3), 1), [true; 2]);
    site.start_stations([3]);
    site.play_through(3);
    assert_eq!(site.census(3, 3), (4, 5));
}

#[test]
fn an_input_whose_store_is_lost_after_a_return_to_another_wrong_time_is_lost() {
    for second in [200, 20] {
        let mut site = counted_site();
        let mut delivery = sent_on_a_wrong_clock(&mut site);
        let air = wrong_air(&mut site, second, None);
        site.stop(3);
        drop(air);
        fs::remove_file(site.folder(3).store()).unwrap();
        site.start_stations([3]);
        for run in 2..9 {
            site.play_through(run);
            (site.client(3).advance(&mut delivery, Duration::ZERO)).unwrap();
        }
        assert_eq!(site.census(3, 8), (4, 12), "{delivery:?}");
    }
}

#[test]
fn the_alarm_of_a_save_that_was_late_on_a_wrong_clock_does_not_wait_for_that_time() {
    const ALARM: &str = "is slow";
    let (mut site, faults) = (counted_site(), Arc::<Faults>::default());
    // A virtual clock would wait for the save.
    let mut air = air_from(
        &site.path("wrong"),
        Time::At { run: 900, slot: 0 },
        Clock::Real,
    );
    link_to(&site, "wrong");
    let (folder, link) = (site.folder(3), Address::of_channel(&site.path("link")));
    let daemon = Daemon::open_on(
        volume_of(&folder, &faults),
        &folder,
        link,
        &Default::default(),
    );
    site.stations.insert(3, Running::start(daemon.unwrap()));
    assert!(air.control.wait_attached(&[3], LONG).unwrap());
    let (run, slot) = (900, site.timing().slots_per_run);
    air.control.hold_at(Time::At { run, slot }).unwrap();
    let client = site.client(3);
    client.wait_for_run(run, LONG).unwrap();
    let stall = faults.gate.write().unwrap();
    let offer = client.begin_submit(&Submission::add(7)).unwrap();
    await_alarm(&client, ALARM);
    drop(stall);
    offer.finish().unwrap();
    // The old channel knew another process as rover 3.
    site.start_air(Clock::Virtual);
    assert!(site.control().wait_attached(&[0, 1, 2], LONG).unwrap());
    link_to(&site, "air");
    drop(air);
    wait_until(|| site.status(3).last_run == Some(1));
    site.await_time();
    site.play_through(2);
    wait_until(|| site.status(3).alarms.iter().all(|it| !it.contains(ALARM)));
}

#[test]
fn a_rover_plays_the_run_that_it_saw_end_on_a_wrong_clock() {
    let mut site = counted_site();
    mislead(&site, 7, 8);
    site.start_stations([3]);
    site.play_through(8);
    assert_eq!(site.census(3, 8), (4, 12));
}

#[test]
fn no_backup_brings_back_an_abort_of_a_wrong_clock() {
    for (is_from_wrong_time, loses_state) in [(false, false), (true, false), (true, true)] {
        let mut site = counted_site();
        mislead(&site, 7, 8);
        back_up(&site);
        if loses_state {
            fs::remove_dir_all(site.folder(3).store().parent().unwrap()).unwrap();
        }
        site.start_stations([3]);
        site.play_through(3);
        if !is_from_wrong_time {
            site.stop(3);
            back_up(&site);
            site.start_stations([3]);
        }
        site.play_through(9);
        assert_eq!(site.report(3, 8).status, RunStatus::Committed);
        site.stop(3);
        fs::copy(site.path("backup"), site.folder(3).store()).unwrap();
        let export = read_history(&site.folder(3), &Default::default(), 4).unwrap();
        assert_eq!(export.runs, []);
        for run in [9, 11] {
            site.start_stations([3]);
            assert_eq!(site.report(3, 8).status, RunStatus::NoRecord);
            site.play_through(run + 1);
        }
    }
}

#[test]
fn a_store_from_a_leap_with_no_restart_that_is_put_back_counts_nothing_twice() {
    let mut site = linked_site();
    site.play_through(3);
    let air = wrong_air(&mut site, 50, None);
    site.add(3, 7, "b");
    site.stop(3);
    drop(air);
    back_up(&site);
    site.start_stations([3]);
    site.play_through(6);
    roll_back(&mut site);
    site.play_through(8);
    assert_eq!([6, 8].map(|run| site.census(0, run)), [(4, 12); 2]);
}

#[test]
fn a_store_from_the_wrong_time_that_is_put_back_sends_no_withdrawn_order() {
    let mut site = Site::start(&with_orders(rovers(4)));
    site.play_through(1);
    site.stop(3);
    let air = wrong_air(&mut site, 900, None);
    let id = site.order(3, "go", Some(1));
    site.stop(3);
    drop(air);
    back_up(&site);
    site.start_stations([3]);
    site.client(3).withdraw(id).unwrap();
    site.play_through(4);
    roll_back(&mut site);
    site.play_through(8);
    assert_eq!(site.client(1).inbox(0).unwrap(), []);
    assert_eq!(site.order_status(3, id), OrderStatus::Withdrawn);
}

#[test]
fn an_input_with_no_answer_on_a_wrong_clock_counts_once_though_the_disk_is_lost() {
    for loses_own_files in [true, false] {
        let mut site = counted_site();
        mislead(&site, 899, 900);
        site.start_stations([3]);
        site.play_through(3);
        site.stop(3);
        match loses_own_files {
            true => site.folder(3).wipe().unwrap(),
            false => fs::remove_file(site.folder(3).store()).unwrap(),
        }
        site.start_stations([3]);
        let mut delivery = Delivery::new(Submission::add(7).key("b"));
        delivery.unanswered(901);
        for run in 4..9 {
            let step = site.client(3).advance(&mut delivery, Duration::ZERO);
            assert!(step.err().is_none_or(|it| it.is_temporary()));
            site.play_through(run);
        }
        assert_eq!(site.census(3, 8), (4, 12));
        assert!(delivery.is_over(), "{delivery:?}");
        assert!(loses_own_files || matches!(delivery.fate(), Some(Fate::Counted { .. })));
    }
}

#[test]
fn a_wait_for_the_next_run_goes_back_with_the_station_and_no_alarm_stays() {
    let mut site = linked_site();
    let (air, client) = (wrong_air(&mut site, 50, None), site.client(3));
    await_alarm(&client, "has aborted here");
    let waiting = thread::spawn(move || client.next_run(LONG).unwrap());
    // A request that came later would pass too.
    thread::sleep(Duration::from_millis(300));
    link_to(&site, "air");
    drop(air);
    wait_until(|| site.status(3).last_run == Some(1));
    site.await_time();
    let followed = site.client(3).follow_next_run(51, Duration::ZERO);
    assert_eq!(followed.unwrap().run, 2);
    assert!(site.status(3).alarms.iter().all(|it| !it.contains("abort")));
    let mut run = 2;
    while !waiting.is_finished() && run < 20 {
        site.play_through(run);
        run += 1;
    }
    assert!(waiting.join().unwrap().run < 20);
}

#[test]
fn a_stream_from_the_wrong_time_misses_nothing_though_it_resumes_after_that_time() {
    let mut site = counted_site();
    let air = wrong_air(&mut site, 70, None);
    let mut stream = Stream::of(&site, 3, "2");
    assert_eq!(stream.through(70), [70]);
    site.stop(3);
    drop(air);
    site.start_stations([3]);
    site.play_through(72);
    let mut told = Stream::of(&site, 3, &stream.last_id).through(72);
    told.sort_by_key(serde_json::Value::as_u64);
    assert_eq!(told, Vec::from_iter(2..=72));
}

#[test]
fn a_return_that_fails_in_mid_run_is_tried_again_in_time_for_the_next() {
    let mut site = linked_site();
    let air = wrong_air(&mut site, 50, None);
    site.play_to(2, site.timing().block_slots);
    let keys = site.file(3, "identity/epoch-0/keys");
    fs::rename(&keys, site.path("keys")).unwrap();
    link_to(&site, "air");
    drop(air);
    await_alarm(&site.client(3), "behind");
    assert!(site.control().wait_attached(&[3], LONG).unwrap());
    site.play_to(2, 2 * site.timing().block_slots);
    fs::rename(site.path("keys"), keys).unwrap();
    site.play_through(4);
    assert_eq!(site.census(0, 4), (4, 5));
}

#[test]
fn an_order_expires_at_a_rover_that_hears_nobody_once_its_clock_is_proven() {
    let mut site = Site::start(&with_orders(rovers(4)));
    let mut order = NewOrder::new("go", Some(1));
    order.last_run = Some(4);
    let id = site.client(3).order(&order).unwrap().id;
    site.stop(3);
    site.play_through(9);
    site.stations.clear();
    site.start_stations([3]);
    let statuses = [10, 11].map(|run| {
        site.play_through(run);
        site.order_status(3, id)
    });
    assert_eq!(statuses, [OrderStatus::Waiting, OrderStatus::Expired]);
}

/// Rover 3 takes 7 for run 9 on a wrong clock, and is up through the real run `last`. After run 9 the
/// store of that time is put back, with no own entry.
fn put_back_once_the_wrong_time_has_passed(last: u64) -> Site {
    let mut site = counted_site();
    mislead(&site, 7, 8);
    back_up(&site);
    site.start_stations([3]);
    site.play_through(last);
    site.stop(3);
    site.play_through(9);
    site.folder(3).roll_back(&site.path("backup")).unwrap();
    site.start_stations([3]);
    site
}

#[test]
fn a_store_from_a_wrong_time_that_has_passed_forgets_its_abort() {
    let status = put_back_once_the_wrong_time_has_passed(8)
        .report(3, 8)
        .status;
    assert_ne!(status, RunStatus::Aborted, "a commit is told as an abort");
}

#[test]
fn a_store_from_a_wrong_time_that_has_passed_counts_an_input_once() {
    let mut site = put_back_once_the_wrong_time_has_passed(3);
    site.play_through(11);
    assert_eq!(site.census(3, 11), (4, 12));
}

#[test]
fn a_wrong_clock_neither_ages_an_order_nor_calls_one_too_late() {
    let mut site = Site::start(&with_orders(rovers(4)));
    let until_40 = |to| NewOrder {
        last_run: Some(40),
        ..NewOrder::new("go", Some(to))
    };
    site.client(0).order(&until_40(3)).unwrap();
    site.play_through(1);
    site.stop(3);
    let _air = wrong_air(&mut site, 500, None);
    let told = site.client(3).inbox(0).unwrap().remove(0);
    assert_eq!((told.age, told.expired, told.stale), (Some(2), false, true));
    assert_eq!(problem(site.client(3).order(&until_40(0))), "no-time-lock");
}

#[test]
fn a_delivery_from_a_wrong_clock_is_counted_after_a_lost_log() {
    let mut site = counted_site();
    let mut delivery = sent_on_a_wrong_clock(&mut site);
    fs::remove_file(site.folder(3).store()).unwrap();
    fs::remove_file(site.file(3, "identity/own-entry")).unwrap();
    site.start_stations([3]);
    for run in 1..9 {
        site.play_through(run);
        site.report(3, run);
        (site.client(3).advance(&mut delivery, Duration::ZERO)).unwrap();
    }
    assert!(
        matches!(delivery.fate(), Some(Fate::Counted { .. })),
        "{delivery:?}"
    );
    assert_eq!(site.census(3, 8), (4, 12));
}
