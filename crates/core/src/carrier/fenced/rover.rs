//! One run at one rover.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use super::archive::Ask;
use super::freight::{Freight, Kind, Label, Way};
use super::naming::Holdings;
use super::seating::Echo;
use super::spread::Spread;
use super::{Name, Sign, Text};
use crate::fence::Index;
use crate::schedule::cells::widths::{DISTANCE, WORD};
use crate::schedule::cells::{Act, Block, CellDraws, Guest, Layout, Stage, Timetable, Turns};
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::blob::Share;

/// A listener is taken to be dead once two of its echoes in a row are missing. One alone might be lost.
const MISSED_ECHOES: usize = 2;

/// A rover with no fix, no map and one power.
#[derive(Clone)]
pub struct Rover {
    layout: Arc<Layout>,
    timetable: Arc<Timetable>,
    sign: Sign,
    /// An earlier start may have entered this run under another name.
    is_barred: bool,
    block: Block,
    guest: Guest,
    entry: Option<Vec<u8>>,
    /// What it says with its entry: how much it wants the parcels, and which results it lacks.
    pub(super) urgency: u8,
    /// Whether it can commit only if another rover in its cells hands in the state.
    pub(super) needs_state: bool,
    pub(super) ask: Option<Ask>,
    /// The oldest ask that its listeners have echoed.
    pub(super) asked: [u8; 3],
    /// The tag of its announcement, and whether the fence lacks that.
    pub(super) announcement: u16,
    pub(super) is_pressed: bool,
    /// Whether other cells may bring the book, while its own carries its announcement or its orders.
    pub(super) may_leave_book: bool,
    pub(super) freight: Freight,
    pub(super) awaits_delivery: bool,
    /// What it sends in each of its turns of the parcels.
    parcels: BTreeMap<usize, (Label, Share)>,
    /// The best of the run's first invitations. It cannot change once the rover may have spoken.
    name: Option<Name>,
    cells: BTreeMap<Index, Cell>,
    /// Another start under its number: one that an earlier run has seated near it, and one that this has.
    pub(super) known_clone: Option<Sign>,
    heard_clone: Option<Sign>,
    spread: Spread,
    has_voted: bool,
    is_decided: bool,
}

/// One start of a listener that invited the rover to enter.
#[derive(Clone, Copy)]
struct Cell {
    salt: u64,
    name: Name,
    holdings: Holdings,
    has_room: bool,
    granted: Option<usize>,
    is_contested: bool,
    /// The rover's seat, and which echo it last heard.
    seat: Option<usize>,
    echoed: usize,
    /// The seats that its poll goes round.
    seats: usize,
}

impl Rover {
    /// Begins a run, for the start of the rover with this `number` that has this `salt`.
    pub fn new(
        layout: Arc<Layout>,
        timetable: Arc<Timetable>,
        (number, salt): (u16, u64),
        under_way_at_boot: bool,
    ) -> Rover {
        Rover {
            sign: Sign::new(number, timetable.load().rovers, salt),
            is_barred: under_way_at_boot,
            block: timetable.blocks()[0],
            guest: Guest::new(number, salt, layout.shape().colours),
            entry: None,
            urgency: 0,
            needs_state: false,
            announcement: 0,
            is_pressed: false,
            may_leave_book: false,
            ask: None,
            asked: [0; 3],
            awaits_delivery: true,
            freight: Freight::new(&timetable),
            parcels: BTreeMap::new(),
            name: None,
            cells: BTreeMap::new(),
            known_clone: None,
            heard_clone: None,
            spread: Spread::default(),
            has_voted: false,
            is_decided: false,
            layout,
            timetable,
        }
    }

    /// A rover that was paused may skip any blocks, but goes back to none.
    pub fn begin(&mut self, block: &Block) {
        if block.index > self.block.index {
            self.block = *block;
        }
    }

    /// Gives it its entry, once that is saved.
    pub fn enter(&mut self, row: Vec<u8>) {
        assert!(row.len() <= self.timetable.load().longest_row);
        if !self.is_barred {
            self.entry.get_or_insert(row);
        }
    }

    /// The motion is on its disk.
    pub fn cast_vote(&mut self) {
        self.has_voted = self.spread.motion().is_some();
    }

    /// What the radio does in each slot of the block.
    pub fn plan(&self, draws: &dyn CellDraws) -> Vec<Act<()>> {
        let block = &self.block;
        let listens = match block.stage {
            stage if stage.opens_cells() => {
                return (self.guest).plan(&self.timetable, block, draws, |it, salt| {
                    self.turns(it, salt)
                });
            }
            Stage::Invitations | Stage::Echoes => true,
            Stage::Spread => self.spread.motion().is_none(),
            Stage::Decision => self.spread.motion().is_some(),
            Stage::Delivery => self.awaits_delivery,
            // No invitation opens for a rover that has missed an epoch.
            Stage::Notice => self.cells.is_empty(),
            _ => false,
        };
        debug_assert!(!listens || block.stage.is_for_rovers());
        vec![if listens { Act::Listen } else { Act::Sleep }; block.slots]
    }

    /// In a block of open cells, makes the draws of the next.
    pub(super) fn draw_ahead(&mut self, draws: &dyn CellDraws) {
        let mut later = self.timetable.blocks()[self.block.index + 1..].iter();
        if self.block.stage.opens_cells()
            && let Some(next) = later.find(|it| it.stage.opens_cells())
        {
            self.guest.draw_ahead(&self.timetable, next, draws);
        }
    }

    /// A listener may fail before it passes an entry on, so a rover contends while it hears none of its own.
    fn turns(&self, listener: Index, salt: u64) -> Option<Turns> {
        let cell = self.cells.get(&listener).filter(|it| it.salt == salt)?;
        if self.block.stage == Stage::Poll {
            let (seat, seats) = (cell.seat?, cell.seats);
            // With no vote it sends filler, or a post that hears it would know of an abort.
            return Some(Turns::Seated { seat, seats });
        }
        let shares_parcels = self.timetable.load().shares_parcels;
        if self.block.stage == Stage::Parcels {
            return match shares_parcels {
                true => Some(Turns::Shared { seat: cell.seat? }),
                false => (cell.granted? == cell.seat?).then_some(Turns::Granted),
            };
        }
        let is_kept = |it: &Cell| it.seat.is_some() && it.echoed + MISSED_ECHOES >= self.block.nth;
        // A second seat saves its vote if the first listener fails, and doubles its parcels.
        let seeks_another =
            (cell.has_room || self.is_pressed && !shares_parcels) && cell.seat.is_none();
        let contends = self.entry.is_some() && (seeks_another || !self.cells.values().any(is_kept));
        // Two copies would lead the same rounds, which a post on bare ground can tell. So they take turns.
        let has_turn = (self.known_clone)
            .is_none_or(|it| (it < self.sign) == self.block.nth.is_multiple_of(2));
        (contends && has_turn && Some(cell.name) == self.name).then_some(Turns::Contending)
    }

    /// Those that have invited it.
    pub(super) fn listeners(&self) -> impl Iterator<Item = Index> {
        self.cells.keys().copied()
    }

    /// What the block's frames are sealed for. With none, it opens nothing.
    pub fn binding(&self) -> Option<u64> {
        match self.block.stage {
            Stage::Contest | Stage::Echoes | Stage::Parcels => Some(self.name?.0),
            Stage::Spread if self.spread.motion().is_some() => None,
            Stage::Decision if self.is_decided => None,
            Stage::Poll | Stage::Decision => self.spread.digest(),
            _ => Some(0),
        }
    }

    /// The listener that its frame at `offset` is for.
    pub(super) fn listener_at(&self, offset: usize) -> Option<Index> {
        self.guest.listener_at(offset)
    }

    /// Each seat that it holds, after its listener and that one's salt. None stands for that listener's parcels.
    pub(super) fn seats(&self) -> impl Iterator<Item = (Index, u64, Option<usize>)> {
        self.cells.iter().flat_map(|(&listener, it)| {
            let seat = it.seat.filter(|&it| it < self.timetable.seats());
            let parcels = seat
                .filter(|_| seat == it.granted)
                .map(|_| (listener, it.salt, None));
            seat.map(|_| (listener, it.salt, seat))
                .into_iter()
                .chain(parcels)
        })
    }

    /// The book that every deputy holds, and the root's announcement.
    pub(super) fn deputies_holdings(&self) -> Option<Holdings> {
        let cell = self.cells.values().find(|it| Some(it.name) == self.name)?;
        Some(cell.holdings)
    }

    /// Whether the root has its announcement.
    pub(super) fn root_has_announcement(&self) -> bool {
        let own = self.announcement;
        (self.deputies_holdings()).is_some_and(|it| own != 0 && it.announcement == own)
    }

    /// Chooses what to send at `offset` in the parcels. It hears nothing between its turns.
    pub(super) fn wrap_parcel(&mut self, offset: usize, draw: u64) {
        let left_out = self.leaves_book(offset, draw).then_some(Kind::Book);
        if let Some(parcel) = self.freight.due_without(left_out, Way::Around, draw) {
            self.freight.note_sent(Way::Around, &parcel);
            self.parcels.insert(offset, parcel);
        }
    }

    /// No run commits without the book, so not every cell may leave it to the others. Where two seats
    /// have the same errand, most cells may have one. Orders also spare half of the turns that they leave over.
    fn leaves_book(&self, offset: usize, draw: u64) -> bool {
        let cell = self.listener_at(offset).and_then(|it| self.cells.get(&it));
        let is_busy = self.is_pressed || self.freight.has_unsent(Kind::Orders);
        self.may_leave_book
            && cell.is_none_or(|it| !it.is_contested)
            && (is_busy || draw.is_multiple_of(2))
    }

    /// One that needs the state leaves every second cell to others, and all if its announcement is no news.
    fn urgency_at(&self, listener: Index) -> u8 {
        let is_spare = self.cells.range(..listener).count() % 2 == 1;
        let leaves = self.needs_state && self.is_pressed;
        self.urgency * u8::from(!(leaves && (is_spare || self.root_has_announcement())))
    }

    /// Writes what it says at `offset` in the block, or returns None for filler.
    pub fn frame(&self, offset: usize, body: &mut [u8]) -> Option<()> {
        let bits = &mut BitWriter::new(body);
        self.sign.write(bits);
        match self.block.stage {
            Stage::Contest => {
                let (entry, [len, urgency, flag]) =
                    (self.entry.as_ref()?, self.timetable.load().entry_head());
                bits.put(entry.len() as u64, len);
                bits.put(self.urgency_at(self.listener_at(offset)?).into(), urgency);
                let asked = self
                    .cells
                    .get(&self.listener_at(offset)?)?
                    .holdings
                    .announcement;
                bits.put((asked != 0 && asked == self.announcement).into(), flag);
                entry.iter().for_each(|&it| bits.put(it.into(), 8));
                self.ask.iter().for_each(|it| it.write(bits));
            }
            Stage::Parcels => Freight::write(self.parcels.get(&offset)?, bits),
            Stage::Poll if self.has_voted => {}
            _ => return None,
        }
        Some(())
    }

    /// Takes a frame that has opened at `offset` in the block.
    pub fn hear(&mut self, offset: usize, body: &[u8]) -> Option<()> {
        let (bits, block) = (&mut BitReader::new(body), self.block);
        let (sign, stations) = (Sign::read(bits), self.layout.shape().stations);
        let from = sign.number(stations)?;
        match block.stage {
            Stage::Invitations => {
                let (salt, word) = (bits.take(WORD), bits.take(WORD));
                self.guest
                    .invite(&block, self.layout.colour(from)?, from, salt);
                if block.nth == 0 {
                    let (name, seat, echoed, seats) = (Name(word), None, 0, 0);
                    self.cells.insert(
                        from,
                        Cell {
                            salt,
                            name,
                            holdings: Holdings::read(bits),
                            has_room: false,
                            granted: None,
                            is_contested: false,
                            seat,
                            echoed,
                            seats,
                        },
                    );
                    self.name = Some(self.name.map_or(name, |it| it.min(name)));
                } else {
                    self.cells
                        .get_mut(&from)
                        .filter(|it| it.salt == salt)?
                        .seats = word as usize;
                }
            }
            Stage::Echoes => {
                let cell = self.cells.get_mut(&from);
                let cell = cell.filter(|it| Sign::new(from, stations, it.salt) == sign)?;
                self.guest
                    .invite(&block, self.layout.colour(from)?, from, cell.salt);
                self.asked = self
                    .asked
                    .max(*bits.take_bytes(self.asked.len())?.first_chunk()?);
                let echo = Echo::read(self.timetable.seats(), bits);
                (cell.echoed, cell.has_room) = (block.nth, echo.has_room);
                (cell.granted, cell.is_contested) = (echo.granted, echo.is_contested);
                let rovers = self.timetable.load().rovers;
                for (named, seat) in echo.seated {
                    if named == self.sign {
                        cell.seat = Some(seat);
                    } else if named.number(rovers) == self.sign.number(rovers) {
                        self.heard_clone = Some(named);
                    }
                }
            }
            Stage::Spread => self.spread.overhear(offset, body.len(), bits)?,
            Stage::Decision => self.is_decided = true,
            Stage::Delivery => {
                bits.take(DISTANCE + 1);
                self.freight.read(None, true, bits)?;
            }
            _ => {}
        }
        Some(())
    }

    /// The motion or the report, once it is whole.
    pub fn text(&self) -> Option<&Text> {
        self.spread.text.as_ref()
    }

    /// Whether a quorum has voted for the motion that it holds.
    pub fn is_decided(&self) -> bool {
        self.is_decided && self.spread.motion().is_some()
    }

    /// Whether any listener has invited it to enter.
    pub fn is_invited(&self) -> bool {
        !self.cells.is_empty()
    }

    /// Whether a listener has seated another start under its number.
    pub fn has_heard_clone(&self) -> bool {
        self.heard_clone.is_some()
    }

    /// The clone that may be near in the next run. After a restart, the other start was its own last.
    pub(super) fn next_clone(&self) -> Option<Sign> {
        let was_seated = self.cells.values().any(|it| it.seat.is_some());
        (self.heard_clone.filter(|_| !self.is_barred)).or(self.known_clone.filter(|_| !was_seated))
    }
}

/// All that bears on entries, motions and votes.
impl Hash for Rover {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.is_barred, self.name, &self.entry, self.known_clone).hash(state);
        (self.cells.iter())
            .for_each(|(listener, it)| (listener, it.name, it.seat, it.granted).hash(state));
        (self.spread.digest(), self.text().is_some(), self.is_decided).hash(state);
    }
}
