//! A relay's side of the snapshot. It lays sealed entries on a sealed copy, and can read neither.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use super::claim::Salt;
use super::entry::Standing;
use super::sealed::{Enclosures, SealedEntry, SealedProposal, SealedState, mark_of};
use super::{Bundle, Caveat, Entry, Papers, Proposal, Snapshot, Version, WhyNot};
use crate::algorithms::CENSUS;
use crate::chain::Entrant;
use crate::{Fleet, Run, StationId};

/// Claims may lengthen a proposal by its room divided by this, since that gets through a whole fence.
const CLAIMS_SHARE: usize = 4;

/// Anything else is cut before the salts of a fleet's first proposal get shorter than this.
const LEAST_SALT_BITS: u32 = 7;

/// What a relay keeps from run to run, in memory and for one epoch.
#[derive(Clone)]
pub(crate) struct Replica {
    fleet: Arc<Fleet>,
    sealed: Arc<Fleet>,
    /// The newest snapshot whose state has come.
    whole: Copy,
    /// A newer one from a proposal, with the state from before that proposal. Only rovers can work out the next.
    latest: Option<Copy>,
    /// Whether the run of that one has committed.
    is_decided: bool,
}

#[derive(Clone, Hash)]
struct Copy {
    snapshot: Snapshot,
    handed: Option<Run>,
    state: SealedState,
}

impl Hash for Replica {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.whole, &self.latest, self.is_decided).hash(state);
    }
}

impl Replica {
    pub fn new(fleet: Arc<Fleet>) -> Replica {
        let sealed = fleet.sealed();
        let whole = Copy {
            snapshot: Snapshot::clone(&fleet.shared(&[], || Arc::new(Snapshot::new(&sealed)))),
            handed: None,
            state: SealedState::Missing,
        };
        Replica {
            fleet,
            sealed,
            whole,
            latest: None,
            is_decided: false,
        }
    }

    /// The newest that it holds.
    pub fn version(&self) -> Option<Version> {
        let newest = self.latest.as_ref().unwrap_or(&self.whole);
        newest.snapshot.version(&self.fleet)
    }

    /// Takes a snapshot that a rover has [sealed](super::Row cipher::seal_snapshot).
    pub fn take_snapshot(&mut self, bytes: &[u8]) -> Option<()> {
        let ((handed, state), rest) = postcard::take_from_bytes(bytes).ok()?;
        let snapshot = (self.fleet).shared(rest, || Snapshot::from_bytes(&self.sealed, rest))?;
        let version = snapshot.version(&self.fleet);
        if version > self.whole.snapshot.version(&self.fleet) {
            self.whole = Copy {
                snapshot,
                handed,
                state,
            };
            (self.latest).take_if(|it| it.snapshot.version(&self.fleet) <= version);
        }
        Some(())
    }

    /// Takes a state that a rover has [sealed](super::Row cipher::seal_state).
    pub fn take_state(&mut self, version: Version, bytes: &[u8]) {
        let is_its = |it: &mut Copy| it.snapshot.version(&self.fleet) == Some(version);
        if let Some(copy) = self.latest.take_if(is_its) {
            let state = SealedState::Settled(bytes.to_vec());
            self.whole = Copy { state, ..copy };
        }
    }

    /// Ends a run, with its `proposal` if the relay holds one. A snapshot that nobody has completed in a whole
    /// run may be one that no rover holds, and would keep them from handing in theirs.
    pub fn follow(&mut self, proposal: Option<&[u8]>, is_decided: bool) {
        self.is_decided = is_decided;
        let read = proposal.and_then(|it| self.read(it));
        if let Some(Enclosures { base, state, .. }) = read.as_ref().map(|it| &it.enclosures)
            && *state != SealedState::Missing
            && let Some(copy) = self.latest.take_if(|it| it.snapshot.page() == *base)
        {
            let state = state.clone();
            self.whole = Copy { state, ..copy };
        }
        self.latest = read.map(|it| Copy {
            snapshot: it.proposal.snapshot.clone(),
            handed: it.enclosures.handed,
            state: self.state_after(&it),
        });
    }

    /// What rovers could work out the state of a proposal's snapshot from, if none of them held it.
    fn state_after(
        &self,
        SealedProposal {
            proposal,
            enclosures,
        }: &SealedProposal,
    ) -> SealedState {
        use SealedState::{Missing, Settled, Unsettled};
        let (has_states, season) = (
            !self.fleet.needs().states.is_empty(),
            enclosures.base_season,
        );
        let state = match &enclosures.state {
            // It came too late for the proposal, or that had no room for it.
            Missing if self.whole.snapshot.page() == enclosures.base => &self.whole.state,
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
        runs.push(proposal.run());
        match has_states {
            true => Unsettled {
                bytes,
                season,
                runs,
            },
            false => Settled(bytes),
        }
    }

    /// The proposal of these `rows` and `bundles`, which are by alias and ascending, in at `most` so many bytes.
    pub fn draft(
        &self,
        run: Run,
        fixed: &[Entrant],
        rows: &[(StationId, &[u8])],
        bundles: &[(StationId, &[u8])],
        relays_down: &[StationId],
        most: usize,
    ) -> Result<Vec<u8>, WhyNot> {
        let read = self.entries(run, rows);
        let mut entries = Vec::from_iter(read.iter().map(|&(alias, it)| (alias, it.entry)));
        let (base, state) = self.base();
        // Rovers need the rows as they are to catch up with the state, so this run has no members.
        if let SealedState::Unsettled { .. } = state {
            (entries.iter_mut()).for_each(|it| _ = it.1.caveat.get_or_insert(Caveat::Cramped));
        }
        let papers = Papers {
            entries: &entries,
            fixed,
            base: &base.snapshot,
            bundles: &[],
            relays_down,
        };
        let lay = |claims| Proposal::draft_granting(&self.sealed, run, papers, claims);
        let (proposal, laid) = (
            lay(usize::MAX)?,
            base.snapshot.admit(&self.sealed, run, &entries, fixed)?,
        );

        let bundle = |alias| {
            let [row, bundle] = [rows, bundles].map(|all| all.iter().find(|it| it.0 == alias));
            Some(bundle?.1.strip_suffix(&mark_of(row?.1))?.to_vec())
        };
        let is_member = |alias| proposal.snapshot.row(alias).name.run == Some(run);
        let bids = read.iter().map(|&(alias, it)| (alias, it.bid));
        let bids = bids.filter(|it| it.1 != 0 && is_member(it.0) && bundle(it.0).is_some());
        let enclosures = Enclosures {
            base: base.snapshot.page(),
            base_season: base.snapshot.season(),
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
            SealedProposal {
                proposal,
                enclosures,
            },
            &base.snapshot,
            (lay, &laid),
            most,
        )
    }

    /// The snapshot to build on, and its state. A proposal that a quorum could not open would be of no use.
    fn base(&self) -> (&Copy, &SealedState) {
        if let Some(latest) = &self.latest {
            return (latest, &SealedState::Missing);
        }
        (&self.whole, &self.whole.state)
    }

    /// Shortens first salts, then puts off orders, then claims. If need be it forgets the snapshot's oldest salts and lists,
    /// which only a proposal can shorten, and last of all it leaves out the state.
    fn cut_to_fit(
        &self,
        mut draft: SealedProposal,
        base: &Snapshot,
        (lay, laid): (
            impl Fn(usize) -> Result<Proposal, WhyNot>,
            &[(StationId, Entry)],
        ),
        most: usize,
    ) -> Result<Vec<u8>, WhyNot> {
        let (lengths, whole) = (
            self.fleet.class().sealed_lengths(),
            draft.to_bytes(&self.sealed),
        );
        if whole.len() <= lengths.proposal.min(most) {
            return Ok(whole);
        }
        let bare = lay(0)?.with_first_salts_of(base, 0).to_bytes(&self.sealed);
        let needed = bare.len() + draft.enclosures.standings.len() + lengths.enclosures;
        let room = most.min(needed.max(lengths.proposal) + lengths.proposal / CLAIMS_SHARE);
        let mut proposal = draft.proposal.clone();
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
                draft.proposal = proposal.with_first_salts_of(base, bits);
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
                proposal = lay(claims)?;
                proposal.snapshot.forget_owners_salts(salts, laid);
            } else if !proposal.snapshot.halve_lists()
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
        (self.base().0.snapshot).rovers_needed(&self.sealed, &entries)
    }

    /// How many entrants `proposal` has, and which relays it has down.
    pub fn summary(&self, proposal: &[u8]) -> Option<(usize, Vec<StationId>)> {
        let proposal = &self.read(proposal)?.proposal;
        Some((proposal.entrants(&self.fleet), proposal.relays_down.clone()))
    }

    /// The snapshot of `proposal`, whose values are sealed.
    pub fn snapshot_of(&self, proposal: &[u8]) -> Option<Snapshot> {
        Some(self.read(proposal)?.proposal.snapshot.clone())
    }

    fn read(&self, proposal: &[u8]) -> Option<Arc<SealedProposal>> {
        SealedProposal::from_bytes(&self.fleet, &self.sealed, proposal)
    }

    fn entries(&self, run: Run, rows: &[(StationId, &[u8])]) -> Vec<(StationId, SealedEntry)> {
        let rows = rows.iter().filter(|it| self.fleet.is_rover(it.0));
        let read = |&(alias, row)| Some((alias, SealedEntry::from_bytes(&self.sealed, run, row)?));
        rows.filter_map(read).collect()
    }
}
