//! A relay's side of the snapshot. It lays sealed entries on a sealed copy, and can read neither.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use super::enclosed::{Enclosed, Role, mark_of};
use super::entry::Standing;
use super::orders::wait_of;
use super::rows::Row;
use super::sealed::{Enclosures, SealedEntry, SealedProposal, Step, tells_joining};
use super::unread::Setting;
use super::{Bundle, Entry, Head, Snapshot, Version, WhyNot};
use crate::algorithms::CENSUS;
use crate::chain::{Entrant, Header};
use crate::wire::mix::mix;
use crate::{Fleet, KEPT_RUNS, Run, RunCount, StationId};

/// A proposal with entries or a new state leaves this much of its room, so that one with neither fits on it, whatever its header.
pub(super) const HEAD_GROWTH: usize = 32;

/// Rovers are left out to keep the results of at most so many runs that none has read. With visitors that never
/// return, there would be no end to that.
const MOST_UNREAD: usize = 4;

/// The newest proposal that a relay holds. That is all which the next one needs, and any rover can open it.
#[derive(Clone)]
pub(crate) struct Replica {
    fleet: Arc<Fleet>,
    sealed: Arc<Fleet>,
    bytes: Arc<[u8]>,
    base: Arc<SealedProposal>,
}

/// What has reached an acceptor in one run.
#[derive(Clone, Copy, Default)]
pub(crate) struct Inputs<'a> {
    /// These two are by alias, and ascending.
    pub rows: &'a [(StationId, &'a [u8])],
    pub bundles: &'a [(StationId, &'a [u8])],
    /// Bundles of one urgent order each, after their aliases, from the first in turn.
    pub urgent: &'a [(StationId, &'a [u8])],
    /// As rovers have [sealed](super::RowCipher::seal_state) them.
    pub states: &'a [&'a [u8]],
    /// In ascending order.
    pub relays_down: &'a [StationId],
}

/// What a draft has left, as it is cut.
struct Cut {
    entries: Vec<(StationId, SealedEntry)>,
    /// The others. Any that gave way to a result come back if that is given up.
    put_off: Vec<(StationId, SealedEntry)>,
    enclosures: Enclosures,
    has_orders: bool,
    /// So many urgent orders have room. The others take what is left.
    urgent: usize,
    /// Of the rovers that know their rows without them, so many keep their salts.
    salts: usize,
    /// How often the snapshot's lists are halved.
    halvings: usize,
    /// Whether the run's own step has its [`Setting`].
    has_setting: bool,
}

impl Hash for Replica {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.bytes.hash(state);
    }
}

impl Replica {
    /// Before any run.
    pub fn new(fleet: Arc<Fleet>) -> Replica {
        Replica::from_bytes(fleet, &[]).expect("no bytes stand for no snapshot")
    }

    /// Takes a proposal, also one of an earlier epoch, or a snapshot that a rover has
    /// [sealed](super::RowCipher::seal_snapshot). None if the fleet's rovers could not open it.
    pub fn from_bytes(fleet: Arc<Fleet>, bytes: &[u8]) -> Option<Replica> {
        Some(Replica {
            base: SealedProposal::from_bytes(&fleet, bytes)?,
            bytes: fleet.shared(bytes, || bytes.into()),
            sealed: fleet.sealed(),
            fleet,
        })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Its rovers go by their aliases, and their values are sealed.
    pub fn snapshot(&self) -> &Snapshot {
        &self.base.snapshot
    }

    pub fn header(&self) -> Option<Header> {
        self.snapshot().header().copied()
    }

    pub fn version(&self) -> Option<Version> {
        self.snapshot().version(&self.fleet)
    }

    /// How many entrants it has, and which relays it has down.
    pub fn summary(&self) -> (usize, Vec<StationId>) {
        let proposal = self.base.proposal(&self.fleet, self.snapshot().clone());
        (proposal.entrants(&self.sealed), proposal.relays_down)
    }

    /// The header of the proposal of `run`, if the entries of the `fixed` stations are enough.
    pub fn next_header(
        &self,
        run: Run,
        fixed: &[Entrant],
        rows: &[(StationId, &[u8])],
    ) -> Result<Header, WhyNot> {
        let entries = self.under_like_ids(run, rows);
        let (head, _) = (self.snapshot()).next_head(&self.sealed, run, &entries, fixed)?;
        Ok(head.header.expect("a proposal has a run"))
    }

    /// See [`Epoch::takes_from_rovers`](crate::chain::Epoch::takes_from_rovers).
    pub fn takes_from_rovers(
        &self,
        run: Run,
        fixed: &[Entrant],
        rows: &[(StationId, &[u8])],
    ) -> bool {
        let entries = open_parts(&self.entries(run, rows));
        (self.snapshot()).takes_from_rovers(&self.sealed, run, &entries, fixed)
    }

    /// The newest snapshot that any of these `rows` names.
    pub fn newest_named(&self, run: Run, rows: &[(StationId, &[u8])]) -> Option<Version> {
        (self.entries(run, rows).iter().map(|it| it.1.entry.snapshot)).max()?
    }

    /// A run that some of these `rows` name as their last commit, though this snapshot counts none of their rovers in it
    /// or since. Mostly they were excluded. But one that was counted then knows that the run is undone.
    pub fn lapsed_commit(&self, run: Run, rows: &[(StationId, &[u8])]) -> Option<Run> {
        let mut commits =
            Vec::from_iter(self.entries(run, rows).iter().filter_map(|(alias, it)| {
                let committed = it
                    .entry
                    .committed
                    .filter(|&it| Some(it) <= self.snapshot().run())?;
                Some((
                    committed,
                    self.snapshot().rows.run(*alias) < Some(committed),
                ))
            }));
        commits.sort_unstable();
        let lapsed = commits
            .chunk_by(|a, b| a.0 == b.0)
            .filter(|it| it.iter().all(|it| it.1));
        lapsed
            .min_by_key(|it| core::cmp::Reverse(it.len()))
            .map(|it| it[0].0)
    }

    /// The fewest rovers with which `run` could commit, if those of `rows` are among them.
    pub fn rovers_needed(&self, run: Run, rows: &[(StationId, &[u8])]) -> usize {
        (self.snapshot()).rovers_needed(&self.sealed, run, &self.under_like_ids(run, rows))
    }

    /// The proposal with this `header`. Whatever the rovers have sent, there is one, and it has `len` bytes.
    pub fn draft(&self, header: Header, inputs: Inputs, len: usize) -> Vec<u8> {
        let (base, head) = (self.snapshot(), self.snapshot().head.followed_by(header));
        let mut entries = self.entries(header.run, inputs.rows);
        // Its log may go on from rows that this snapshot lacks.
        entries.retain(|(_, it)| {
            it.entry.snapshot <= self.version() || it.entry.committed <= base.run()
        });
        entries.retain(|_| !header.is_void());
        let lengths = self.fleet.sealed_lengths();
        let mut enclosures = self.base.enclosures.clone();
        enclosures.epoch = self.fleet.epoch();
        inputs
            .states
            .iter()
            .for_each(|it| enclosures.take_state(it));
        // A rover whose snapshot is of a run that came to nothing has still read the last that it committed.
        let read = |it: &Entry| match it.snapshot <= self.version() {
            true => it.snapshot.map(|it| it.run),
            false => it.committed,
        };
        enclosures.note_read(entries.iter().filter_map(|it| read(&it.1.entry)).max());
        let mut left = Some(lengths.enclosures - lengths.state);
        let urgent = inputs.urgent.iter().take_while(|it| {
            left = left.and_then(|left| left.checked_sub(it.1.len()));
            left.is_some()
        });
        let urgent = urgent.count();
        let mut cut = Cut {
            salts: self.fleet.class().rovers(),
            entries,
            put_off: Vec::new(),
            enclosures,
            has_orders: urgent == inputs.urgent.len(),
            urgent,
            halvings: 0,
            has_setting: true,
        };
        let unread_len = self.fleet.timetable().map_or(0, |it| it.load().unread_len);
        let table_room = len.saturating_sub(lengths.enclosures + HEAD_GROWTH + unread_len);
        loop {
            let draft = self.lay(head, &cut, inputs);
            let adds =
                !cut.entries.is_empty() || cut.enclosures.state != self.base.enclosures.state;
            let room = len.saturating_sub(HEAD_GROWTH * usize::from(adds));
            let mut bytes = draft.to_bytes(&self.sealed);
            // Salts must not take the room of the orders for good.
            let sent = draft.enclosures.as_sent(&self.sealed);
            let enclosed = super::len_of(&(&*sent, &sent.bundles));
            let is_crowded = bytes.len() > table_room + enclosed + draft.enclosures.bundles.len();
            if is_crowded && cut.salts > 0 {
                cut.salts = cut.salts * 3 / 4;
            } else if bytes.len() <= room || !self.cut_more(&mut cut, draft.clone()) {
                let more = self.urgent(&draft.snapshot, inputs).skip(cut.urgent);
                Enclosed::append(&mut bytes, room, more);
                Enclosed::keep(&mut bytes, room, kept(&self.fleet, &cut.enclosures, &draft));
                bytes.resize(bytes.len().max(len), 0);
                return bytes;
            }
        }
    }

    /// Gives up whatever costs least. Returns false if there is nothing left, which takes an epoch
    /// with less room than the last.
    fn cut_more(&self, cut: &mut Cut, mut draft: SealedProposal) -> bool {
        let (run, base) = (draft.snapshot.run(), self.snapshot());
        let owed = &cut.enclosures.steps;
        let displaces = |alias| owed.iter().any(|it| it.needs(&base.row(alias)));
        let unread = owed.iter().filter(|it| it.setting.is_some());
        let unread = Vec::from_iter(unread.map(|it| Some(it.page.run)));
        let aliases = || cut.entries.iter().map(|it| it.0);
        let displacers = Vec::from_iter(aliases().filter(|&it| displaces(it)));
        // Only an algorithm's own state needs every step. Senders repeat their orders, and the census elects.
        let may_forget =
            !owed.is_empty() && self.fleet.needs().states.iter().all(|it| it == CENSUS);
        let claimants = cut.entries.iter().filter(|it| it.1.entry.claim.is_some());
        let claimants = Vec::from_iter(claimants.map(|it| it.0));
        let mut leaving = Vec::new();
        if !unread.is_empty() {
            // Only a run's own members give way to its result. They read it, and are counted in the next run.
            leaving.extend(aliases().filter(|&it| unread.contains(&base.rows.run(it))));
            if leaving.is_empty() || unread.len() > MOST_UNREAD || cut.entries.len() == 1 {
                leaving.clear();
                if unread.len() > MOST_UNREAD || !cut.enclosures.keep_only_names() {
                    cut.enclosures.note_read(run);
                }
                cut.entries.append(&mut cut.put_off);
                cut.entries.sort_unstable_by_key(|it| it.0);
            }
        } else if may_forget && (!displacers.is_empty() || !cut.has_orders) {
            cut.enclosures.forget_steps();
        } else if core::mem::take(&mut cut.has_orders) {
        } else if !displacers.is_empty() {
            leaving = displacers;
        } else if cut.salts > 0 {
            cut.salts /= 2;
        } else if draft.snapshot.halve_lists() {
            cut.halvings += 1;
        } else if cut.urgent > 0 {
            cut.urgent /= 2;
        } else if core::mem::take(&mut cut.has_setting) {
        } else if !cut.entries.is_empty() {
            leaving = Some(claimants)
                .filter(|it| !it.is_empty())
                .unwrap_or_else(|| aliases().collect());
        } else if cut.enclosures.state != self.base.enclosures.state {
            let epoch = self.fleet.epoch();
            cut.enclosures = Enclosures {
                epoch,
                ..self.base.enclosures.clone()
            };
        } else {
            return cut.enclosures.forget_orders();
        }
        // By lot, or a rover that keeps restarting could hold up another.
        leaving.sort_by_key(|&alias| mix(super::count(run), alias.into()));
        leaving.truncate(leaving.len().div_ceil(2));
        leaving.sort_unstable();
        let left = (cut.entries).extract_if(.., |it| leaving.binary_search(&it.0).is_ok());
        cut.put_off.extend(left);
        true
    }

    fn lay(&self, head: Head, cut: &Cut, inputs: Inputs) -> SealedProposal {
        let (base, entries) = (self.snapshot(), open_parts(&cut.entries));
        let joined =
            |alias| (cut.entries.iter().find(|it| it.0 == alias)).map_or(0, |it| it.1.joined);
        let mut snapshot = base.laid(&self.sealed, head, &entries, joined);
        let claimants = entries.iter().filter(|it| it.1.claim.is_some());
        snapshot.rows.mark_salts(claimants.map(|it| it.0));
        if cut.salts < self.fleet.class().rovers() {
            let is_known = |row: Row| (row.claimed, row.claim_salt) == (None, 0);
            let is_absent = |it: &_| entries.binary_search_by_key(it, |it| it.0).is_err();
            let absent = snapshot
                .ids()
                .filter(|it| is_absent(it) && is_known(snapshot.row(*it)));
            snapshot.forget_owners_salts(cut.salts, &entries, absent.collect());
        }
        (0..cut.halvings).for_each(|_| _ = snapshot.halve_lists());

        let header = *snapshot.header().expect("a proposal has a run");
        let is_member = |alias| snapshot.rows.run(alias) == Some(header.run);
        let mut enclosures = cut.enclosures.clone();
        enclosures.bundles.retain(|it| cut.enclosures.needs(it));
        (enclosures.bundles).extend(self.urgent(&snapshot, inputs).take(cut.urgent));
        for &(alias, _) in entries.iter().filter(|it| is_member(it.0)) {
            (enclosures.steps.iter_mut()).for_each(|it| it.keep(alias, &base.row(alias)));
        }
        let bundle = |alias| {
            let all = [inputs.rows, inputs.bundles];
            let [row, bundle] = all.map(|all| all.iter().find(|it| it.0 == alias));
            Some(bundle?.1.strip_suffix(&mark_of(row?.1))?.to_vec())
        };
        let bids = cut.entries.iter().map(|(alias, it)| (*alias, it.bid));
        let bids = bids.filter(|it| it.1 != 0 && is_member(it.0) && bundle(it.0).is_some());
        for (alias, bid) in Bundle::winners(bids.filter(|_| cut.has_orders)) {
            enclosures
                .bundles
                .extend(bundle(alias).map(|bytes| Enclosed {
                    epoch: self.fleet.epoch(),
                    run: header.run,
                    role: match wait_of(bid) {
                        0 => Role::Repeats(alias),
                        _ => Role::Carried,
                    },
                    bytes,
                }));
        }
        let usual_state = self.fleet.sealed_lengths().state;
        let is_long = (enclosures.state.as_ref()).is_some_and(|it| it.1.len() > usual_state);
        if snapshot.last_counted() == Some(header.run) {
            enclosures.steps.push(Step {
                page: snapshot.page().expect("a proposal has a run"),
                season: header.season,
                follows: base.run(),
                after: base.last_counted(),
                standings: Standing::pack(header.run, &entries),
                setting: (cut.has_setting)
                    .then(|| Setting::of(&self.fleet, &snapshot, inputs.relays_down)),
                is_brief: is_long && !cut.has_orders,
                displaced: Default::default(),
            });
        }
        SealedProposal {
            follows: base.run(),
            relays_down: SealedProposal::flags(&self.fleet, inputs.relays_down),
            snapshot,
            enclosures,
        }
    }

    /// Those of the `inputs`, in the proposal of this `snapshot`. Its result has the members'.
    fn urgent(&self, snapshot: &Snapshot, inputs: Inputs) -> impl Iterator<Item = Enclosed> {
        let run = snapshot.run().expect("a proposal has a run");
        inputs.urgent.iter().map(move |&(alias, bytes)| {
            let mut enclosed = Enclosed::heard(self.fleet.epoch(), run, bytes);
            let row = (inputs.rows.iter()).find(|it| it.0 == alias && self.sealed.is_rover(alias));
            if row.is_some_and(|it| bytes.ends_with(&mark_of(it.1)))
                && snapshot.rows.run(alias) == Some(run)
            {
                enclosed.role = Role::Urgent;
            }
            enclosed
        })
    }

    /// The entries, as the rules of the chain can count them. An alias shows nothing of when its rover joined, so each
    /// goes under the id of one that joined when it says, or else as late as any.
    fn under_like_ids(&self, run: Run, rows: &[(StationId, &[u8])]) -> Vec<(StationId, Entry)> {
        let (link, mut entries) = (self.fleet.link(), self.entries(run, rows));
        let has_gap = |id| (link.rovers.get(usize::from(id))).is_some_and(|it| !it.gap.is_empty());
        let mut free = BTreeSet::from_iter(
            link.ids()
                .map(|id| (has_gap(id), self.fleet.joined(id), id)),
        );
        entries.sort_by_key(|it| !tells_joining(&self.fleet, &it.1.entry));
        let take = |(_, it): (_, SealedEntry)| {
            let like = |gap| {
                free.range((gap, it.joined, 0)..(gap, it.joined + 1, 0))
                    .next()
            };
            let told = like(true)
                .or(like(false))
                .filter(|_| tells_joining(&self.fleet, &it.entry));
            let taken = *told.or(free.last())?;
            free.remove(&taken).then_some((taken.2, it.entry))
        };
        let mut entries = Vec::from_iter(entries.into_iter().filter_map(take));
        entries.sort_unstable_by_key(|it| it.0);
        entries
    }

    fn entries(&self, run: Run, rows: &[(StationId, &[u8])]) -> Vec<(StationId, SealedEntry)> {
        let rows = rows.iter().filter(|it| self.sealed.is_rover(it.0));
        let read = |&(alias, row)| Some((alias, SealedEntry::from_bytes(&self.sealed, run, row)?));
        rows.filter_map(read).collect()
    }
}

/// The `earlier` bundles that a `draft` keeps if it has room, from the newest back.
fn kept(
    fleet: &Fleet,
    earlier: &Enclosures,
    draft: &SealedProposal,
) -> impl Iterator<Item = Enclosed> {
    let span = fleet.numbers_of(RunCount(KEPT_RUNS));
    let is_kept = move |it: &&Enclosed| {
        let is_replaced = || (draft.enclosures.bundles.iter()).any(|new| new.role == it.role);
        let has_next =
            || (earlier.bundles.iter()).any(|next| next.role == it.role && next.run > it.run);
        let is_wanted = match it.role {
            Role::Carried | Role::Urgent => true,
            Role::Repeats(_) => !is_replaced() && !has_next(),
            Role::Heard => false,
        };
        is_wanted && !earlier.needs(it) && draft.snapshot.run() <= Some(it.run + span)
    };
    earlier.bundles.iter().rev().filter(is_kept).cloned()
}

fn open_parts(entries: &[(StationId, SealedEntry)]) -> Vec<(StationId, Entry)> {
    Vec::from_iter(entries.iter().map(|(alias, it)| (*alias, it.entry)))
}
