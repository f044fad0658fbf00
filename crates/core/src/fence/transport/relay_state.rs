//! A fixed station's part from run to run: what it has measured, and its copy of the snapshot.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::relay::Carryover;
use super::voter_entry::{self, key_of};
use super::{Drafter, Gather, Relay, Text, VoterEntry};
use crate::basics::Fixed;
use crate::chain::{Disk, Entrant, Header};
use crate::fence::frames::{Ask, Kind};
use crate::fence::timetable::Timetable;
use crate::fence::{Index, LinkEstimates};
use crate::snapshot::{Enclosed, Inputs, Replica, WhyNot};
use crate::{Fleet, Run, RunReport, Stall, StationId, quorum_of};

/// What comes before a proposal or a report.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Preface {
    pub rovers_heard: usize,
    pub relays_heard: usize,
    /// Whether every fixed station that entered has a sound disk.
    pub are_disks_sound: bool,
    /// How long ago the [lapsed commit](Replica::lapsed_commit) was, or 0.
    pub lapsed_age: u16,
    /// The key of the newest snapshot that a rover has named. No older one is then handed in.
    pub newest_named: u64,
    pub asks: Vec<Ask>,
    /// Whether rovers should listen to the delivery.
    pub has_deliveries: bool,
    /// The tag of the root's announcement, and a bit for each rover and then each fixed station that holds it.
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
    /// Whether it has heard that the run of that snapshot was decided.
    pub has_committed: bool,
    pub battery: u8,
    /// The tag and the name of the one that it would name.
    pub command: Option<(u16, crate::chain::Candidate)>,
    run: Run,
    /// The blobs that had arrived by the offers.
    bundles: Vec<(StationId, Vec<u8>)>,
    urgent: Vec<(StationId, Vec<u8>)>,
    states: Vec<Vec<u8>>,
    /// A rover's snapshot, if that is newer.
    handed: Option<Vec<u8>>,
    has_deliveries: bool,
    announcement: u16,
}

impl Preface {
    /// It, and the bytes that follow.
    pub fn split(text: &[u8]) -> Option<(Preface, &[u8])> {
        postcard::take_from_bytes(text).ok()
    }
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
            has_committed: false,
            handed: None,
            battery: 0,
            command: None,
            run: 0,
            bundles: Vec::new(),
            urgent: Vec::new(),
            states: Vec::new(),
            has_deliveries: false,
            announcement: 0,
            _fixed: Fixed::station(),
        })
    }

    /// Begins the run, or its window, that has this `timetable`.
    pub fn start_run(
        &mut self,
        timetable: Arc<Timetable>,
        run: Run,
        salt: u64,
        under_way_at_boot: bool,
    ) -> Option<Relay> {
        let (layout, is_window) = (self.fleet.fence()?.clone(), timetable.load().is_window);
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
        let last = &self.link_estimates;
        // A change of the fence clears these.
        let has_played = last.senior_in.is_some() || last.stored_at.is_some();
        Some(relay.with(Carryover {
            snapshot: key_of(self.replica.version()),
            last_list: (last.last_list).filter(|_| last.senior_in == Some(run)),
            has_past: !is_window && (has_played || self.fleet.epoch() > 0),
            was_heard_badly: self.link_estimates.was_heard_badly,
            battery: self.battery * u8::from(!is_window),
            runs_played: run / self.fleet.rest(),
        }))
    }

    /// What it enters as a voter.
    pub fn entry(&self, disk: Disk) -> u64 {
        let entrant = Entrant {
            id: self.id_of(self.index),
            snapshot: self.replica.version(),
            has_committed: self.has_committed,
            disk,
        };
        voter_entry::pack(entrant, self.run)
    }

    /// Takes the snapshot of a proposal. Returns its header, unless it cannot be read.
    pub fn hold(&mut self, proposal: &[u8]) -> Option<Header> {
        let replica = Replica::from_bytes(self.fleet.clone(), proposal)?;
        let header = replica.header()?;
        (self.replica, self.has_committed) = (replica, false);
        Some(header)
    }

    pub fn hold_if_newer(&mut self, proposal: &[u8]) -> Option<Header> {
        let version = Replica::from_bytes(self.fleet.clone(), proposal)?.version();
        (version > self.replica.version()).then(|| self.hold(proposal))?
    }

    /// Sends its snapshot to acceptors that may have only an older one.
    pub fn offer(&self, relay: &mut Relay) -> Option<()> {
        let key = key_of(self.replica.version());
        (key > relay.acceptors_holdings()?.snapshot).then_some(())?;
        (relay.blob_buffer_mut()).offer(Kind::Replica.label(key), self.replica.bytes());
        Some(())
    }

    pub fn take_blobs(&mut self, relay: &Relay) {
        let blob_buffer = relay.blob_buffer();
        self.announcement = relay.acceptors_holdings().unwrap_or_default().announcement;
        let newer = |it: &RelayState, kind| {
            // No snapshot is of this run or a later one, but under a wrong clock.
            let is_newer =
                |key: u64| key > key_of(it.replica.version()) && Run::from(key as u32) <= it.run;
            Some(blob_buffer.whole(kind).find(|it| is_newer(it.0))?.1)
        };
        newer(self, Kind::Replica).and_then(|it| self.hold(&it));
        self.handed = newer(self, Kind::Snapshot);
        self.states = blob_buffer.whole(Kind::State).map(|it| it.1).collect();
        [self.bundles, self.urgent] = [Kind::Orders, Kind::Urgent].map(|kind| {
            Vec::from_iter(
                blob_buffer
                    .whole(kind)
                    .map(|(key, bytes)| (key as StationId, bytes)),
            )
        });
        self.has_deliveries = blob_buffer.has_deliveries();
    }

    pub fn end_run(&mut self, relay: &Relay, preface: Option<&Preface>, is_decided: bool) {
        self.link_estimates = relay.link_estimates().clone();
        self.link_estimates.was_heard_badly = relay.was_heard_badly();
        // A text with no quorum behind it has brought no snapshot. No rover bears on that count.
        let had_quorum = preface.is_some_and(|it| it.relays_heard >= self.fleet.quorum());
        self.link_estimates.last_list = relay.list_of_text().filter(|_| had_quorum);
        self.has_committed |= is_decided;
        (self.bundles, self.urgent, self.states, self.handed) = Default::default();
    }

    fn id_of(&self, station: Index) -> StationId {
        let layout = self.fleet.fence().expect("it stands in one");
        layout.fence().stations[usize::from(station)].id
    }

    /// In ascending order, and one for each station.
    fn entrants(&self, entries: &[VoterEntry]) -> Vec<Entrant> {
        let words = entries
            .iter()
            .map(|it| (self.id_of(it.station), it.statement));
        let mut words = Vec::from_iter(words);
        words.sort_unstable_by_key(|&(id, word)| (id, !word));
        words.dedup_by_key(|it| it.0);
        Vec::from_iter(
            words
                .into_iter()
                .map(|(id, word)| voter_entry::unpack(id, word, self.run)),
        )
    }

    /// A rover's snapshot, if the run must recover from that. While a fixed station has it, none is taken,
    /// since whether the run commits would then depend on the rover.
    fn handed_replica(&self, fixed: &[Entrant], rows: &[(StationId, &[u8])]) -> Option<Replica> {
        let handed = Replica::from_bytes(self.fleet.clone(), self.handed.as_ref()?)?;
        let is_lost = fixed.iter().all(|it| it.snapshot < handed.version());
        (is_lost && self.replica.takes_from_rovers(self.run, fixed, rows)).then_some(handed)
    }

    fn by_alias<'a>(&self, gather: &'a Gather) -> Vec<(StationId, &'a [u8])> {
        let aliases = Vec::from_iter(self.fleet.aliased());
        let row = |(number, row)| Some((*aliases.get(usize::from(number))?, row));
        gather.rows().filter_map(row).collect()
    }
}

impl Drafter for RelayState {
    fn draft(&self, entries: &[VoterEntry], gather: &Gather) -> Text {
        let (run, rows, load) = (self.run, self.by_alias(gather), self.timetable.load());
        let (fixed, stations) = (self.entrants(entries), self.timetable.format().stations);
        // Word of a relay travels with the rows, and can be lost with them. Its own entry is proof too.
        let entered = entries.iter().filter(|it| !it.has_moved);
        let entered = BTreeSet::from_iter(entered.map(|it| usize::from(it.station)));
        let down = (0..stations).filter(|it| !gather.has_station(*it) && !entered.contains(it));
        let mut down = Vec::from_iter(down.map(|it| self.id_of(it as Index)));
        down.sort_unstable();
        let mut holders = vec![0; (load.rovers + stations).div_ceil(8)];
        let fixed_holders = entries.iter().filter(|it| it.is_holder);
        let fixed_holders = fixed_holders.map(|it| load.rovers + usize::from(it.station));
        for number in gather.holders().chain(fixed_holders) {
            holders[number / 8] |= 1 << (number % 8);
        }
        let (link, voters) = (self.fleet.link(), self.fleet.link().electorate());
        let relays_heard = fixed
            .iter()
            .filter(|it| link.is_among(voters, it.id))
            .count();
        let preface = Preface {
            announcement: self.announcement,
            holders,
            levels: gather.levels(),
            rovers_heard: rows.len(),
            relays_heard,
            are_disks_sound: fixed.iter().all(|it| it.disk == Disk::Sound),
            lapsed_age: (self.replica.lapsed_commit(run, &rows))
                .map_or(0, |it| (run - it).try_into().unwrap_or(0)),
            newest_named: key_of(self.replica.newest_named(run, &rows)),
            asks: gather.asks().collect(),
            has_deliveries: self.has_deliveries,
        };
        let preface = postcard::to_allocvec(&preface).expect("plain data");
        let [bundles, urgent] = [&self.bundles, &self.urgent]
            .map(|all| Vec::from_iter(all.iter().map(|(alias, bytes)| (*alias, &**bytes))));
        let inputs = Inputs {
            rows: &rows,
            bundles: &bundles,
            urgent: &urgent,
            states: &Vec::from_iter(self.states.iter().map(Vec::as_slice)),
            relays_down: &down,
        };
        // The entries speak of the root's announcement, or of any if it has none.
        let command = self
            .command
            .filter(|it| [0, it.0].contains(&self.announcement))
            .map(|it| it.1)
            // Relays fall silent once the fence has ended, so the rovers who take over must see that commit.
            .filter(|it| !it.named.ends_fence || rows.len() >= quorum_of(self.fleet.rovers()));
        let holders = BTreeSet::from_iter(
            entries
                .iter()
                .filter(|it| it.is_holder)
                .map(|it| self.id_of(it.station)),
        );
        let draft = |it: &Replica| {
            let (header, hold) = (it.next_header(run, &fixed, &rows)?, |id| {
                holders.contains(&id)
            });
            let header = (self.fleet.link()).name_command(
                header,
                it.header().as_ref(),
                &fixed,
                command,
                hold,
            );
            Ok(it.draft(header, inputs, load.longest_proposal()))
        };
        let handed = self.handed_replica(&fixed, &rows);
        let drafted: Result<_, WhyNot> = draft(handed.as_ref().unwrap_or(&self.replica));
        let (stall, wait) = match drafted {
            Ok(proposal) => return Text::Proposal([preface, proposal].concat()),
            Err(why) => why.into_stall(),
        };
        let (rovers_needed, relays_needed) =
            (self.replica.rovers_needed(run, &rows), self.fleet.quorum());
        let lacks_relays =
            stall == Stall::TooFewRovers && (rovers_needed == 0 || relays_heard < relays_needed);
        if lacks_relays {
            // One that answers the roll call and cannot save is of no more use than one that is off.
            let has_entered = |id: &StationId| fixed.binary_search_by_key(id, |it| it.id).is_ok();
            down.extend(link.voters().filter(|it| !has_entered(it)));
            down.sort_unstable();
            down.dedup();
        }
        let report = RunReport {
            stall: Some(if lacks_relays {
                Stall::TooFewRelays
            } else {
                stall
            }),
            rovers_heard: Some(rows.len()),
            rovers_needed,
            relays_heard: Some(relays_heard),
            relays_needed,
            relays_down: Some(down),
            heard: rows.iter().map(|it| it.0).collect(),
            wait,
            ..RunReport::new(run)
        };
        let mut text = postcard::to_extend(&report, preface).expect("plain data");
        let urgent = urgent
            .iter()
            .map(|it| Enclosed::heard(self.fleet.epoch(), run, it.1));
        Enclosed::append(
            &mut text,
            load.longest_text(stations) - size_of::<u32>(),
            urgent,
        );
        Text::Report(text)
    }

    fn is_quorum(&self, text: &[u8], votes: &[Index]) -> bool {
        let ids = votes.iter().map(|&it| self.id_of(it));
        let is_held = Preface::split(text).is_some_and(|it| it.1 == self.replica.bytes());
        (self.replica.header().filter(|_| is_held))
            .is_some_and(|it| it.is_quorum(self.fleet.link(), ids))
    }
}
