//! The one page that a run may add to the book.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::entry::{Salt, clear};
use super::orders::{self, Letter};
use super::rows::{Row, Stamped};
use super::{Book, Bundle, Digest, Entry, Head, count};
use crate::basics::set::StationSet;
use crate::{FieldKind, Fleet, Run, StationId};

/// All that a run's result and the next book follow from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Motion {
    /// With this run's rows, and with the states that the run starts from.
    pub book: Book,
    pub(super) follows: Option<Run>,
    /// This run's claims, in ascending order of rover.
    pub(super) claims: Vec<(StationId, Salt)>,
    pub(super) letters: Vec<(StationId, Letter)>,
    pub(super) relays_down: Vec<StationId>,
}

/// What a motion is drafted from.
#[derive(Clone, Copy)]
pub(crate) struct Papers<'a> {
    /// One for each rover that was heard, in ascending order of rover.
    pub entries: &'a [(StationId, Entry)],
    /// The newest book that the drafter holds. An entry that names a newer one is left out.
    pub base: &'a Book,
    /// Those of the [wanted](Bundle::wanted) bundles that have arrived.
    pub bundles: &'a [(StationId, Bundle)],
    /// In ascending order.
    pub relays_down: &'a [StationId],
}

/// Why there is no motion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum WhyNot {
    /// Too few rovers were heard, of this roster or of an old one that still counts.
    NoQuorum,
    /// Too few entries are left without those that name newer books.
    NeedsBook,
    /// Too few are left without the rovers that are behind. These are the first of those not heard.
    Awaits(Vec<StationId>),
    TooLong,
}

impl Motion {
    /// Lays the entries of `run` on their base, in at most `room` bytes.
    pub fn draft(fleet: &Fleet, run: Run, papers: Papers<'_>, room: usize) -> Result<Self, WhyNot> {
        let entries = papers.base.admit(fleet, run, papers.entries)?;
        let head = papers.base.head.next(fleet, run, &entries);
        let claims = entries.iter().filter(|it| it.1.claim.is_some()).count();
        // Short of room, it is brief, and then it puts claims off.
        let fewer = (0..=usize::BITS - claims.leading_zeros()).map(|cuts| (true, claims >> cuts));
        let drafts = [(false, claims)].into_iter().chain(fewer);
        drafts
            .map(|(is_brief, claims)| Motion::lay(fleet, head, &entries, papers, is_brief, claims))
            .find(|motion| room == usize::MAX || motion.to_bytes(fleet).len() <= room)
            .ok_or(WhyNot::TooLong)
    }

    pub fn run(&self) -> Run {
        self.book.run().expect("a motion has a run")
    }

    /// The run whose book it builds on.
    pub fn follows(&self) -> Option<Run> {
        self.follows
    }

    /// How many rovers it counts or grants a claim.
    pub fn entrants(&self, fleet: &Fleet) -> usize {
        let is_member = |&id: &StationId| self.book.row(id).stamped.run == self.book.run();
        super::settle::rovers(fleet).filter(is_member).count() + self.claims.len()
    }

    pub fn relays_down(&self) -> &[StationId] {
        &self.relays_down
    }

    /// The salt of the claim that it grants to rover `id`.
    pub fn claim(&self, id: StationId) -> Option<Salt> {
        let place = self.claims.binary_search_by_key(&id, |it| it.0).ok()?;
        Some(self.claims[place].1)
    }

    /// Whether the votes of `voters` decide it.
    pub fn is_quorum(&self, fleet: &Fleet, voters: &StationSet) -> bool {
        self.book.head.is_quorum(fleet, voters)
    }

    /// What a vote names. It covers every row, state and letter.
    pub fn digest(&self, fleet: &Fleet) -> Digest {
        super::hash(&self.to_bytes(fleet))
    }

    /// A brief motion forgets how long members have owned their rows, and all but the newest
    /// receipts. Those take the room of any orders, which then wait a run.
    fn lay(
        fleet: &Fleet,
        head: Head,
        entries: &[(StationId, Entry)],
        papers: Papers<'_>,
        is_brief: bool,
        most_claims: usize,
    ) -> Motion {
        let (base, mut claims) = (papers.base, Vec::new());
        let mut rows = base.rows.clone();
        for id in 0..fleet.class().stations as StationId {
            let mut row = rows.get(id);
            clear(&mut row.stamped.values, fleet.fields(), FieldKind::Memo);
            rows.set(id, row);
        }
        for &(id, entry) in entries {
            let (row, commits) = (rows.get(id), count(entry.committed));
            match entry.claim {
                Some(salt) if claims.len() < most_claims => {
                    claims.push((id, salt));
                    let claimed = head.run;
                    rows.set(id, Row { claimed, ..row });
                }
                None if commits >= row.term().max(count(head.season_from)) => {
                    let stamped = Stamped {
                        term: if is_brief { commits } else { row.term() },
                        run: head.run,
                        values: entry.values,
                    };
                    let claimed = None;
                    rows.set(id, Row { stamped, claimed });
                }
                _ => {}
            }
        }
        let state = |name| {
            base.states
                .get(name)
                .filter(|_| head.season == base.head.season)
        };
        let names = fleet.needs().states.iter();
        let states = names.map(|name| (name.clone(), state(name).cloned().unwrap_or_default()));
        let mut book = Book {
            head,
            rows,
            states: states.collect(),
            dispatches: base.dispatches.clone(),
        };
        orders::confirm(fleet, &mut book.dispatches, entries);
        let mut letters = letters(fleet, &book, papers);
        if is_brief {
            book.dispatches.retain(|it| Some(it.run) == base.run());
            letters.retain(|_| book.dispatches.is_empty());
        }
        Motion {
            book,
            follows: base.run(),
            claims,
            letters,
            relays_down: papers.relays_down.to_vec(),
        }
    }
}

/// The letters of the wanted bundles whose senders are members, less any that have arrived.
fn letters(fleet: &Fleet, book: &Book, papers: Papers<'_>) -> Vec<(StationId, Letter)> {
    let (run, mut letters) = (book.run(), Vec::new());
    for (from, bid) in Bundle::wanted(fleet, papers.entries) {
        let is_theirs = |(id, bundle): &&(StationId, Bundle)| {
            *id == from && run.map(|run| bundle.bid(fleet, run)) == Some(bid)
        };
        if let Some((_, bundle)) = papers.bundles.iter().find(is_theirs)
            && book.row(from).stamped.run == run
        {
            let is_new = |it: &&Letter| book.dispatches(from).all(|d| d.content != it.content());
            letters.extend(bundle.0.iter().filter(is_new).map(|it| (from, it.clone())));
        }
    }
    letters
}

impl Head {
    pub(super) fn next(self, fleet: &Fleet, run: Run, entries: &[(StationId, Entry)]) -> Head {
        let edition = self.edition(fleet);
        let has_committed = |(_, it): &(_, Entry)| {
            edition.is_some() && (it.book, it.committed) == (edition, self.run)
        };
        Head {
            run: Some(run),
            epoch: fleet.epoch(),
            proven_epoch: match entries.iter().any(has_committed) {
                true => self.epoch,
                false => self.proven_epoch,
            },
            season: fleet.season().max(self.season),
            season_from: match fleet.season() > self.season {
                true => Some(run),
                false => self.season_from,
            },
        }
    }
}
