//! A station that has followed a wrong clock, or an old calendar, and is then given the right one.

use std::fs;
use std::path::Path;

use quiet_mesh_client::{Fate, RunStatus, Submission};
use quiet_mesh_core::{Run, Time};
use quiet_mesh_radio::Address;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_station::{Daemon, Roster, read_history};

use crate::epochs::{announce, await_epoch, install_in};
use crate::events::Stream;
use crate::fixture::*;
use crate::identity::holds_keys_of;
use crate::script::Script;

/// Four rovers that have counted 5 for rover 3 in runs 0 and 1. That one is stopped.
pub fn counted_site() -> Site {
    let mut site = Site::start(&rovers(4));
    site.add(3, 5, "a");
    site.play_through(1);
    site.stop(3);
    site
}

/// Has rover 3 follow another channel from the deadline of run `first` to that of `last`, and take
/// an input of 7 there.
pub fn mislead(site: &Site, first: Run, last: Run) {
    on_another_channel(site, first, last, || {
        assert_eq!(site.add(3, 7, "b"), last + 1)
    });
}

/// A new channel in `dir`, which is held at `time`.
pub fn air_from(dir: &Path, time: Time, clock: Clock) -> Air {
    Air::resume_at(dir, time);
    Air::start(dir, 4, clock)
}

fn on_another_channel(site: &Site, first: Run, last: Run, act: impl FnOnce()) {
    let (dir, slot) = (site.path("wrong"), site.timing().slots_per_run);
    let mut air = air_from(&dir, Time::At { run: first, slot }, Clock::Virtual);
    let daemon = Daemon::open(
        &site.folder(3),
        Address::of_channel(&dir),
        &Default::default(),
    );
    let _station = Running::start(daemon.unwrap());
    // It leaves the air to change epoch, and the clock would not wait for it.
    wait_until(|| {
        let status = site.status(3);
        status.clock.is_some() && status.next_epoch.is_none_or(|it| it.first_run > first)
    });
    assert!(air.control.wait_attached(&[3], LONG).unwrap());
    air.control.hold_at(Time::At { run: last, slot }).unwrap();
    wait_until(|| site.status(3).last_run == Some(last) && site.status(3).clock.is_some());
    act();
}

/// Has rover 3 find the channel in the folder `name` when it next attaches, if it is [`start_linked`].
pub fn link_to(site: &Site, name: &str) {
    std::os::unix::fs::symlink(site.path(name), site.path("new-link")).unwrap();
    fs::rename(site.path("new-link"), site.path("link")).unwrap();
}

/// Starts rover 3, unless it is running.
pub fn start_linked(site: &mut Site) {
    let (folder, address) = (site.folder(3), Address::of_channel(&site.path("link")));
    let open = || Daemon::open(&folder, address, &Default::default()).unwrap();
    (site.stations.entry(3)).or_insert_with(|| Running::start(open()));
}

/// Has rover 3 see `run` end on a new channel, with no restart if it is running. It leaves the `former`
/// one, or else the site's.
pub fn wrong_air(site: &mut Site, run: Run, former: Option<Air>) -> Air {
    let name = (0..).map(|it| format!("wrong-{it}"));
    let name = name.into_iter().find(|it| !site.path(it).exists()).unwrap();
    let (dir, slot) = (site.path(&name), site.timing().slots_per_run);
    let mut air = air_from(&dir, Time::At { run, slot: 0 }, Clock::Virtual);
    link_to(site, &name);
    if former.is_none() && site.stations.contains_key(&3) {
        site.start_air(Clock::Virtual);
        assert!(site.control().wait_attached(&[0, 1, 2], LONG).unwrap());
    }
    drop(former);
    start_linked(site);
    assert!(air.control.wait_attached(&[3], LONG).unwrap());
    let clock = || site.status(3).clock.map(Time::from);
    wait_until(|| clock().and_then(Time::run) == Some(run));
    air.control.hold_at(Time::At { run, slot }).unwrap();
    wait_until(|| clock() == Some(Time::At { run, slot }));
    site.client(3).wait_for_run(run, LONG).unwrap();
    air
}

#[test]
fn a_first_reading_that_is_far_ahead_erases_no_key_and_loses_no_input() {
    let mut site = counted_site();
    mislead(&site, 899, 900);
    assert_eq!(holds_keys_of(&site.folder(3), 1), [true; 2]);

    site.start_stations([3]);
    assert_eq!(site.report(3, 900).status, RunStatus::Pending);
    assert_eq!(site.add(3, 100, "c"), 2);
    site.play_through(3);
    assert_eq!([1, 3].map(|run| site.census(3, run)), [(4, 5), (4, 112)]);
    let fate = site.client(3).fate(901, Some("b")).unwrap();
    assert_eq!(fate, Fate::Counted { run: 2 });
    // A stream that was told of run 900 goes back too.
    assert_eq!(Stream::of(&site, 3, "901-1").through(3), [2, 3]);
    wait_until(|| holds_keys_of(&site.folder(3), 1) == [false; 2]);
    assert!(site.offer(3, 7, Some("b")).unwrap().repeat);
}

#[test]
fn a_stream_that_has_only_the_wrong_time_goes_back_unless_its_client_asked_for_that_run() {
    let mut site = counted_site();
    mislead(&site, 899, 900);
    site.start_stations([3]);
    let mut asked = Stream::of(&site, 3, "4");
    site.play_through(2);
    assert_eq!(Stream::of(&site, 3, "901-0").through(2), [2]);
    site.play_through(4);
    assert_eq!(asked.through(4), [4]);
}

#[test]
fn a_stream_tells_the_runs_that_went_by_while_the_clock_was_wrong() {
    let mut site = counted_site();
    mislead(&site, 899, 900);
    site.play_through(3);
    site.start_stations([3]);
    site.play_through(8);
    let mut told = Stream::of(&site, 3, "901-ffffffffffffffff").through(8);
    told.sort_by_key(serde_json::Value::as_u64);
    assert_eq!(told, Vec::from_iter(2..=8));
}

#[test]
fn the_outcomes_of_runs_that_are_taken_back_leave_the_store() {
    let mut site = counted_site();
    mislead(&site, 7, 8);
    site.start_stations([3]);
    site.play_through(3);
    site.stop(3);
    let history = read_history(&site.folder(3), &Default::default(), 0).unwrap();
    assert_eq!(
        Vec::from_iter(history.runs.iter().map(|it| it.run)),
        [0, 1, 2, 3]
    );
    site.play_through(9);
    site.start_stations([3]);
    assert_eq!(site.report(3, 8).status, RunStatus::NoRecord);
}

#[test]
fn a_store_from_the_wrong_time_that_is_put_back_counts_nothing_twice() {
    for keeps_own_entry in [true, false] {
        let mut site = counted_site();
        mislead(&site, 899, 900);
        site.folder(3).back_up(&site.path("backup")).unwrap();
        site.start_stations([3]);
        site.play_through(2);
        site.add(3, 100, "c");
        site.play_through(3);
        site.stop(3);
        match keeps_own_entry {
            true => _ = fs::copy(site.path("backup"), site.folder(3).store()).unwrap(),
            false => site.folder(3).roll_back(&site.path("backup")).unwrap(),
        }
        site.start_stations([3]);
        site.play_through(5);
        assert_eq!([3, 5].map(|run| site.census(0, run)), [(4, 112); 2]);
    }
}

#[test]
fn a_first_reading_is_taken_back_with_no_restart_unless_the_clock_has_kept_time() {
    let (site, script) = Script::start(&rovers(3));
    drop(script.start_run(90).unwrap());
    let attached = script.start_run(3).unwrap();
    assert_eq!(site.add(0, 1, "a"), 4);
    drop(attached);

    (50..=52).for_each(|run| drop(script.start_run(run).unwrap()));
    wait_until(|| holds_keys_of(&site.folder(0), 52) == [true; 2]);
    assert!(script.start_run(5).is_none());
}

#[test]
fn a_run_that_the_fleet_bears_out_erases_the_keys_at_once() {
    let mut site = counted_site();
    site.play_through(9);
    site.start_stations([3]);
    site.play_through(10);
    wait_until(|| holds_keys_of(&site.folder(3), 10) == [true; 2]);
}

#[test]
fn a_new_epoch_cures_a_clock_that_stayed_wrong() {
    let mut site = counted_site();
    mislead(&site, 499, 503);
    assert_eq!(holds_keys_of(&site.folder(3), 1), [false; 2]);

    announce(&mut site, 2);
    await_epoch(&mut site, 1);
    site.start_stations([3]);
    assert_eq!(site.report(3, 501).status, RunStatus::Pending);
    site.play_through(3);
    assert_eq!(site.census(3, 3), (4, 12));
}

#[test]
fn a_first_reading_that_is_a_few_runs_ahead_erases_no_key() {
    for ahead in 3..=6 {
        let mut site = counted_site();
        mislead(&site, ahead + 1, ahead + 1);
        assert_eq!(holds_keys_of(&site.folder(3), 1), [true; 2]);
        site.start_stations([3]);
        site.play_through(3);
        assert_eq!(site.census(3, 3), (4, 12));
    }
}

/// [`counted_site`], in which every rover holds an epoch from run 8.
fn site_before_an_epoch(change: impl FnOnce(&mut Roster)) -> Site {
    let mut site = counted_site();
    let mut next = rovers(4);
    next.not_before = 8;
    change(&mut next);
    site.roster = next.after(&site.roster, &Default::default()).unwrap();
    let out = site.provision_in("next", &site.roster, 2).unwrap();
    install_in(&site, 0..4, &out);
    site
}

/// Has rover 3 play in the first epoch again, and then change over with the others.
fn is_back_and_changes_over(mut site: Site, sum: u64) {
    site.start_stations([3]);
    wait_until(|| site.status(3).epoch == 0 && site.status(3).clock.is_some());
    site.play_through(3);
    assert_eq!(site.census(3, 3), (4, sum));
    site.stop(3);
    site.start_stations([3]);
    site.play_through(7);
    await_epoch(&mut site, 1);
    site.play_through(8);
    assert_eq!(site.census(3, 8), (4, sum));
    wait_until(|| !site.file(3, "identity/epoch-0").exists());
}

#[test]
fn an_epoch_that_a_wrong_reading_has_begun_waits_again() {
    let changes: [fn(&mut Roster); 2] = [|_| {}, |it| it.algorithms.push("max".into())];
    for change in changes {
        let site = site_before_an_epoch(change);
        mislead(&site, 899, 900);
        is_back_and_changes_over(site, 12);
    }
}

/// Has rover 3 take `inputs` in an epoch that a wrong reading has begun. It would refuse them if it
/// saw the epoch before, but release 0.5.0 did not.
fn submit_as_0_5_0_let(site: &Site, inputs: impl IntoIterator<Item = Submission>) {
    let first = site.file(3, "identity/epoch-0");
    fs::rename(&first, site.path("aside")).unwrap();
    on_another_channel(site, 900, 900, || {
        for input in inputs {
            site.client(3).submit(&input).unwrap();
        }
    });
    fs::rename(site.path("aside"), first).unwrap();
}

#[test]
fn a_rover_stays_in_an_epoch_that_a_wrong_reading_has_begun_for_an_input_that_only_that_can_hold() {
    let mut site = site_before_an_epoch(|it| it.algorithms.push("max".into()));
    submit_as_0_5_0_let(&site, [Submission::set("reading", 7)]);
    let daemon = site.open(&site.folder(3)).unwrap();
    site.stations.insert(3, Running::start(daemon));
    assert!(site.control().wait_attached(&[3], LONG).unwrap());
    site.play_through(7);
    wait_until(|| (0..4).all(|id| site.status(id).epoch == 1 && site.status(id).clock.is_some()));
    site.play_through(9);
    assert_eq!(site.report(3, 9).result.unwrap()["max"]["value"], 7);
}

#[test]
fn a_rover_returns_from_an_epoch_whose_new_field_it_has_set_and_cleared() {
    let site = site_before_an_epoch(|it| it.algorithms.push("max".into()));
    let inputs = [Submission::set("reading", 7), Submission::clear("reading")];
    submit_as_0_5_0_let(&site, inputs);
    is_back_and_changes_over(site, 5);
}

#[test]
fn an_input_to_a_new_field_waits_for_the_clock_s_proof_and_does_not_bar_the_return() {
    let site = site_before_an_epoch(|it| it.algorithms.push("max".into()));
    on_another_channel(&site, 900, 900, || {
        let answer = site.client(3).submit(&Submission::set("reading", 7));
        assert_eq!(problem(answer), "no-time-lock");
        site.add(3, 7, "b");
    });
    is_back_and_changes_over(site, 12);
}

/// Rover 3 was off while the others began an epoch with this `change`.
fn one_run_after_sleeping_through(change: fn(&mut Roster)) -> Site {
    let mut site = site_before_an_epoch(change);
    site.play_through(7);
    await_epoch(&mut site, 1);
    site.play_through(9);
    site.start_stations([3]);
    await_epoch(&mut site, 1);
    site.play_through(10);
    site
}

#[test]
fn a_rover_that_slept_through_a_change_of_epoch_takes_inputs_to_a_new_field_after_one_run() {
    let mut site = one_run_after_sleeping_through(|it| it.algorithms.push("max".into()));
    let input = Submission::set("reading", 7);
    site.client(3).submit(&input).unwrap();
    site.play_through(11);
    assert_eq!(site.report(3, 11).result.unwrap()["max"]["value"], 7);
}

#[test]
fn an_epoch_that_an_earlier_rekey_has_begun_by_the_computer_s_clock_waits_again() {
    let site = site_before_an_epoch(|_| {});
    fs::write(site.file(3, "identity/epoch-1/used-slots"), "").unwrap();
    is_back_and_changes_over(site, 5);
}

#[test]
fn a_station_that_slept_through_a_change_of_epoch_erases_the_old_one_once_the_time_is_proven() {
    let site = one_run_after_sleeping_through(|_| {});
    wait_until(|| !site.file(3, "identity/epoch-0").exists());
}
