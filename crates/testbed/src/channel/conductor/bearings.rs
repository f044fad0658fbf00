//! How the channel finds its fleet and its time: in its folder, from stations, and from other shards.

use std::iter::repeat_n;
use std::time::Duration;

use anyhow::Result;
use quiet_mesh_core::{Run, StationId, Time};
use quiet_mesh_radio::PublicFleet;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::Hello;

use super::{Awaited, Conductor};
use crate::channel::admission::is_sane;
use crate::channel::calendar::Calendar;
use crate::channel::endpoints::Endpoint;
use crate::channel::folder::{FLEET, PLACES, is_playable};
use crate::channel::pace::{Pace, STALL};
use crate::channel::peers::Beat;

/// The most runs that are skipped on the word of one computer's clock.
const BELIEVED_STEP: Run = 1000;

/// The most runs of its own absence that a shard counts out to a station.
const COUNTED_OUT: Run = 32;

/// How long a real clock that has just started listens for other shards before it tells the time.
pub(super) const PEERS_ANSWER: Duration = Duration::from_secs(1);

impl Conductor {
    /// Plays on for the folder's fleet, so that the clock needs no station to move.
    pub fn resume(&mut self) -> Result<()> {
        // An earlier release's timing may be unreadable, but its roster may have grown.
        let saved = self.resolver.stage().folder.fleet();
        let raw: Option<serde_json::Value> = self.resolver.stage().folder.read(FLEET);
        let stations = raw.and_then(|it| it["timing"]["stations"].as_u64());
        self.take_in(stations.unwrap_or(0) as usize, &[], 0);
        if let Some(fleet) = saved.filter(|it| self.can_play(it)) {
            self.adopt(fleet)?;
            self.restarted = Some(self.endpoints.now);
        }
        Ok(())
    }

    fn can_play(&self, fleet: &PublicFleet) -> bool {
        is_sane(&fleet.timing) && fleet.timing.stations <= usize::from(self.endpoints.roster())
    }

    /// Starts to play `fleet`, in place of any other.
    pub(super) fn adopt(&mut self, fleet: PublicFleet) -> Result<()> {
        // Runs that it skipped by a calendar which is now over, and told to nobody, may be yet to come.
        let is_free = self.running_air().is_some() && self.hold.is_none();
        let is_untold = is_free && self.restarted.is_some() && !self.has_attached_any();
        for id in self.endpoints.ids() {
            if self.endpoints[id].is_on_air() {
                self.endpoints[id].retuning = Some(self.endpoints.now);
            }
            self.detach(id);
            self.endpoints[id].boot = None;
        }
        self.finish_blocks()?;
        self.others.clear();
        let (calendar, saved) = (Calendar::of(&fleet), self.resolver.stage().folder.fleet());
        let previous = self.fleet.replace(fleet.clone());
        if is_untold {
            (self.time, self.absence) = (self.known_time, 0..0);
            self.resolver.stage().folder.set_mark(self.known_time)?;
        }
        let (time, air) = match &previous {
            Some(old) => (
                calendar.deadline(self.time),
                self.carry_air_over(old, &fleet),
            ),
            None => (calendar.round_up(self.time), self.saved_air(&calendar)),
        };
        // An early run would show the changeover to the posts.
        let air = air.filter(|_| {
            previous
                .as_ref()
                .or(saved.as_ref())
                .is_none_or(|it| it.id == fleet.id)
        });
        if air.is_some() && previous.is_none() {
            self.guess = self.guess.and(self.resolver.stage().folder.guess());
        }
        self.set_pace(air);
        self.skip_to(time)?;
        if saved.as_ref() != Some(&fleet) {
            if saved.is_some_and(|it| it.id != fleet.id) {
                self.first_places.clear();
            }
            let folder = &self.resolver.stage().folder;
            folder.write(PLACES, &self.first_places)?;
            folder.write(FLEET, &fleet)?;
        }
        self.restarted = None;
        let run = self.time.next_run();
        self.adopted.retain(|it| it.0 == run);
        self.adopted.push((run, fleet.clone()));
        if self.adopted.iter().filter(|it| it.1 == fleet).count() > 2 {
            // The parts of a split fleet take the channel from each other, so its roster never fills.
            (self.heartbeat, self.contested, _) = (false, Some(run), self.adopted.pop());
        } else if air.is_none() {
            self.heartbeat |= previous.is_some() || self.hold.is_none();
        } else if previous.is_none() {
            self.heartbeat = false;
            self.keep_deadline_back(&calendar);
        }
        self.skip_what_is_past(&calendar)
    }

    /// Air time goes on through a change of epoch. But if the old calendar has counted on far past the
    /// change, the new one could be hours behind the runs that stations were told, and is moved up.
    /// Another period would take that for more runs, unless it goes on from the calendar that was moved up.
    fn carry_air_over(&mut self, old: &PublicFleet, new: &PublicFleet) -> Option<Duration> {
        let (running, calendar) = (self.running_air()?, Calendar::of(new));
        let start = (self.time.run()).map_or(self.time, |run| Time::At { run, slot: 0 });
        let goes_on = running.saturating_sub(self.moved_up) < calendar.air_time(start);
        let air = match goes_on || old.timing.period_ns == new.timing.period_ns {
            true => running,
            false => running.saturating_sub(std::mem::take(&mut self.moved_up)),
        };
        let told = calendar.air_time(calendar.deadline(self.time));
        let periods = Duration::from_nanos(old.timing.period_ns + new.timing.period_ns);
        let is_played = self.peers.beats().any(|it| it.fleet == *new);
        if told <= air + periods || is_played {
            return Some(air);
        }
        (self.moved_up, self.guess) = (self.moved_up + (told - air), None);
        Some(told)
    }

    /// A real clock goes on while its process is dead, as a radio's does. So a folder that is put
    /// back gives the time as well as the one that it replaced.
    fn saved_air(&self, calendar: &Calendar) -> Option<Duration> {
        let air = self.resolver.stage().folder.air()?;
        let (now, last) = (calendar.reading_at(air), self.time.run()? + BELIEVED_STEP);
        (self.clock == Clock::Real && now.run() <= Some(last) && is_playable(now)).then_some(air)
    }

    /// A decision takes a quorum, so one station that knows of it shows that the folder is old.
    pub(super) fn skip_decided_runs(&mut self, hello: &Hello) -> Result<()> {
        let fleet = self.fleet.as_ref().filter(|it| it.id == hello.fleet.id);
        let (Some(fleet), Some(run)) = (
            fleet,
            hello.decided.filter(|&it| Some(it) > self.time.run()),
        ) else {
            return Ok(());
        };
        // The runs that it has seen since may have been decided without it.
        let is_believed = (Some(run)..=Some(run + BELIEVED_STEP)).contains(&hello.latest.run());
        let calendar = Calendar::of(fleet);
        let decided = calendar.deadline(Time::At { run, slot: 0 });
        self.catch_up_with(if is_believed { hello.latest } else { decided }, &calendar)
    }

    /// If stations have seen a later time, ends its run, since any slot of that may have been played.
    pub(super) fn catch_up_with(&mut self, seen: Time, calendar: &Calendar) -> Result<()> {
        self.known_time = self.known_time.max(calendar.round_up(seen));
        if calendar.round_up(seen) <= self.time {
            return Ok(());
        }
        self.finish_blocks()?;
        // For all that the channel knows, they saw it a moment ago.
        let least = (self.clock == Clock::Real).then(|| calendar.air_time(seen));
        self.set_pace(self.running_air().max(least));
        self.skip_to(calendar.deadline(seen))?;
        self.keep_deadline_back(calendar);
        self.rejoin_everyone();
        Ok(())
    }

    /// What each station reckons the air time to be, while the clock is lost.
    fn reckonings(&self) -> impl Iterator<Item = Duration> {
        let endpoints = self.endpoints.iter().take_while(|_| self.guess.is_some());
        endpoints.filter_map(|endpoint| endpoint.reckoning?.unbroken_at(self.endpoints.now))
    }

    /// The same in short, for the other shards.
    pub(super) fn reckoned(&self) -> Option<(u16, Duration)> {
        let airs = Vec::from_iter(self.reckonings());
        let (count, air) = (airs.len() as u16, reached_by_most(airs)?);
        is_playable(self.calendar()?.reading_at(air)).then_some((count, air))
    }

    /// The beats of the shards that play the same epoch.
    fn kin(&self) -> impl Iterator<Item = &Beat> {
        self.peers
            .beats()
            .filter(|it| Some(&it.fleet) == self.fleet.as_ref())
    }

    /// Whether one station alone reckons a time here, and needs another shard's to bear it out.
    pub(super) fn has_lone_reckoning(&self) -> bool {
        self.reckonings().take(2).count() == 1
    }

    /// A station that has only the guess to go by must not outvote those that know better.
    pub(super) fn drop_echo(&mut self, hello: &Hello, calendar: &Calendar) {
        let played_from = self.guess.and_then(|it| it.played_from);
        let has_played = played_from.is_some() && hello.began.map(|it| it.0) >= played_from;
        let slack = Duration::from_nanos(calendar.0.period_ns / 2);
        let (now, most) = (
            self.endpoints.now,
            self.running_air().map(|air| air + slack),
        );
        let reckoning = &mut self.endpoints[hello.station].reckoning;
        reckoning.take_if(|it| has_played && it.unbroken_at(now) < most);
    }

    /// How many of this shard's rovers are on the air.
    pub(super) fn rovers_on_air(&self) -> usize {
        let rovers = self.endpoints.iter().filter(|it| it.is_rover);
        rovers.filter(|it| it.is_manned()).count()
    }

    /// Whether over half of the rovers are on the air, here or at another shard.
    pub(super) fn has_most_rovers(&self) -> bool {
        let elsewhere: usize = self.kin().map(|it| usize::from(it.rovers_on_air)).sum();
        2 * (self.rovers_on_air() + elsewhere) > self.endpoints.rovers()
    }

    /// Whether a new station has come lately, so that more stations and shards may.
    fn is_filling(&self) -> bool {
        self.endpoints.now - self.last_newcomer < self.patience
    }

    /// Whether a shard may yet answer, which might know the time.
    fn awaits_shards(&self) -> bool {
        self.is_filling() && self.peers.absent().next().is_some()
            || self.has_lone_reckoning() && self.kin().any(|it| it.awaits_stations)
    }

    /// How many stations may yet ask to attach.
    pub(super) fn awaited_stations(&self) -> usize {
        let is_awaited = |endpoint: &&Endpoint| {
            self.is_filling() && endpoint.latest.is_none() && !endpoint.is_retired
        };
        self.endpoints.iter().filter(is_awaited).count()
    }

    /// Moves a real clock that is lost on to what over half of the stations reckon. It takes two, so
    /// that no one computer's clock moves the fleet.
    pub(super) fn follow_stations_clocks(&mut self, calendar: &Calendar) -> Result<()> {
        let mut airs = Vec::from_iter(self.reckonings().map(Some));
        if self.has_lone_reckoning() {
            let theirs = self.kin().filter_map(|it| it.reckoned);
            airs.extend(theirs.flat_map(|(count, air)| repeat_n(Some(air), count.into())));
        }
        if airs.len() < 2 || self.awaits_shards() {
            return Ok(());
        }
        airs.resize(airs.len() + self.awaited_stations(), None);
        let (air, before) = (reached_by_most(airs).flatten(), self.time.run());
        if air > self.running_air() {
            self.set_pace(air);
            self.heartbeat = false;
            self.skip_what_is_past(calendar)?;
            // A busy station times a run late, so this one may be over, and may have been played.
            let reckoned = air.map(|it| calendar.reading_at(it));
            if let Some(now) = reckoned.filter(|&it| !calendar.is_idle(it) && it.run() > before) {
                self.finish_blocks()?;
                self.skip_to(calendar.deadline(now))?;
                self.keep_deadline_back(calendar);
                self.rejoin_everyone();
            }
        }
        Ok(())
    }

    /// Takes the fleet that the other shards' stations play, unless this one's say otherwise.
    pub(super) fn follow_peers_fleet(&mut self) -> Result<()> {
        let manned = || {
            self.peers
                .beats()
                .filter(|it| it.is_manned)
                .map(|it| it.fleet.clone())
        };
        let other = match self.fleet.clone() {
            None => manned()
                .chain(self.peers.beats().map(|it| it.fleet.clone()))
                .next(),
            // On the virtual clock shards count runs together, whatever their periods.
            Some(_) if self.clock == Clock::Virtual => None,
            Some(own) if manned().any(|it| it == own) => None,
            Some(_) => manned().next().filter(|_| !self.is_manned()),
        };
        match other.filter(|it| self.can_play(it)) {
            Some(fleet) => self.adopt(fleet),
            None => Ok(()),
        }
    }

    /// Moves the real clock on to the latest of the shards that serve the same fleet.
    pub(super) fn follow_peers_clock(&mut self, calendar: &Calendar) -> Result<()> {
        let (now, is_anyone_absent) = (self.endpoints.now, self.peers.absent().next().is_some());
        self.listens_until
            .take_if(|until| now >= *until || !is_anyone_absent);
        let own = self.running_air();
        let kin = || {
            (self.peers.beats())
                .filter(|it| self.fleet.as_ref().is_some_and(|own| own.id == it.fleet.id))
        };
        let is_known = kin().any(|it| !it.is_lost && it.air.is_some());
        self.guess.take_if(|_| is_known);
        // Air time may have been moved up for another period.
        let theirs = kin()
            .filter(|it| own.is_none() || it.fleet.timing.period_ns == calendar.0.period_ns)
            .filter_map(|it| it.air)
            .max()
            .filter(|&it| is_playable(calendar.reading_at(it)));
        let Some(air) =
            theirs.filter(|_| theirs > own && self.clock == Clock::Real && !self.is_at_hold())
        else {
            return Ok(());
        };
        // A clock that stood may have seen runs end that the others have yet to skip.
        let over = own
            .is_none()
            .then(|| calendar.air_time(calendar.last_deadline(self.time)));
        self.set_pace(over.max(Some(air)));
        self.heartbeat = false;
        match own.is_none_or(|own| air > own + STALL) {
            true => self.skip_what_is_past(calendar),
            false => Ok(()),
        }
    }

    /// Brings air time up to date. A lone channel's stands still over a stall, but a shard's cannot.
    pub(super) fn keep_pace(&mut self) -> Result<()> {
        let (now, is_shard) = (self.endpoints.now, self.peers.all.len() > 1);
        let unbroken = self.running_air().and(self.pace.unbroken_at(now));
        let has_stalled = self.pace.catch_up(now);
        self.flow.counts.clock_slips += u64::from(has_stalled);
        match self.calendar() {
            Some(calendar) if has_stalled && is_shard && unbroken.is_some() => {
                self.set_pace(unbroken);
                self.skip_what_is_past(&calendar)
            }
            _ => Ok(()),
        }
    }

    /// Tells a station that had `seen` the shard stop the deadline of each run since, as a radio's
    /// clock would have. Otherwise it would sit a run out, for fear that a copy had played them.
    pub(super) fn count_out_absence(&mut self, id: StationId, seen: Time, calendar: &Calendar) {
        let absence = self.absence.clone();
        if self.turn.is_none()
            && seen.next_run() >= absence.start
            && absence.end - absence.start <= COUNTED_OUT
        {
            for run in seen.next_run()..absence.end {
                self.endpoints
                    .tell(id, calendar.deadline(Time::At { run, slot: 0 }));
            }
        }
    }

    /// Whether stations may be told the time. They would take a correction for a leap.
    pub fn is_sure_of_time(&self) -> bool {
        let own = self.running_air().map(|air| air + STALL);
        let awaits_any = || self.awaited_stations() > 0 || self.awaits_shards();
        // A relay reckons nothing, and nor does a rover that has timed no run. Those that do may be yet to come.
        let is_resuming = self.time.run().is_some() && !self.has_attached_any();
        let is_untimed = is_resuming && self.guess.is_some() && self.reckonings().next().is_none();
        let may_leap = (is_untimed || self.reckonings().any(|air| Some(air) > own)) && awaits_any();
        self.listens_until.is_none() && self.pace.has_come(self.silent_until) && !may_leap
    }

    /// A clock that has skipped to a deadline tells it no sooner than it is due.
    fn keep_deadline_back(&mut self, calendar: &Calendar) {
        let now = self.pace.air().map(|air| calendar.reading_at(air));
        if now.is_some_and(|now| calendar.deadline(now) == self.time) {
            self.silent_until = calendar.air_time(self.time);
        }
    }

    /// After air time has leapt, brings the clock's reading up to it.
    pub(super) fn skip_what_is_past(&mut self, calendar: &Calendar) -> Result<()> {
        let due = calendar.air_time(calendar.next(self.time));
        let Some(air) = self.pace.air().filter(|&air| air > due + STALL) else {
            return Ok(());
        };
        let now = calendar.reading_at(air);
        let now = (self.hold.filter(|_| self.turn.is_none()))
            .map_or(now, |hold| now.min(calendar.round_up(hold)));
        if now > self.time && is_playable(now) {
            self.finish_blocks()?;
            let absence = self.time.next_run()..calendar.last_deadline(now).next_run();
            if !absence.is_empty() && self.turn.is_none() {
                self.absence = absence;
            }
            self.skip_to(calendar.after_pledge(now))?;
            self.rejoin_everyone();
        }
        Ok(())
    }

    /// Air time, unless the real clock stands or waits for the other shards to start with it.
    pub(super) fn running_air(&self) -> Option<Duration> {
        self.pace.air().filter(|_| !self.is_starting)
    }

    pub(super) fn set_pace(&mut self, air: Option<Duration>) {
        let seen = self.endpoints.now;
        self.pace = air.map_or(Pace::Standing(None), |air| Pace::Going { air, seen });
        self.is_starting = false;
    }

    pub(super) fn skip_to(&mut self, time: Time) -> Result<()> {
        self.set_time(time)?;
        (self.horizon, self.awaited) = (0, Awaited::default());
        self.silent_until = Duration::ZERO;
        for id in self.endpoints.ids() {
            self.endpoints[id].pledge.clear();
            self.endpoints[id].tries.reopen();
            self.ask_again(id);
        }
        Ok(())
    }
}

/// The greatest value that over half of these reach.
fn reached_by_most<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}
