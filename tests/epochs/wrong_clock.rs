//! A rover whose first reading of the clock has begun epochs that the fleet still waits for.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

use quiet_mesh_core::Time;
use quiet_mesh_testing::wait_until;
use serde_json::json;

use crate::common::process::Process;
use crate::fleet::{Fleet, ROVERS};
use crate::succession::AIR;

const CATCH_UP: &str = "rekey fleet/station-3 --from next --catch-up";

impl Fleet {
    /// Has rover 3 begin `epoch` on a channel that is at run 900, do `act`, and go back to its own.
    fn mislead(&mut self, epoch: u32, act: impl FnOnce(&Self)) {
        self.leave_misled(epoch, act);
        self.move_rover_to("air");
    }

    fn leave_misled(&mut self, epoch: u32, act: impl FnOnce(&Self)) {
        let slot = self.status(0)["slots_per_run"].as_u64().unwrap();
        let mark = json!({"version": 1, "resume_at": Time::At { run: 900, slot }});
        fs::create_dir(self.dir().join("wrong-air")).unwrap();
        fs::write(self.dir().join("wrong-air/clock.json"), mark.to_string()).unwrap();
        let line = "channel mesh --dir wrong-air --hold --clock virtual";
        let _channel = Process::start(self.dir(), line, "wrong-air.log");
        self.move_rover_to("wrong-air");
        self.await_epoch(3, epoch);
        act(self);
        self.stations.remove(&3);
    }

    fn move_rover_to(&mut self, channel: &str) {
        self.stations.remove(&3);
        self.switch_on_in("fleet/station-3", 3, channel);
        // It is refused until it has tried another epoch, and the virtual clock would not wait for that.
        wait_until(|| self.status(3)["radio"] == "attached");
    }
}

#[test]
fn an_earlier_rival_does_not_let_a_rover_return_without_its_input_to_a_new_field() {
    let mut fleet = Fleet::huddled();
    fleet.make("wrong", "fleet", 2, "");
    fleet.erase("wrong");
    fleet.make("right", "fleet", 2, "");
    fleet.give(0..ROVERS, "right");
    fleet.play(1..=2);
    fleet.change_scenario(|it| it.algorithms = vec!["census".into(), "max:ore_tally".into()]);
    fleet.make("next", "right", 6, "");
    fleet.give(0..ROVERS, "next");
    // Release 0.5.0 took such an input, as this one does if it sees no epoch to return to.
    let former = "fleet/station-3/identity/epoch-2";
    fleet.stations.remove(&3);
    fleet.rename(former, "aside");
    fleet.mislead(3, |fleet| {
        fleet.run("submit fleet/station-3 --field ore_tally --add 70");
        fleet.run("submit fleet/station-3 --field tally --add 1000");
        fleet.rename("aside", former);
    });
    let run = fleet.play_until(3..20, |run| run >= 6 && fleet.result(0, run)["sum"] == 1255);
    assert_eq!(fleet.result(0, run)["max:ore_tally"]["value"], 70);

    let log = fs::read_to_string(fleet.dir().join("3.log")).unwrap();
    let warnings = log.matches("cannot take a wrong time back").count();
    assert!((1..=6).contains(&warnings), "{warnings} warnings");
}

#[test]
fn a_rover_that_began_two_epochs_too_soon_returns_to_the_first() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 3, "");
    fleet.give(0..ROVERS, "first");
    fleet.stations.remove(&3);
    fleet.play(1..=3);
    fleet.make("second", "first", 500, "");
    fleet.give(0..ROVERS, "second");
    fleet.mislead(2, |_| ());
    fleet.play(4..=9);
    let count = &fleet.result(0, 9)["count"];
    assert_eq!(count, ROVERS, "it stays in the later epoch");
}

#[test]
fn a_rover_that_has_erased_its_keys_on_a_wrong_clock_comes_back_with_an_announced_epoch() {
    let mut fleet = Fleet::huddled();
    fleet.leave_misled(0, |fleet| {
        fleet.run("steer wrong-air hold 903 --wait");
        wait_until(|| crate::erasure::keys_of(fleet, 3, 0).run() == 903);
    });
    fleet.switch_on(3);
    fleet.await_words_of_rover("has seen run 903");
    fleet.announce(6, "");
    fleet.copy("next/announcement", "announcement");
    fleet.refuses(
        "rekey fleet/station-3 --from announcement --catch-up",
        "`ratchet`",
    );
    fleet.copy("next/ratchet", "ratchet");
    fleet.give([3], "announcement --catch-up");
    fleet.play(1..=5);
    assert_eq!(fleet.result(0, 5)["count"], ROVERS - 1);
    fleet.play_until(6..12, |run| fleet.result(0, run)["count"] == ROVERS);
}

impl Fleet {
    fn erase_on_the_wrong_clock_until(&self, run: u64) {
        self.run(&format!("steer wrong-air hold {run} --wait"));
        wait_until(|| crate::erasure::keys_of(self, 3, 0).run() == run);
    }

    fn await_words_of_rover(&self, words: &str) {
        wait_until(|| self.status(3).to_string().contains(words));
    }
}

#[test]
fn an_epoch_that_was_made_before_the_clock_was_mended_is_refused_and_the_next_serves() {
    let mut fleet = Fleet::huddled();
    fleet.announce(6, "");
    fleet.leave_misled(0, |fleet| fleet.erase_on_the_wrong_clock_until(903));
    fleet.play(1..=7);
    fleet.switch_on(3);
    fleet.await_words_of_rover("has seen run 903");
    // Its computer had taken the wrong time too.
    let keys = fs::File::open(fleet.dir().join("fleet/station-3/identity/epoch-0/keys"));
    let tomorrow = SystemTime::now() + Duration::from_secs(86_400);
    keys.unwrap().set_modified(tomorrow).unwrap();
    fleet.refuses(CATCH_UP, "make another epoch");
    fleet.make("since", "next", 13, AIR);
    fleet.give([0], "since");
    fleet.give([3], "since --catch-up");
    wait_until(|| fleet.status(3)["epoch"] == 2);
    fleet.play_until(8..19, |run| fleet.result(0, run)["count"] == ROVERS);
}

#[test]
fn a_clock_that_is_wrongly_behind_brings_no_old_key_back() {
    let mut fleet = Fleet::huddled();
    fleet.run("steer air cut 3");
    fleet.announce(6, "");
    fleet.play(1..=10);
    wait_until(|| crate::erasure::keys_of(&fleet, 3, 0).run() == 10);
    let line = "channel mesh --dir slow-air --hold --clock virtual";
    let _channel = Process::start(fleet.dir(), line, "slow-air.log");
    fleet.stations.remove(&3);
    fleet.switch_on_in("fleet/station-3", 3, "slow-air");
    fleet.await_words_of_rover("has seen run 10");
    fleet.refuses(CATCH_UP, "mend it");
    assert!(!fleet.has("fleet/station-3/identity/epoch-1"));
    fleet.move_rover_to("air");
    fleet.run(CATCH_UP);
    assert!(crate::erasure::keys_of(&fleet, 3, 1).run() >= 10);
}

#[test]
fn a_misled_rover_that_overhears_an_epoch_waits_for_its_ratchet() {
    let mut fleet = Fleet::huddled();
    fleet.leave_misled(0, |fleet| fleet.erase_on_the_wrong_clock_until(903));
    // It was switched off between the two copies of its keys, so its next start writes them again.
    let keys = fleet.dir().join("fleet/station-3/identity/epoch-0/keys");
    let keys = fs::File::options().write(true).open(keys).unwrap();
    keys.write_all_at(&[0; 64], 4096).unwrap();
    fleet.change_scenario(|it| it.class.save_ms += 100);
    fleet.announce(6, "");
    fleet.play(1..=7);
    fleet.switch_on(3);
    fleet.await_words_of_rover("the clock is behind");
    let run = fleet.play_until(8..40, |_| fleet.status(3).to_string().contains("`ratchet`"));
    fleet.give([3], "next --catch-up");
    fleet.await_epoch(3, 1);
    fleet.play_until(run + 1..run + 7, |run| {
        fleet.result(0, run)["count"] == ROVERS
    });
}

/// A stopped station cannot tell itself from a stray, and keeps its keys where they are.
#[test]
#[should_panic(expected = "it stays out")]
fn known_issue_a_stopped_rover_is_mended_by_an_epoch_from_before_its_clock_was() {
    let mut fleet = Fleet::huddled();
    fleet.announce(6, "");
    fleet.leave_misled(0, |fleet| fleet.erase_on_the_wrong_clock_until(903));
    fleet.run(CATCH_UP);
    assert!(
        crate::erasure::keys_of(&fleet, 3, 1).run() < 6,
        "it stays out"
    );
}
