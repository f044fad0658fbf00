//! The one page that a run may add to the snapshot.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::claim::{Claim, Salt};
use super::entry::{Standing, bid_field, clear};
use super::handovers;
use super::orders::{Letter, Note};
use super::rows::{Name, Row, RowSalt, rovers};
use super::{Bundle, Digest, Entry, Head, MOST_ADOPTED, Page, Snapshot, count, is_current};
use crate::basics::set::StationSet;
use crate::chain::{Candidate, Entrant};
use crate::{FieldKind, Fleet, LEARNABLE_RUNS, Run, StationId};

/// With no fence, a rover that has missed a run must fetch every row's name, so only so many keep the salt
/// of an owner. One that is missing can cost an `unknown`.
const MOST_GOSSIPED_SALTS: usize = 64;

/// All that a run's result and the next snapshot follow from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// With this run's rows, and with the states that the run starts from.
    pub snapshot: Snapshot,
    pub(super) follows: Option<Run>,
    /// This run's claims that are granted and do not count, in ascending order of rover.
    pub(super) claims: Vec<(StationId, Salt)>,
    pub(super) letters: Vec<(StationId, Letter)>,
    pub(super) relays_down: Vec<StationId>,
    /// Each after its author.
    pub(super) notes: Vec<(StationId, Note)>,
}

/// What a proposal is drafted from.
#[derive(Clone, Copy)]
pub(crate) struct Papers<'a> {
    /// One for each rover that was heard, in ascending order of rover.
    pub entries: &'a [(StationId, Entry)],
    /// The fixed stations' own, in ascending order of their true ids.
    pub fixed: &'a [Entrant],
    /// The newest snapshot that the drafter holds. An entry that names a newer one is left out.
    pub base: &'a Snapshot,
    /// The bundles that have arrived.
    pub bundles: &'a [(StationId, Bundle)],
    /// In ascending order.
    pub relays_down: &'a [StationId],
}

/// What the voters wait for, when too many of them have lost what they saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// The run from which a forced vote would go on.
    pub newest: Option<Run>,
    /// Any station that holds this run, or a later one, would be enough. None if too few voters have marks, or if they were
    /// a fence that is gone.
    pub wanted: Option<Run>,
    /// How many of the voters that entered have no mark.
    pub unmarked: usize,
    /// The first few of the stations that did not enter: on a fence the fixed ones, and otherwise the rovers.
    pub absent: Vec<StationId>,
}

/// Why there is no proposal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum WhyNot {
    /// Too few rovers were heard, of this roster or of an old one that still counts.
    NoQuorum,
    /// Too few entries are left without those that name newer snapshots.
    NeedsSnapshot,
    /// Too few are left without the voters that are behind.
    Awaits(Wait),
    TooLong,
}

impl Proposal {
    /// Lays the entries of `run` on their base.
    pub fn draft(fleet: &Fleet, run: Run, papers: Papers<'_>) -> Result<Self, WhyNot> {
        let mut proposal = Proposal::draft_with_every_salt(fleet, run, papers)?;
        (proposal.snapshot).forget_owners_salts(MOST_GOSSIPED_SALTS, papers.entries, Vec::new());
        Ok(proposal)
    }

    pub(super) fn draft_with_every_salt(
        fleet: &Fleet,
        run: Run,
        papers: Papers<'_>,
    ) -> Result<Self, WhyNot> {
        let base = papers.base;
        let (head, entries) = base.next_head(fleet, run, papers.entries, papers.fixed)?;
        let mut snapshot = base.laid(fleet, head, &entries, |id| fleet.joined(id));
        if snapshot.last_counted() == Some(run) {
            let standings = Vec::from_iter(entries.iter().map(|(id, it)| (*id, Standing::of(it))));
            snapshot.note_idle(fleet, [(base.last_counted(), base.run())].into_iter());
            snapshot.confirm(fleet, base.last_counted(), &standings);
        }
        let bundles = bundles(fleet, &snapshot, papers);
        let mut proposal = Proposal::of(snapshot, base.run(), papers.relays_down.to_vec());
        for (from, bundle) in bundles {
            let letters = bundle
                .letters
                .iter()
                .filter(|it| proposal.snapshot.admits(from, it));
            proposal
                .letters
                .extend(letters.map(|it| (from, it.clone())));
            proposal
                .notes
                .extend(bundle.notes.iter().map(|&it| (from, it)));
        }
        Ok(proposal)
    }

    /// With no orders.
    pub(super) fn of(
        snapshot: Snapshot,
        follows: Option<Run>,
        relays_down: Vec<StationId>,
    ) -> Self {
        let rows = snapshot.ids().map(|id| (id, snapshot.row(id)));
        let claims = rows.filter(|it| it.1.claimed.is_some() && it.1.claimed == snapshot.run());
        Proposal {
            claims: claims.map(|(id, row)| (id, row.claim_salt)).collect(),
            snapshot,
            follows,
            letters: Vec::new(),
            relays_down,
            notes: Vec::new(),
        }
    }

    /// Has one that gossip has drafted from these `papers` name any `command` that a quorum of them holds.
    #[must_use]
    pub fn naming(mut self, fleet: &Fleet, papers: Papers<'_>, command: Option<Candidate>) -> Self {
        let Papers { entries, base, .. } = papers;
        let voters = super::quorum::entrants(fleet, self.run(), entries);
        let hold = |id| {
            (entries.binary_search_by_key(&id, |it| it.0))
                .is_ok_and(|at| entries[at].1.holds_command)
        };
        let name = |it| (fleet.link()).name_command(it, base.header(), &voters, command, hold);
        self.snapshot.head.header = self.snapshot.head.header.map(name);
        self
    }

    pub fn epoch(&self) -> u32 {
        self.snapshot.head.epoch()
    }

    pub fn page(&self) -> Page {
        self.snapshot.page().expect("a proposal has a run")
    }

    /// Whether it follows `page`, or a run that is known to. Current epochs share one proposal a run.
    pub fn builds_on(&self, fleet: &Fleet, page: Page) -> bool {
        let is_current = |it: &Page| is_current(fleet, it.epoch);
        match self
            .snapshot
            .adopted_runs
            .iter()
            .find(|it| it.run == page.run)
        {
            _ if page.run >= self.run() => false,
            Some(listed) => *listed == page || is_current(listed) && is_current(&page),
            None => self.follows == Some(page.run) && is_current(&page),
        }
    }

    pub fn run(&self) -> Run {
        self.snapshot.run().expect("a proposal has a run")
    }

    /// How many rovers it counts or grants a claim.
    pub fn entrants(&self, fleet: &Fleet) -> usize {
        let is_member = |&id: &StationId| self.snapshot.rows.run(id) == self.snapshot.run();
        rovers(fleet).filter(is_member).count() + self.claims.len()
    }

    /// Whether it carries no order, though no receipts took their room.
    pub fn leaves_orders_room(&self) -> bool {
        let mut dispatches = self.snapshot.dispatches.iter();
        self.letters.is_empty()
            && self.notes.is_empty()
            && dispatches.all(|it| Some(it.run) != self.follows)
    }

    pub fn has_note(&self, author: StationId, note: Note) -> bool {
        self.notes.contains(&(author, note))
    }

    pub fn relays_down(&self) -> &[StationId] {
        &self.relays_down
    }

    /// The salt of the claim that it grants to rover `id`, and does not count.
    pub fn claim(&self, id: StationId) -> Option<Salt> {
        let place = self.claims.binary_search_by_key(&id, |it| it.0).ok()?;
        Some(self.claims[place].1)
    }

    /// Whether the votes of `voters` decide it.
    pub fn is_quorum(&self, fleet: &Fleet, voters: &StationSet) -> bool {
        let voters = Vec::from_iter(voters.iter());
        (self.snapshot.header())
            .is_some_and(|it| it.is_quorum(fleet.link(), voters.iter().copied()))
    }

    /// What a vote names. It covers every row, state and letter.
    pub fn digest(&self, fleet: &Fleet) -> Digest {
        super::hash(&self.to_bytes(fleet))
    }
}

impl Snapshot {
    /// The next, with this `head` and these `entries` in its rows. `joined` gives a newcomer's first epoch.
    pub(super) fn laid(
        &self,
        fleet: &Fleet,
        head: Head,
        entries: &[(StationId, Entry)],
        joined: impl Fn(StationId) -> u32,
    ) -> Snapshot {
        let (mut rows, mut handovers) = (self.rows.clone(), self.handovers.clone());
        for id in 0..fleet.class().stations as StationId {
            let mut row = rows.get(id);
            clear(&mut row.values, fleet.fields(), FieldKind::Memo);
            rows.set(id, row);
        }
        for &(id, entry) in entries {
            let mut row = rows.get(id);
            let name = head.name_of(fleet, &entry, row);
            if let Some(claim) = entry.claim {
                handovers::note(
                    &mut handovers,
                    &joined,
                    (id, row.name),
                    (claim, name.is_some()),
                );
            }
            match (name, entry.claim) {
                (Some(name), _) => {
                    (row.name, row.values, row.claimed) = (name, entry.laid_values(fleet), None);
                    (row.makeup, row.claim_salt) = (entry.makeup, 0);
                    row.is_early = entry.claim.map_or(row.is_early, |it| it.is_early);
                }
                (None, Some(claim)) => {
                    (row.claimed, row.claim_salt) = (head.run(), claim.salt);
                }
                (None, None) => continue,
            }
            rows.set(id, row);
        }
        handovers::trim(&mut handovers, fleet);
        let state = |name| {
            self.states
                .get(name)
                .filter(|_| head.season() == self.season())
        };
        let names = fleet.needs().states.iter();
        let states = names.map(|name| (name.clone(), state(name).cloned().unwrap_or_default()));
        Snapshot {
            head,
            rows,
            states: states.collect(),
            dispatches: self.dispatches.clone(),
            adopted_runs: adopted_runs(fleet, self, head, entries),
            handovers,
        }
    }
}

/// The term of a claim that counts in `run`. A start keeps the one that it has, and a first start has
/// term 0, which takes in the inputs from before any run. A new term fences every earlier owner.
fn term_of(claim: Claim, (run, commits): (Run, Run), row: Row) -> Run {
    let has_written = claim.has_written(run, row.name) && row.claimed.is_none();
    match has_written || claim.is_owner() && commits >= row.term() {
        true => row.term(),
        false => run + 1,
    }
}

/// Those of a snapshot with `head` that follows `base`. The list ends with the run that last added to
/// it, and stays until a much later one has committed, however long before that the others were.
fn adopted_runs(
    fleet: &Fleet,
    base: &Snapshot,
    head: Head,
    entries: &[(StationId, Entry)],
) -> Vec<Page> {
    let mut runs = base.adopted_runs.clone();
    // The list waits out a night, since it is for the rovers that went off without a commit.
    if entries.is_empty() && base.last_counted() != base.run() {
        return runs;
    }
    let is_plain = base.head.is_committed(fleet, entries) && is_current(fleet, base.head.epoch());
    if let Some(followed) = base.page().filter(|_| !is_plain) {
        runs.extend([followed].into_iter().chain(head.page()));
        runs.dedup();
    } else if runs
        .last()
        .map(|it| it.run + fleet.numbers_of(crate::RunCount(LEARNABLE_RUNS)))
        < base.run()
    {
        runs.clear();
    }
    runs.split_off(runs.len().saturating_sub(MOST_ADOPTED))
}

/// The bundles that fit, of those at hand whose senders are members.
fn bundles<'a>(
    fleet: &Fleet,
    snapshot: &Snapshot,
    papers: Papers<'a>,
) -> Vec<(StationId, &'a Bundle)> {
    let (Some(run), Some(field)) = (snapshot.run(), bid_field(fleet)) else {
        return Vec::new();
    };
    let bundle = |from, bid| {
        let mut theirs = papers.bundles.iter().filter(|it| it.0 == from);
        Some(&theirs.find(|it| it.1.has_bid(fleet, run, bid))?.1)
    };
    let mut bidders = papers.entries.to_vec();
    bidders.retain(|&(from, entry)| {
        snapshot.row(from).name.run == Some(run) && bundle(from, entry.values[field]).is_some()
    });
    let wanted = Bundle::wanted(fleet, &bidders).into_iter();
    Vec::from_iter(wanted.filter_map(|(from, bid)| Some((from, bundle(from, bid)?))))
}

impl Head {
    /// The name under which `entry` writes `row`, if it counts: its values must go on from the row's,
    /// and be of this season.
    fn name_of(&self, fleet: &Fleet, entry: &Entry, row: Row) -> Option<Name> {
        let (run, commits) = (self.run()?, count(entry.committed));
        let snapshot = entry.snapshot.map(|it| it.run);
        let (counts, term) = match entry.claim {
            None => (commits >= row.term(), row.term()),
            Some(claim) => (
                claim.goes_on_from((run, entry.committed), snapshot, row.name),
                term_of(claim, (run, commits), row),
            ),
        };
        // Until it has committed a run of the fleet's season, a rover enters what its log has beyond the last
        // row that it knows. If a later one may have had some of that, it enters a claim which leaves that out.
        let is_carried = self.season() == fleet.season();
        let is_sound = entry.caveat.is_none() && (commits >= count(self.season_from) || is_carried);
        (counts && is_sound).then(|| Name {
            epoch: self.epoch(),
            term,
            run: self.run(),
            salt: entry
                .claim
                .map_or(row.owner_salt(), |it| RowSalt::of(it.salt)),
        })
    }

    /// Whether an entry shows that the snapshot's run has committed.
    fn is_committed(&self, fleet: &Fleet, entries: &[(StationId, Entry)]) -> bool {
        let version = self.version(fleet);
        let shows = |(_, it): &(_, Entry)| (it.snapshot, it.committed) == (version, self.run());
        version.is_some() && entries.iter().any(shows)
    }
}
