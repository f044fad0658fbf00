//! The forms in which entries and proposals cross a fence. Rovers go by aliases in them, and no length
//! depends on a value.

mod displaced;
mod folding;

use alloc::borrow::Cow;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

pub(super) use self::displaced::Displaced;
use self::folding::{fold, pack_numbers, unfold, unpack_numbers};
use super::enclosed::{Enclosed, Role};
use super::entry::{Standing, has_values};
use super::grid::Grid;
use super::rows::{RUN_COLUMNS, Row, Rows, rovers};
use super::unread::{Covering, Setting};
use super::{Caveat, Entry, Page, Proposal, Snapshot};
use crate::algorithms::{BID_BITS, Values};
use crate::fleet::table_history::ranges;
use crate::wire::bits::{BitReader, BitWriter, number_len};
use crate::wire::column;
use crate::{Fleet, MAX_FIELDS, Run, StationId};

/// An entry whose values are sealed. The rest is open, since the rules for rows need it.
#[derive(Clone, Copy)]
pub(super) struct SealedEntry {
    pub entry: Entry,
    /// 0 if the rover has no orders.
    pub bid: u32,
    /// The epoch in which its hardware joined, if it [says](tells_joining). An alias does not show that.
    pub joined: u32,
}

/// A proposal whose rows are sealed. Its bytes read in any later epoch.
#[derive(Clone)]
pub(super) struct SealedProposal {
    /// With no state or dispatch.
    pub snapshot: Snapshot,
    pub follows: Option<Run>,
    /// A bit for each station of the fence.
    pub relays_down: Vec<u8>,
    pub enclosures: Enclosures,
}

/// What rovers work out the states and dispatches from: the last that one has handed in, and each step since.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Enclosures {
    /// That of the proposal, or of the rover that handed the snapshot in.
    pub epoch: u32,
    /// The rows up to this run came in a snapshot, sealed in this epoch. The later ones came in entries.
    pub handed: Option<Page>,
    /// After the epoch in which it was sealed. None stands for the default ones.
    pub state: Option<(u32, Vec<u8>)>,
    /// The state lacks what the runs up to this one did with orders.
    pub forgotten: Option<Run>,
    /// Oldest first. The last is the proposal's own, if that has members.
    pub steps: Vec<Step>,
    /// Oldest first. They follow the rows.
    #[serde(skip)]
    pub bundles: Vec<Enclosed>,
}

/// A run that had members. They are the rows that it wrote.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Step {
    pub page: Page,
    pub season: u32,
    /// The run that it built on, and the last one before it that had members.
    pub follows: Option<Run>,
    pub after: Option<Run>,
    /// A column of each entrant's [`Standing`].
    pub standings: Vec<u8>,
    /// None once a rover has held the run's proposal, or a later one.
    pub setting: Option<Setting>,
    /// Whether all but the newest receipts are to be dropped, for room.
    pub is_brief: bool,
    /// Those of its rows that a later run has written over.
    pub displaced: Displaced,
}

impl Step {
    /// Whether it would have to [keep](Self::keep) a copy of this `row`.
    pub fn needs(&self, row: &Row) -> bool {
        let is_absent = |it: &Setting| {
            matches!(it.covering, Covering::Rows(_)) && it.has_absent(self.page.run, row)
        };
        row.name.run == Some(self.page.run) || self.setting.as_ref().is_some_and(is_absent)
    }

    /// Keeps what it needs of a `row` that is about to be written over.
    pub fn keep(&mut self, alias: StationId, row: &Row) {
        if row.name.run == Some(self.page.run) {
            self.displaced.insert(alias, block(row.values));
        } else if let Some(setting) = &mut self.setting {
            setting.cover(self.page.run, alias, row, block(row.values));
        }
    }
}

impl Enclosures {
    /// With no state of its own, a fleet can forget its steps, and a microcontroller has no room for many.
    pub fn as_sent(&self, fleet: &Fleet) -> Cow<'_, Enclosures> {
        let mut it = Cow::Borrowed(self);
        if fleet.class().state_bytes > 0 && self.steps.len() > 1 {
            it.to_mut().steps = fold(&self.steps);
        }
        it
    }

    /// Takes a state in place of the steps up to the one that left it, if that is among them.
    pub fn take_state(&mut self, bytes: &[u8]) {
        if let Ok((page, state)) = postcard::take_from_bytes::<Page>(bytes)
            && let Some(place) = self.steps.iter().position(|it| it.page == page)
        {
            self.steps.drain(..=place);
            self.state = Some((self.epoch, state.to_vec()));
            self.forgotten.take_if(|&mut it| it <= page.run);
            self.doubt_orders();
        }
    }

    /// Which orders a run carried follows from the receipts that it had. Once those change, its result cannot be told.
    fn doubt_orders(&mut self) {
        let has_orders =
            |run| (self.bundles.iter()).any(|it| it.role != Role::Heard && it.run == run);
        let steps = self.steps.iter_mut().filter(|it| has_orders(it.page.run));
        steps.for_each(|it| it.setting = None);
    }

    /// Notes that some rover has the result of each run up to this one.
    pub fn note_read(&mut self, run: Option<Run>) {
        let read = self.steps.iter_mut().filter(|it| Some(it.page.run) <= run);
        read.for_each(|it| it.setting = None);
    }

    /// See [`Setting::keep_only_names`].
    pub fn keep_only_names(&mut self) -> bool {
        let settings = self.steps.iter_mut().filter_map(|it| it.setting.as_mut());
        settings.fold(false, |has_kept, it| it.keep_only_names() | has_kept)
    }

    pub fn forget_steps(&mut self) {
        self.forgotten = self.steps.drain(..).map(|it| it.page.run).max();
    }

    /// Whether a step needs this `bundle`.
    pub fn needs(&self, bundle: &Enclosed) -> bool {
        bundle.role != Role::Heard && self.steps.iter().any(|it| it.page.run == bundle.run)
    }

    /// Returns whether any step had some.
    pub fn forget_orders(&mut self) -> bool {
        self.doubt_orders();
        let run = self
            .bundles
            .iter()
            .find(|it| self.needs(it))
            .map(|it| it.run);
        self.bundles.retain(|it| Some(it.run) > run);
        self.forgotten = self.forgotten.max(run);
        run.is_some()
    }
}

impl Standing {
    pub fn pack(run: Run, entries: &[(StationId, Entry)]) -> Vec<u8> {
        let mut numbers = vec![0; entries.last().map_or(0, |it| usize::from(it.0) + 1)];
        for (alias, entry) in entries {
            let lag = (entry.committed).map_or(0, |it| (run - it).min(1 << 30) as u32);
            numbers[usize::from(*alias)] = 1 + (lag << 1 | u32::from(entry.claim.is_none()));
        }
        pack_numbers(&numbers)
    }

    pub fn unpack(run: Run, bytes: &[u8]) -> Option<impl Iterator<Item = (StationId, Standing)>> {
        let standing = move |(alias, number): (StationId, u32)| {
            let number = Run::from(number.checked_sub(1)?);
            let committed = run.checked_sub(number >> 1).filter(|&it| it < run);
            let (commits, is_owner) = (super::count(committed) as u32, number & 1 == 1);
            Some((alias, Standing { commits, is_owner }))
        };
        let numbers = (0..).zip(unpack_numbers(&mut BitReader::new(bytes)).ok()?);
        Some(numbers.filter_map(standing))
    }
}

fn longest_row(fleet: &Fleet) -> usize {
    (fleet.timetable()).map_or(fleet.sealed_lengths().longest_row, |it| {
        it.load().longest_row
    })
}

impl Entry {
    /// Shortens its claim to the open part of a row, for hardware that `joined` in that epoch. Returns that part's bits.
    pub fn shorten_claim_for_fence(&mut self, fleet: &Fleet, joined: u32, run: Run) -> usize {
        let (lengths, age) = (fleet.sealed_lengths(), u64::from(fleet.epoch() - joined));
        let age_bits = number_len(age, u32::BITS) * u32::from(tells_joining(fleet, self));
        let room =
            8 * (lengths.open + longest_row(fleet) - lengths.longest_row) - age_bits as usize;
        self.shorten_claim(|it| it.full_bits(&[], run) <= room);
        room
    }
}

impl SealedEntry {
    /// Leaves out what a row of the `fleet` has no room for: earlier starts, and then the values.
    pub fn to_bytes(mut self, fleet: &Fleet, sealed: &Fleet, run: Run) -> Vec<u8> {
        let age = u64::from(fleet.epoch() - self.joined);
        let room = (self.entry).shorten_claim_for_fence(fleet, self.joined, run);
        if matches!(self.entry.caveat, Some(Caveat::Behind(1..))) {
            (self.entry.claim.iter_mut()).for_each(|it| it.basis = None);
        }
        self.entry.shorten_lags(&[], run, room);
        let entry = self.entry.fitted(&[], run, room);
        written(longest_row(fleet), |bits| {
            entry.write_whole(&[], run, bits);
            if tells_joining(fleet, &entry) {
                bits.put_number(age, u32::BITS);
            }
            if has_values(entry.claim) {
                let values = entry.values.into_iter().zip(sealed.fields());
                values.for_each(|(value, field)| bits.put(value.into(), field.bits));
                bits.put(self.bid.into(), BID_BITS * u32::from(self.bid != 0));
            } else if let Some(Caveat::Behind(runs @ 1..)) = entry.caveat {
                bits.put(runs.into(), u16::BITS);
            }
        })
    }

    pub fn from_bytes(sealed: &Fleet, run: Run, bytes: &[u8]) -> Option<Self> {
        let bits = &mut BitReader::new(bytes);
        let mut entry = Entry::read(&[], run, bits).ok()?;
        let age = tells_joining(sealed, &entry).then(|| bits.take_number(u32::BITS));
        let joined = (sealed.epoch()).checked_sub(age.unwrap_or(Ok(0)).ok()? as u32)?;
        if has_values(entry.claim) {
            for (value, field) in entry.values.iter_mut().zip(sealed.fields()) {
                *value = bits.take(field.bits).ok()? as u32;
            }
        }
        // A row leaves out a last number that is 0.
        let mut last_number = |width: u32| match bits.remaining() {
            ..8 => Some(0),
            _ => bits.take(width).ok(),
        };
        if let Some(Caveat::Behind(runs)) = &mut entry.caveat
            && !has_values(entry.claim)
        {
            *runs = last_number(u16::BITS)? as u16;
        }
        let bid = last_number(BID_BITS)? as u32;
        Some(SealedEntry { entry, bid, joined })
    }
}

/// Any claim does while rovers may have the vote, as at an upgrade, when all of them claim.
pub(super) fn tells_joining(fleet: &Fleet, entry: &Entry) -> bool {
    (entry.claim).is_some_and(|it| it.is_newcomer || !fleet.link().floor.is_fixed)
}

/// The ids that have rows, the number of their columns, and one more than the greatest [`count`](super::count)
/// of a run in them.
type Shape = (Vec<Range<StationId>>, usize, u32);

/// Turns a run in a row into its age, or back. Ages count from the newest row, so a run with no entries
/// lengthens none.
fn aged(column: usize, top: u32, number: u32) -> u32 {
    match column < RUN_COLUMNS && number > 0 {
        true => top.wrapping_sub(number),
        false => number,
    }
}

impl SealedProposal {
    pub fn to_bytes(&self, sealed: &Fleet) -> Vec<u8> {
        let grid = &self.snapshot.rows.0;
        let mut ids = Vec::from_iter(rovers(sealed).chain(self.snapshot.rows.strays(sealed)));
        ids.sort_unstable();
        let numbers = |column| ids.iter().map(move |&id| grid.get(id.into(), column));
        let top = (0..RUN_COLUMNS)
            .flat_map(numbers)
            .max()
            .unwrap_or(0)
            .wrapping_add(1);
        let shape: Shape = (ranges(ids.iter().copied()), grid.columns(), top);
        let enclosures = self.enclosures.as_sent(sealed);
        let more = (self.follows, &self.relays_down, &*enclosures, shape);
        let columns = written(grid.columns() * (1 + column::max_len(ids.len())), |bits| {
            for column in 0..grid.columns() {
                let numbers = numbers(column).map(|it| aged(column, top, it));
                column::write_ranked(bits, &Vec::from_iter(numbers));
            }
        });
        let mut bytes = [self.snapshot.pack_head(sealed, &more), columns].concat();
        Enclosed::append(
            &mut bytes,
            usize::MAX,
            self.enclosures.bundles.iter().cloned(),
        );
        bytes
    }

    /// No bytes stand for the snapshot before any run. Zeros after its own are ignored.
    pub fn from_bytes(fleet: &Fleet, bytes: &[u8]) -> Option<Arc<Self>> {
        fleet.shared(bytes, || {
            SealedProposal::read(&fleet.sealed(), bytes).map(Arc::new)
        })
    }

    fn read(sealed: &Fleet, bytes: &[u8]) -> Option<Self> {
        let (mut snapshot, (follows, relays_down, mut enclosures, shape), rest) = match bytes {
            [] => Default::default(),
            _ => Snapshot::unpack_head::<(_, _, Enclosures, Shape)>(sealed, bytes)?,
        };
        let (ids, width, top) = shape;
        let least = Rows::new(sealed, &[]).0;
        (width <= least.columns() + MAX_FIELDS).then_some(())?;
        (bytes.is_empty() || sealed.opens_rows_of(enclosures.epoch)).then_some(())?;
        let rows = ids
            .iter()
            .map(|it| it.end.into())
            .fold(least.rows(), usize::max);
        let (mut grid, bits) = (
            Grid::new(rows, width.max(least.columns())),
            &mut BitReader::new(rest),
        );
        for column in 0..width {
            let numbers = column::read_ranked(bits, ids.iter().map(Range::len).sum()).ok()?;
            for (id, number) in ids.iter().cloned().flatten().zip(numbers) {
                grid.set(id.into(), column, aged(column, top, number));
            }
        }
        snapshot.rows = Rows(grid.into());
        enclosures.steps = unfold(enclosures.steps).ok()?;
        enclosures.bundles = Enclosed::read(&rest[rest.len() - bits.remaining() / 8..]);
        Some(SealedProposal {
            snapshot,
            follows,
            relays_down,
            enclosures,
        })
    }

    /// These ascending `ids` as [`Self::relays_down`] has them.
    pub fn flags(fleet: &Fleet, ids: &[StationId]) -> Vec<u8> {
        let mut flags = vec![0; fixed_ids(fleet).count().div_ceil(8)];
        for (place, id) in fixed_ids(fleet).enumerate() {
            flags[place / 8] |= u8::from(ids.binary_search(&id).is_ok()) << (place % 8);
        }
        flags
    }

    /// The proposal that has this form of its `snapshot`, and no orders yet.
    pub fn proposal(&self, fleet: &Fleet, snapshot: Snapshot) -> Proposal {
        let is_down = |place: usize| {
            (self.relays_down.get(place / 8)).is_some_and(|it| it >> (place % 8) & 1 == 1)
        };
        let down = fixed_ids(fleet).enumerate().filter(|it| is_down(it.0));
        Proposal::of(snapshot, self.follows, down.map(|it| it.1).collect())
    }
}

fn fixed_ids(fleet: &Fleet) -> impl Iterator<Item = StationId> {
    (0..fleet.class().stations as StationId).filter(|&id| fleet.index_of(id).is_some())
}

/// The bytes that `write` fills, of at `most` so many.
fn written(most: usize, write: impl FnOnce(&mut BitWriter)) -> Vec<u8> {
    let mut bytes = vec![0; most];
    let mut bits = BitWriter::new(&mut bytes);
    write(&mut bits);
    let len = bits.finish().expect("it has been cut to fit");
    bytes.truncate(len);
    bytes
}

/// A sealed block as the values of a row.
pub(super) fn words(block: &[u8]) -> Values {
    let mut words = Values::default();
    for (word, bytes) in words.iter_mut().zip(block.chunks(size_of::<u32>())) {
        *word = (bytes.iter()).rfold(0, |word, &byte| word << 8 | u32::from(byte));
    }
    words
}

/// The reverse, less the zeros at its end.
pub(super) fn block(words: Values) -> Vec<u8> {
    let mut bytes = words.map(u32::to_le_bytes).concat();
    bytes.truncate(bytes.iter().rposition(|&it| it != 0).map_or(0, |it| it + 1));
    bytes
}
