//! The book as bytes, at a rover and at a relay.

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::basics::set::StationSet;
use crate::book::decision::PackedDecision;
use crate::book::{Book, Bundle, Edition, Entry, Motion, Papers, WhyNot};
use crate::wire::bits::{BitReader, BitWriter};
use crate::{Decision, Fleet, Keys, Run, StationId};

#[derive(Clone)]
pub(super) struct Veil(Arc<Fleet>);

impl Veil {
    pub fn new(fleet: &Arc<Fleet>, _: &Keys) -> Option<Veil> {
        Some(Veil(fleet.clone()))
    }
    pub fn alias(&self, id: StationId) -> StationId {
        id
    }
    pub fn id_of(&self, alias: StationId) -> StationId {
        alias
    }
    pub fn seal_entry(
        &self,
        _: StationId,
        run: Run,
        entry: &Entry,
        bundle: Option<&Bundle>,
    ) -> (Vec<u8>, Option<(u32, Vec<u8>)>) {
        let mut row = vec![0; entry.bits(self.0.fields(), run).div_ceil(8)];
        entry.write(self.0.fields(), run, &mut BitWriter::new(&mut row));
        let pack = |it: &Bundle| {
            (
                it.bid(&self.0, run),
                postcard::to_allocvec(it).expect("plain data"),
            )
        };
        (row, bundle.map(pack))
    }
    pub fn seal_book(&self, book: &Book) -> Vec<u8> {
        book.to_bytes(&self.0)
    }
    pub fn seal_state(&self, _: &Book) -> Vec<u8> {
        Vec::new()
    }
    pub fn open_motion(&self, bytes: &[u8], _: &Book) -> Option<Motion> {
        Motion::from_bytes(&self.0, bytes)
    }
    pub fn seal_decision(&self, _: Run, decision: &Decision) -> Option<Vec<u8>> {
        postcard::to_allocvec(&PackedDecision::of(decision)?).ok()
    }
    pub fn open_decision(&self, _: Run, bytes: &[u8]) -> Option<Decision> {
        postcard::from_bytes::<PackedDecision>(bytes)
            .ok()?
            .unpack(self.0.class().stations)
    }
}

#[derive(Clone)]
pub(super) struct Desk(Arc<Fleet>, Book);

impl core::hash::Hash for Desk {
    fn hash<H: core::hash::Hasher>(&self, state: &mut H) {
        self.1.hash(state);
    }
}

impl Desk {
    pub fn new(fleet: Arc<Fleet>) -> Desk {
        Desk(fleet.clone(), Book::new(&fleet))
    }
    pub fn edition(&self) -> Option<Edition> {
        self.1.edition(&self.0)
    }
    pub fn take_book(&mut self, bytes: &[u8]) {
        if let Some(book) =
            Book::from_bytes(&self.0, bytes).filter(|it| it.edition(&self.0) > self.edition())
        {
            self.1 = book;
        }
    }
    pub fn take_state(&mut self, _: Edition, _: &[u8]) {}
    pub fn book_bytes(&self) -> Vec<u8> {
        self.1.to_bytes(&self.0)
    }
    fn entries(&self, run: Run, rows: &[(StationId, &[u8])]) -> Vec<(StationId, Entry)> {
        let read = |row| Entry::read(self.0.fields(), run, &mut BitReader::new(row));
        Vec::from_iter(rows.iter().filter_map(|it| Some((it.0, read(it.1)?))))
    }
    pub fn draft(
        &self,
        run: Run,
        rows: &[(StationId, &[u8])],
        bundles: &[(StationId, &[u8])],
        relays_down: &[StationId],
        room: usize,
        _: usize,
    ) -> Result<Vec<u8>, WhyNot> {
        let bundles = bundles
            .iter()
            .filter_map(|it| Some((it.0, postcard::from_bytes(it.1).ok()?)));
        let papers = Papers {
            entries: &self.entries(run, rows),
            base: &self.1,
            bundles: &Vec::from_iter(bundles),
            relays_down,
        };
        Motion::draft(&self.0, run, papers, room).map(|it| it.to_bytes(&self.0))
    }
    pub fn rovers_needed(&self, run: Run, rows: &[(StationId, &[u8])]) -> usize {
        self.1.rovers_needed(&self.0, &self.entries(run, rows))
    }
    pub fn is_quorum(&self, motion: &[u8], voters: &StationSet) -> bool {
        Motion::from_bytes(&self.0, motion).is_some_and(|it| it.is_quorum(&self.0, voters))
    }
    pub fn summary(&self, motion: &[u8]) -> Option<(usize, Vec<StationId>)> {
        Motion::from_bytes(&self.0, motion)
            .map(|it| (it.entrants(&self.0), it.relays_down().to_vec()))
    }
    pub fn follow(&mut self, motion: &[u8]) {
        if let Some(it) = Motion::from_bytes(&self.0, motion) {
            self.1 = it.settle(&self.0).0;
        }
    }
}
