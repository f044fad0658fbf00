//! How the fixed stations' entries, or their votes, travel to the root.
//!
//! A station first speaks in a slot of its own, and waves then take the bitmaps inward. Stations that make
//! the same statement share one, and each turn goes to the bitmap with the most news. No rover has any part in it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::context::Context;
use super::route::Route;
use crate::fence::Index;
use crate::fence::frames::{Bitmap, Format, Signers, on_page};

/// The invariant: only a station itself sets its bit. Others pass that on in frames with the same seal.
#[derive(Clone, Default)]
pub(super) struct Tally {
    /// By statement and page.
    pages: BTreeMap<(u64, usize), Page>,
    own: Option<(u64, usize)>,
    frames_heard: usize,
    /// Those that have sent them.
    speakers: Vec<Index>,
}

#[derive(Clone, Copy, Default)]
struct Page {
    held: Bitmap,
    /// Those that have been sent from as near the root as this relay.
    passed: Bitmap,
}

impl Tally {
    /// Makes the relay's own statement, unless it has made one.
    pub fn sign(&mut self, context: &Context, statement: u64) {
        let (station, len) = (usize::from(context.station), context.format().page_len());
        let key = *self.own.get_or_insert((statement, station / len));
        self.pages.entry(key).or_default().held[station % len / 64] |= 1 << (station % len % 64);
    }

    /// Each station with its statement. A station with a clone may have two.
    pub fn signers(&self, format: &Format) -> impl Iterator<Item = (Index, u64)> {
        self.pages.iter().flat_map(|(&(statement, page), it)| {
            on_page(format, page, it.held).map(move |station| (station, statement))
        })
    }

    pub fn frame<const BITS: u32>(&self, route: Route, offset: usize) -> Option<Signers<BITS>> {
        let (statement, page) = self.due(route, offset)?;
        Some(Signers {
            distance: route.distance,
            statement,
            page,
            stations: self.pages[&(statement, page)].held,
        })
    }

    pub fn note_sent(&mut self, route: Route, offset: usize) {
        if let Some(key) = self.due(route, offset) {
            self.pages.entry(key).and_modify(|it| it.passed = it.held);
        }
    }

    pub fn frames_heard(&self) -> usize {
        self.frames_heard
    }

    pub fn speakers(&self) -> &[Index] {
        &self.speakers
    }

    pub fn hear<const BITS: u32>(&mut self, route: Route, from: Index, frame: Signers<BITS>) {
        self.frames_heard += 1;
        if let Err(place) = self.speakers.binary_search(&from) {
            self.speakers.insert(place, from);
        }
        let page = self.pages.entry((frame.statement, frame.page)).or_default();
        let passed = u64::from(frame.distance <= route.distance);
        for (word, stations) in frame.stations.into_iter().enumerate() {
            page.held[word] |= stations;
            page.passed[word] |= stations * passed;
        }
    }

    /// With no news it repeats one, since frames are lost.
    fn due(&self, route: Route, offset: usize) -> Option<(u64, usize)> {
        let is_own_slot = offset < route.context.layout.shape().heartbeat_slots;
        let news = |it: &Page| -> u32 {
            let words = it.held.iter().zip(it.passed);
            words
                .map(|(held, passed)| (held & !passed).count_ones())
                .sum()
        };
        let best = || {
            let (most, key) = self.pages.iter().map(|(&key, it)| (news(it), key)).max()?;
            let any = route.draw(offset) as usize % self.pages.len();
            (most > 0)
                .then_some(key)
                .or(self.pages.keys().nth(any).copied())
        };
        self.own.filter(|_| is_own_slot).or_else(best)
    }
}
