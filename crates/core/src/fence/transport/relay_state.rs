//! A fixed station's part from run to run: what it has measured, and its copy of the snapshot.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::relay::Carryover;
use super::{Drafter, Gather, Relay, Text};
use crate::basics::Fixed;
use crate::basics::set::StationSet;
use crate::fence::frames::{Ask, Kind};
use crate::fence::timetable::Timetable;
use crate::fence::{Index, LinkEstimates};
use crate::snapshot::{Replica, Version};
use crate::{Fleet, Run, RunReport, StationId};

/// What comes before a proposal or a report.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Preface {
    pub rovers_heard: usize,
    pub asks: Vec<Ask>,
    /// Whether rovers should listen to the delivery.
    pub has_deliveries: bool,
    /// The tag of the root's announcement, and a bit for each of its [holders](Gather::holders).
    pub announcement: u16,
    pub holders: Vec<u8>,
    /// Of the [batteries](super::batteries) that are due.
    pub levels: Vec<u8>,
}

#[derive(Clone)]
pub(super) struct RelayState {
    _fixed: Fixed,
    fleet: Arc<Fleet>,
    timetable: Arc<Timetable>,
    pub index: Index,
    pub link_estimates: LinkEstimates,
    pub replica: Replica,
    pub battery: u8,
    run: Run,
    /// The blobs that had arrived by the offers.
    bundles: Vec<(StationId, Vec<u8>)>,
    has_deliveries: bool,
    announcement: u16,
}

impl Preface {
    /// It, and the bytes that follow.
    pub fn split(text: &[u8]) -> Option<(Preface, &[u8])> {
        postcard::take_from_bytes(text).ok()
    }
}

/// Orders snapshots as their versions do. It is 0 for none.
pub(super) fn key_of(version: Option<Version>) -> u64 {
    version.map_or(0, |it| u64::from(it.is_current) << u32::BITS | (it.run + 1))
}

/// In the order of their numbers on the air.
pub(super) fn rovers(fleet: &Fleet) -> impl Iterator<Item = StationId> {
    (0..fleet.class().stations as StationId).filter(|&it| fleet.is_rover(it))
}

impl RelayState {
    pub fn new(fleet: &Arc<Fleet>, id: StationId) -> Option<RelayState> {
        let index = fleet.index_of(id)?;
        Some(RelayState {
            fleet: fleet.clone(),
            timetable: fleet.timetable()?.clone(),
            index,
            link_estimates: LinkEstimates::new(fleet.fence()?.fence(), index),
            replica: Replica::new(fleet.clone()),
            battery: 0,
            run: 0,
            bundles: Vec::new(),
            has_deliveries: false,
            announcement: 0,
            _fixed: Fixed::station(),
        })
    }

    pub fn start_run(&mut self, run: Run, salt: u64, under_way_at_boot: bool) -> Option<Relay> {
        let (layout, timetable) = (self.fleet.fence()?.clone(), self.timetable.clone());
        let (own, mut link_estimates) = ((self.index, salt), self.link_estimates.clone());
        link_estimates.senior_in = (!under_way_at_boot).then_some(run + self.fleet.rest());
        let relay = Relay::new(
            layout,
            timetable,
            own,
            run,
            link_estimates,
            under_way_at_boot,
        );
        self.run = run;
        Some(relay.with(Carryover {
            snapshot: key_of(self.replica.version()),
            is_senior: self.link_estimates.senior_in == Some(run),
            was_heard_badly: self.link_estimates.was_heard_badly,
            battery: self.battery,
            runs_played: run / self.fleet.rest(),
        }))
    }

    pub fn take_blobs(&mut self, relay: &Relay) {
        let blob_buffer = relay.blob_buffer();
        self.announcement = relay.acceptors_holdings().unwrap_or_default().announcement;
        for (key, bytes) in blob_buffer.whole(Kind::Snapshot) {
            // No snapshot is of this run or a later one, but under a wrong clock.
            if key > key_of(self.replica.version()) && Run::from(key as u32) <= self.run {
                self.replica.take_snapshot(&bytes);
            }
        }
        let version = self.replica.version();
        let state = blob_buffer
            .whole(Kind::State)
            .find(|&(key, _)| key == key_of(version));
        if let Some((version, (_, bytes))) = version.zip(state) {
            self.replica.take_state(version, &bytes);
        }
        let bundles = blob_buffer.whole(Kind::Orders);
        self.bundles = Vec::from_iter(bundles.map(|(key, bytes)| (key as StationId, bytes)));
        self.has_deliveries = blob_buffer.has_deliveries();
    }

    pub fn end_run(&mut self, relay: &Relay) {
        self.link_estimates = relay.link_estimates().clone();
        self.link_estimates.was_heard_badly = relay.was_heard_badly();
        let proposal = match relay.text() {
            Some(Text::Proposal(text)) => Preface::split(text).map(|(_, proposal)| proposal),
            Some(Text::Report(_)) | None => None,
        };
        self.take_blobs(relay);
        self.replica.follow(proposal, relay.is_decided());
    }

    fn by_alias<'a>(&self, gather: &'a Gather) -> Vec<(StationId, &'a [u8])> {
        let aliases = Vec::from_iter(rovers(&self.fleet));
        let row = |(number, row)| Some((*aliases.get(usize::from(number))?, row));
        gather.rows().filter_map(row).collect()
    }
}

impl Drafter for RelayState {
    fn draft(&self, entries: &Gather) -> Text {
        let (run, rows, load) = (self.run, self.by_alias(entries), self.timetable.load());
        let stations = self
            .fleet
            .fence()
            .into_iter()
            .flat_map(|it| &it.fence().stations);
        let down = stations
            .enumerate()
            .filter(|&(index, _)| !entries.has_station(index));
        let mut down = Vec::from_iter(down.map(|(_, it)| it.id));
        down.sort_unstable();
        let mut holders = Vec::new();
        for number in entries.holders() {
            holders.resize(number / 8 + 1, 0);
            holders[number / 8] |= 1 << (number % 8);
        }
        let preface = Preface {
            announcement: self.announcement,
            holders,
            levels: entries.levels(),
            rovers_heard: rows.len(),
            asks: entries.asks().collect(),
            has_deliveries: self.has_deliveries,
        };
        let preface = postcard::to_allocvec(&preface).expect("plain data");
        let bundles = Vec::from_iter(self.bundles.iter().map(|(alias, bytes)| (*alias, &**bytes)));
        let most = load.longest_proposal();
        let (stall, awaited) = match self.replica.draft(run, &[], &rows, &bundles, &down, most) {
            Ok(proposal) => return Text::Proposal([preface, proposal].concat()),
            Err(why) => why.into_stall(),
        };
        let report = RunReport {
            run,
            stall: Some(stall),
            rovers_heard: Some(rows.len()),
            rovers_needed: self.replica.rovers_needed(run, &rows),
            relays_down: Some(down),
            awaited,
            batteries: Vec::new(),
        };
        Text::Report(postcard::to_extend(&report, preface).expect("plain data"))
    }

    fn is_quorum(&self, text: &[u8], votes: &Gather) -> bool {
        let mut voters = StationSet::new(self.fleet.class().stations);
        self.by_alias(votes)
            .iter()
            .for_each(|&(alias, _)| voters.insert(alias));
        Preface::split(text).is_some_and(|(_, proposal)| self.replica.is_quorum(proposal, &voters))
    }
}
