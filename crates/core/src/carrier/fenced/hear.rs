//! What a station makes of a frame.

use super::Round;
use super::frames::{Load, OF_ANOTHER_ROOT, RollCall};
use super::items::spare_key;
use super::library::{Label, Library};
use super::naming::Standing;
use super::seats::{Request, Sign, Want};
use crate::book::count;
use crate::book::orders::bid_field;
use crate::fleet::timetable::CellSlot;
use crate::wire::bits::BitReader;
use crate::{Block, PhaseKind, Slot};

impl Round {
    /// The block of `slot`. A slow radio hands over a block's last frames in the next.
    pub(super) fn block_of(&self, slot: Slot) -> Option<Block> {
        match (self.block.first_slot..self.block.end_slot()).contains(&slot) {
            true => Some(self.block),
            false => self.station.fleet.timing().block_at(slot),
        }
    }

    pub(super) fn opens(&self, slot: Slot, library: &Library) -> bool {
        let Some(phase) = self.block_of(slot).map(|block| block.kind) else {
            return false;
        };
        let is_needed = match phase {
            _ if !phase.opens_cells() && self.count_in(phase).is_some_and(|it| it.is_carried) => {
                false
            }
            _ if self.station.relay.is_none() => {
                phase.opens_cells() || self.listens(phase, library)
            }
            _ => true,
        };
        is_needed && self.binding(phase).is_some()
    }

    pub(super) fn hear(&mut self, slot: Slot, frame: &[u8], library: &mut Library) -> Option<()> {
        let block = self
            .block_of(slot)
            .filter(|it| it.frame_len == frame.len())?;
        if block.index > self.block.index || !self.opens(slot, library) {
            return None;
        }
        if let Some(vigil) = &mut self.vigil {
            vigil.hear(slot);
        }
        // Where nobody has a motion, all that arrives is filler.
        self.take_over_by(slot);
        let mut frame = frame.to_vec();
        let body = (self.seal).open_bound(slot, self.binding(block.kind)?, &mut frame)?;
        let bits = &mut BitReader::new(body);
        let sign = self.station.codec(self.run).take_sign(bits)?;
        self.take_turns_before(slot, library);
        match block.kind.opens_cells() {
            true => self.hear_cell(&block, slot, sign, bits, library),
            false => self.hear_turn(&block, slot, sign, bits, library),
        }
    }

    fn hear_cell(
        &mut self,
        block: &Block,
        slot: Slot,
        sign: Sign,
        bits: &mut BitReader,
        library: &mut Library,
    ) -> Option<()> {
        let codec = self.station.codec(self.run);
        if self.station.greeting(block, slot).is_some() {
            self.station.map().spares().work_of(sign.id)?;
            self.gather
                .add((spare_key(&self.station.fleet, sign.id), None));
            return Some(());
        }
        if self.station.cell_slot(block, slot)? == CellSlot::Echo {
            let (own, listener) = (self.sign(), self.station.map().index_of(sign.id)?);
            self.seats
                .hear(own, block.index, listener, &codec.take_echo(bits));
            return Some(());
        }
        self.station.relay?;
        match block.kind {
            PhaseKind::Entries => {
                let request = codec.take_request(bits)?;
                self.hear_request(sign, request);
            }
            PhaseKind::Parcels => {
                for _ in 0..self.station.shares_a_parcel() {
                    if let (_, Load::Share(label, share)) =
                        codec.take_load(bits, Standing::default())?
                        && library.add(&self.station.fleet, self.run, label, share)
                        && !matches!(label, Label::Decision(_))
                    {
                        self.gather.carry(label);
                    }
                }
            }
            poll => self.count(poll, |it| it.add(sign.id)),
        }
        Some(())
    }

    fn hear_request(&mut self, sign: Sign, request: Request) {
        let bid = bid_field(&self.station.fleet).map_or(0, |field| request.entry.values[field]);
        let book = request.entry.book.filter(|it| it.is_current);
        let claim = |want| match want {
            // The newest book goes first, since an older one may make no motion.
            Want::Urgent => (want, count(book.map(|it| it.run)) as u32),
            _ => (want, bid),
        };
        self.seating.hear(sign, request.want.map(claim));
        self.gather.add((sign.id.into(), Some(request.entry)));
        self.lessons.asked.add(request.missed);
    }

    fn hear_load(&mut self, nearer: i8, load: Load, library: &mut Library) {
        let (fleet, keeps_all) = (&self.station.fleet, self.may_draft());
        match load {
            Load::Items(items) if self.gathers() => self.gather.hear(&items, nearer, keeps_all),
            Load::Share(label @ Label::Decision(_), share) => {
                library.add(fleet, self.run, label, share);
            }
            Load::Share(label, share) if self.gathers() => {
                let row = share.row();
                library.add(fleet, self.run, label, share);
                // It may have overheard every piece before the way to the root led through it.
                if library.get(label).is_some() && (nearer <= 0 || keeps_all) {
                    self.gather.carry(label);
                }
                self.gather.hear_row(label, row, nearer);
            }
            _ => {}
        }
    }

    fn hear_turn(
        &mut self,
        block: &Block,
        slot: Slot,
        sign: Sign,
        bits: &mut BitReader,
        library: &mut Library,
    ) -> Option<()> {
        let (fleet, map) = (&self.station.fleet, self.station.map());
        let (codec, from) = (self.station.codec(self.run), map.index_of(sign.id)?);
        let all_speak = [PhaseKind::Naming, PhaseKind::RollCall, PhaseKind::Gather];
        if self.station.relay.is_some() && all_speak.contains(&block.kind) {
            self.silences.hear(from, block, slot, map.shape().period);
        }
        // A relay's entries go back the way that the name came, so that way must carry both.
        let leads_back = (self.station.relay).is_none_or(|it| map.can_answer(it, from));
        match block.kind {
            PhaseKind::Naming if self.is_naming() => {
                let standing = Standing::read(bits);
                if leads_back || standing.is_greeting {
                    self.naming.hear(map, from, standing);
                }
            }
            PhaseKind::RollCall if self.roll.block == Some(block.index) => {
                let frame = RollCall::read(bits, map.near(from).len());
                self.roll.hear(map, from, &frame);
                let (of, page) = self.page_at(block, slot);
                let shelves = match of == self.run {
                    true => &mut self.lessons.shelves,
                    false => &mut self.next_shelves,
                };
                shelves.hear(page, frame.holds, map.colour(from).is_some());
                if self.is_naming() && leads_back {
                    self.naming.hear(map, from, frame.standing);
                }
            }
            PhaseKind::Gather => {
                let (nearer, load) = codec.take_load(bits, self.naming.standing)?;
                if nearer > 0 && leads_back {
                    (self.naming).hear_nearer(block.first_slot, slot, map.shape().period as Slot);
                }
                let lookout = self
                    .lookout
                    .take_if(|it| it.sees_gap(map, &self.silences, from, slot));
                if lookout.is_some_and(|it| it.has_way_round(map)) {
                    self.gather.add((codec.gap_key(), None));
                }
                // A piece that only overhears another's entries would draft a second motion of them.
                let is_lesson = matches!(load, Load::Share(Label::Decision(_), _));
                if leads_back || nearer != OF_ANOTHER_ROOT || is_lesson {
                    self.hear_load(nearer, load, library);
                }
            }
            PhaseKind::Spread if self.is_spreading() => {
                let (proposal, gap, share) = codec.take_spread(bits)?;
                let is_news = self.spread.hear(fleet, proposal, share);
                let is_from_holder = proposal.is_motion && gap.is_none();
                if let Some(deputy) = self.deputy.as_mut().filter(|_| is_news || is_from_holder) {
                    deputy.last_news = slot;
                }
                self.spread.note_gap(from, gap, slot);
            }
            PhaseKind::Canvass | PhaseKind::Count => {
                let is_nearer = map.depth(from) < map.depth(self.station.relay?);
                self.count(block.kind, |it| it.read(bits, is_nearer));
            }
            PhaseKind::Certificate | PhaseKind::Decision => {
                self.count(block.kind, |it| it.is_carried = true)
            }
            _ => {}
        }
        Some(())
    }
}
