//! A change of epoch while the disk is slow, stalled or full, and clients go on.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use quiet_mesh_client::{NewOrder, OrderId, OrderStatus, RunStatus, Submission};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_station::{Daemon, Folder};

use crate::disk::{Faults, volume, with_faulty_disk};
use crate::epochs::{announce, await_epoch, install, provision_next};
use crate::fixture::*;
use crate::identity::holds_keys_of;
use crate::orders::with_orders;

#[test]
fn a_write_that_spans_a_change_of_epoch_is_answered_only_once_it_is_synced() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Real);
    // The new field comes before the tally.
    site.roster.algorithms.insert(0, "mean".into());
    announce(&mut site, 1);
    let (client, stall) = (site.client(0), faults.gate.write().unwrap());
    let offer = |amount| client.begin_submit(&Submission::add(amount)).unwrap();
    let under_way = faults.await_arrival(|| offer(5));
    let behind_it = offer(7);
    site.play_through(0);
    wait_until(|| site.status(0).epoch == 1);
    assert_says(
        client.metrics().unwrap(),
        "acknowledged_total{station=\"0\"} 0",
    );
    drop(stall);
    assert!(under_way.finish().is_ok() && behind_it.finish().is_ok());

    let tally = |site: &Site| {
        let mut input = site.status(0).input.into_iter();
        input.find(|it| it.field == "tally").unwrap().value
    };
    assert_eq!(tally(&site), Some(12));
    site.start_stations([0]);
    assert_eq!(tally(&site), Some(12));
}

#[test]
fn all_that_clients_are_told_while_epochs_change_on_a_slow_disk_stays_true() {
    const EPOCHS: u32 = 6;
    let (mut site, faults) = with_faulty_disk(&with_orders(rovers(4)), Clock::Virtual);
    let (client, is_over) = (site.client(0), AtomicBool::new(false));
    let [mut inputs, mut withdrawn] = [Vec::new(), Vec::new()];
    let spare = Mutex::new(Vec::new());
    // Station 3 is down, so no order to it ends by itself.
    let order = |key: &str| NewOrder {
        key: Some(key.into()),
        ..NewOrder::new("go", Some(3))
    };
    let keys = |kind: &'static str| {
        let keys = (0..).map(move |number| format!("{kind}-{number}"));
        keys.take_while(|_| !is_over.load(SeqCst))
    };
    site.stop(3);
    thread::scope(|scope| {
        scope.spawn(|| {
            for _ in keys("sync") {
                let stall = faults.gate.write();
                thread::sleep(Duration::from_millis(3));
                drop(stall);
                thread::sleep(Duration::from_micros(100));
            }
        });
        scope.spawn(|| {
            let is_taken = |key: &String| client.submit(&Submission::add(1).key(key)).is_ok();
            inputs.extend(keys("input").filter(is_taken));
        });
        scope.spawn(|| {
            for key in keys("order") {
                let has_room = spare.lock().unwrap().len() < 40;
                match has_room && client.order(&order(&key)).is_ok() {
                    true => spare.lock().unwrap().push(key),
                    false => thread::sleep(Duration::from_millis(5)),
                }
            }
        });
        scope.spawn(|| {
            for _ in keys("withdrawal") {
                // Orders are saved up for the moment when no new one is taken.
                let is_changing = client.status().unwrap().clock.is_none();
                let key = is_changing.then(|| spare.lock().unwrap().pop()).flatten();
                let id = OrderId::of_key(key.as_deref().unwrap_or("none"));
                if client.withdraw(id).unwrap().status == OrderStatus::Withdrawing {
                    withdrawn.extend(key);
                }
            }
        });
        let _over = SetOnDrop(&is_over);
        for epoch in 1..=EPOCHS {
            announce(&mut site, epoch.into());
            wait_until(|| !spare.lock().unwrap().is_empty());
            site.play_through((epoch - 1).into());
            await_epoch(&mut site, epoch);
        }
    });
    let kept = spare.into_inner().unwrap();

    for is_restarted in [false, true] {
        if is_restarted {
            site.start_stations([0]);
        }
        let status = |key: &String| site.order_status(0, OrderId::of_key(key));
        assert!(kept.iter().map(status).all(OrderStatus::is_offered));
        assert!(
            (withdrawn.iter().map(status)).all(|it| [
                OrderStatus::Withdrawing,
                OrderStatus::Withdrawn
            ]
            .contains(&it))
        );
        assert_eq!(site.status(0).input[0].value, Some(inputs.len() as u32));
    }
    let is_repeat = |key: &String| site.offer(0, 1, Some(key)).unwrap().repeat;
    assert!(!inputs.is_empty() && inputs.iter().all(is_repeat));
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn a_full_disk_holds_up_neither_the_next_epoch_nor_the_erasure_of_keys() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Virtual);
    site.add(0, 5, "a");
    announce(&mut site, 2);
    let timing = site.timing();
    site.play_to(1, timing.cutoff_slot - timing.block_slots);
    faults.is_full.store(true, SeqCst);
    site.play_through(1);
    await_epoch(&mut site, 1);
    assert_eq!(holds_keys_of(&site.folder(0), 1), [false; 2]);
    let path = site.file(0, "identity/epoch-1/keys");
    let before = std::fs::read(&path).unwrap();
    site.play_through(2);
    wait_until(|| std::fs::read(&path).unwrap() != before);

    // With no reading of the clock and no client to prompt it.
    assert_eq!(site.report(0, 1).status, RunStatus::Pending);
    assert_eq!(site.client(0).next_run(Duration::ZERO).unwrap().run, 3);
    faults.is_full.store(false, SeqCst);
    wait_until(|| site.report(0, 1).status != RunStatus::Pending);
    site.play_through(3);
    assert_eq!(site.census(0, 3), (4, 5));
}

#[test]
fn a_mended_disk_takes_an_order_between_runs() {
    let (mut site, faults) = with_faulty_disk(&with_orders(rovers(4)), Clock::Virtual);
    site.play_through(0);
    faults.is_full.store(true, SeqCst);
    assert_eq!(problem(site.offer(0, 1, None)), "not-saved");
    faults.is_full.store(false, SeqCst);
    let report = site.client(0).order(&NewOrder::new("go", None)).unwrap();
    assert_eq!(report.status, OrderStatus::Waiting);
}

#[test]
fn a_station_that_starts_on_a_full_disk_sees_it_mended_with_no_clock() {
    let (mut site, faults) = (Site::provision(&rovers(4)), Arc::<Faults>::default());
    faults.is_full.store(true, SeqCst);
    site.start_on(0, volume(&site, &faults));
    await_alarm(&site.client(0), "cannot save");
    faults.is_full.store(false, SeqCst);
    wait_until(|| !site.status(0).disk_failing);
}

#[test]
fn keys_that_could_not_be_overwritten_are_as_soon_as_they_can_be() {
    let mut site = Site::start(&rovers(3));
    let (keys, aside) = (site.file(0, "identity/epoch-0/keys"), site.path("aside"));
    std::fs::copy(&keys, &aside).unwrap();
    std::fs::remove_file(&keys).unwrap();
    site.play_through(2);
    await_alarm(&site.client(0), "could not be erased");
    std::fs::rename(&aside, &keys).unwrap();
    wait_until(|| site.status(0).alarms.is_empty());
    assert_eq!(holds_keys_of(&site.folder(0), 0), [false; 2]);
    assert_eq!(holds_keys_of(&site.folder(0), 2), [true; 2]);
}

#[test]
fn an_epoch_that_is_installed_while_the_station_starts_is_found() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Virtual);
    site.stop(0);
    let out = provision_next(&mut site, 4, 2, &[]);
    let (volume, folder, address) = (volume(&site, &faults), site.folder(0), site.address());
    let stall = faults.gate.write().unwrap();
    let open = move || Daemon::open_on(volume, &folder, address, &Default::default());
    let opening = faults.await_arrival(|| thread::spawn(open));
    install(&site, 0, Folder::of(&out, 0)).unwrap();
    drop(stall);
    let _station = Running::start(opening.join().unwrap().unwrap());
    assert_eq!(site.status(0).next_epoch.unwrap().first_run, 2);
}

#[test]
fn a_start_goes_on_in_the_epoch_of_its_store_though_its_folder_could_not_mark_it() {
    let mut site = Site::start(&rovers(4));
    site.roster.algorithms.push("mean".into());
    announce(&mut site, 1);
    let identity = site.file(0, "identity");
    copy_folder(&identity, &site.path("unchanged"));
    site.play_through(0);
    await_epoch(&mut site, 1);
    site.add(0, 5, "a");
    site.stop(0);
    std::fs::remove_dir_all(&identity).unwrap();
    copy_folder(&site.path("unchanged"), &identity);
    site.start_stations([0]);
    site.play_through(2);
    assert_eq!(site.report(0, 2).result.unwrap()["sum"], 5);
}

#[test]
fn an_epoch_that_cannot_be_marked_is_entered_once() {
    let mut site = Site::start(&rovers(4));
    announce(&mut site, 1);
    let identity = site.file(0, "identity");
    std::os::unix::fs::symlink("nowhere", identity.join("epoch-1/used-slots")).unwrap();
    std::fs::write(identity.join("outgoing"), "in the way").unwrap();
    site.play_through(0);
    await_epoch(&mut site, 1);
    site.play_through(2);
    assert_eq!(site.status(0).next_epoch, None);
    assert_eq!(site.census(0, 2), (4, 0));
}
