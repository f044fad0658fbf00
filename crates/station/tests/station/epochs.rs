use std::fs;
use std::path::PathBuf;

use quiet_mesh_client::{RunStatus, Submission};
use quiet_mesh_core::{Catalog, Run, StationId};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_station::{Folder, Installed, Roster, RosterChanges, install_epoch};

use crate::fixture::*;
use crate::identity::holds_keys_of;

/// Provisions the epoch after the site's, and makes it the site's.
pub fn provision_next(
    site: &mut Site,
    stations: usize,
    first_run: Run,
    retire: &[StationId],
) -> PathBuf {
    let mut next = rovers(stations);
    next.class.save_ms = site.roster.class.save_ms;
    next.class.period_s = site.roster.class.period_s;
    (next.not_before, next.algorithms) = (first_run, site.roster.algorithms.clone());
    let changes = RosterChanges {
        retire: retire.into(),
        without_old_quorum: 2 * retire.len() + 1 >= site.roster.class.stations,
        ..Default::default()
    };
    site.roster = next.after(&site.roster, &changes).unwrap();
    let name = format!("epoch-{}", site.roster.epoch);
    (site.provision_in(&name, &site.roster, 100 + first_run)).unwrap()
}

pub fn install(site: &Site, id: StationId, from: Folder) -> anyhow::Result<Installed> {
    let next = install_epoch(&site.folder(id), &from, &Catalog::default())?;
    if site.stations.contains_key(&id) {
        site.client(id).reload()?;
    }
    Ok(next)
}

pub fn install_in(site: &Site, ids: std::ops::Range<StationId>, out: &std::path::Path) {
    ids.for_each(|id| _ = install(site, id, Folder::of(out, id)).unwrap());
}

/// Gives every station an epoch with the same stations, from `first_run`.
pub fn announce(site: &mut Site, first_run: Run) {
    let stations = site.roster.class.stations;
    let out = provision_next(site, stations, first_run, &[]);
    install_in(site, 0..stations as StationId, &out);
}

/// Gives every station an epoch that begins a season with `first_run`.
pub fn announce_season(site: &Site, mut next: Roster, first_run: Run) {
    (next.not_before, next.class.period_s) = (first_run, site.roster.class.period_s);
    let changes = RosterChanges {
        new_season: true,
        ..Default::default()
    };
    let next = next.after(&site.roster, &changes).unwrap();
    let out = site.provision_in("next", &next, 9).unwrap();
    install_in(site, 0..next.class.stations as StationId, &out);
}

/// A fleet that has counted `1 << id` for each rover in run 0.
fn counted_site(count: StationId) -> Site {
    let mut roster = rovers(count.into());
    // It leaves room for the longer run of a larger fleet.
    roster.class.period_s = 10;
    let mut site = Site::start(&roster);
    (0..count).for_each(|id| assert_eq!(site.add(id, 1 << id, "a"), 0));
    site.play_through(0);
    site
}

pub fn await_epoch(site: &mut Site, epoch: u32) {
    for &id in site.stations.keys() {
        wait_until(|| site.status(id).epoch == epoch);
    }
    site.await_time();
}

#[test]
fn a_correction_is_not_acknowledged_for_the_first_run_of_a_coming_season() {
    let mut site = counted_site(4);
    announce_season(&site, rovers(4), 2);
    let correct = |site: &Site, key| site.client(3).submit(&Submission::subtract(1).key(key));
    assert_eq!(correct(&site, "in time").unwrap().first_run, 1);
    site.play_to(1, site.timing().block_slots);
    assert_eq!(problem(correct(&site, "too late")), "superseded");
    assert!(correct(&site, "in time").unwrap().repeat);
}

#[test]
fn a_running_fleet_changes_its_keys_at_the_agreed_run() {
    let mut site = counted_site(5);
    let out = provision_next(&mut site, 5, 2, &[4]);
    for id in 0..4 {
        let next = install(&site, id, Folder::of(&out, id)).unwrap();
        let shown = site.status(id).next_epoch.unwrap();
        assert_eq!((shown.epoch, shown.first_run), (next.epoch, next.first_run));
    }
    // Station 3 sleeps through the changeover, and station 4 is captured.
    site.stop(3);
    site.play_to(1, site.timing().cutoff_slot);
    site.add(0, 100, "across");
    site.play_through(1);
    let captured = site.stations.remove(&4);
    await_epoch(&mut site, 1);
    assert_eq!(site.census(0, 1), (4, 23));
    assert_eq!(holds_keys_of(&site.folder(0), 1), [false; 2]);
    assert!(!site.file(0, "identity/epoch-0").exists());

    site.play_through(2);
    site.start_stations([3]);
    await_epoch(&mut site, 1);
    site.play_through(4);
    for id in 0..4 {
        assert_eq!(site.census(id, 0), (5, 31));
        assert_eq!(site.census(id, 4), (4, 115));
    }
    assert_eq!(site.report(0, 4).excluded, Some(vec![]));
    let told = site.client(4).wait_for_run(4, LONG).unwrap();
    assert_eq!((told.status, told.decision()), (RunStatus::Aborted, None));
    drop(captured);
}

#[test]
fn a_rover_that_starts_during_an_epochs_first_run_stays_out_of_it() {
    let mut site = counted_site(5);
    announce(&mut site, 2);
    site.stop(3);
    site.play_through(1);
    await_epoch(&mut site, 1);
    site.play_to(2, site.timing().block_slots);
    site.start_stations([3]);
    await_epoch(&mut site, 1);
    site.play_through(3);
    assert_eq!([2, 3].map(|run| site.census(0, run)), [(4, 23), (5, 31)]);
}

#[test]
fn a_fleet_with_most_rovers_gone_goes_on_with_new_ones_and_every_tally() {
    let mut site = counted_site(7);
    (3..7).for_each(|id| site.stop(id));
    site.add(0, 1000, "stranded");
    site.play_through(1);
    assert_eq!(site.report(0, 1).status, RunStatus::Aborted);

    // Station 3 gets new hardware under its old id, and station 7 is new.
    let out = provision_next(&mut site, 8, 2, &[4, 5, 6]);
    site.air = None;
    fs::remove_dir_all(site.folder(3).path()).unwrap();
    for id in [3, 7] {
        copy_folder(Folder::of(&out, id).path(), site.folder(id).path());
    }
    install_in(&site, 0..3, &out);
    site.start_air(Clock::Virtual);
    site.start_stations([3, 7]);
    await_epoch(&mut site, 1);
    assert_eq!(site.add(7, 2000, "new"), 2);
    site.play_through(3);

    assert_eq!(site.census(0, 0), (7, 127));
    assert_eq!(site.census(0, 2), (3, 1007));
    for id in [0, 1, 2, 3, 7] {
        assert_eq!(site.census(id, 3), (5, 1 + 2 + 4 + 8 + 1000 + 2000));
    }
}

#[test]
fn a_power_cut_at_any_step_of_a_changeover_costs_no_tally_and_leaves_no_old_key() {
    let mut site = counted_site(5);
    let out = provision_next(&mut site, 5, 2, &[]);
    let identity = |site: &Site, id, name| site.file(id, "identity").join(name);
    // Station 0 was cut off while the epoch was being installed.
    fs::create_dir(identity(&site, 0, "incoming")).unwrap();
    fs::write(identity(&site, 0, "incoming/keys"), "torn").unwrap();
    install_in(&site, 0..5, &out);
    // The others go down before the deadline, and at each step of erasing the old epoch.
    site.play_to(1, site.timing().cutoff_slot);
    (1..5).for_each(|id| site.stop(id));
    for id in 2..5 {
        let [from, to] = ["epoch-0", "outgoing"].map(|name| identity(&site, id, name));
        fs::rename(from, to).unwrap();
    }
    fs::write(identity(&site, 3, "outgoing/keys"), [0; 4096]).unwrap();
    fs::remove_file(identity(&site, 4, "outgoing/keys")).unwrap();
    site.play_through(1);
    site.start_stations(1..5);
    await_epoch(&mut site, 1);

    site.play_through(3);
    for id in 0..5 {
        assert_eq!([1, 3].map(|run| site.census(id, run)), [(5, 31); 2]);
        let left = fs::read_dir(identity(&site, id, "")).unwrap();
        let mut left: Vec<_> = left.map(|it| it.unwrap().file_name()).collect();
        left.sort();
        assert_eq!(
            left,
            [
                "epoch-1",
                "key-list",
                "log-trace",
                "machine",
                "made-in",
                "mark",
                "may-have-voted",
                "own-entry"
            ]
        );
    }
}

#[test]
fn old_keys_that_cannot_be_erased_raise_an_alarm_until_they_are() {
    let mut site = Site::start(&rovers(3));
    let identity = site.file(0, "identity");
    fs::write(identity.join("outgoing"), "in the way").unwrap();
    announce(&mut site, 1);
    site.play_through(0);
    await_epoch(&mut site, 1);
    site.play_through(2);
    await_alarm(&site.client(0), "could not be erased");

    fs::remove_file(identity.join("outgoing")).unwrap();
    site.play_through(3);
    wait_until(|| site.status(0).alarms.is_empty());
    assert!(!identity.join("epoch-0").exists());
}

#[test]
fn an_epoch_that_does_not_follow_is_refused() {
    let mut site = Site::provision(&rovers(3));
    site.provision_in("other", &rovers(3), 2).unwrap();
    let first = site.roster.clone();
    let out = provision_next(&mut site, 3, 5, &[]);
    let refusal = |site: &Site, from| install(site, 0, from).unwrap_err().to_string();
    assert!(refusal(&site, Folder::of(&site.path("other"), 0)).contains("another fleet"));
    assert!(refusal(&site, Folder::of(&out, 1)).contains("is for station 1"));
    let installed = install(&site, 0, Folder::of(&out, 0)).unwrap();
    assert_eq!(install(&site, 0, Folder::of(&out, 0)).unwrap(), installed);
    site.provision_in("twin", &site.roster, 3).unwrap();
    assert!(refusal(&site, Folder::of(&site.path("twin"), 0)).contains("does not come after"));

    let named = |names: [&str; 3], first_run| {
        let mut roster = rovers(3);
        roster.names = names.map(|name| Some(name.to_owned())).into();
        roster.not_before = first_run;
        roster
    };
    let refusal =
        |new: Roster, old: &Roster| new.after(old, &Default::default()).unwrap_err().to_string();
    assert!(refusal(rovers(2), &first).contains("keep every row"));
    assert!(refusal(rovers(3), &first).contains("must come after run 0"));
    let reordered = refusal(named(["b", "a", "c"], 9), &named(["a", "b", "c"], 0));
    assert!(reordered.contains("\"a\" was station 0"), "{reordered}");
}

#[test]
fn shorter_runs_and_a_reinstated_rover_cost_one_run_and_no_tally() {
    let mut slow = rovers(4);
    slow.class.laps = Some(600);
    let mut site = Site::start(&slow);
    site.add(3, 8, "a");
    site.play_through(0);
    site.add(0, 1, "at the old deadline");
    let old_deadline = site.timing().slots_per_run;
    let out = provision_next(&mut site, 4, 1, &[3]);
    assert!(site.timing().slots_per_run < old_deadline);
    site.stop(3);
    install_in(&site, 0..3, &out);
    await_epoch(&mut site, 1);
    site.play_through(2);
    assert_eq!(site.census(0, 2), (3, 1));

    let mut next = rovers(4);
    next.not_before = 3;
    let changes = RosterChanges {
        reinstate: vec![3],
        ..Default::default()
    };
    let next = next.after(&site.roster, &changes).unwrap();
    let out = site.provision_in("epoch-2", &next, 2).unwrap();
    site.folder(3).wipe().unwrap();
    install_in(&site, 0..4, &out);
    await_epoch(&mut site, 2);
    site.start_stations([3]);
    await_epoch(&mut site, 2);
    site.play_through(4);
    assert_eq!(site.census(3, 4), (4, 9));
}
