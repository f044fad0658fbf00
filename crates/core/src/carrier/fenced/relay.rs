//! One run at one fixed station.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::naming::Naming;
use super::seating::Seating;
use super::spread::Spread;
use super::{Clerk, Gather, Lock, Offer, Sign, Text};
use crate::fence::{Gauges, Index, Step};
use crate::schedule::cells::widths::{INDEX, LEN, ROWS_HEAD, STEP, VERDICT, WORD};
use crate::schedule::cells::{Act, Block, DEPUTIES, Duty, Layout, Order, Stage, Timetable};
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::mix::mix;
use crate::{Draws, Run};

/// The grades of how well a deputy has heard. Of one grade, the earliest on the list is the author.
const MERITS: usize = 8;

/// A listener or a guard.
#[derive(Clone)]
pub struct Relay {
    layout: Arc<Layout>,
    timetable: Arc<Timetable>,
    station: Index,
    salt: u64,
    sign: Sign,
    /// An earlier start may have locked a draft in this run.
    is_barred: bool,
    block: Block,
    duty: Duty,
    /// With what this run has measured.
    gauges: Gauges,
    answered: BTreeMap<Index, Sign>,
    naming: Option<Naming>,
    seating: Seating,
    entries: Gather,
    /// The frames that it has heard in the gather, which fixed stations send whatever they hold.
    gathered: usize,
    merit: u16,
    draft: Option<Text>,
    lock: Option<Lock>,
    spread: Spread,
    votes: Gather,
    is_decided: bool,
}

impl Relay {
    /// Begins a run, for the start of `station` that has this `salt`.
    pub fn new(
        layout: Arc<Layout>,
        timetable: Arc<Timetable>,
        (station, salt): (Index, u64),
        run: Run,
        gauges: Gauges,
        under_way_at_boot: bool,
    ) -> Relay {
        Relay {
            sign: Sign::new(station, layout.shape().stations, salt),
            is_barred: under_way_at_boot,
            block: timetable.blocks()[0],
            duty: Duty::new(layout.clone(), (station, salt), run, gauges.clone()),
            gauges,
            answered: BTreeMap::new(),
            naming: None,
            seating: Seating::new(timetable.seats()),
            entries: Gather::new(timetable.load().rovers),
            gathered: 0,
            merit: 0,
            draft: None,
            lock: None,
            spread: Spread::default(),
            votes: Gather::new(timetable.load().rovers),
            is_decided: false,
            layout,
            timetable,
            station,
            salt,
        }
    }

    /// A station that was paused may skip any blocks, but goes back to none.
    pub fn begin(&mut self, block: &Block, clerk: &dyn Clerk) {
        if block.index <= self.block.index {
            return;
        }
        self.block = *block;
        self.duty.begin(block);
        match block.stage {
            Stage::Verdicts if !self.is_barred => {
                self.naming =
                    Naming::of_root(&self.layout, self.station, self.sign, &self.answered);
            }
            Stage::Pool => {
                let deputies = self.naming.as_ref().map_or(&[][..], |it| &it.deputies);
                let place = deputies
                    .iter()
                    .position(|&it| it == self.sign && !self.is_barred);
                self.duty.appoint(place);
                self.lock = place.map(|it| Lock::new(it, deputies.len()));
                let heard = MERITS * self.gathered / self.timetable.blocks()[block.index - 1].slots;
                self.merit = ((heard + 1) * DEPUTIES - 1 - place.unwrap_or(0)) as u16;
            }
            Stage::Offers => {
                if let Some(lock) = &mut self.lock {
                    let digest = self.draft.insert(clerk.draft(&self.entries)).digest();
                    lock.offer(Offer {
                        merit: self.merit,
                        digest,
                    });
                }
            }
            Stage::Locks => self.lock.iter_mut().for_each(Lock::lock),
            Stage::Launch => {
                if let Some((lock, text)) = self.lock.zip(self.draft.take())
                    && lock.best().is_some_and(|it| it.merit == self.merit)
                {
                    self.duty.make_author();
                    if matches!(text, Text::Report(_)) || lock.chosen() == Some(text.digest()) {
                        self.spread.propose(text, block.body_len);
                    }
                }
            }
            Stage::Decision => {
                self.is_decided = self
                    .spread
                    .motion()
                    .is_some_and(|it| clerk.is_quorum(it, &self.votes));
            }
            _ => {}
        }
    }

    /// What the radio does in each slot of the block.
    pub fn plan(&self, draws: &Draws) -> Vec<Act<Step>> {
        self.duty.plan(&self.timetable, &self.block, draws)
    }

    /// What the block's frames are sealed for. With none, it sends filler and opens nothing.
    pub fn binding(&self) -> Option<u64> {
        match self.block.stage {
            Stage::Contest
            | Stage::Echoes
            | Stage::Reports
            | Stage::Gather
            | Stage::Pool
            | Stage::Offers
            | Stage::Locks => Some(self.naming.as_ref()?.name.0),
            Stage::Poll | Stage::Count | Stage::Decision => self.spread.digest(),
            _ => Some(0),
        }
    }

    /// Writes what it says at `offset` in the block, or returns None for filler. It changes nothing.
    pub fn frame(&self, offset: usize, body: &mut [u8]) -> Option<()> {
        let bits = &mut BitWriter::new(body);
        self.sign.write(bits);
        match self.block.stage {
            Stage::RollCall => {
                let (sent_at, cover) = self.duty.roll_call().sending(offset)?;
                bits.put(sent_at.0.into(), STEP);
                bits.put(cover.map_or(0, |it| u64::from(it.0) + 1), STEP + 1);
            }
            Stage::Verdicts => {
                let verdict = self.duty.roll_call().verdict()?;
                verdict
                    .into_iter()
                    .for_each(|it| bits.put(it.into(), VERDICT));
                self.naming.iter().for_each(|it| it.write(bits));
            }
            Stage::Naming => self.naming.as_ref()?.write(bits),
            Stage::Orders => {
                bits.put(self.salt, WORD);
                for caller in self.duty.opening()?.callers() {
                    bits.put(caller.station.into(), INDEX);
                    bits.put(caller.call.0.into(), STEP);
                }
            }
            Stage::Acknowledgements | Stage::Muster => {}
            Stage::Invitations => {
                bits.put(self.salt, WORD);
                match self.block.nth {
                    0 => bits.put(self.naming.as_ref()?.name.0, WORD),
                    _ => bits.put(self.seating.given() as u64, WORD),
                }
            }
            Stage::Echoes => self.seating.write_echo(bits),
            Stage::Pool if asks(offset) => self.entries.write_lacked(bits),
            Stage::Reports | Stage::Gather | Stage::Pool => {
                self.entries.write(self.front(offset), bits)
            }
            Stage::Offers => self.lock?.write_offer(bits)?,
            Stage::Locks => self.lock?.write_locked(bits)?,
            Stage::Launch => self.spread.write_piece(offset, bits)?,
            Stage::Spread => {
                self.spread
                    .write(self.distance(), offset, mix(self.salt, offset as u64), bits)?
            }
            Stage::Count => self.votes.write(self.front(offset), bits),
            Stage::Decision if self.is_decided => {}
            _ => return None,
        }
        Some(())
    }

    /// Notes that a frame of its plan has gone out.
    pub fn note_sent(&mut self, offset: usize) {
        let (distance, room) = (
            self.front(offset),
            (8 * self.block.body_len).saturating_sub(ROWS_HEAD as usize),
        );
        match self.block.stage {
            Stage::Echoes => self.seating.note_echoed(),
            Stage::Pool if asks(offset) => {}
            Stage::Reports | Stage::Gather | Stage::Pool => self.entries.note_sent(distance, room),
            Stage::Spread => self.spread.note_sent(offset, mix(self.salt, offset as u64)),
            Stage::Count => self.votes.note_sent(distance, room),
            _ => {}
        }
    }

    /// Takes a frame that has opened at `offset` in the block.
    pub fn hear(&mut self, offset: usize, body: &[u8]) -> Option<()> {
        let bits = &mut BitReader::new(body);
        let sign = Sign::read(bits);
        let (rover, shape) = (
            sign.number(self.timetable.load().rovers),
            self.layout.shape(),
        );
        let from = sign.number(shape.stations);
        match self.block.stage {
            Stage::Contest => {
                let len = bits.take(LEN) as usize;
                self.entries.add(rover?, bits.take_bytes(len)?);
                self.seating.hear(sign);
            }
            Stage::Poll => self.votes.add(rover?, &[]),
            Stage::RollCall => {
                let sent_at = Step(bits.take(STEP) as u8);
                let cover = bits.take(STEP + 1).checked_sub(1).map(|it| Step(it as u8));
                if self
                    .duty
                    .roll_call_mut()
                    .hear(offset, from?, (sent_at, cover))
                {
                    self.answered.insert(from?, sign);
                }
            }
            Stage::Verdicts => {
                let heard = || bits.take(VERDICT) as u8;
                (self.duty.roll_call_mut()).hear_verdict(from?, heard, &mut self.gauges);
                self.hear_naming(from?, bits)?;
            }
            Stage::Naming => self.hear_naming(from?, bits)?,
            Stage::Muster if self.answered.get(&from?) == Some(&sign) => {
                self.duty.hear_muster(from?)
            }
            Stage::Pool if asks(offset) => self.entries.read_lacked(bits)?,
            Stage::Reports | Stage::Pool => self.entries.read(bits)?,
            Stage::Orders => {
                let (listener, salt) = (from?, bits.take(WORD));
                for nth in 1..shape.callers as u8 {
                    let (caller, call) = (bits.take(INDEX) as Index, Step(bits.take(STEP) as u8));
                    if caller == self.station {
                        self.duty.hear_order(Order {
                            listener,
                            salt,
                            nth,
                            call,
                        });
                    }
                }
            }
            Stage::Acknowledgements => self.duty.hear_acknowledgement(offset, from?),
            Stage::Gather => {
                self.gathered += 1;
                self.entries.read(bits)?;
            }
            Stage::Offers => self.lock.as_mut()?.read_offer(bits),
            Stage::Locks => self.lock.as_mut()?.read_locked(bits),
            Stage::Launch | Stage::Spread => {
                self.spread
                    .read(self.distance(), from?, offset, body.len(), bits)?
            }
            Stage::Count => self.votes.read(bits)?,
            Stage::Decision => self.is_decided = true,
            _ => {}
        }
        Some(())
    }

    fn hear_naming(&mut self, from: Index, bits: &mut BitReader) -> Option<()> {
        let met = Naming::read(&self.layout, bits, self.layout.apart_m(self.station, from))?;
        if self.naming.as_ref().is_none_or(|it| met.is_better_than(it)) {
            self.naming = Some(met);
        }
        Some(())
    }

    /// The motion or the report, once it is whole.
    pub fn text(&self) -> Option<&Text> {
        self.spread.text.as_ref()
    }

    /// What it has measured. It begins the next run with these, and saves them as they change.
    pub fn gauges(&self) -> &Gauges {
        &self.gauges
    }

    /// The entries that it has heard of.
    pub fn entries(&self) -> &Gather {
        &self.entries
    }

    /// How near the root its frame brings a row. A first turn is quiet, and brings it no nearer.
    fn front(&self, offset: usize) -> u16 {
        match self.block.stage != Stage::Pool && offset < self.layout.shape().first_turns() {
            true => u16::MAX,
            false => self.distance(),
        }
    }

    fn distance(&self) -> u16 {
        self.naming.as_ref().map_or(u16::MAX, |it| it.distance)
    }
}

/// In the pool, the deputies ask in one round and hand over in the next.
fn asks(offset: usize) -> bool {
    (offset / DEPUTIES).is_multiple_of(2)
}
