//! What crosses the borders between the shards of a channel.
//!
//! A shard plays a block once it has every other's offer for it. It then treats the stations in
//! those offers as transmitters that hear nothing, and whose frames come by themselves.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use anyhow::Result;
use quiet_mesh_core::{StationId, Time};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::PackedPlan;

use super::Conductor;
use super::clock::begins;
use super::patience::grace;
use crate::channel::block::Shards;
use crate::channel::calendar::{Calendar, Serial};
use crate::channel::endpoints::Pledge;
use crate::channel::peers::{Beat, Message, Offer, Peer};
use crate::channel::resolver::{Part, Resolved};

/// The real clock goes on without a shard that is held. One that is this far behind will skip.
const MAX_OFFERS: usize = 1024;

/// How long the real clock waits for a shard that sends nothing at all.
const REAL_PATIENCE: Duration = Duration::from_secs(1);

/// A block whose own plans are taken, and which waits for the other shards' offers, and then for
/// the resolver.
pub(super) struct Offered {
    serial: Serial,
    since: Instant,
    /// For each station, what it does, and the other shards that it reaches.
    parts: Vec<Part>,
    reaches: Vec<Shards>,
    /// This shard's offer to each.
    offers: Vec<Offer>,
    /// The shards whose frames will not come.
    gone: Shards,
    /// Whether another shard's rovers may count on covers that are not played here.
    lacks_covers: bool,
    resolved: Option<Receiver<Result<Resolved>>>,
}

/// What other shards' relays have pledged. Rovers here count on their covers and calls, so these are
/// played with filler where a shard makes no offer.
#[derive(Default)]
pub(super) struct Pledges {
    blocks: Range<Serial>,
    of_shard: BTreeMap<usize, Vec<(StationId, Pledge)>>,
    /// The shards that made no offer where relays pledged these blocks.
    missed: Shards,
}

impl Pledges {
    fn plans_for(&self, shard: usize, serial: Serial) -> Vec<(StationId, PackedPlan)> {
        let pledges = self.of_shard.get(&shard).into_iter().flatten();
        Vec::from_iter(pledges.filter_map(|(id, it)| Some((*id, it.get(&serial)?.clone()))))
    }
}

impl Conductor {
    /// Offers the other shards the plans that reach them.
    pub(super) fn offer(&mut self, serial: Serial, parts: Vec<Part>, calendar: &Calendar) {
        let offer = Offer {
            start: calendar.start(serial),
            fingerprint: self.fleet.clone().expect("a fleet plays").fingerprint,
            plans: Vec::new(),
            pledges: Vec::new(),
            missed: self.pledges.missed,
        };
        let (shards, territory) = (self.peers.all.len(), &self.territory);
        let (mut offers, mut reaches) = (vec![offer; shards], vec![0; parts.len()]);
        let (mut stage, pledges) = (self.resolver.stage(), !calendar.pledge(serial).is_empty());
        let mut reached = |id, range| {
            let (stations, posts) = stage.medium.reached(id, range);
            let shards = (stations.map(|it| territory.of_station[it]))
                .chain(posts.map(|it| territory.of_post[it]));
            shards.fold(0, |all: Shards, shard| all | 1 << shard) & !(1 << territory.own)
        };
        let each = |set: Shards| (0..shards).filter(move |shard| set >> shard & 1 == 1);
        for (id, part) in (0..).zip(&parts).filter(|_| shards > 1) {
            if let Part::Rover(plan) | Part::Relay(plan) = part {
                let set = reached(id, plan.longest_range());
                each(set).for_each(|it| offers[it].plans.push((id, plan.clone())));
                reaches[usize::from(id)] = set;
            }
            let pledge = &self.endpoints[id].pledge;
            let ranges = pledge
                .values()
                .filter(|_| pledges)
                .map(PackedPlan::longest_range);
            for shard in each(ranges.max().map_or(0, |range| reached(id, range))) {
                offers[shard].pledges.push((id, pledge.clone()));
            }
        }
        for (shard, offer) in offers.iter().enumerate() {
            self.peers.send(shard, &Message::Offer(offer.clone()));
        }
        self.offered = Some(Offered {
            serial,
            since: self.endpoints.now,
            parts,
            reaches,
            offers,
            gone: 0,
            lacks_covers: false,
            resolved: None,
        });
    }

    /// Puts the offered block into play if the other shards have offered theirs, or skips to where
    /// they are. Returns whether it did either.
    pub(super) fn join_shards(&mut self, calendar: &Calendar) -> Result<bool> {
        let Some(Offered {
            serial,
            since,
            resolved: None,
            ..
        }) = self.offered
        else {
            return self.open_block(false);
        };
        let start = calendar.start(serial);
        for peer in &mut self.peers.all {
            while peer.offers.pop_front_if(|it| it.start < start).is_some() {}
        }
        let (own, is_running) = (
            self.fleet.clone().expect("a fleet plays"),
            self.running_air().is_some(),
        );
        // A running clock goes by air time, so it neither waits for a shard that is ahead of that or
        // on another calendar, nor skips to it.
        let is_in_step = |beat: &Beat| !is_running || beat.fleet == own && beat.time <= start;
        let peers = || {
            self.peers
                .all
                .iter()
                .filter(|it| it.beat.as_ref().is_some_and(|it| it.fleet.id == own.id))
        };
        let firsts = peers().filter_map(|it| it.offers.front().zip(it.beat.as_ref()));
        let has_come = |(offer, beat): &(&Offer, &Beat)| {
            !is_running || beat.fleet == own && self.pace.has_come(begins(calendar, offer.start))
        };
        // One that is held makes no offer.
        let next_of = |peer: &Peer| {
            let first = peer.offers.front().map(|it| it.start);
            first.or(peer.beat.as_ref().map(|it| it.time))
        };
        let later = match self.clock {
            Clock::Real => firsts.filter(has_come).map(|it| it.0.start).max(),
            Clock::Virtual => peers().filter_map(next_of).max(),
        };
        let is_past = |peer: &&Peer| next_of(peer) > Some(start);
        // A few that were cut off have had less to play, and wait so that the rest lose no run. Only one
        // that got ahead in company shows that the rest have old folders.
        let parted_here = |peer: &Peer| {
            let parted = peer.beat.as_ref().and_then(|it| it.alone_since);
            parted.or(next_of(peer)).and_then(Time::run) <= Some(start.next_run())
        };
        let few_wait = !is_running
            && later > Some(start)
            && peers().all(parted_here)
            && 2 * peers().filter(is_past).count() <= peers().count();
        // The next offer of one that is past may itself wait for this block.
        let is_any_due = (peers().filter(|it| !(few_wait && is_past(it))))
            .any(|it| it.offers.is_empty() && it.beat.as_ref().is_some_and(is_in_step));
        if let Some(later) = later.filter(|&it| it > start && !few_wait) {
            self.finish_blocks()?;
            self.set_pace(self.running_air());
            self.skip_to(calendar.after_pledge(calendar.round_up(later)))?;
            self.rejoin_everyone();
            return Ok(true);
        }
        // A real clock that is only now starting waits, so that all start together.
        let is_given_up = self.clock == Clock::Real
            && !self.is_starting
            && (self.endpoints.now - since > grace(calendar) || self.is_time_to_save(calendar));
        if is_any_due && !is_given_up {
            return Ok(false);
        }
        if self.is_starting {
            self.set_pace(Some(calendar.air_time(start)));
        }
        self.resolve_block(calendar);
        Ok(false)
    }

    /// Has the offered block resolved, with whatever offers are in.
    pub(super) fn resolve_block(&mut self, calendar: &Calendar) {
        let Some(offered) = self.offered.as_mut().filter(|it| it.resolved.is_none()) else {
            return;
        };
        let serial = offered.serial;
        let ((_, layout), start) = (calendar.locate(serial), calendar.start(serial));
        let fingerprint = self.fleet.as_ref().map(|fleet| fleet.fingerprint);
        let blocks = calendar.pledge(serial);
        let pledges = !blocks.is_empty();
        if pledges && blocks != self.pledges.blocks {
            self.pledges = Pledges {
                blocks,
                ..Pledges::default()
            };
        }
        offered.gone = 0;
        let mut counted_on: Shards = 0;
        for (shard, peer) in self.peers.all.iter_mut().enumerate() {
            let offer = peer.offers.pop_front_if(|it| it.start == start);
            let plans = match offer.filter(|it| Some(it.fingerprint) == fingerprint) {
                Some(offer) => {
                    (self.pledges.of_shard).extend(pledges.then_some((shard, offer.pledges)));
                    counted_on |= !offer.missed;
                    offer.plans
                }
                None => {
                    offered.gone |= u64::from(shard != self.territory.own) << shard;
                    self.pledges.plans_for(shard, serial)
                }
            };
            for (id, packed) in plans {
                let id = usize::from(id);
                if self.territory.of_station.get(id) == Some(&shard)
                    && id < offered.parts.len()
                    && shard != self.territory.own
                    && packed.check(layout.slots).is_ok()
                {
                    offered.parts[id] = Part::Foreign(packed);
                }
            }
        }
        let is_alone = 2 * offered.gone.count_ones() as usize >= self.peers.all.len();
        self.alone_since = self.alone_since.or(Some(start)).filter(|_| is_alone);
        if pledges {
            self.pledges.missed |= offered.gone;
        }
        offered.lacks_covers =
            layout.kind.opens_cells() && counted_on & self.pledges.missed & offered.gone != 0;
        let (parts, reaches) = (take(&mut offered.parts), take(&mut offered.reaches));
        offered.resolved = Some(
            self.resolver
                .start(calendar.clone(), serial, parts, reaches),
        );
    }

    /// Puts the block into play once it is resolved, and returns whether it has.
    pub(super) fn open_block(&mut self, waits: bool) -> Result<bool> {
        let Some(Offered {
            serial,
            gone,
            lacks_covers,
            resolved: Some(ref resolved),
            ..
        }) = self.offered
        else {
            return Ok(false);
        };
        let (mut block, radios) = match resolved.try_recv() {
            Err(TryRecvError::Empty) if waits => resolved.recv()??,
            Err(TryRecvError::Empty) => return Ok(false),
            resolved => resolved??,
        };
        self.offered = None;
        (self.calendar()).inspect(|it| self.trace_lag("resolved", serial, it));
        block.is_recorded = !lacks_covers;
        self.flow.counts.radios.rovers += radios.rovers;
        self.flow.counts.radios.relays += radios.relays;
        self.flow.open(serial, block, &mut self.endpoints);
        for (time, speaker, frame) in take(&mut self.early_frames) {
            self.import(time, speaker, frame);
        }
        self.give_up_on(gone);
        Ok(true)
    }

    /// Tells the other shards that this one is alive, and gives up on those that do not.
    pub(super) fn keep_in_touch(&mut self) {
        let air = self.running_air();
        // Only a clock that is lost asks, and the count takes a look at every endpoint.
        let rovers_on_air = self.guess.map_or(0, |_| self.rovers_on_air() as u16);
        let awaits_stations = self.guess.is_some() && self.awaited_stations() > 0;
        let reckoned = self.reckoned();
        self.peers.beat(self.endpoints.now, || Beat {
            fleet: self.fleet.clone().expect("a fleet plays"),
            time: self.time,
            air,
            alone_since: self.alone_since,
            is_manned: self.endpoints.iter().any(|endpoint| endpoint.is_manned()),
            is_lost: self.guess.is_some(),
            rovers_on_air,
            reckoned,
            awaits_stations,
            newcomers: self.newcomers.clone(),
            refitted: Vec::from_iter(
                (self.refitted.clone().into_iter()).filter(|it| self.territory.has(it.0)),
            ),
            moved: Vec::from_iter(
                self.moved
                    .clone()
                    .into_iter()
                    .filter(|it| self.territory.has(it.0)),
            ),
        });
        let limit = match self.clock {
            Clock::Virtual => self.patience,
            Clock::Real => REAL_PATIENCE,
        };
        while let Some(shard) = self.peers.silent(self.endpoints.now - limit) {
            self.lose_peer(shard, &format!("it has been silent for {limit:?}"));
        }
    }

    /// Sends on the frames that have come in for other shards.
    pub(super) fn export(&mut self) {
        for (shards, frame) in self.flow.exports.drain(..) {
            for shard in (0..self.peers.all.len()).filter(|shard| shards >> shard & 1 == 1) {
                self.peers.send(shard, &frame);
            }
        }
    }

    /// Acts on what another shard has sent.
    pub fn read_peer(&mut self, shard: usize) {
        let mut messages = Vec::new();
        let received = self.peers.receive(shard, &mut messages);
        for message in messages {
            match message {
                Message::Beat(beat) => {
                    self.follow_roster_of(shard, &beat);
                    if self.peers.all[shard].beat.replace(*beat).is_none()
                        && let Some(offered) = &self.offered
                    {
                        let offer = Message::Offer(offered.offers[shard].clone());
                        self.peers.send(shard, &offer);
                    }
                }
                Message::Offer(offer) => {
                    let offers = &mut self.peers.all[shard].offers;
                    offers.push_back(offer);
                    if offers.len() > MAX_OFFERS {
                        let last = offers
                            .drain(..MAX_OFFERS / 2)
                            .next_back()
                            .map(|it| it.start);
                        self.early_frames.retain(|it| Some(it.0) > last);
                    }
                }
                Message::Frame(time, speaker, frame) => self.import(time, speaker, frame),
            }
        }
        if let Err(error) = received {
            self.lose_peer(shard, &error.to_string());
        }
    }

    /// Closes the connection to a shard, and stops waiting for its offers and its frames.
    pub fn lose_peer(&mut self, shard: usize, why: &str) {
        if take(&mut self.peers.all[shard]).beat.is_some() {
            log::warn!("going on without shard {shard}: {why}");
        }
        (self.offered.iter_mut()).for_each(|it| it.gone |= 1 << shard);
        self.give_up_on(1 << shard);
    }

    fn give_up_on(&mut self, shards: Shards) {
        if shards != 0 {
            let of_station = &self.territory.of_station;
            (self.flow).give_up_on(|id| shards >> of_station[usize::from(id)] & 1 == 1);
        }
    }

    fn import(&mut self, time: Time, speaker: StationId, frame: Vec<u8>) {
        let is_foreign = self.territory.of_station.get(usize::from(speaker));
        if is_foreign.is_none_or(|&shard| shard == self.territory.own) {
            return;
        }
        match self.flow.has_opened(time) {
            true => self.flow.import(time, speaker, &frame),
            false => self.early_frames.push((time, speaker, frame)),
        }
    }
}
