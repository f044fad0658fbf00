//! Sets of past runs, and how frames of fixed length tell them.

use crate::{KEPT_RUNS, Run};

/// One bit for each of so many runs, from the latest. A frame of a roll call tells one page.
pub(super) type Page = u32;

pub(super) const PAGE_RUNS: usize = Page::BITS as usize;
pub(super) const PAGES: usize = KEPT_RUNS as usize / PAGE_RUNS;

/// An [`Ask`] has the latest age in these bits, and the ages from there on in the rest.
const AGE_BITS: u32 = KEPT_RUNS.next_power_of_two().ilog2();

/// The latest runs of a set.
pub(super) type Ask = u32;

/// Runs by their age. The run before the one under way has the age 0.
#[derive(Clone, Copy, Default)]
pub(super) struct Ages(pub [Page; PAGES]);

impl Ages {
    /// Those of `runs` that are kept in `now`.
    pub fn of(now: Run, runs: impl Iterator<Item = Run>) -> Self {
        let mut ages = Ages::default();
        (runs.filter_map(|it| now.checked_sub(it + 1))).for_each(|it| ages.insert(it as usize));
        ages
    }

    /// The runs, from the latest.
    pub fn runs(self, now: Run) -> impl Iterator<Item = Run> {
        (self.iter()).map_while(move |age| now.checked_sub(1 + age as Run))
    }

    pub fn is_empty(&self) -> bool {
        self.0 == [0; PAGES]
    }

    pub fn combine(&self, other: &Ages, combine: impl Fn(Page, Page) -> Page) -> Ages {
        Ages(core::array::from_fn(|it| combine(self.0[it], other.0[it])))
    }

    pub fn ask(self) -> Ask {
        let latest = self.iter().next().unwrap_or(0);
        let places = self.iter().map(|it| (it - latest) as u32 + AGE_BITS);
        (places.take_while(|&it| it < Ask::BITS)).fold(latest as Ask, |ask, it| ask | 1 << it)
    }

    pub fn add(&mut self, ask: Ask) {
        let latest = ask % (1 << AGE_BITS);
        let places = (AGE_BITS..Ask::BITS).filter(|it| ask >> it & 1 == 1);
        places.for_each(|it| self.insert((latest + it - AGE_BITS) as usize));
    }

    fn insert(&mut self, age: usize) {
        if let Some(page) = self.0.get_mut(age / PAGE_RUNS) {
            *page |= 1 << (age % PAGE_RUNS);
        }
    }

    fn iter(self) -> impl Iterator<Item = usize> {
        let pages = self.0.into_iter().enumerate().filter(|it| it.1 != 0);
        pages.flat_map(|(nth, page)| {
            let places = (0..PAGE_RUNS).filter(move |it| page >> it & 1 == 1);
            places.map(move |it| nth * PAGE_RUNS + it)
        })
    }
}
