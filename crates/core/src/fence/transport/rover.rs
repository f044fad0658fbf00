//! One run at one rover.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use super::blob_buffer::{BlobBuffer, Lane, Way};
use super::grant::{COPIES, EVEN_TURNS};
use super::spread::{self, Text};
use crate::Discard;
use crate::basics::IS_SMALL;
use crate::fence::Index;
use crate::fence::access::{Act, Borrowed, CellDraws, RoverScheduler, Turns};
use crate::fence::frames::{self, Ask, CellBlob, Halves, Holdings, Incoming, Name, Outgoing, Sign};
use crate::fence::timetable::Stage::*;
use crate::fence::timetable::{self, Binding, Block, Layout, Timetable};
use crate::wire::mix::mix;
use crate::wire::sums::Sums;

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
    rover_scheduler: RoverScheduler,
    entry: Option<Vec<u8>>,
    /// What it says with its entry: how much it wants the blobs, and which results it lacks.
    pub(super) urgency: u8,
    pub(super) ask: Option<Ask>,
    /// The oldest ask that its listeners have echoed.
    pub(super) asked: [u8; 3],
    /// The tag of its announcement, and whether it hands that in.
    pub(super) announcement: u16,
    pub(super) announces: bool,
    /// Whether it has something that is worth a second reservation.
    pub(super) is_pressed: bool,
    pub(super) blob_buffer: BlobBuffer,
    pub(super) awaits_delivery: bool,
    /// Whether it lacks the last run's proposal, or that named a command.
    pub(super) may_lack_epoch: bool,
    /// What it sends in each of its turns of the blobs.
    blobs: BTreeMap<usize, CellBlob>,
    /// The best of the run's first invitations. It cannot change once the rover may have spoken.
    name: Option<Name>,
    cells: BTreeMap<Index, Cell>,
    /// In the window, each start of a listener that admitted it in the run, and so will poll it.
    known_to: Vec<(Index, u64)>,
    /// Another start under its number: one that an earlier run has admitted near it, and one that this has.
    pub(super) known_clone: Option<Sign>,
    heard_clone: Option<Sign>,
    spread: spread::Spread,
    is_decided: bool,
    /// What it has of the window's rows, by generation, and whether relays have said that they will retry those.
    sums: Vec<Sums>,
    is_roused: bool,
}

/// One start of a listener that invited the rover to enter.
#[derive(Clone)]
struct Cell {
    salt: u64,
    name: Name,
    holdings: Holdings,
    borrowed: Borrowed<()>,
    has_room: bool,
    fewest_halves: Halves,
    granted: Vec<usize>,
    /// Its own in the poll that follows the last echo that it heard.
    polled: Option<Turns>,
    /// The rover's reservation, and which echo it last heard.
    reservation: Option<usize>,
    echoed: usize,
}

impl Cell {
    fn own_turns(&self) -> impl Iterator<Item = usize> {
        (0..self.granted.len()).filter(|&it| Some(self.granted[it]) == self.reservation)
    }

    /// Those that are among the `usable`, which has a bit for each turn of the cycle.
    fn granted_turns(&self, usable: u32) -> Option<Turns> {
        let own = usable & self.own_turns().map(|it| 1 << it).sum::<u32>();
        let cycle = self.granted.len();
        (own != 0).then_some(Turns::Some { own, cycle })
    }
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
            rover_scheduler: RoverScheduler::new(number, salt, layout.shape().colours),
            entry: None,
            urgency: 0,
            announcement: 0,
            announces: false,
            is_pressed: false,
            ask: None,
            asked: [0; 3],
            awaits_delivery: true,
            may_lack_epoch: true,
            blob_buffer: BlobBuffer::new(&timetable),
            blobs: BTreeMap::new(),
            name: None,
            cells: BTreeMap::new(),
            known_to: Vec::new(),
            known_clone: None,
            heard_clone: None,
            spread: spread::Spread::default(),
            is_decided: false,
            sums: Vec::new(),
            is_roused: false,
            layout,
            timetable,
        }
    }

    /// Begins the window with what it has learned in the `run`.
    pub(super) fn go_on_from(&mut self, run: &Rover) {
        let admitted = run.cells.iter().filter(|it| it.1.reservation.is_some());
        self.known_to = Vec::from_iter(admitted.map(|(&listener, it)| (listener, it.salt)));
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

    /// What the radio does in each slot of the block.
    pub fn plan(&self, draws: &dyn CellDraws) -> Vec<Act<()>> {
        let block = &self.block;
        let listens = match block.stage {
            Contest | Blobs => {
                return (self.rover_scheduler).plan(&self.timetable, block, draws, |it, salt| {
                    (self.turns(it, salt)).filter(|_| !self.gives_way(it, draws))
                });
            }
            Invitations | Echoes | Rousing => true,
            Exchange => !block.is_retry || self.is_roused,
            Spread => self.spread.proposal().is_none(),
            Decision => self.spread.proposal().is_some(),
            Delivery => self.awaits_delivery,
            Beacon => self.may_lack_epoch,
            Gossip | Silence | RollCall | Verdicts | Raises | Naming | CallRequests
            | Acknowledgements | Reports | Watch | Absences | RetryRequests | Summons | Gather
            | Pool | Offers | Locks | Launch | VoterEntries | Count => false,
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
            self.rover_scheduler
                .draw_ahead(&self.timetable, next, draws);
        }
    }

    /// A listener may fail before it passes an entry on, so a rover contends while it hears none of its own.
    fn turns(&self, listener: Index, salt: u64) -> Option<Turns> {
        let cell = self.cells.get(&listener).filter(|it| it.salt == salt)?;
        let shares_blobs = self.timetable.load().shares_blobs;
        if self.block.stage == Blobs {
            return match shares_blobs {
                true => Some(Turns::Shared {
                    reservation: cell.reservation?,
                }),
                false => cell.granted_turns(u32::MAX),
            };
        }
        if self.timetable.is_hail(&self.block) {
            let hails = self.announces && self.known_clone.is_none();
            return (hails && Some(cell.name) == self.name).then_some(Turns::Granted);
        }
        if self.timetable.contest(&self.block) == Some(timetable::Contest::Poll) {
            // The turns of an earlier poll may be another rover's by now.
            let is_current = cell.echoed + 1 == self.block.nth;
            return cell.polled.filter(|_| is_current && self.entry.is_some());
        }
        let is_kept = |it: &Cell| it.reservation.is_some() && self.is_live(it);
        // A second reservation gives its entry another way past a flood, and doubles its blobs.
        let seeks_another =
            (cell.has_room || self.is_pressed && !shares_blobs) && cell.reservation.is_none();
        let contends = self.entry.is_some() && (seeks_another || !self.cells.values().any(is_kept));
        // Two copies would lead the same rounds, which a post on bare ground can tell. So they take turns.
        let has_turn = (self.known_clone)
            .is_none_or(|it| (it < self.sign) == self.block.nth.is_multiple_of(2));
        (contends && has_turn && Some(cell.name) == self.name).then_some(Turns::Contending)
    }

    fn is_live(&self, cell: &Cell) -> bool {
        cell.echoed + MISSED_ECHOES >= self.block.nth
    }

    fn halves(&self) -> Halves {
        let live = self.cells.values().filter(|it| self.is_live(it));
        Halves::new(
            live.map(|it| 2 + it.borrowed.iter().flatten().count())
                .sum(),
        )
    }

    /// Whether it leaves this contest in the cell of `listener` to rovers that have fewer slots. A cell hears as many
    /// frames for a smaller crowd, so that costs little. It stays with the square of the ratio of their halves.
    fn gives_way(&self, listener: Index, draws: &dyn CellDraws) -> bool {
        let is_open = self.timetable.contest(&self.block) == Some(timetable::Contest::Open);
        let [fewest, own] = [self.cells[&listener].fewest_halves, self.halves()]
            .map(|it| u32::from(it.count()).pow(2));
        let lot = || {
            self.rover_scheduler
                .lot_below(own, &self.block, listener, draws)
        };
        is_open && !self.is_pressed && fewest < own && lot() >= Some(fewest)
    }

    /// Those that have invited it.
    pub(super) fn listeners(&self) -> impl Iterator<Item = Index> {
        self.cells.keys().copied()
    }

    /// What the block's frames are sealed for. With none, it opens nothing.
    pub fn binding(&self) -> Option<u64> {
        let stage = self.block.stage;
        let has_all = stage == Spread && self.spread.proposal().is_some()
            || stage == Decision && self.is_decided;
        match stage.binding() {
            Binding::Nothing => Some(0),
            Binding::Acceptors => self.name.map(|Name(it)| it),
            Binding::Proposal => self.spread.digest(),
        }
        .filter(|_| !has_all)
    }

    /// The listener that its frame at `offset` is for.
    pub(super) fn listener_at(&self, offset: usize) -> Option<Index> {
        self.rover_scheduler.listener_at(offset)
    }

    /// Each reservation that it holds, after its listener and that one's salt. Its turns in that listener's blobs follow the reservations' numbers.
    pub(super) fn reservations(&self) -> impl Iterator<Item = (Index, u64, usize)> {
        self.cells.iter().flat_map(|(&listener, it)| {
            let count = self.timetable.reservations();
            let reservation = it.reservation.filter(|&it| it < count);
            let turns = it.own_turns().map(move |turn| count + turn);
            (reservation.into_iter().chain(turns)).map(move |number| (listener, it.salt, number))
        })
    }

    /// The snapshot that every acceptor holds, and the root's announcement.
    pub(super) fn acceptors_holdings(&self) -> Option<Holdings> {
        let cell = self.cells.values().find(|it| Some(it.name) == self.name)?;
        Some(cell.holdings)
    }

    /// Whether the root has its announcement.
    pub(super) fn root_has_announcement(&self) -> Option<bool> {
        (self.acceptors_holdings()).map(|it| it.has_announcement(self.announcement))
    }

    /// Chooses what to send at each of the `offsets` in the blobs. It hears nothing between its turns.
    pub(super) fn wrap_blobs(&mut self, offsets: &[u32], draws: &dyn CellDraws, seed: u64) {
        let mut for_news = self.announcing_turns(draws);
        // Shared turns are all its own, so it keeps every other one for its orders and its state.
        if self.timetable.load().shares_blobs && self.timetable.format().grants() > 1 {
            let own = for_news.iter_mut().filter(|it| **it == Act::Frame(()));
            own.skip(1).step_by(2).for_each(|it| *it = Act::Sleep);
        }
        let mut others = 0;
        for &offset in offsets {
            let (blobs, draw) = (&self.blob_buffer, mix(seed, offset.into()));
            let blob = if for_news.get(offset as usize) == Some(&Act::Frame(())) {
                blobs.due(&[Lane::News], Way::Around, draw)
            } else {
                let is_early = others < COPIES * blobs.urgent_pieces();
                let urgent = is_early.then(|| blobs.urgent_piece(others)).flatten();
                others += 1;
                urgent.or_else(|| blobs.due(&[Lane::Rovers], Way::Around, draw))
            };
            if let Some(blob) = blob {
                self.blob_buffer.note_sent(Way::Around, &blob);
                self.blobs.insert(offset as usize, CellBlob { blob });
            }
        }
    }

    /// The part of its plan for the blobs that is for its announcement. It is empty if it hands in none.
    fn announcing_turns(&self, draws: &dyn CellDraws) -> Vec<Act<()>> {
        let turns = |listener, salt| match self.turns(listener, salt)? {
            shared @ Turns::Shared { .. } => Some(shared),
            Turns::Contending | Turns::Granted | Turns::Some { .. } => {
                self.cells[&listener].granted_turns(EVEN_TURNS)
            }
        };
        match self.announces {
            true => (self.rover_scheduler).plan(&self.timetable, &self.block, draws, turns),
            false => Vec::new(),
        }
    }

    /// Writes what it says at `offset` in the block, or returns None for filler.
    pub fn frame(&self, offset: usize, body: &mut [u8]) -> Option<()> {
        let out = Outgoing {
            format: self.timetable.format(),
            sign: self.sign,
            body,
        };
        match self.block.stage {
            Contest if self.timetable.contest(&self.block) == Some(timetable::Contest::Knocks) => {
                out.emit(&frames::Knock)
            }
            Contest => out.emit(&self.entry_for(self.listener_at(offset)?)?),
            Blobs => out.emit(self.blobs.get(&offset)?),
            Gossip | Silence | RollCall | Verdicts | Raises | Naming | CallRequests
            | Acknowledgements | Invitations | Echoes | Reports | Watch | Absences
            | RetryRequests | Summons | Gather | Pool | Offers | Locks | Launch | Spread
            | VoterEntries | Count | Decision | Delivery | Beacon | Exchange | Rousing => None,
        }
    }

    fn entry_for(&self, listener: Index) -> Option<frames::Entry> {
        let holdings = self.cells.get(&listener)?.holdings;
        Some(frames::Entry {
            urgency: self.urgency,
            announces: self.announces,
            is_holder: holdings.has_announcement(self.announcement),
            halves: self.halves(),
            row: self.entry.clone()?,
            ask: self.ask,
        })
    }

    /// Takes a frame that has opened in the block.
    pub fn hear(&mut self, body: &[u8]) -> Result<(), Discard> {
        let frame = Incoming::new(self.timetable.format(), body)?;
        let (sign, from) = (frame.sign, frame.station()?);
        match self.block.stage {
            Invitations => self.hear_invitation(from, frame.parse()?)?,
            Echoes => self.hear_echo(from, sign, frame.parse()?)?,
            Spread => self.spread.overhear(frame.parse()?)?,
            Decision => self.is_decided = true,
            Rousing => self.is_roused = true,
            // A small station sleeps through the window.
            Exchange if IS_SMALL => {}
            Exchange => {
                (self.sums).resize_with(self.timetable.generations().count(), Sums::default);
                for (stock, sum) in frame.parse::<frames::Exchanged>()?.sums {
                    self.sums[stock.generation].add(&sum);
                }
            }
            Delivery => {
                let frames::Delivery { blob, .. } = frame.parse()?;
                self.blob_buffer.hear(blob, None, true);
            }
            Gossip | Silence | RollCall | Verdicts | Raises | Naming | CallRequests
            | Acknowledgements | Contest | Reports | Blobs | Watch | Absences | RetryRequests
            | Summons | Gather | Pool | Offers | Locks | Launch | VoterEntries | Count | Beacon => {
                return Err(Discard::Unexpected);
            }
        }
        Ok(())
    }

    /// Lets it speak in the cell of the start of `listener` that has this `salt`. A guard has none.
    fn invite(
        &mut self,
        listener: Index,
        salt: u64,
        borrowed: Borrowed<()>,
    ) -> Result<(), Discard> {
        let colour = self.layout.colour(listener).ok_or(Discard::OutOfRange)?;
        (self.rover_scheduler).invite(&self.block, (colour, borrowed), listener, salt);
        Ok(())
    }

    fn hear_invitation(
        &mut self,
        from: Index,
        invitation: frames::Invitation,
    ) -> Result<(), Discard> {
        let frames::Invitation {
            salt,
            name,
            holdings,
            borrowed,
        } = invitation;
        let cell = Cell {
            salt,
            name,
            holdings,
            borrowed,
            has_room: false,
            fewest_halves: Halves::MANY,
            granted: Vec::new(),
            polled: None,
            reservation: (self.known_to.contains(&(from, salt)))
                .then(|| self.timetable.reservations()),
            echoed: 0,
        };
        self.invite(from, salt, borrowed)?;
        self.cells.insert(from, cell);
        self.name = Some(self.name.map_or(name, |it| it.min(name)));
        Ok(())
    }

    fn hear_echo(&mut self, from: Index, sign: Sign, echo: frames::Echo) -> Result<(), Discard> {
        let format = self.timetable.format();
        let is_inviter = |it: &&mut Cell| Sign::new(from, format.stations, it.salt) == sign;
        let cell = (self.cells.get_mut(&from).filter(is_inviter)).ok_or(Discard::Unrelated)?;
        self.asked = self.asked.max(echo.oldest_ask);
        (cell.echoed, cell.has_room, cell.granted) = (self.block.nth, echo.has_room, echo.granted);
        cell.fewest_halves = echo.fewest_halves;
        let cycle = echo.polled.len();
        let place = echo.polled.iter().position(|&it| it == self.sign);
        cell.polled = place.map(|it| Turns::Some {
            own: 1 << it,
            cycle,
        });
        for frames::Admission { reservation, rover } in echo.admitted {
            if rover == self.sign {
                cell.reservation = Some(reservation);
            } else if rover.number(format.rovers) == self.sign.number(format.rovers) {
                self.heard_clone = Some(rover);
            }
        }
        let (salt, borrowed) = (cell.salt, cell.borrowed);
        self.invite(from, salt, borrowed)
    }

    /// The proposal or the report, once it is whole.
    pub fn text(&self) -> Option<&Text> {
        self.spread.text()
    }

    pub(super) fn sums(&self) -> impl Iterator<Item = &Sums> {
        self.sums.iter()
    }

    /// Call it once its text has been read.
    pub fn forget_text(&mut self) {
        self.spread.forget_bytes();
    }

    /// Whether a quorum has voted for the proposal that it holds.
    pub fn is_decided(&self) -> bool {
        self.is_decided && self.spread.proposal().is_some()
    }

    /// Whether any listener has invited it to enter.
    pub fn is_invited(&self) -> bool {
        !self.cells.is_empty()
    }

    /// Whether a listener has admitted another start under its number.
    pub fn has_heard_clone(&self) -> bool {
        self.heard_clone.is_some()
    }

    /// The clone that may be near in the next run. After a restart, the other start was its own last.
    pub(super) fn next_clone(&self) -> Option<Sign> {
        let was_admitted = self.cells.values().any(|it| it.reservation.is_some());
        (self.heard_clone.filter(|_| !self.is_barred))
            .or(self.known_clone.filter(|_| !was_admitted))
    }
}

/// All that bears on entries and proposals.
impl Hash for Rover {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.is_barred, self.name, &self.entry, self.known_clone).hash(state);
        (self.cells.iter()).for_each(|(listener, it)| {
            (listener, it.name, it.reservation, &it.granted).hash(state)
        });
        (self.spread.digest(), self.text().is_some(), self.is_decided).hash(state);
    }
}
