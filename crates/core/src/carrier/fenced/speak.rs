//! What a station says in a slot that its plan gives it.

use super::Round;
use super::frames::{Load, RollCall};
use super::library::{Label, Library};
use super::naming::Standing;
use crate::fleet::timetable::CellSlot;
use crate::schedule::cells::drawn_poll::poll_draws;
use crate::wire::bits::BitWriter;
use crate::wire::blob::GENERATION;
use crate::wire::mix::mix;
use crate::{Block, Draws, PhaseKind, Slot, TAG_LEN};

/// A neighbour that has been silent for so many periods holds nobody up.
const FRESH_PERIODS: Slot = 3;

impl Round {
    /// None if the station has nothing to say, and sends filler.
    pub(super) fn speak(&self, slot: Slot, library: &Library, frame: &mut [u8]) -> Option<()> {
        let block = self
            .block_of(slot)
            .filter(|it| it.frame_len == frame.len())?;
        let binding = self.binding(block.kind)?;
        let bits = &mut BitWriter::new(&mut frame[..block.frame_len - TAG_LEN]);
        self.station.codec(self.run).put_sign(bits, self.sign());
        match block.kind.opens_cells() {
            // The sign says all.
            true if self.station.greeting(&block, slot).is_some() => {}
            true => self.speak_in_cell(&block, slot, library, bits)?,
            false => self.speak_in_turn(&block, slot, library, bits)?,
        }
        self.seal.seal_bound(slot, binding, frame);
        Some(())
    }

    pub(super) fn spares(&self, slot: Slot, library: &Library) -> bool {
        let block = self.block_of(slot);
        if let Some(greeting) = block.and_then(|it| self.station.greeting(&it, slot)) {
            return !greeting.is_first;
        }
        match block.map(|it| it.kind) {
            Some(PhaseKind::Parcels) if self.station.relay.is_none() => match self.parcel {
                Some(label @ Label::Orders { .. }) => {
                    block.and_then(|it| self.parcel_due(&it, slot))
                        >= Some(self.parcels_for_orders(label, library))
                }
                other => other.is_none(),
            },
            Some(PhaseKind::Gather) => {
                self.gather.spares(library) && self.lesson(library).is_none_or(|it| !it.is_awaited)
            }
            // Rovers that are behind cannot say so, but every other relay near them has a turn too.
            Some(PhaseKind::Spread) => {
                self.spread.motion.is_some() && self.spread.is_done(self.fresh_since(slot))
            }
            Some(PhaseKind::Notice) => true,
            _ => false,
        }
    }

    fn speak_in_cell(
        &self,
        block: &Block,
        slot: Slot,
        library: &Library,
        bits: &mut BitWriter,
    ) -> Option<()> {
        let codec = self.station.codec(self.run);
        match (self.station.cell_slot(block, slot)?, self.station.relay) {
            (CellSlot::Echo, Some(_)) if !self.is_barred => {
                codec.put_echo(bits, &self.seating.echo(self.station.timetable()));
            }
            (CellSlot::Contest { .. }, None) => codec.put_request(bits, self.request.as_ref()?),
            (CellSlot::Echo, _) | (_, Some(_)) => return None,
            (_, None) if block.kind == PhaseKind::Parcels => {
                let (parcel, shares) = (self.parcel?, self.station.shares_a_parcel());
                let turn = self.parcel_due(block, slot)?;
                let offset = (slot - block.first_slot) as usize;
                let (colour, _) = self.station.timetable().cell_slot(block, offset)?;
                for nth in turn * shares..(turn + 1) * shares {
                    let draw = mix(self.draw(slot), nth as u64);
                    let (label, nth) = match parcel {
                        Label::Decision(_) => self.hand_back(nth, colour, library)?,
                        // Orders may come in every run, so old results take what they leave.
                        Label::Orders { .. } => nth
                            .checked_sub(shares * self.parcels_for_orders(parcel, library))
                            .and_then(|nth| self.hand_back(nth, colour, library))
                            .unwrap_or((parcel, nth)),
                        Label::Book(_) => (parcel, nth),
                    };
                    let blob = library.get(label)?;
                    let own = usize::from(mix(self.run, self.station.id.into()) as u16) + nth;
                    // Orders have room for each piece. Many rovers send a book, so sums do better.
                    let share = match label {
                        Label::Orders { .. } => blob.row(nth % blob.pieces()),
                        Label::Decision(_) if self.fits_in_parcels(label, library) => {
                            blob.row(own % blob.pieces())
                        }
                        _ => blob.share(own % blob.pieces().div_ceil(GENERATION), draw),
                    };
                    codec.put_load(bits, Standing::default(), &Load::Share(label, share?));
                }
            }
            (_, None) if self.answers(block.kind) => {}
            _ => return None,
        }
        Some(())
    }

    /// Orders go first, and twice if there is room.
    fn parcels_for_orders(&self, label: Label, library: &Library) -> usize {
        let once = self.parcels_of(label, library);
        (self.station.timetable().parcels_beside_notice()).clamp(once, 2 * once)
    }

    /// Which of its cell's parcels a rover sends in `slot`.
    fn parcel_due(&self, block: &Block, slot: Slot) -> Option<usize> {
        let (map, timetable) = (self.station.map(), self.station.timetable());
        match timetable.cell_slot(block, (slot - block.first_slot) as usize)? {
            (_, CellSlot::Poll { pair, .. }) => Some(pair),
            (colour, CellSlot::DrawnPoll { round }) => {
                let mut listeners = self.seats.seats.iter().map(|it| it.listener);
                let listener = listeners.find(|&it| map.colour(it) == Some(colour))?;
                let cell = *self.roll.heard.iter().find(|it| it.0 == listener)?;
                let draws = Draws::new(&self.draws_key.0);
                let due = poll_draws(&draws, block, cell, timetable.spares).nth(round);
                due.map(|it| it.turn)
            }
            _ => None,
        }
    }

    fn speak_in_turn(
        &self,
        block: &Block,
        slot: Slot,
        library: &Library,
        bits: &mut BitWriter,
    ) -> Option<()> {
        let (codec, map) = (self.station.codec(self.run), self.station.map());
        let (relay, standing) = (self.station.relay?, self.naming.standing);
        let period = (slot - block.first_slot) as usize / map.shape().period;
        match block.kind {
            PhaseKind::Naming if period == 0 => Standing::GREETING.write(bits),
            PhaseKind::Naming => standing.write(bits),
            PhaseKind::RollCall if self.roll.block == Some(block.index) => {
                let (of, page) = self.page_at(block, slot);
                let frame = RollCall {
                    standing,
                    salt: self.station.salt,
                    holds: library.archive.page(of, page),
                    has_notice: self.station.news.is_some(),
                    up: map
                        .near(relay)
                        .iter()
                        .map(|&it| self.roll.is_up(it))
                        .collect(),
                };
                frame.write(bits);
            }
            PhaseKind::Gather if standing.name.is_some() => {
                let load = match self.lesson(library) {
                    Some(lesson) => lesson.load(library, self.draw(slot))?,
                    None => self.gather.load(&codec, library),
                };
                let (start, period) = (block.first_slot, map.shape().period as Slot);
                codec.put_load(
                    bits,
                    self.naming.standing_in_gather(start, slot, period),
                    &load,
                );
            }
            PhaseKind::Spread => {
                let (gap, share) = self.spread.share(self.fresh_since(slot), self.draw(slot))?;
                codec.put_spread(bits, self.spread.followed?, gap, &share);
            }
            PhaseKind::Canvass | PhaseKind::Count => self.count_in(block.kind)?.write(bits, period),
            PhaseKind::Certificate | PhaseKind::Decision
                if self.count_in(block.kind)?.is_carried => {}
            _ => return None,
        }
        Some(())
    }

    fn fresh_since(&self, slot: Slot) -> Slot {
        slot.saturating_sub(FRESH_PERIODS * self.station.timetable().period as Slot)
    }

    fn draw(&self, slot: Slot) -> u64 {
        mix(mix(self.run, slot), self.station.id.into())
    }
}
