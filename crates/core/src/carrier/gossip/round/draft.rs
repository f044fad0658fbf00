//! How a station comes by a proposal: it drafts one from its table, or fetches what it lacks for that.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::cmp::Reverse;

use super::Round;
use crate::StationId;
use crate::carrier::gossip::catch_up::{CatchUp, Topic};
use crate::carrier::gossip::table::row::FIRST_VALUE;
use crate::snapshot::entry::bid_field;
use crate::snapshot::orders::{Brought, is_urgent, wait_of};
use crate::snapshot::{Bundle, Digest, Entry, Papers, Proposal, Snapshot, WhyNot};

/// The most senders of urgent orders whose bundles every rover fetches in a run, though no result has room for all.
const MAX_URGENT_SENDERS: usize = 12;

/// A proposal that this station holds.
#[derive(Clone)]
pub(super) struct Draft {
    pub proposal: Arc<Proposal>,
    pub digest: Digest,
}

/// All that a draft depends on: the table, the proposal wanted, and the blobs that have arrived.
pub(super) type Occasion = (Digest, Option<Digest>, bool, usize);

impl Round {
    /// Drafts, offers and asks for the proposal of the table, once that seems final.
    pub(super) fn follow(&mut self, snapshot: &Snapshot, catch_up: &mut CatchUp) {
        let (table, wanted) = (self.table.digest(), self.target().map(|it| it.digest));
        let before = self.occasion.map(|occasion| occasion.0);
        // Most tables are complete long before the vote, and leave the frames idle until then.
        let seems_final = match wanted {
            Some(_) => self.is_settled(),
            None => before == Some(table) && self.table.len() >= self.ballots.quorum,
        };
        let occasion = Some((table, wanted, seems_final, catch_up.arrivals()));
        if core::mem::replace(&mut self.occasion, occasion) == occasion {
            return;
        }
        if let Some(before) = before.filter(|&before| before != table) {
            catch_up.discard(Topic::proposal(before));
            self.draft = None;
        }
        let (senders, bundles) = self.bundles(catch_up);
        let topic = Topic::proposal(table);
        if (self
            .draft
            .take_if(|it| wanted.is_some_and(|wanted| wanted != it.digest)))
        .is_some()
        {
            catch_up.discard(topic);
        }
        if seems_final && self.draft.is_none() {
            let entries = Vec::from_iter(self.table.entries());
            let is_whole = bundles.len() == senders.len() && !self.lacks_snapshot(snapshot);
            // The proposer may have lacked any of the bundles.
            let choices = (0..1 << bundles.len()).rev().map(|choice: usize| {
                let chosen = (0..)
                    .zip(&bundles)
                    .filter(|(bit, _)| choice >> bit & 1 == 1);
                Vec::from_iter(chosen.map(|(_, bundle)| bundle.clone()))
            });
            let own = choices.take_while(|_| is_whole || wanted.is_some());
            let own = own.filter_map(|bundles| self.drafted(snapshot, &entries, &bundles));
            let mut drafts = own.chain(self.fetched(&entries, catch_up));
            match drafts.find(|it| wanted.is_none_or(|wanted| wanted == it.digest)) {
                Some(draft) => self.offer(draft, &entries, catch_up),
                None if catch_up.has(topic) => catch_up.discard(topic),
                None => {}
            }
        }
        // Before a nomination, a bundle that is still on its way is no reason to ask for more.
        let is_lacking = seems_final && self.draft.is_none();
        let lacking =
            (is_lacking && (wanted.is_some() || self.lacks_snapshot(snapshot))).then_some(topic);
        let mut urgent = self.urgent_senders();
        urgent.retain(|it| !senders.contains(it));
        let senders = senders.into_iter().chain(urgent);
        catch_up.need(senders.map(Topic::Orders).chain(lacking));
    }

    /// Those that have arrived. They need no proposal.
    pub fn urgent_letters(&self, catch_up: &CatchUp) -> Vec<Brought> {
        let mut heard = Vec::new();
        for from in (self.urgent_senders().into_iter()).filter(|_| self.table.len() > 1) {
            let bundle: Bundle = catch_up.get(Topic::Orders(from)).unwrap_or_default();
            heard.extend(bundle.urgent_letters().map(|it| Brought {
                from,
                letter: it.clone(),
                offered: self.run,
                carried: None,
            }));
        }
        heard
    }

    fn urgent_senders(&self) -> Vec<StationId> {
        let mut bids = Vec::from_iter(self.bids().filter(|it| is_urgent(wait_of(it.1))));
        bids.sort_by_key(|&(id, bid)| Reverse((bid, id)));
        Vec::from_iter(bids.into_iter().take(MAX_URGENT_SENDERS).map(|it| it.0))
    }

    fn bids(&self) -> impl Iterator<Item = (StationId, u32)> {
        bid_field(&self.fleet).into_iter().flat_map(move |field| {
            let present = self.table.present().iter();
            let bidders = present.filter(move |&id| self.table.row(id)[FIRST_VALUE + field] != 0);
            bidders.filter_map(move |id| Some((id, self.table.get(id)?.values[field])))
        })
    }

    /// Drafts the best proposal that it can, unless it holds one. That leaves out the orders that have
    /// not arrived, and the entries whose snapshot has not: no run waits for one station.
    pub(super) fn draft_now(&mut self, snapshot: &Snapshot, catch_up: &mut CatchUp) {
        if self.draft.is_none() {
            let entries = Vec::from_iter(self.table.entries());
            if let Some(draft) = self.drafted(snapshot, &entries, &self.bundles(catch_up).1) {
                self.offer(draft, &entries, catch_up);
            }
        }
    }

    /// Whether an entry names a newer snapshot than this station's.
    pub(super) fn lacks_snapshot(&self, snapshot: &Snapshot) -> bool {
        let version = snapshot.version(&self.fleet);
        self.table.entries().any(|(_, it)| it.snapshot > version)
    }

    /// Why the table makes no proposal on `snapshot`, unless the station has one or only lacks a snapshot.
    pub fn why_not(&self, snapshot: &Snapshot) -> Option<WhyNot> {
        let entries = Vec::from_iter(self.table.entries());
        let why_not = snapshot.admit(&self.fleet, self.run, &entries, &[]).err();
        // After a restart, the snapshot may be this run's proposal.
        let has_proposal = self.draft.is_some() || snapshot.run() == Some(self.run);
        why_not.filter(|it| !has_proposal && *it != WhyNot::NeedsSnapshot)
    }

    pub fn rovers_needed(&self, snapshot: &Snapshot) -> usize {
        snapshot.rovers_needed(&self.fleet, self.run, &Vec::from_iter(self.table.entries()))
    }

    /// The senders whose bundles the table wants, and those that have arrived.
    fn bundles(&self, catch_up: &mut CatchUp) -> (Vec<StationId>, Vec<(StationId, Bundle)>) {
        let (wanted, mut bundles) = (Bundle::winners(self.bids()), Vec::new());
        for &(sender, bid) in &wanted {
            match catch_up.get::<Bundle>(Topic::Orders(sender)) {
                Some(it) if it.has_bid(&self.fleet, self.run, bid) => bundles.push((sender, it)),
                // A copy of the sender has sent another.
                Some(_) => catch_up.discard(Topic::Orders(sender)),
                None => {}
            }
        }
        (wanted.into_iter().map(|it| it.0).collect(), bundles)
    }

    fn drafted(
        &self,
        base: &Snapshot,
        entries: &[(StationId, Entry)],
        bundles: &[(StationId, Bundle)],
    ) -> Option<Draft> {
        let papers = Papers {
            fixed: &[],
            entries,
            base,
            bundles,
            relays_down: &[],
        };
        let proposal = Proposal::draft(&self.fleet, self.run, papers);
        proposal
            .ok()
            .map(|it| self.named(it.naming(&self.fleet, papers, self.command)))
    }

    fn fetched(&self, entries: &[(StationId, Entry)], catch_up: &CatchUp) -> Option<Draft> {
        let (table, bytes): (Digest, Vec<u8>) =
            catch_up.get(Topic::proposal(self.table.digest()))?;
        let rest =
            Proposal::from_bytes(&self.fleet, &bytes).filter(|_| table == self.table.digest());
        rest.map(|rest| self.named(rest.xor(&self.fleet, entries)))
    }

    fn named(&self, proposal: Proposal) -> Draft {
        Draft {
            digest: proposal.digest(&self.fleet),
            proposal: Arc::new(proposal),
        }
    }

    /// Holds `draft`, and offers what it has beyond the table.
    fn offer(&mut self, draft: Draft, entries: &[(StationId, Entry)], catch_up: &mut CatchUp) {
        let rest = Proposal::clone(&draft.proposal).xor(&self.fleet, entries);
        let table = self.table.digest();
        catch_up.hold(Topic::proposal(table), &(table, rest.to_bytes(&self.fleet)));
        self.draft = Some(draft);
    }
}
