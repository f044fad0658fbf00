//! A relay's side of the book. It lays sealed entries on a sealed copy, and can read neither.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use super::claim::Salt;
use super::entry::Standing;
use super::sealed::{Enclosures, SealedEntry, SealedMotion, SealedState, mark_of};
use super::{Book, Bundle, Caveat, Edition, Entry, Motion, Papers, WhyNot};
use crate::algorithms::CENSUS;
use crate::basics::set::StationSet;
use crate::{Fleet, Run, StationId};

/// Claims may lengthen a motion by its room divided by this, since that gets through a whole fence.
const CLAIMS_SHARE: usize = 4;

/// Anything else is cut before the salts of a fleet's first motion get shorter than this.
const LEAST_SALT_BITS: u32 = 7;

/// What a relay keeps from run to run, in memory and for one epoch.
#[derive(Clone)]
pub(crate) struct Desk {
    fleet: Arc<Fleet>,
    sealed: Arc<Fleet>,
    /// The newest book whose state has come.
    whole: Copy,
    /// A newer one from a motion, with the state from before that motion. Only rovers can work out the next.
    latest: Option<Copy>,
    /// Whether the run of that one has committed.
    is_decided: bool,
}

#[derive(Clone, Hash)]
struct Copy {
    book: Book,
    handed: Option<Run>,
    state: SealedState,
}

impl Hash for Desk {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.whole, &self.latest, self.is_decided).hash(state);
    }
}

impl Desk {
    pub fn new(fleet: Arc<Fleet>) -> Desk {
        let sealed = fleet.sealed();
        let whole = Copy {
            book: Book::clone(&fleet.shared(&[], || Arc::new(Book::new(&sealed)))),
            handed: None,
            state: SealedState::Missing,
        };
        Desk {
            fleet,
            sealed,
            whole,
            latest: None,
            is_decided: false,
        }
    }

    /// The newest that it holds.
    pub fn edition(&self) -> Option<Edition> {
        let newest = self.latest.as_ref().unwrap_or(&self.whole);
        newest.book.edition(&self.fleet)
    }

    /// Takes a book that a rover has [sealed](super::Veil::seal_book).
    pub fn take_book(&mut self, bytes: &[u8]) -> Option<()> {
        let ((handed, state), rest) = postcard::take_from_bytes(bytes).ok()?;
        let book = (self.fleet).shared(rest, || Book::from_bytes(&self.sealed, rest))?;
        let edition = book.edition(&self.fleet);
        if edition > self.whole.book.edition(&self.fleet) {
            self.whole = Copy {
                book,
                handed,
                state,
            };
            (self.latest).take_if(|it| it.book.edition(&self.fleet) <= edition);
        }
        Some(())
    }

    /// Takes a state that a rover has [sealed](super::Veil::seal_state).
    pub fn take_state(&mut self, edition: Edition, bytes: &[u8]) {
        let is_its = |it: &mut Copy| it.book.edition(&self.fleet) == Some(edition);
        if let Some(copy) = self.latest.take_if(is_its) {
            let state = SealedState::Settled(bytes.to_vec());
            self.whole = Copy { state, ..copy };
        }
    }

    /// Ends a run, with its `motion` if the relay holds one. A book that nobody has completed in a whole
    /// run may be one that no rover holds, and would keep them from handing in theirs.
    pub fn follow(&mut self, motion: Option<&[u8]>, is_decided: bool) {
        self.is_decided = is_decided;
        let read = motion.and_then(|it| self.read(it));
        if let Some(Enclosures { base, state, .. }) = read.as_ref().map(|it| &it.enclosures)
            && *state != SealedState::Missing
            && let Some(copy) = self.latest.take_if(|it| it.book.page() == *base)
        {
            let state = state.clone();
            self.whole = Copy { state, ..copy };
        }
        self.latest = read.map(|it| Copy {
            book: it.motion.book.clone(),
            handed: it.enclosures.handed,
            state: self.state_after(&it),
        });
    }

    /// The heading of the last run's motion, if that was decided.
    pub fn decided_heading(&self) -> Option<crate::chain::Heading> {
        let latest = self.latest.as_ref().filter(|_| self.is_decided)?;
        latest.book.heading().copied()
    }

    /// What rovers could work out the state of a motion's book from, if none of them held it.
    fn state_after(&self, SealedMotion { motion, enclosures }: &SealedMotion) -> SealedState {
        use SealedState::{Missing, Settled, Unsettled};
        let (has_states, season) = (
            !self.fleet.needs().states.is_empty(),
            enclosures.base_season,
        );
        let state = match &enclosures.state {
            // It came too late for the motion, or that had no room for it.
            Missing if self.whole.book.page() == enclosures.base => &self.whole.state,
            state => state,
        };
        // The run that takes this up has no members, so the census has no coordinator to remember.
        let needs_state = self.fleet.needs().states.iter().any(|it| it != CENSUS);
        let (bytes, season, mut runs) = match state.clone() {
            Missing if needs_state && enclosures.base.is_some() => return Missing,
            Missing => (Vec::new(), season, Vec::new()),
            Settled(bytes) => (bytes, season, Vec::new()),
            Unsettled {
                bytes,
                season,
                runs,
            } => (bytes, season, runs),
        };
        runs.push(motion.run());
        match has_states {
            true => Unsettled {
                bytes,
                season,
                runs,
            },
            false => Settled(bytes),
        }
    }

    /// The motion of these `rows` and `bundles`, which are by alias and ascending, in at `most` so many bytes.
    pub fn draft(
        &self,
        run: Run,
        rows: &[(StationId, &[u8])],
        bundles: &[(StationId, &[u8])],
        relays_down: &[StationId],
        most: usize,
    ) -> Result<Vec<u8>, WhyNot> {
        let read = self.entries(run, rows);
        let mut entries = Vec::from_iter(read.iter().map(|&(alias, it)| (alias, it.entry)));
        let (base, state) = self.base(run, &entries);
        // Rovers need the rows as they are to catch up with the state, so this run has no members.
        if let SealedState::Unsettled { .. } = state {
            (entries.iter_mut()).for_each(|it| _ = it.1.caveat.get_or_insert(Caveat::Cramped));
        }
        let papers = Papers {
            entries: &entries,
            base: &base.book,
            bundles: &[],
            relays_down,
        };
        let lay = |claims| Motion::draft_granting(&self.sealed, run, papers, claims);
        let (motion, laid) = (
            lay(usize::MAX)?,
            base.book.admit(&self.sealed, run, &entries)?,
        );

        let bundle = |alias| {
            let [row, bundle] = [rows, bundles].map(|all| all.iter().find(|it| it.0 == alias));
            Some(bundle?.1.strip_suffix(&mark_of(row?.1))?.to_vec())
        };
        let is_member = |alias| motion.book.row(alias).name.run == Some(run);
        let bids = read.iter().map(|&(alias, it)| (alias, it.bid));
        let bids = bids.filter(|it| it.1 != 0 && is_member(it.0) && bundle(it.0).is_some());
        let enclosures = Enclosures {
            base: base.book.page(),
            base_season: base.book.season(),
            handed: base.handed,
            state: state.clone(),
            bundles: Bundle::winners(bids)
                .into_iter()
                .flat_map(|it| bundle(it.0))
                .collect(),
            is_brief: false,
            standings: Standing::pack(&self.fleet, run, &laid),
        };
        self.cut_to_fit(
            SealedMotion { motion, enclosures },
            &base.book,
            (lay, &laid),
            most,
        )
    }

    /// The book to build on, and its state. A motion that a quorum could not open would be of no use.
    fn base(&self, run: Run, entries: &[(StationId, Entry)]) -> (&Copy, &SealedState) {
        if let Some(latest) = &self.latest {
            let mut holders = entries.to_vec();
            holders.retain(|it| it.1.book == latest.book.edition(&self.fleet));
            if latest.book.admit(&self.sealed, run, &holders).is_ok() {
                return (latest, &SealedState::Missing);
            }
            // Every voter has lost a committed run.
            let has_lost = self.is_decided && entries.iter().any(|it| it.1.caveat.is_some());
            let has_state = latest.state != SealedState::Missing;
            if holders.is_empty() && entries.len() == self.fleet.rovers() && has_lost && has_state {
                return (latest, &latest.state);
            }
        }
        (&self.whole, &self.whole.state)
    }

    /// Shortens first salts, then puts off orders, then claims. If need be it forgets the book's oldest salts and lists,
    /// which only a motion can shorten, and last of all it leaves out the state.
    fn cut_to_fit(
        &self,
        mut draft: SealedMotion,
        base: &Book,
        (lay, laid): (
            impl Fn(usize) -> Result<Motion, WhyNot>,
            &[(StationId, Entry)],
        ),
        most: usize,
    ) -> Result<Vec<u8>, WhyNot> {
        let (lengths, whole) = (
            self.fleet.class().sealed_lengths(),
            draft.to_bytes(&self.sealed),
        );
        if whole.len() <= lengths.motion.min(most) {
            return Ok(whole);
        }
        let bare = lay(0)?.with_first_salts_of(base, 0).to_bytes(&self.sealed);
        let needed = bare.len() + draft.enclosures.standings.len() + lengths.enclosures;
        let room = most.min(needed.max(lengths.motion) + lengths.motion / CLAIMS_SHARE);
        let mut motion = draft.motion.clone();
        let mut claims = laid.iter().filter(|it| it.1.claim.is_some()).count();
        let mut salts = laid.len();
        loop {
            let is_last = claims <= 1 && draft.enclosures.is_brief;
            let (least_bits, room) = if is_last {
                (0, most)
            } else {
                (LEAST_SALT_BITS, room)
            };
            for bits in (least_bits..=Salt::BITS).rev() {
                draft.motion = motion.with_first_salts_of(base, bits);
                let bytes = draft.to_bytes(&self.sealed);
                if bytes.len() <= room {
                    return Ok(bytes);
                }
            }
            if !core::mem::replace(&mut draft.enclosures.is_brief, true) {
                draft.enclosures.bundles.clear();
            } else if claims > 1 || salts > 0 {
                claims = (claims / 2).max(1);
                salts /= 1 + usize::from(room == most);
                motion = lay(claims)?;
                motion.book.forget_owners_salts(salts, laid);
            } else if !motion.book.halve_lists()
                && core::mem::take(&mut draft.enclosures.state) == SealedState::Missing
            {
                return Err(WhyNot::TooLong);
            }
        }
    }

    /// The fewest rovers with which `run` could commit, if those of `rows` are among them.
    pub fn rovers_needed(&self, run: Run, rows: &[(StationId, &[u8])]) -> usize {
        let entries = self.entries(run, rows).into_iter();
        let entries = Vec::from_iter(entries.map(|(alias, it)| (alias, it.entry)));
        (self.base(run, &entries).0.book).rovers_needed(&self.sealed, &entries)
    }

    /// Whether the votes of these aliases decide `motion`.
    pub fn is_quorum(&self, motion: &[u8], voters: &StationSet) -> bool {
        (self.read(motion)).is_some_and(|it| it.motion.is_quorum(&self.fleet, voters))
    }

    /// How many entrants `motion` has, and which relays it has down.
    pub fn summary(&self, motion: &[u8]) -> Option<(usize, Vec<StationId>)> {
        let motion = &self.read(motion)?.motion;
        Some((motion.entrants(&self.fleet), motion.relays_down.clone()))
    }

    /// The book of `motion`, whose values are sealed.
    pub fn book_of(&self, motion: &[u8]) -> Option<Book> {
        Some(self.read(motion)?.motion.book.clone())
    }

    fn read(&self, motion: &[u8]) -> Option<Arc<SealedMotion>> {
        SealedMotion::from_bytes(&self.fleet, &self.sealed, motion)
    }

    fn entries(&self, run: Run, rows: &[(StationId, &[u8])]) -> Vec<(StationId, SealedEntry)> {
        let rows = rows.iter().filter(|it| self.fleet.is_rover(it.0));
        let read = |&(alias, row)| Some((alias, SealedEntry::from_bytes(&self.sealed, run, row)?));
        rows.filter_map(read).collect()
    }
}
