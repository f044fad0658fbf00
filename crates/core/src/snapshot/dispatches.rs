//! What the snapshot knows of the orders that runs have carried: who holds them, and which are withdrawn.

use alloc::vec::Vec;
use core::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::entry::{Standing, bid_field};
use super::orders::{Content, Letter, Note};
use super::{Page, Snapshot};
use crate::{Fleet, LEARNABLE_RUNS, Run, RunCount, StationId, quorum_of};

/// The most dispatches that wait in the snapshot for their senders or addressees.
const MAX_RECEIPTS: usize = 64;

/// The most withdrawals that it keeps from earlier runs. They fit the room of a calm fleet's receipts.
const MAX_WITHDRAWALS: usize = 8;

/// The bytes that the holders of all orders to all may take. One order always has room.
const HOLDERS_ROOM: usize = 256;

/// The sender of a dispatch that stands for all the receipts, or all the withdrawals, that had no room. It
/// has the last one's run.
const FORGOTTEN: StationId = StationId::MAX;

/// The most stretches of runs with no members that it remembers. It forgets the shortest first.
const MAX_IDLE: usize = 4;

/// For so many runs with members after a rover was last heard, it is taken to be asleep or passing out of reach.
pub(crate) const AWAITED_RUNS: RunCount = RunCount(32);

/// An order that a run has carried or withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Dispatch {
    pub from: StationId,
    pub to: Option<StationId>,
    pub content: Content,
    /// The last run that carried it, or the one that withdrew it.
    pub run: Run,
    pub stage: Stage,
}

/// Stores hold these by their rank, so new ones go last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// No addressee has said that it holds the order.
    Carried,
    /// Its addressees' next entries named its run as their last commit.
    Arrived { unconfirmed: u16 },
    /// The run `shown_in` brought a receipt that came any later.
    ArrivedLate { unconfirmed: u16, shown_in: Run },
    /// It is for all, and too few have said that they hold it.
    Counting(Holders),
    /// No run carries it again.
    Withdrawn,
    /// It stands for no order. Each is a run, and how many with no members followed that.
    Idle(Vec<(Run, Run)>),
}

/// A bit for each station of the class, so that its length shows nothing of who holds an order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Holders(Vec<u8>);

impl Holders {
    pub fn contains(&self, id: StationId) -> bool {
        (self.0.get(usize::from(id / 8))).is_some_and(|byte| byte >> (id % 8) & 1 == 1)
    }

    fn len_in(fleet: &Fleet) -> usize {
        fleet.class().stations.div_ceil(8)
    }

    pub fn ids(&self) -> impl Iterator<Item = StationId> {
        (0..8 * self.0.len() as StationId).filter(|&id| self.contains(id))
    }

    pub fn add(&mut self, fleet: &Fleet, ids: impl Iterator<Item = StationId>) {
        self.0.resize(Holders::len_in(fleet), 0);
        for id in ids.filter(|&id| fleet.is_rover(id)) {
            self.0[usize::from(id / 8)] |= 1 << (id % 8);
        }
    }

    /// How many rovers are not among them, once a quorum are. That leaves out added rovers that have yet to come.
    pub fn unconfirmed(&self, fleet: &Fleet, snapshot: &Snapshot) -> Option<u16> {
        let has_come = |&id: &StationId| {
            fleet.joined(id) == 0 || self.contains(id) || snapshot.last_heard(fleet, id).is_some()
        };
        let count = fleet.link().ids().filter(|&id| self.contains(id)).count();
        let is_enough = count >= quorum_of(fleet.link().ids().filter(has_come).count());
        is_enough.then_some((fleet.rovers() - count) as u16)
    }
}

impl Dispatch {
    /// The same with `id` for each station that it names, and for each count of stations.
    pub(super) fn with_only(&self, id: StationId) -> Dispatch {
        let mut copy = self.clone();
        (copy.from, copy.to) = (
            if self.from == FORGOTTEN {
                FORGOTTEN
            } else {
                id
            },
            Some(id),
        );
        if let Stage::Arrived { unconfirmed } | Stage::ArrivedLate { unconfirmed, .. } =
            &mut copy.stage
        {
            *unconfirmed = id;
        }
        copy
    }

    /// Once it has arrived: how many of its addressees did not say so.
    pub fn unconfirmed(&self) -> Option<u16> {
        match self.stage {
            Stage::Arrived { unconfirmed } | Stage::ArrivedLate { unconfirmed, .. } => {
                Some(unconfirmed)
            }
            _ => None,
        }
    }

    pub fn is_withdrawal(&self) -> bool {
        self.stage == Stage::Withdrawn
    }

    /// Whether it is older than an order that has been `urgent_since` some run. It is then of an earlier one with the
    /// same content, and must not stop a new call for help.
    pub fn is_before(&self, urgent_since: Option<Run>) -> bool {
        Some(self.run) < urgent_since
    }

    /// Orders that share this arrive together, so one receipt will do for them all.
    fn trip(&self) -> (StationId, Option<StationId>, Run) {
        (self.from, self.to, self.run)
    }

    /// If it has arrived: no later run than this was the first to show that.
    fn shown_by(&self, fleet: &Fleet) -> Option<Run> {
        match self.stage {
            Stage::Arrived { .. } => {
                Some(self.run + 1 + self.to.map_or(0, |_| fleet.numbers_of(AWAITED_RUNS)))
            }
            Stage::ArrivedLate { shown_in, .. } => Some(shown_in),
            _ => None,
        }
    }

    /// Adds `more` holders to an order for all. It has arrived once a quorum of the rovers hold it,
    /// however many runs it took them to say so.
    fn count(&mut self, fleet: &Fleet, snapshot: &Snapshot, more: impl Iterator<Item = StationId>) {
        let (mut holders, is_late) = match &self.stage {
            Stage::Carried => (Holders::default(), snapshot.idle_since(self.run) > 0),
            Stage::Counting(holders) => (holders.clone(), true),
            _ => return,
        };
        holders.add(fleet, more);
        self.stage = match holders.unconfirmed(fleet, snapshot) {
            Some(unconfirmed) => snapshot.arrival(unconfirmed, is_late),
            None => Stage::Counting(holders),
        };
    }
}

impl Snapshot {
    /// Those of the orders of station `from`.
    pub fn dispatches(&self, from: StationId) -> impl Iterator<Item = &Dispatch> {
        self.dispatches.iter().filter(move |it| it.from == from)
    }

    /// At most two: one for the order's way, and one for its withdrawal.
    pub fn dispatches_of(
        &self,
        from: StationId,
        content: Content,
    ) -> impl Iterator<Item = &Dispatch> {
        (self.dispatches(from)).filter(move |it| it.content == content)
    }

    /// The last run whose receipts it may have forgotten.
    pub fn forgotten_receipts(&self) -> Option<Run> {
        Some(
            self.dispatches(FORGOTTEN)
                .find(|it| it.unconfirmed().is_some())?
                .run,
        )
    }

    /// The last run whose withdrawals it may have forgotten.
    pub fn forgotten_withdrawals(&self) -> Option<Run> {
        Some(
            self.dispatches(FORGOTTEN)
                .find(|it| it.is_withdrawal())?
                .run,
        )
    }

    fn arrival(&self, unconfirmed: u16, is_late: bool) -> Stage {
        let shown_in = self.run().unwrap_or(0);
        match is_late {
            true => Stage::ArrivedLate {
                unconfirmed,
                shown_in,
            },
            false => Stage::Arrived { unconfirmed },
        }
    }

    fn idle(&self) -> &[(Run, Run)] {
        match self
            .dispatches
            .iter()
            .map(|it| &it.stage)
            .find(|it| matches!(it, Stage::Idle(_)))
        {
            Some(Stage::Idle(stretches)) => stretches,
            _ => &[],
        }
    }

    fn idle_since(&self, run: Run) -> Run {
        self.idle()
            .iter()
            .filter(|it| it.0 >= run)
            .map(|it| it.1)
            .sum()
    }

    /// Whether no more than [`AWAITED_RUNS`] with members have followed `run`.
    pub fn is_recent(&self, fleet: &Fleet, run: Run) -> bool {
        self.age(run) <= fleet.numbers_of(AWAITED_RUNS)
    }

    /// The numbers since `run`, less those of runs with no members.
    fn age(&self, run: Run) -> Run {
        let now = self.last_counted().unwrap_or(0);
        now.saturating_sub(run + self.idle_since(run))
    }

    /// Takes, for some runs with members, the last such before each and the run that it follows. Those between had none.
    pub(super) fn note_idle(
        &mut self,
        fleet: &Fleet,
        runs: impl Iterator<Item = (Option<Run>, Option<Run>)>,
    ) {
        let new = runs.filter_map(|(after, follows)| Some((after?, follows?.checked_sub(after?)?)));
        let new = Vec::from_iter(new.filter(|it| it.1 > 0 && bid_field(fleet).is_some()));
        let (mut stretches, idle) = (self.idle().to_vec(), new.iter().map(|it| it.1).sum::<Run>());
        stretches
            .retain(|it| self.age(it.0) <= fleet.numbers_of(AWAITED_RUNS) + fleet.rest() + idle);
        stretches.extend(new);
        stretches.sort_by_key(|it| Reverse(it.1));
        stretches.truncate(MAX_IDLE);
        (self.dispatches).retain(|it| !matches!(it.stage, Stage::Idle(_)));
        if !stretches.is_empty() {
            leave_sign(&mut self.dispatches, 0, Stage::Idle(stretches));
        }
    }

    /// The last run that rover `id` entered. One that only another epoch had may have no row.
    pub fn last_heard(&self, fleet: &Fleet, id: StationId) -> Option<Run> {
        let row = fleet.is_rover(id).then(|| self.row(id))?;
        row.name.run.max(row.claimed)
    }

    /// Whether another run would carry this `letter` in vain. One dispatch may stand for all that went to
    /// its addressee in the run that `carried` it.
    pub fn holds_back(
        &self,
        fleet: &Fleet,
        from: StationId,
        letter: &Letter,
        carried: Option<Run>,
    ) -> bool {
        self.dispatches(from).any(|it| {
            let is_it = it.content == letter.content() && !it.is_before(letter.urgent_since());
            let went_along = (it.to, Some(it.run)) == (letter.to, carried);
            match &it.stage {
                Stage::Withdrawn => is_it,
                Stage::Counting(holders) => {
                    is_it && (self.age(it.run) == 0 || !self.has_any_but(fleet, holders))
                }
                Stage::Carried => {
                    (is_it || went_along) && it.to.is_none_or(|to| self.awaits(fleet, to, it.run))
                }
                Stage::Arrived { .. } => is_it || went_along,
                Stage::ArrivedLate { .. } | Stage::Idle(_) => is_it,
            }
        })
    }

    /// Whether a rover that is not among the `holders` has entered its run.
    pub fn has_any_but(&self, fleet: &Fleet, holders: &Holders) -> bool {
        (self.ids()).any(|id| !holders.contains(id) && self.last_heard(fleet, id) == self.run())
    }

    /// Whether an addressee may hold the order that `run` carried, and still has time to say so.
    pub fn expects_receipt(&self, fleet: &Fleet, to: Option<StationId>, run: Run) -> bool {
        to.is_none_or(|to| self.last_heard(fleet, to) >= Some(run)) && self.is_recent(fleet, run)
    }

    /// Whether rover `id` entered the recent `run`, and has yet to say that it committed that.
    fn awaits(&self, fleet: &Fleet, id: StationId, run: Run) -> bool {
        self.last_heard(fleet, id) == Some(run) && self.is_recent(fleet, run)
    }

    /// Whether its run may carry this `letter`. Only an order to all is repeated while it has a dispatch.
    pub(super) fn admits(&self, from: StationId, letter: &Letter) -> bool {
        (self.dispatches_of(from, letter.content()))
            .all(|it| matches!(it.stage, Stage::Counting(_)) || it.is_before(letter.urgent_since()))
    }

    /// Whether [`admits`](Self::admits) says of this `letter` what it said in the earlier run of `page`, once these
    /// dispatches, which that run began with, have [taken](Self::confirm) its `entries` again. That reads the rows,
    /// which may since have been written over. The roster must be the same.
    pub(super) fn admits_as_then(
        &self,
        fleet: &Fleet,
        (from, letter): &(StationId, Letter),
        page: Page,
        entries: &[(StationId, Standing)],
    ) -> bool {
        let has_entered = |id| entries.iter().any(|it| it.0 == id);
        // The quorum of an order to all leaves out the added rovers that have yet to come.
        let has_come_as_then = |id| match self.last_heard(fleet, id) {
            Some(run) => run <= page.run || fleet.joined(id) == 0 || has_entered(id),
            None => fleet.joined(id) <= page.epoch,
        };
        let fares_alike = |it: &Dispatch| match (&it.stage, it.to) {
            _ if it.is_before(letter.urgent_since()) => true,
            // An absent addressee is awaited by its row and by the order's age.
            (Stage::Carried, Some(to)) => has_entered(to),
            (Stage::Carried | Stage::Counting(_), _) => fleet.link().ids().all(has_come_as_then),
            // A later epoch may rest, and so keep the receipt for longer.
            (Stage::Arrived { .. }, Some(_)) => page.epoch == fleet.epoch(),
            _ => true,
        };
        // With less room, other orders bear on which is forgotten.
        let withdrawals = self.dispatches.iter().filter(|it| it.is_withdrawal());
        self.dispatches.len() < MAX_RECEIPTS
            && withdrawals.count() <= MAX_WITHDRAWALS
            && self.dispatches_of(*from, letter.content()).all(fares_alike)
    }

    /// Takes a letter that `run` has carried.
    pub(super) fn dispatch(&mut self, from: StationId, letter: &Letter, run: Run) {
        let content = letter.content();
        (self.dispatches).retain(|it| {
            (it.from, it.content) != (from, content) || !it.is_before(letter.urgent_since())
        });
        match self.place_of(from, content) {
            // A note of this very run has shown that an earlier one delivered it.
            Some(place) if self.dispatches[place].unconfirmed().is_some() => {}
            Some(place) => self.dispatches[place].run = run,
            None => self.dispatches.push(Dispatch {
                from,
                to: letter.to,
                content,
                run,
                stage: Stage::Carried,
            }),
        }
    }

    /// Takes what rover `author` has said in `run`.
    pub(super) fn take_note(&mut self, fleet: &Fleet, author: StationId, note: Note, run: Run) {
        match note {
            Note::Withdrawal { content } => {
                let is_it = |it: &&mut Dispatch| {
                    (it.from, it.content) == (author, content) && it.is_withdrawal()
                };
                if let Some(earlier) = self.dispatches.iter_mut().find(is_it) {
                    earlier.run = run;
                } else {
                    self.dispatches.push(Dispatch {
                        from: author,
                        to: None,
                        content,
                        run,
                        stage: Stage::Withdrawn,
                    });
                }
            }
            Note::Receipt(receipt) => {
                let place = self.place_of(receipt.from, receipt.content);
                let mut dispatch = match place {
                    Some(place) if self.dispatches[place].unconfirmed().is_some() => return,
                    Some(place) => self.dispatches.remove(place),
                    None if receipt.is_for_all => return,
                    None => Dispatch {
                        from: receipt.from,
                        to: Some(author),
                        content: receipt.content,
                        run: receipt.run,
                        stage: Stage::Carried,
                    },
                };
                if receipt.is_for_all {
                    dispatch.count(fleet, self, [author].into_iter());
                } else {
                    (dispatch.run, dispatch.stage) = (receipt.run, self.arrival(0, true));
                }
                let place = place.unwrap_or(self.dispatches.len());
                self.dispatches.insert(place, dispatch);
            }
        }
    }

    fn place_of(&self, from: StationId, content: Content) -> Option<usize> {
        let is_it = |it: &Dispatch| (it.from, it.content) == (from, content) && !it.is_withdrawal();
        self.dispatches.iter().position(is_it)
    }

    /// Takes the receipts in a run's `entries`. It keeps each until its sender has seen it, and the dispatches
    /// whose addressees are awaited. A sender offers any other again. The last run with members was `after`.
    pub(super) fn confirm(
        &mut self,
        fleet: &Fleet,
        after: Option<Run>,
        entries: &[(StationId, Standing)],
    ) {
        let standing = |id| Some(entries.iter().find(|it| it.0 == id)?.1);
        let mut dispatches = self.dispatches.clone();
        // An order that has arrived must not pass for a withdrawn one once its receipt is gone.
        let arrived = dispatches.iter().filter(|it| it.unconfirmed().is_some());
        let arrived = Vec::from_iter(arrived.map(|it| (it.from, it.content)));
        forget(&mut dispatches, |_, it| {
            it.is_withdrawal() && arrived.contains(&(it.from, it.content))
        });
        // The orders to all whose senders know every holder, and go on counting for themselves.
        let mut passed_on = Vec::new();
        dispatches.retain_mut(|it| {
            if it.from == FORGOTTEN || it.is_withdrawal() {
                return true;
            }
            let (run, shown_by) = (Some(it.run), it.shown_by(fleet).min(after));
            // Only a later row shows the sender that a disk which it gets back is too old to know.
            // One that sleeps between runs is never an owner, and writes its row by a claim.
            let has_seen = |sender: Standing| {
                sender.committed() >= shown_by
                    && (sender.is_owner || self.row(it.from).name.run > shown_by)
            };
            let is_known = shown_by.is_some() && standing(it.from).is_some_and(has_seen);
            let holders = entries.iter().filter(|it| it.1.committed() == run);
            let (mut holders, before) = (holders.map(|it| it.0), it.stage.clone());
            match it.to {
                None => it.count(fleet, self, holders),
                Some(to) if it.stage == Stage::Carried && holders.any(|id| id == to) => {
                    it.stage = self.arrival(0, self.idle_since(it.run) > 0);
                }
                Some(_) => {}
            }
            let is_awaited =
                |to| standing(to).is_none() && self.expects_receipt(fleet, Some(to), it.run);
            match it.stage {
                Stage::Carried => it.to.is_some_and(is_awaited),
                Stage::Counting(_) => {
                    let sender = standing(it.from).filter(|_| it.stage == before);
                    let is_passed_on = sender.is_some_and(|it| it.committed() >= after);
                    passed_on.extend(is_passed_on.then_some((it.from, it.content)));
                    !is_passed_on || self.is_recent(fleet, it.run)
                }
                _ => !is_known,
            }
        });
        let yields = |it: &Dispatch| {
            (
                passed_on.contains(&(it.from, it.content)),
                !self.is_recent(fleet, it.run),
            )
        };
        make_room(&mut dispatches, fleet, self.run(), yields);
        self.dispatches = dispatches;
    }

    /// Keeps only the dispatches of `run`, for a proposal that is short of room.
    pub(super) fn forget_dispatches_but(&mut self, run: Option<Run>) {
        forget(&mut self.dispatches, |_, it| Some(it.run) != run);
    }

    /// Notes that the dispatches lack whatever arrived or was withdrawn in the runs up to this one.
    pub(super) fn forget_orders_of(&mut self, run: Run) {
        leave_sign(&mut self.dispatches, run, Stage::Arrived { unconfirmed: 0 });
        leave_sign(&mut self.dispatches, run, Stage::Withdrawn);
    }
}

/// Forgets what is over the limits in the snapshot of run `now`. Of orders to all, the one that `yields` most goes first.
fn make_room(
    dispatches: &mut Vec<Dispatch>,
    fleet: &Fleet,
    now: Option<Run>,
    yields: impl Fn(&Dispatch) -> (bool, bool),
) {
    let places_of = |all: &[Dispatch], is_meant: fn(&Dispatch) -> bool| {
        Vec::from_iter((0..all.len()).filter(|&at| all[at].from != FORGOTTEN && is_meant(&all[at])))
    };
    // A sender that is retired may be taken back.
    forget(dispatches, |_, it| {
        !fleet.is_rover(it.from) && now > Some(it.run + fleet.numbers_of(RunCount(LEARNABLE_RUNS)))
    });

    let mut oldest = places_of(dispatches, Dispatch::is_withdrawal);
    oldest.truncate(oldest.len().saturating_sub(MAX_WITHDRAWALS));
    forget(dispatches, |at, _| oldest.contains(&at));

    let mut counted = places_of(dispatches, |it| matches!(it.stage, Stage::Counting(_)));
    counted.sort_by_key(|&at| yields(&dispatches[at]));
    let most = (HOLDERS_ROOM / Holders::len_in(fleet)).max(1);
    counted.drain(..most.min(counted.len()));
    forget(dispatches, |at, _| counted.contains(&at));

    let mut places = places_of(dispatches, |it| !it.is_withdrawal());
    // The sign takes the room of one.
    let has_sign = (dispatches.iter()).any(|it| it.from == FORGOTTEN && it.unconfirmed().is_some());
    if places.len() + usize::from(has_sign) > MAX_RECEIPTS {
        let has_twin = |at: usize| {
            let mut later = dispatches[at + 1..].iter();
            later.any(|it| it.trip() == dispatches[at].trip() && it.stage == dispatches[at].stage)
        };
        places.sort_by_key(|&at| (dispatches[at].unconfirmed().is_some(), !has_twin(at)));
        // A sender that missed the carrying run cannot tell twins, so those leave the sign too.
        places.truncate(places.len() + 1 - MAX_RECEIPTS);
        forget(dispatches, |at, _| places.contains(&at));
    }
}

/// Drops dispatches by their places, and leaves a sign of that.
fn forget(dispatches: &mut Vec<Dispatch>, goes: impl Fn(usize, &Dispatch) -> bool) {
    let mut gone = Vec::new();
    for (at, it) in core::mem::take(dispatches).into_iter().enumerate() {
        match it.from != FORGOTTEN && goes(at, &it) {
            true => gone.push(it),
            false => dispatches.push(it),
        }
    }
    for it in gone {
        let arrived = Stage::Arrived { unconfirmed: 0 };
        match it.stage {
            Stage::Withdrawn => leave_sign(dispatches, it.run, Stage::Withdrawn),
            Stage::ArrivedLate { shown_in, .. } => {
                leave_sign(dispatches, shown_in.saturating_sub(1), arrived);
            }
            _ => leave_sign(dispatches, it.run, arrived),
        }
    }
}

fn leave_sign(dispatches: &mut Vec<Dispatch>, run: Run, stage: Stage) {
    match (dispatches.iter_mut()).find(|it| it.from == FORGOTTEN && it.stage == stage) {
        Some(sign) => sign.run = sign.run.max(run),
        None => dispatches.insert(
            0,
            Dispatch {
                from: FORGOTTEN,
                to: None,
                content: Content::default(),
                run,
                stage,
            },
        ),
    }
}
