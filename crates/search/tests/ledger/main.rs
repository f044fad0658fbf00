//! One rover's inputs through new seasons, and through stores that are lost or put back.

mod attempts;
mod histories;
mod late_wipes;
mod limits;
mod mixed;
mod orders;
mod replacements;
mod resends;
mod seasons;
mod stores;
mod sums;
mod timing;
mod totals;
mod two_logs;
mod unanswered;
mod undated;
mod wrong_clocks;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use quiet_mesh_core::{
    Ack, Change, Event, Fate, Input, MemoryStore, Order, OrderFate, OrderId, OrderRefusal, Receipt,
    Recovery, Refusal, Run, Slot, Stamp, StationId, Time, Tracked,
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

    /// As a client does that would know of any earlier sending which `input` does not tell of.
    fn offer(&mut self, input: Input) -> Result<Ack, Refusal> {
        let node = &self.0[X].node;
        let is_first = input.unanswered.or(input.replaces).is_none();
        let resend = node.lapse().and(node.resend()).filter(|_| is_first);
        self.offer_as_it_is(input.with_new_key(resend))
    }

    fn offer_as_it_is(&mut self, input: Input) -> Result<Ack, Refusal> {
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

    /// Whether X lists it, and says that another machine may have had it counted.
    fn is_in_doubt(&self, receipt: &Receipt) -> bool {
        let Host { node, store, .. } = &self.0[X];
        let listed = node.inquiry(None).dropped(0, usize::MAX, store).unwrap();
        listed.iter().any(|it| it.receipt.number == receipt.number)
            && matches!(self.fate(receipt), Fate::Unknown { .. })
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
        let (since, gap) = (self.1.unwrap_or(0), Default::default());
        link.rovers.set(
            X.into(),
            Some(quiet_mesh_core::chain::Membership { since, gap }),
        );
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
        } else if let Some(mark) = backup.0.get(&quiet_mesh_core::Record::Mark) {
            // It is an image of the whole disk.
            self.0[id].mark = Some(mark.clone());
        }
    }

    fn wipe(&mut self, own_entry: OwnEntry) {
        self.put_back(X, &MemoryStore::default(), own_entry);
    }

    /// Starts X on a clock that is far ahead, which erases no key. Then it `takes` what it will,
    /// and is given the right time.
    fn mislead<T>(&mut self, takes: impl FnOnce(&mut Self) -> T) -> T {
        self.mislead_to(900, takes)
    }

    /// The same, with that clock at the end of `run`.
    fn mislead_to<T>(&mut self, run: Run, takes: impl FnOnce(&mut Self) -> T) -> T {
        let (fleet, keys) = (self.0.fleet().clone(), self.0[X].keys.clone());
        let slot = fleet.timing().slots_per_run;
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
        place: None,
        is_urgent: false,
    }
}

/// Stands for an input of the first epoch that got no answer.
fn sent_before(run: Run) -> Receipt {
    Receipt::sent(Stamp { epoch: 0, run })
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
