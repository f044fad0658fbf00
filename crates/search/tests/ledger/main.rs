//! One rover's inputs through new seasons, and through stores that are lost or put back.

mod attempts;
mod histories;
mod late_wipes;
mod limits;
mod replacements;
mod sums;
mod two_logs;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use quiet_mesh_core::{
    Ack, Change, Event, Fate, Input, MemoryStore, Order, OrderFate, OrderId, Receipt, Recovery,
    Refusal, Run, Slot, StationId, Time, Tracked,
};
use quiet_mesh_search::{clique, next_epoch, refit};
use quiet_mesh_sim::{Disk, Host, Sim, WriteFault};

const ROVERS: std::ops::Range<StationId> = 0..6;

/// The only rover that has inputs.
const X: StationId = 2;

/// It never fails alone.
const WITNESS: StationId = 0;

/// What becomes of the log beside the identity when a store is lost or put back.
#[derive(Clone, Copy, PartialEq)]
enum OwnEntry {
    Kept,
    /// It goes too, or is put back with the store.
    Lost,
}
use OwnEntry::{Kept, Lost};

/// With the epoch in which X's hardware joined, if it is not the first.
struct Fleet(Sim, Option<u32>);

impl Fleet {
    /// Before its first run.
    fn unplayed() -> Self {
        let mut setup = clique(ROVERS.len());
        setup.fleet = refit(&setup.fleet, 0, setup.fleet.roles().to_vec(), true).unwrap();
        Fleet(Sim::new(&setup), None)
    }

    /// With X counted at 100.
    fn new() -> Self {
        let mut fleet = Fleet::unplayed();
        fleet.add(100);
        assert_eq!(fleet.play(1), 100);
        fleet
    }

    /// X takes `input`, and before any run can count that, new hardware has its id and is counted.
    /// Returns the receipt and the earlier one's disk too.
    fn replaced_after(input: &Input) -> (Self, Receipt, MemoryStore) {
        let mut fleet = Fleet::new();
        let receipt = fleet.offer(input.clone()).unwrap().receipt;
        let original = fleet.swap_hardware();
        fleet.play(2);
        (fleet, receipt, original)
    }

    /// X takes -40 out of reach, and is back only in a new season.
    fn with_a_void_correction() -> (Self, Receipt) {
        let mut fleet = Fleet::new();
        fleet.cut_off(true);
        let correction = fleet.add(-40);
        fleet.play(1);
        fleet.new_season();
        fleet.cut_off(false);
        (fleet, correction)
    }

    fn enter_and_crash(&mut self) {
        self.0.step(&mut ());
        self.0.crash(X);
    }

    fn miss_a_run(&mut self) {
        self.cut_off(true);
        self.play(1);
        self.cut_off(false);
    }

    /// The last run's `season_sum`.
    fn play(&mut self, runs: usize) -> u64 {
        let run = (0..runs).map(|_| self.0.play_run(&mut ())).last().unwrap();
        self.season_sum(run)
    }

    fn season_sum(&self, run: Run) -> u64 {
        let decision = self.0.outcome(WITNESS, run).unwrap().unwrap().decision;
        decision.unwrap().result["season_sum"].as_u64().unwrap()
    }

    fn offer(&mut self, input: Input) -> Result<Ack, Refusal> {
        assert!(self.0.submit(X, 0, &input));
        let answer = self.0.take_events().into_iter().find_map(|it| match it {
            (X, Event::Answer { answer, .. }) => Some(answer),
            _ => None,
        });
        answer.unwrap()
    }

    fn add(&mut self, amount: i64) -> Receipt {
        self.offer(by(amount)).unwrap().receipt
    }

    fn ask(&self, receipt: &Receipt, key: Option<&str>) -> Tracked {
        let Host { node, store, .. } = &self.0[X];
        let tracked = node.inquiry(None).track(receipt.clone(), key, store);
        tracked.unwrap()
    }

    fn track_key(&self, receipt: &Receipt) -> Fate {
        self.ask(receipt, Some("k")).fate
    }

    fn fate(&self, receipt: &Receipt) -> Fate {
        self.track(&mut receipt.clone())
    }

    /// The fate, as a client hears it that keeps each new receipt.
    fn track(&self, receipt: &mut Receipt) -> Fate {
        let tracked = self.ask(receipt, None);
        *receipt = tracked.receipt;
        tracked.fate
    }

    fn is_counted(&self, receipt: &Receipt) -> bool {
        matches!(self.fate(receipt), Fate::Counted { .. })
    }

    fn is_lost(&self, receipt: &Receipt) -> bool {
        matches!(self.fate(receipt), Fate::Lost { .. })
    }

    /// What X lists as dropped.
    fn dropped(&self) -> Vec<Change> {
        let Host { node, store, .. } = &self.0[X];
        let listed = node.inquiry(None).dropped(0, usize::MAX, store).unwrap();
        assert_eq!(listed.len() as u64, node.status().dropped);
        listed.into_iter().map(|it| it.change).collect()
    }

    /// As an operator does with the first of those.
    fn resend_dropped(&mut self) {
        let Host { node, store, .. } = &self.0[X];
        let listed = node.inquiry(None).dropped(0, 1, store).unwrap();
        self.0[X].call(|node, _| node.submit_screened(9, listed[0].again()));
        self.0.take_events();
    }

    /// The fate, as a client hears it that has no receipt.
    fn by_run(&self, run: Run, key: Option<&str>) -> Fate {
        self.0[X].node.fate(run, key, &self.0[X].store).unwrap()
    }

    /// Starts new hardware with X's id, and returns the earlier one's disk.
    fn swap_hardware(&mut self) -> MemoryStore {
        let original = self.0[X].store.clone();
        self.replace(true);
        self.wipe(Lost);
        original
    }

    fn take_back(&mut self, original: &MemoryStore) {
        self.0.crash(X);
        self.replace(false);
        self.put_back(X, original, Lost);
    }

    fn cut_off(&mut self, is_cut: bool) {
        let cuts = Vec::from_iter(is_cut.then(|| vec![X]));
        self.0.medium().set_cuts(&cuts);
    }

    fn new_season(&mut self) {
        self.new_epoch(self.0.fleet().season() + 1);
    }

    fn new_epoch(&mut self, season: u32) {
        let old = self.0.fleet().clone();
        let new = next_epoch(&[&old], old.roles().to_vec(), |it| it.season = season).unwrap();
        let mut link = new.link().clone();
        link.rovers[usize::from(X)].as_mut().unwrap().since = self.1.unwrap_or(0);
        self.0.begin_epoch(new.in_epoch(link));
        ROVERS.for_each(|id| self.0.succeed(id).unwrap());
    }

    /// Begins an epoch in which X has other hardware, or its own again.
    fn replace(&mut self, is_replaced: bool) {
        self.1 = is_replaced.then_some(self.0.fleet().epoch() + 1);
        self.new_epoch(self.0.fleet().season());
    }

    fn restart(&mut self, id: StationId) {
        self.0.crash(id);
        self.0.restart(id).unwrap();
        // A store from a wrong time.
        let (time, keys) = (self.0.time(), self.0[id].keys.clone());
        if self.0[id].node.saved_at() > Some(time) {
            let (fleet, secrets) = (self.0.fleet().clone(), (keys, self.salt()));
            self.0[id].call(|node, _| node.go_back(time, fleet, secrets, node.recent()).unwrap());
            self.0.tell_time(id);
        }
    }

    /// It differs with each write.
    fn salt(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((&self.0[X].store.0, self.0.time()))
    }

    fn put_back(&mut self, id: StationId, backup: &MemoryStore, own_entry: OwnEntry) {
        self.lose_store(id, backup, own_entry);
        self.restart(id);
    }

    fn lose_store(&mut self, id: StationId, backup: &MemoryStore, own_entry: OwnEntry) {
        self.0.crash(id);
        let old = std::mem::replace(&mut self.0[id].store, backup.clone());
        if own_entry == Kept {
            self.0[id].store.take_log(&old);
        }
    }

    fn wipe(&mut self, own_entry: OwnEntry) {
        self.put_back(X, &MemoryStore::default(), own_entry);
    }

    /// Starts X on a clock that is far ahead, which erases no key. Then it `takes` what it will,
    /// and is given the right time.
    fn mislead<T>(&mut self, takes: impl FnOnce(&mut Self) -> T) -> T {
        let (fleet, keys) = (self.0.fleet().clone(), self.0[X].keys.clone());
        let (run, slot) = (900, fleet.timing().slots_per_run);
        let salt = self.salt();
        self.0[X].restart(&fleet, salt).unwrap();
        assert!(self.0[X].advance(Time::At { run, slot }));
        let taken = takes(self);
        self.0[X].keys = keys;
        self.restart(X);
        taken
    }

    fn back_up_all(&self) -> Vec<MemoryStore> {
        ROVERS.map(|id| self.0[id].store.clone()).collect()
    }

    fn put_back_all(&mut self, backups: &[MemoryStore]) {
        ROVERS.for_each(|id| self.0.crash(id));
        (ROVERS.zip(backups)).for_each(|(id, backup)| self.put_back(id, backup, Kept));
    }

    /// Plays the run in which X recovers.
    fn recover(&mut self) -> Recovery {
        let run = self.0.play_run(&mut ());
        *self.0.outcome(X, run).unwrap().unwrap().recovery.unwrap()
    }

    fn next_run(&self) -> Run {
        self.0.time().next_run()
    }

    fn order(&mut self) -> OrderId {
        self.0.order(X, order("go")).unwrap();
        OrderId::of_key("go")
    }
}

fn order(text: &str) -> Order {
    Order {
        id: OrderId::of_key(text),
        to: Some(5),
        text: text.into(),
        last_run: None,
        given: None,
    }
}

fn by(amount: i64) -> Input {
    Input::new("tally", Change::by(amount).unwrap())
}

fn priority(value: u32) -> Input {
    Input::new("priority", Change::Set(value))
}

fn again(input: Input, lost: &Receipt) -> Input {
    Input {
        replaces: Some(lost.first_run),
        receipt: Some(lost.clone()),
        ..input
    }
}

#[test]
fn a_correction_waits_for_the_new_season_and_is_checked_against_that() {
    let mut fleet = Fleet::new();
    fleet.new_season();
    assert_eq!(fleet.offer(by(-40)), Err(Refusal::Busy));
    fleet.add(30);
    assert_eq!(fleet.play(2), 30);
    let (field, total) = ("tally".into(), 30);
    assert_eq!(
        fleet.offer(by(-40)),
        Err(Refusal::Underflow { field, total })
    );
}

#[test]
fn a_correction_that_its_season_never_counted_takes_nothing_from_the_next() {
    for runs_between in [0, 1] {
        let mut fleet = Fleet::new();
        fleet.cut_off(true);
        let (correction, sample) = (fleet.add(-40), fleet.add(50));
        (0..runs_between).for_each(|_| _ = fleet.play(1));
        fleet.new_season();
        fleet.cut_off(false);
        assert_eq!(fleet.play(3), 50);
        assert!(fleet.is_lost(&correction) && fleet.is_counted(&sample));
        let resent = fleet.offer(again(by(-40), &correction));
        assert_eq!(resent, Err(Refusal::SeasonClosed));
    }
}

#[test]
fn a_disk_that_fails_for_hundreds_of_runs_keeps_the_fates_of_a_closed_season() {
    let (mut fleet, correction) = Fleet::with_a_void_correction();
    while !fleet.0[X].node.status().decided {
        fleet.0.step(&mut ());
    }
    fleet.0[X].disk = Disk::new(0, Some(WriteFault::Lost));
    fleet.play(260);
    fleet.0[X].disk = Disk::default();
    assert_eq!(fleet.play(4), 0);
    assert_eq!(fleet.fate(&correction), Fate::Lost { run: 2 });
}

#[test]
fn a_correction_goes_into_the_next_season_with_the_input_that_it_corrects() {
    let mut fleet = Fleet::new();
    fleet.cut_off(true);
    fleet.add(4005);
    fleet.play(1);
    let correction = fleet.add(-4000);
    fleet.new_season();
    fleet.cut_off(false);
    assert_eq!(fleet.play(3), 5);
    assert!(fleet.is_counted(&correction));
}

#[test]
fn an_input_is_called_counted_in_a_run_of_the_season_that_has_it() {
    let mut fleet = Fleet::new();
    let sample = fleet.add(7);
    fleet.enter_and_crash();
    assert_eq!(fleet.play(1), 107);
    fleet.0.restart(X).unwrap();
    fleet.new_season();
    assert_eq!(fleet.play(3), 0);
    assert_eq!(fleet.fate(&sample), Fate::Counted { run: 1 });
}

#[test]
fn a_rover_that_has_lost_every_file_names_no_run_of_another_season() {
    for seasons in 0..3 {
        let mut fleet = Fleet::new();
        let mut sample = fleet.add(7);
        fleet.play(1);
        for season in 0..seasons {
            fleet.new_season();
            // The last of two seasons has no row of its own yet.
            fleet.cut_off(season == 1);
            fleet.play(2);
        }
        fleet.cut_off(false);
        for own_entry in [Lost, Kept] {
            fleet.wipe(own_entry);
            fleet.play(2);
            match fleet.track(&mut sample) {
                Fate::Counted { run } => assert_eq!(fleet.season_sum(run), 107),
                fate => assert!(seasons > 0 && matches!(fate, Fate::Unknown { .. })),
            }
        }
    }
}

#[test]
fn a_lost_store_leaves_a_void_correction_lost_and_every_other_input_counted() {
    for is_void_first in [true, false] {
        let mut fleet = Fleet::new();
        let earlier = fleet.add(3);
        fleet.play(1);
        fleet.cut_off(true);
        let (correction, sample) = (fleet.add(-40), fleet.add(50));
        fleet.play(1);
        fleet.new_season();
        fleet.cut_off(!is_void_first);
        fleet.play(2);
        fleet.cut_off(false);
        for _ in 0..2 {
            fleet.wipe(Kept);
            assert_eq!(fleet.play(2), 50);
            assert_eq!(fleet.fate(&earlier), Fate::Counted { run: 1 });
            assert!(fleet.is_lost(&correction) && fleet.is_counted(&sample));
        }
    }
}

#[test]
fn a_correction_whose_season_closes_while_its_rover_is_away_is_lost_and_listed() {
    let (mut fleet, correction) = Fleet::with_a_void_correction();
    fleet.play(3);
    assert!(fleet.is_lost(&correction));
    assert_eq!(fleet.dropped(), [Change::Subtract(40)]);
}

#[test]
fn a_rover_that_restarts_on_a_sound_disk_is_a_member_of_its_next_whole_run() {
    for (tally, restarts) in [0, 1 << 22, 1 << 31]
        .into_iter()
        .flat_map(|it| [(it, 1), (it, 2)])
    {
        let mut fleet = Fleet::new();
        fleet.add(tally);
        fleet.play(1);
        // Each of these runs counts an entry of a start that is gone by the deadline.
        for _ in 0..restarts {
            fleet.0.step(&mut ());
            fleet.restart(X);
            fleet.miss_a_run();
        }
        fleet.add(5);
        assert_eq!(fleet.play(1), tally as u64 + 105, "{restarts} restarts");
    }
}

#[test]
fn restarts_around_a_new_season_do_not_make_a_sound_disk_old() {
    let mut fleet = Fleet::new();
    fleet.enter_and_crash();
    fleet.play(1);
    fleet.0.restart(X).unwrap();
    fleet.new_season();
    for _ in 0..2 {
        assert!(!fleet.recover().disk_was_old);
        fleet.restart(X);
    }
}

#[test]
fn stores_from_before_a_season_take_nothing_from_it() {
    let mut fleet = Fleet::new();
    let backups = fleet.back_up_all();
    fleet.new_season();
    let sample = fleet.add(30);
    assert_eq!(fleet.play(2), 30);
    fleet.put_back_all(&backups);
    assert_eq!(fleet.play(3), 30);
    assert!(fleet.is_counted(&sample));
}

#[test]
fn stores_from_early_in_a_season_bring_none_of_it_into_the_next() {
    let mut fleet = Fleet::new();
    let backups = fleet.back_up_all();
    fleet.add(50);
    assert_eq!(fleet.play(1), 150);
    fleet.new_season();
    fleet.put_back_all(&backups);
    assert_eq!(fleet.play(3), 0);
}

#[test]
fn inputs_that_cancel_do_not_make_an_old_disk_look_sound() {
    for (own_entry, runs_between) in [(Kept, 0), (Kept, 1), (Lost, 0), (Lost, 1)] {
        let mut fleet = Fleet::new();
        let backup = fleet.0[X].store.clone();
        fleet.add(40);
        (0..runs_between).for_each(|_| _ = fleet.play(1));
        let unanswered = Receipt::unanswered(fleet.add(-40).first_run);
        fleet.play(1);
        fleet.put_back(X, &backup, own_entry);
        assert!(fleet.recover().disk_was_old);
        assert_eq!(fleet.play(1), 100);
        assert!(matches!(fleet.fate(&unanswered), Fate::Unknown { .. }));
    }
}

#[test]
fn an_equal_input_does_not_stand_in_for_a_lost_one() {
    for own_entry in [Kept, Lost] {
        let mut fleet = Fleet::new();
        let lost = fleet.add(1);
        let card = fleet.0[X].store.clone();
        fleet.wipe(Lost);
        fleet.play(2);
        fleet.add(1);
        fleet.play(1);
        fleet.put_back(X, &card, own_entry);
        assert!(fleet.recover().disk_was_old);
        assert_eq!(fleet.play(1), 101);
        assert!(!fleet.is_counted(&lost));
        assert_eq!(fleet.is_lost(&lost), own_entry == Kept);
    }
}

#[test]
fn a_client_that_was_away_for_several_lost_stores_hears_what_became_of_its_inputs() {
    let mut fleet = Fleet::new();
    let counted = fleet.add(3);
    fleet.play(1);
    let lost = fleet.add(5);
    for own_entry in [Lost, Kept, Kept] {
        fleet.wipe(own_entry);
        assert_eq!(fleet.play(2), 103);
    }
    assert!(fleet.is_counted(&counted) && fleet.is_lost(&lost));
}

#[test]
fn a_lost_store_leaves_the_fate_of_an_input_from_many_starts_ago() {
    let mut fleet = Fleet::new();
    let oldest = fleet.add(1);
    fleet.play(1);
    for _ in 0..64 {
        fleet.restart(X);
        fleet.add(1);
    }
    fleet.play(2);
    fleet.wipe(Kept);
    assert_eq!(fleet.play(2), 165);
    assert!(fleet.is_counted(&oldest), "unknown");
}

#[test]
fn an_unanswered_input_is_not_called_lost_once_its_key_may_have_come_again() {
    let mut fleet = Fleet::new();
    let unanswered = Receipt::unanswered(fleet.next_run());
    fleet.restart(X);
    fleet.play(2);
    let told = fleet.ask(&unanswered, Some("k"));
    assert!(matches!(told.fate, Fate::Lost { .. }));
    fleet.offer(by(5).key("k")).unwrap();
    fleet.play(1);
    fleet.wipe(Lost);
    fleet.play(2);
    assert!(matches!(fleet.fate(&told.receipt), Fate::Unknown { .. }));
}

#[test]
fn putting_back_every_store_keeps_an_entry_whose_rover_died_as_it_sent_it() {
    let mut fleet = Fleet::new();
    let backups = fleet.back_up_all();
    let sample = fleet.add(1000);
    fleet.enter_and_crash();
    assert_eq!(fleet.play(1), 1100);
    fleet.put_back_all(&backups);
    assert_eq!(fleet.play(3), 1100);
    assert!(fleet.is_counted(&sample));
}

#[test]
fn a_restart_after_every_store_is_put_back_loses_no_tally() {
    let mut fleet = Fleet::new();
    let backups = fleet.back_up_all();
    fleet.add(1000);
    fleet.play(1);
    fleet.put_back_all(&backups);
    let timing = fleet.0.fleet().timing().clone();
    fleet
        .0
        .play_to(timing.guard_slot - timing.block_slots, &mut ());
    assert!(fleet.0[X].node.status().voted);
    fleet.restart(X);
    assert_eq!(fleet.play(4), 1100);
}

#[test]
fn a_lost_reading_is_taken_again_unless_a_later_one_has_been() {
    for has_later in [false, true] {
        let mut fleet = Fleet::new();
        fleet.offer(priority(5)).unwrap();
        let backup = fleet.0[X].store.clone();
        let lost = fleet.offer(priority(10)).unwrap().receipt;
        fleet.put_back(X, &backup, Lost);
        if has_later {
            fleet.offer(priority(90)).unwrap();
        }
        fleet.play(2);
        assert!(fleet.is_lost(&lost));
        let refusal = fleet.offer(again(priority(10), &lost)).err();
        assert_eq!(refusal, has_later.then_some(Refusal::Superseded));
    }
}

#[test]
fn of_two_lost_readings_of_one_run_the_later_stays_whichever_is_sent_again_first() {
    for order in [[0, 1], [1, 0]] {
        let mut fleet = Fleet::new();
        let readings = [priority(4).key("older"), priority(9).key("newer")];
        let receipts = readings.clone().map(|it| fleet.offer(it).unwrap().receipt);
        fleet.wipe(Lost);
        fleet.play(2);
        order
            .into_iter()
            .for_each(|at| _ = fleet.offer(again(readings[at].clone(), &receipts[at])));
        assert!(fleet.0[X].node.status().input.contains(&9));
    }
}

#[test]
fn a_backup_from_the_second_of_two_recoveries_keeps_its_input() {
    let mut fleet = Fleet::new();
    fleet.restart(X);
    fleet.add(20);
    fleet.recover();
    fleet.restart(X);
    fleet.add(7);
    fleet.cut_off(true);
    fleet.play(1);
    let backup = fleet.0[X].store.clone();
    fleet.play(1);
    fleet.put_back(X, &backup, Kept);
    fleet.cut_off(false);
    assert_eq!(fleet.play(2), 127);
}

#[test]
fn a_key_that_two_stores_took_stays_counted_once_the_one_that_came_back_is_lost_too() {
    let (mut fleet, input) = (Fleet::new(), by(5).key("k"));
    fleet.offer(input.clone()).unwrap();
    let backup = fleet.0[X].store.clone();
    fleet.wipe(Kept);
    let receipt = fleet.offer(input.clone()).unwrap().receipt;
    fleet.put_back(X, &backup, Kept);
    fleet.play(2);
    fleet.wipe(Kept);
    fleet.play(2);
    assert!(matches!(fleet.track_key(&receipt), Fate::Counted { .. }));
    assert!(fleet.offer(input).unwrap().repeat);
}

#[test]
fn an_input_from_a_wrong_time_is_still_counted_once_its_store_is_lost() {
    let (mut fleet, input) = (Fleet::new(), by(7).key("k"));
    let receipt = fleet.mislead(|it| it.offer(input.clone())).unwrap().receipt;
    assert_eq!(fleet.play(2), 107);
    fleet.wipe(Kept);
    fleet.play(2);
    assert!(fleet.is_counted(&receipt) && fleet.offer(input).unwrap().repeat);
}

#[test]
fn an_input_whose_store_is_lost_on_a_wrong_clock_is_counted() {
    let mut fleet = Fleet::new();
    let sample = fleet.mislead(|it| {
        let sample = it.add(7);
        it.0[X].store = it.0[X].store.log();
        sample
    });
    assert_eq!(fleet.play(2), 107);
    assert!(fleet.is_counted(&sample));
}

#[test]
fn an_own_entry_from_a_wrong_time_does_not_call_an_input_lost_that_a_later_store_had_counted() {
    let mut fleet = Fleet::new();
    let (sample, backup) = fleet.mislead(|it| (it.add(7), it.0[X].store.log()));
    assert_eq!(fleet.play(2), 107);
    fleet.put_back(X, &backup, Lost);
    for _ in 0..2 {
        assert_eq!(fleet.play(2), 107);
        assert!(!fleet.is_lost(&sample));
        fleet.wipe(Kept);
    }
}

#[test]
fn a_store_from_a_wrong_time_leaves_a_log_that_was_begun_since() {
    let mut fleet = Fleet::new();
    let backup = fleet.mislead(|it| (it.add(0), it.0[X].store.clone()).1);
    fleet.wipe(Lost);
    fleet.play(2);
    fleet.add(7);
    fleet.put_back(X, &backup, Kept);
    assert_eq!(fleet.play(2), 107, "the later log is gone");
}

#[test]
fn a_wrong_clock_after_a_lost_store_leaves_counted_inputs_counted() {
    let mut fleet = Fleet::new();
    fleet.play(2);
    let sample = fleet.add(7);
    fleet.play(1);
    fleet.wipe(Kept);
    fleet.0[X].call(|node, _| node.save_orders());
    fleet.mislead(|it| it.0[X].call(|node, _| node.save_orders()));
    assert_eq!(fleet.play(2), 107);
    assert!(fleet.is_counted(&sample));
}

#[test]
fn a_rover_with_no_files_keeps_an_input_from_a_wrong_time_and_counts_it_once() {
    let mut fleet = Fleet::new();
    fleet.play(3);
    fleet.wipe(Lost);
    let backup = fleet.mislead(|it| (it.add(7), it.0[X].store.clone()).1);
    assert_eq!(fleet.play(2), 107);
    fleet.put_back(X, &backup, Lost);
    assert_eq!(fleet.play(2), 107);
}

#[test]
fn a_lost_correction_waits_for_the_lost_input_that_it_corrects() {
    let mut fleet = Fleet::new();
    let (mistake, correction) = (fleet.add(4000), fleet.add(-3960));
    fleet.wipe(Lost);
    fleet.play(2);
    let resent = again(by(-3960), &correction);
    assert!(fleet.offer(resent.clone()).unwrap_err().is_temporary());
    fleet.offer(again(by(4000), &mistake)).unwrap();
    fleet.offer(resent).unwrap();
    assert_eq!(fleet.play(1), 140);
}

#[test]
fn a_lost_correction_waits_for_its_input_however_long_the_rover_was_off() {
    let mut fleet = Fleet::new();
    let (_, correction) = (fleet.add(4000), fleet.add(-3960));
    fleet.0.crash(X);
    fleet.play(150);
    fleet.wipe(Lost);
    fleet.play(2);
    assert_eq!(
        fleet.offer(again(by(-3960), &correction)),
        Err(Refusal::AwaitsInput)
    );
}

#[test]
fn a_key_that_a_lost_store_took_is_refused_with_another_amount() {
    for runs_between in [0, 2] {
        let mut fleet = Fleet::new();
        fleet.offer(by(5).key("k")).unwrap();
        fleet.wipe(Kept);
        (0..runs_between).for_each(|_| _ = fleet.play(1));
        assert_eq!(fleet.offer(by(9).key("k")), Err(Refusal::KeyReused));
        assert!(fleet.offer(by(5).key("k")).unwrap().repeat);
        assert_eq!(fleet.play(2), 105);
    }
}

#[test]
fn a_wrong_clock_expires_no_order() {
    for is_sent_again in [false, true] {
        let mut fleet = Fleet::new();
        let order = Order {
            last_run: Some(100),
            given: Some(1),
            ..order("go")
        };
        if !is_sent_again {
            fleet.0.order(X, order.clone()).unwrap();
        }
        fleet.mislead(|it| {
            it.0[X].call(|node, _| node.order(order.clone()).unwrap());
            for slot in [0, it.0.fleet().timing().slots_per_run] {
                assert!(it.0[X].advance(Time::At { run: 901, slot }));
            }
        });
        fleet.play(4);
        let fate = fleet.0[X].node.order_fate(order.id);
        assert!(
            matches!(fate, Some(OrderFate::Delivered { .. })),
            "{fate:?}"
        );
    }
}

#[test]
fn of_two_readings_of_one_run_the_later_outlives_a_store_whichever_start_took_them() {
    let mut fleet = Fleet::new();
    fleet.restart(X);
    fleet.offer(priority(4)).unwrap();
    let backup = fleet.0[X].store.clone();
    fleet.restart(X);
    let later = fleet.offer(priority(9)).unwrap().receipt;
    fleet.put_back(X, &backup, Kept);
    fleet.play(2);
    assert!(fleet.is_counted(&later) && fleet.0[X].node.status().input.contains(&9));
}

#[test]
fn a_lost_store_leaves_the_fates_of_the_last_64_starts_though_an_earlier_one_shares_their_run() {
    let mut fleet = Fleet::new();
    fleet.add(1);
    let receipts = Vec::from_iter((0..64).map(|_| (fleet.restart(X), fleet.add(1)).1));
    fleet.play(2);
    fleet.wipe(Kept);
    assert_eq!(fleet.play(2), 165);
    assert!(receipts.iter().all(|it| fleet.is_counted(it)));
}

#[test]
fn hardware_that_is_back_after_another_had_its_id_has_each_input_counted_once_or_lost() {
    for (was_heard, has_season) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut fleet = Fleet::new();
        let entered = fleet.add(500);
        fleet.cut_off(!was_heard);
        fleet.enter_and_crash();
        fleet.play(1);
        fleet.restart(X);
        let waiting = fleet.add(20);
        let original = fleet.0[X].store.clone();
        fleet.cut_off(false);
        fleet.replace(true);
        fleet.wipe(Lost);
        let other = fleet.add(3);
        let before = fleet.play(3);
        assert_eq!(before, if was_heard { 603 } else { 103 });
        fleet.0.crash(X);
        fleet.replace(false);
        if has_season {
            fleet.new_season();
        }
        let sum = before * u64::from(!has_season);
        fleet.put_back(X, &original, Lost);
        assert!(!fleet.recover().disk_was_old);
        fleet.restart(X);
        assert_eq!(fleet.play(2), sum);
        let fate = fleet.fate(&entered);
        match was_heard {
            true => assert!(matches!(fate, Fate::Counted { run } if fleet.season_sum(run) >= 600)),
            false => assert!(matches!(fate, Fate::Lost { .. })),
        }
        assert!(fleet.is_lost(&waiting));
        assert!(!fleet.is_lost(&other));
        fleet.put_back(X, &original, Lost);
        assert_eq!(fleet.play(2), sum);
    }
}

#[test]
fn a_resumed_input_that_is_lost_is_sent_again_after_a_second_lost_store() {
    let (mut fleet, input) = (Fleet::new(), by(5).key("k"));
    let receipt = fleet.offer(input.clone()).unwrap().receipt;
    for (amount, own_entry) in [(1, Lost), (2, Kept)] {
        fleet.wipe(own_entry);
        fleet.play(2);
        fleet.offer(by(amount).key(amount.to_string())).unwrap();
        fleet.play(1);
    }
    let unanswered = Receipt::unanswered(receipt.first_run + 1);
    assert!(matches!(fleet.track_key(&unanswered), Fate::Lost { .. }));
}

#[test]
fn a_recovery_that_no_client_saw_hides_no_fate_that_the_row_tells() {
    let mut fleet = Fleet::new();
    let mut lost = fleet.add(5);
    fleet.wipe(Lost);
    let mut counted = fleet.add(7);
    fleet.recover();
    for receipt in [&mut lost, &mut counted] {
        assert!(matches!(fleet.track(receipt), Fate::Waiting { .. }));
    }
    fleet.play(1);
    fleet.wipe(Lost);
    fleet.recover();
    fleet.wipe(Kept);
    assert_eq!(fleet.play(2), 107);
    assert!(fleet.is_lost(&lost) && fleet.is_counted(&counted));
}

/// The sum once a 500 has gone with its store to new hardware, and the old has come back with it too.
fn sum_after_both_machines_had_one_store(misses_its_first_entry: bool) -> u64 {
    let start_in = |fleet: &mut Fleet, home| {
        let (epoch, salt) = (fleet.0.fleet().clone(), fleet.salt());
        fleet.0[X].restart(&epoch, salt).unwrap();
        fleet.0[X].node.move_into(home);
        fleet.0.tell_time(X);
    };
    let mut fleet = Fleet::new();
    start_in(&mut fleet, 1);
    fleet.play(2);
    fleet.add(500);
    let original = fleet.0[X].store.clone();
    fleet.replace(true);
    fleet.lose_store(X, &original, Lost);
    if misses_its_first_entry {
        fleet.0.step(&mut ());
    }
    start_in(&mut fleet, 2);
    assert_eq!(fleet.play(4), 600);
    fleet.replace(false);
    fleet.lose_store(X, &original, Lost);
    start_in(&mut fleet, 1);
    fleet.play(3)
}

#[test]
fn an_input_on_a_store_that_both_machines_had_counts_once() {
    assert_eq!(sum_after_both_machines_had_one_store(false), 600);
}

#[test]
fn a_store_that_both_machines_had_counts_once_though_the_new_one_is_heard_late() {
    let sum = sum_after_both_machines_had_one_store(true);
    assert_eq!(sum, 600, "counted twice");
}

#[test]
fn a_key_that_no_store_took_is_not_called_counted_after_a_lost_store() {
    let mut fleet = Fleet::new();
    let first_run = fleet.offer(by(5).key("real")).unwrap().first_run;
    fleet.play(2);
    fleet.wipe(Kept);
    fleet.play(2);
    let fate = |key| fleet.by_run(first_run, Some(key));
    assert!(matches!(fate("real"), Fate::Counted { .. }));
    assert!(matches!(fate("never sent"), Fate::Unknown { .. }));
}

#[test]
fn an_unanswered_input_that_a_lost_store_never_took_is_lost() {
    let mut fleet = Fleet::new();
    let unanswered = Receipt::unanswered(fleet.add(1).first_run);
    fleet.play(1);
    fleet.wipe(Kept);
    fleet.play(2);
    let fate = fleet.track_key(&unanswered);
    assert!(matches!(fate, Fate::Lost { .. }), "unknown");
}

#[test]
fn a_reading_that_is_resumed_before_the_first_run_does_not_go_over_a_newer() {
    let mut fleet = Fleet(Sim::new(&clique(ROVERS.len())), None);
    let reading = priority(10).key("first");
    let receipt = fleet.offer(reading.clone()).unwrap().receipt;
    fleet.wipe(Lost);
    fleet.offer(priority(90)).unwrap();
    let resumed = Input {
        unanswered: Some(0),
        ..reading.clone()
    };
    assert_eq!(fleet.offer(resumed), Err(Refusal::Unsettled));
    fleet.play(2);
    assert!(fleet.is_lost(&receipt));
    let resent = fleet.offer(again(reading, &receipt));
    assert_eq!(resent, Err(Refusal::Superseded));
}

#[test]
fn an_input_that_is_not_lost_is_not_replaced() {
    let mut fleet = Fleet::new();
    let first = fleet.offer(by(5).key("k")).unwrap().receipt;
    fleet.cut_off(true);
    fleet.play(1);
    let resent = again(by(5).key("k"), &first);
    assert_eq!(fleet.offer(resent.clone()), Err(Refusal::Busy));
    fleet.cut_off(false);
    fleet.play(2);
    assert!(fleet.offer(resent).unwrap().repeat);
    assert_eq!(fleet.play(1), 105);
}

#[test]
fn an_input_that_waits_for_the_disk_until_its_station_is_shut_out_is_refused() {
    let mut fleet = Fleet::new();
    let shut_out_from = Some(fleet.next_run() + 1);
    fleet.0[X].disk = Disk::new(2, None);
    for (ticket, key) in [(1, "first"), (2, "behind it"), (3, "first")] {
        fleet.0[X].call(|node, store| {
            let input = node.inquiry(None).screen(by(1).key(key), store).unwrap();
            node.submit_screened(ticket, input.shut_out_from(shut_out_from));
        });
    }
    fleet.play(1);
    let answers = fleet.0.take_events().into_iter().filter_map(|it| match it {
        (X, Event::Answer { answer, .. }) => Some(answer.map(|it| it.repeat)),
        _ => None,
    });
    assert!(answers.eq([Ok(false), Err(Refusal::ShutOut), Ok(true)]));
}

#[test]
fn a_withdrawn_order_does_not_come_back_with_a_backup() {
    let mut fleet = Fleet::new();
    fleet.cut_off(true);
    let order = fleet.order();
    fleet.play(1);
    let backup = fleet.0[X].store.clone();
    fleet.0[X].call(|node, _| node.withdraw(order));
    fleet.put_back(X, &backup, Kept);
    fleet.cut_off(false);
    fleet.play(4);
    assert_eq!(fleet.0[X].node.order_fate(order), Some(OrderFate::Unknown));
}

#[test]
fn a_disk_that_stalled_is_not_taken_for_an_old_one() {
    let mut fleet = Fleet::new();
    fleet.0.crash(5);
    let order = fleet.order();
    fleet.play(1);
    fleet.0[X].disk = Disk::new(u32::MAX, None);
    fleet.play(3);
    fleet.0[X].disk = Disk::default();
    fleet.restart(X);
    assert!(!fleet.recover().disk_was_old);
    let fate = fleet.0[X].node.order_fate(order);
    assert!(matches!(fate, Some(OrderFate::Carried(_))), "{fate:?}");
}

/// Plays a run in which X's disk stalls from `slot` on, and says whether X tells an outcome.
fn ends_on_time(fleet: &mut Fleet, slot: Slot) -> bool {
    let run = fleet.0.play_to(slot, &mut ());
    fleet.0[X].disk = Disk::new(u32::MAX, None);
    fleet.play(1);
    fleet.0[X].node.unsaved_abort(run).is_some()
}

#[test]
fn a_rover_whose_motion_is_not_saved_in_time_aborts_at_the_deadline_and_learns_the_result() {
    let mut fleet = Fleet::new();
    let sample = fleet.add(5);
    let slot = fleet.0.fleet().timing().block_slots;
    assert!(ends_on_time(&mut fleet, slot));
    fleet.0[X].disk = Disk::default();
    assert_eq!(fleet.play(1), 105);
    let Host { node, store, .. } = &fleet.0[X];
    assert_eq!(node.outcome(1, store).unwrap().unwrap().decision, None);
    assert_eq!(node.learned(1, store).unwrap().unwrap().result["sum"], 105);
    assert!(fleet.is_counted(&sample));
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_disk_that_stalls_after_the_vote_lets_the_run_end_at_its_deadline() {
    let mut fleet = Fleet::new();
    let timing = fleet.0.fleet().timing().clone();
    assert!(
        ends_on_time(&mut fleet, timing.guard_slot - timing.block_slots),
        "late"
    );
}
