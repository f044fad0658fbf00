//! The carrier of a fenced fleet. It keeps what lasts from run to run, and plays a [`Round`] in each.

use alloc::borrow::Cow;
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};
use core::ops::Range;

use super::announcements::{Announcements, tag_of};
use super::batteries;
use super::blob_buffer::BlobBuffer;
use super::member::Member;
use super::player::Player;
use super::relay::Relay;
use super::relay_state::{Preface, RelayState};
use super::round::Round;
use super::rover::Rover;
use super::spread::Text;
use super::voices::Voices;
use super::window::Window;
use crate::basics::IS_SMALL;
use crate::carrier::{Base, Carrier, Progress};
use crate::chain::{Disk, Header};
use crate::fence::frames::Sign;
use crate::fence::timetable::{Stage, Timetable};
use crate::fence::{Index, LinkEstimates};
use crate::reports::{Heard, Offer};
use crate::snapshot::decision::PackedDecision;
use crate::snapshot::orders::Brought;
use crate::snapshot::{Bundle, Enclosed, Entry, Proposal, Snapshot};
use crate::wire::mix::mix;
use crate::{
    Decision, Discard, Fleet, Keys, Plan, Received, Run, RunReport, Slot, Stall, StationId,
};

#[derive(Clone)]
pub(crate) struct Fenced {
    fleet: Arc<Fleet>,
    timetable: Arc<Timetable>,
    id: StationId,
    salt: u64,
    relay_state: Option<RelayState>,
    member: Option<Member>,
    /// Between runs. In one, the player has them.
    blob_buffer: BlobBuffer,
    known_clone: Option<Sign>,
    announcements: Announcements,
    round: Option<Box<Round>>,
    /// Whether that was.
    under_way_at_boot: bool,
    window: Option<Box<Window>>,
    offer: Option<Offer>,
    heard: Option<Heard>,
    last_report: Option<RunReport>,
    last_preface: Preface,
    /// That of the last run, if a fixed station saw it decided, or a rover did and it was idle.
    decided_header: Option<Header>,
}

impl Fenced {
    /// None for a station that is retired.
    pub fn new(fleet: &Arc<Fleet>, id: StationId, salt: u64) -> Option<Fenced> {
        let timetable = fleet.timetable()?;
        let it = Fenced {
            fleet: fleet.clone(),
            timetable: timetable.clone(),
            id,
            salt,
            relay_state: RelayState::new(fleet, id),
            member: Member::new(fleet, id),
            blob_buffer: BlobBuffer::new(timetable),
            known_clone: None,
            announcements: Announcements::default(),
            round: None,
            under_way_at_boot: false,
            window: None,
            offer: None,
            heard: None,
            last_report: None,
            last_preface: Preface::default(),
            decided_header: None,
        };
        (it.relay_state.is_some() || it.member.is_some()).then_some(it)
    }

    fn player(&self) -> Option<&Player> {
        Some(&self.round.as_ref()?.player)
    }

    fn rover(&self) -> Option<&Rover> {
        self.player()?.rover()
    }

    /// The round that is on the air.
    fn on_air(&self) -> Option<&Round> {
        (self.window.as_ref().map(|it| &it.round)).or(self.round.as_deref())
    }

    fn on_air_mut(&mut self) -> Option<&mut Round> {
        (self.window.as_mut().map(|it| &mut it.round)).or(self.round.as_deref_mut())
    }

    fn new_player(&mut self, (run, timetable): (Run, Arc<Timetable>)) -> Option<Player> {
        if let Some(it) = &mut self.relay_state {
            let relay = it.start_run(timetable, run, self.salt, self.under_way_at_boot);
            return relay.map(Player::Relay);
        }
        let (layout, own) = (
            self.fleet.fence()?.clone(),
            (self.member.as_ref()?.number, self.salt),
        );
        let mut rover = Rover::new(layout, timetable, own, self.under_way_at_boot);
        rover.known_clone = self.known_clone;
        rover.may_lack_epoch = (self.member.as_ref()?.snapshot.header()).is_none_or(|it| {
            it.run + self.fleet.rest() < run
                || it.command.is_some() && it.epoch == self.fleet.epoch()
        });
        Some(Player::Rover(rover))
    }

    /// Plays on in the window, if `slot` is in one. A small station sleeps through it.
    fn advance_window(&mut self, slot: Slot) -> Option<()> {
        let timetable = self.timetable.window().filter(|_| !IS_SMALL)?.clone();
        (slot > timetable.blocks()[0].first_slot).then_some(())?;
        let run = self.round.as_ref()?.report.run;
        if self.window.is_none() {
            let (own, voices) = (
                (run, timetable.clone()),
                self.round.as_ref()?.voices.clone(),
            );
            let mut player = self.new_player(own.clone())?;
            player.go_on_from(&self.round.as_ref()?.player);
            let round = Round::new(&self.fleet, own, voices, player, self.under_way_at_boot);
            let number = self.member.as_ref().map(|it| it.number);
            self.window = Some(Window::new(round, timetable, number).into());
        }
        let seed = mix(self.salt ^ run, self.id.into());
        (self.window.as_mut()?).advance(slot, self.offer.as_ref(), seed);
        Some(())
    }

    fn new_round(&mut self, keys: &Keys, under_way_at_boot: bool) -> Option<Round> {
        if let Some(member) = &mut self.member {
            member.start_run(keys)?;
        }
        let own = (keys.run(), self.timetable.clone());
        self.under_way_at_boot = under_way_at_boot;
        let mut player = self.new_player(own.clone())?;
        let voices = Voices::new(
            &self.fleet,
            keys,
            self.relay_state.as_ref().map(|it| it.index),
        )?;
        self.blob_buffer.start_run();
        *player.blob_buffer_mut() = core::mem::take(&mut self.blob_buffer);
        let mut round = Round::new(&self.fleet, own, voices, player, under_way_at_boot);
        round.tag_announcement(&self.announcements);
        Some(round)
    }
}

impl Carrier for Fenced {
    fn start_run(&mut self, keys: &Keys, under_way_at_boot: bool) {
        self.end_run();
        self.round = self.new_round(keys, under_way_at_boot).map(Box::new);
    }

    fn end_run(&mut self) {
        let is_decided = self.is_decided();
        if !IS_SMALL {
            self.heard = self.window.take().and_then(|it| it.end());
        }
        let is_untold = self.is_idle() && self.relay_state.is_none();
        let Some(mut round) = self.round.take() else {
            return;
        };
        // A rover is told nothing of an idle run. But a change is refused unless its station has seen the last run
        // commit, and that must not depend on whether others have entered.
        let idle = (round.proposal.as_ref().filter(|_| is_untold))
            .and_then(|it| it.snapshot.header().copied());
        self.decided_header = (round.sealed_header.or(idle)).filter(|_| round.player.is_decided());
        if let (Some(relay_state), Player::Relay(relay)) = (&mut self.relay_state, &round.player) {
            relay_state.end_run(relay, round.preface.as_ref(), self.decided_header.is_some());
            // It may only have been jammed in the roll call, or have missed that.
            relay_state.link_estimates.is_deaf &= !round.has_heard_fence && !self.under_way_at_boot;
        }
        if let Player::Rover(rover) = &round.player {
            self.known_clone = rover.next_clone();
        }
        self.blob_buffer = core::mem::take(round.player.blob_buffer_mut());
        self.last_preface = round.preface.unwrap_or_default();
        if let Some(member) = &mut self.member {
            member.newest_named = self.last_preface.newest_named;
            member.note_first_step(round.first_step, round.progress.entries);
            member.end_run(&self.blob_buffer, &self.last_preface.asks);
        }
        self.announcements.end_run(&self.blob_buffer);
        if is_untold && is_decided {
            round.report.stall = Some(Stall::TooFewRovers);
        } else if is_decided || !round.has_heard {
            round.report.stall = (!is_decided).then_some(Stall::NoRollCall);
        }
        self.last_report = Some(round.report);
    }

    fn hold_snapshot(&mut self, snapshot: Arc<Snapshot>) {
        if let Some(member) = &mut self.member {
            member.hold_snapshot(snapshot);
        }
    }

    fn hold_decision(&mut self, run: Run, decision: Option<PackedDecision>) {
        if let Some(member) = &mut self.member {
            member.archive.keep(run, decision);
        }
    }

    fn has_decision(&self, run: Run) -> bool {
        self.member.as_ref().is_some_and(|it| it.archive.has(run))
    }

    fn hold_numbering(&mut self, numbering: &crate::Numbering) {
        (self.member.iter_mut()).for_each(|it| it.archive.hold_numbering(numbering));
    }

    fn asks(&self) -> &[Range<Run>] {
        self.member.as_ref().map_or(&[], |it| &it.asked)
    }

    fn hold_asks(&mut self, asks: &[Range<Run>]) {
        (self.member.iter_mut()).for_each(|it| it.asked = asks.to_vec());
    }

    fn seek_from(&mut self, run: Run) {
        if let Some(member) = &mut self.member {
            member.archive.seek_from(run);
        }
    }

    fn take_learned(&mut self) -> Vec<(Run, Decision)> {
        (self.member.as_mut()).map_or_else(Vec::new, |it| core::mem::take(&mut it.learned))
    }

    fn offer_report(&mut self, offer: Offer) {
        self.offer = Some(offer);
    }

    fn take_offer(&mut self) -> Option<Offer> {
        self.offer.take()
    }

    fn take_window(&mut self) -> Option<Heard> {
        self.heard.take()
    }

    fn advance(&mut self, slot: Slot) {
        self.advance_window(slot);
        let block = self.timetable.block_at(slot);
        let Some(round) = (self.round.as_mut()).filter(|it| it.block.index < block.index) else {
            return;
        };
        round.end_block();
        if block.stage == Stage::Contest {
            round.offer(&self.announcements, self.relay_state.as_ref());
            self.member.as_mut().and_then(|it| round.hand_in(it));
        } else if block.index > self.timetable.last(Stage::Spread) {
            round.read_text(self.member.as_ref(), self.relay_state.as_mut());
        }
        if let Some(it) = self
            .relay_state
            .as_mut()
            .filter(|_| block.stage == Stage::Offers)
        {
            it.command = self.announcements.due_after(&self.fleet, round.report.run);
        }
        let seed = mix(self.salt ^ round.report.run, self.id.into());
        round.begin(block, self.member.as_mut(), self.relay_state.as_mut(), seed);
    }

    fn is_idle(&self) -> bool {
        let header = (self.sealed_header()).or_else(|| self.proposal()?.snapshot.header().copied());
        (self.round.as_ref()).is_some_and(|it| it.report.rovers_heard == Some(0))
            && header.is_some_and(|it| it.command.is_none() && it.joining.is_none())
    }

    fn is_untouched(&self) -> bool {
        self.round.as_ref().is_some_and(|it| {
            let is_early = it.block.index < self.timetable.last(Stage::RollCall);
            it.may_enter && !it.has_heard && (is_early || self.relay_state.is_none())
        })
    }

    fn takes_own_entry(&self) -> bool {
        let is_early = |it: &Round| it.block.index < self.timetable.last(Stage::Contest);
        self.member.as_ref().is_some_and(|it| it.row.is_none())
            && (self.round.as_ref()).is_some_and(|it| it.may_enter && is_early(it))
    }

    fn base(&self) -> Base {
        let holdings = self.player().and_then(|it| match it {
            Player::Relay(it) => it.acceptors_holdings(),
            Player::Rover(it) => it.acceptors_holdings(),
        });
        let is_listed =
            |it: &Round| it.block.index >= self.timetable.first(Stage::Invitations).index;
        match holdings.filter(|_| self.round.as_deref().is_some_and(is_listed)) {
            Some(it) => Base::Likely((it.snapshot as u32).checked_sub(1).map(Run::from)),
            None => Base::Awaited,
        }
    }

    fn enter(&mut self, entry: Entry, bundle: Option<Bundle>) {
        (self.member.iter_mut()).for_each(|it| it.enter(&entry, bundle.as_ref()));
    }

    fn proposal(&self) -> Option<&Arc<Proposal>> {
        self.round.as_ref()?.proposal.as_ref()
    }

    fn letters(&self, after: Option<Run>) -> Vec<Brought> {
        let row_cipher = self.member.as_ref().and_then(|it| it.row_cipher.as_ref());
        let both = self.round.as_ref().zip(row_cipher);
        both.map_or_else(Vec::new, |(round, it)| {
            let delivered = (round.player.rover().filter(|_| round.preface.is_none()))
                .into_iter()
                .flat_map(|it| it.blob_buffer.delivered_urgent())
                .map(|it| Enclosed::heard(self.fleet.epoch(), round.report.run, &it));
            let all = round.bundles.iter().cloned().chain(delivered);
            it.open_letters(&Vec::from_iter(all), after)
        })
    }

    fn takes_voters_entry(&self) -> bool {
        self.round.as_ref().is_some_and(|it| {
            let is_early = it.block.index < self.timetable.first(Stage::VoterEntries).index;
            is_early && !it.has_entered && it.player.relay().is_some_and(Relay::may_enter)
        })
    }

    fn enter_as_voter(&mut self, disk: Disk) {
        if let (Some(round), Some(relay_state)) = (&mut self.round, &self.relay_state)
            && let Player::Relay(relay) = &mut round.player
        {
            round.has_entered = true;
            relay.enter_voter(relay_state.entry(disk));
        }
    }

    fn sealed_header(&self) -> Option<Header> {
        self.round.as_ref()?.sealed_header
    }

    fn replica(&self) -> Option<Vec<u8>> {
        let replica = &self.relay_state.as_ref()?.replica;
        replica.header().map(|_| replica.bytes().to_vec())
    }

    fn hold_replica(&mut self, bytes: &[u8]) -> Option<Header> {
        self.relay_state.as_mut()?.hold_if_newer(bytes)
    }

    /// An entry is an endorsement, unless no relay was there to hear it, or word came that it made no proposal.
    fn may_have_endorsed(&self) -> bool {
        let has_row = self.member.as_ref().is_some_and(|it| it.row.is_some());
        self.round.as_ref().is_some_and(|it| {
            let is_open = it.has_heard && !matches!(it.player.text(), Some(Text::Report(_)));
            is_open && (has_row || it.has_entered)
        })
    }

    fn cast_vote(&mut self) {
        if let Some(round) = self.round.as_mut().filter(|it| it.sealed_header.is_some())
            && let Player::Relay(relay) = &mut round.player
        {
            round.progress.voted = true;
            relay.cast_vote();
        }
    }

    fn is_decided(&self) -> bool {
        let is_read = self.member.is_none() || self.proposal().is_some();
        is_read && (self.round.as_ref()).is_some_and(|it| it.player.is_decided())
    }

    fn decided_header(&self) -> Option<Header> {
        self.decided_header
    }

    fn has_foreign_own_entry(&self) -> bool {
        self.rover().is_some_and(Rover::has_heard_clone)
    }

    fn hear(&mut self, slot: Slot, frame: &dyn Received) -> Result<(), Discard> {
        (self.on_air_mut().ok_or(Discard::OutOfBlock)?).hear(slot, frame)
    }

    fn frame(&self, slot: Slot, salt: u64, frame: &mut [u8]) {
        let round = self.on_air().expect("a run is under way");
        if round.speak(slot, frame).is_none() {
            round.voices.fill([slot, self.id.into(), salt], frame);
        }
    }

    fn opens(&self, slot: Slot) -> bool {
        self.on_air().is_some_and(|it| it.opens(slot))
    }

    fn spares(&self, _: Slot) -> bool {
        (self.round.as_ref()).is_none_or(|it| it.block.stage == Stage::Beacon)
    }

    fn progress(&self) -> Progress {
        let progress = (self.round.as_ref()).map_or_else(Progress::default, |it| it.progress);
        let votes = (self.player().and_then(Player::relay)).map_or(0, |it| it.votes().len());
        let invited = self.rover().is_some_and(Rover::is_invited);
        Progress {
            votes,
            invited,
            ..progress
        }
    }

    fn plan(&self, block: u64) -> Option<Cow<'_, Plan>> {
        let block = self.timetable.with_window_blocks().nth(block as usize)?;
        let is_asleep =
            self.window.is_none() && Some(block) != self.timetable.blocks().get(block.index);
        self.on_air().filter(|_| !is_asleep)?.plan(block)
    }

    fn prepare(&mut self) {
        if let Some(round) = &mut self.round
            && let Player::Rover(rover) = &mut round.player
        {
            rover.draw_ahead(&round.voices);
        }
    }

    fn link_estimates(&self) -> Option<&LinkEstimates> {
        Some(&self.relay_state.as_ref()?.link_estimates)
    }

    fn hold_link_estimates(&mut self, link_estimates: LinkEstimates) {
        if let Some(relay_state) = &mut self.relay_state {
            relay_state.link_estimates = link_estimates;
        }
    }

    fn take_fix(&mut self, fix: crate::Place, error_m: f64) {
        (self.on_air_mut().into_iter()).for_each(|it| it.take_fix(fix, error_m));
    }

    fn set_battery(&mut self, percent: Option<u8>) {
        (self.relay_state.iter_mut()).for_each(|it| it.battery = batteries::level(percent));
    }

    fn reservations(&self) -> Vec<(Index, u64, usize)> {
        self.rover()
            .into_iter()
            .flat_map(Rover::reservations)
            .collect()
    }

    fn announce(&mut self, announcements: &[(crate::Serial, &[u8])]) {
        self.announcements.announce(announcements);
        (self.round.iter_mut()).for_each(|it| it.tag_announcement(&self.announcements));
    }

    fn hold_command(&mut self, command: Option<crate::carrier::Command>) {
        self.announcements.command = command;
        (self.round.iter_mut()).for_each(|it| it.tag_announcement(&self.announcements));
    }

    fn take_announcements(&mut self) -> Vec<Vec<u8>> {
        core::mem::take(&mut self.announcements.arrived)
    }

    fn holders(&self, announcement: &[u8]) -> Vec<StationId> {
        let (preface, row_cipher) = (
            (self.round.as_ref()).map_or(Some(&self.last_preface), |it| it.preface.as_ref()),
            self.member.as_ref().and_then(|it| it.row_cipher.as_ref()),
        );
        let Some(preface) = preface.filter(|it| it.announcement == tag_of(announcement)) else {
            return Vec::new();
        };
        let holds = |number: usize| {
            let byte = preface.holders.get(number / 8);
            byte.is_some_and(|it| it >> (number % 8) & 1 == 1)
        };
        let rovers = (0..).zip(
            self.fleet
                .aliased()
                .map_while(|it| Some(row_cipher?.id_of(it))),
        );
        let stations = self
            .fleet
            .fence()
            .into_iter()
            .flat_map(|it| &it.fence().stations);
        let all = rovers.chain((self.timetable.load().rovers..).zip(stations.map(|it| it.id)));
        Vec::from_iter(all.filter(|&(number, _)| holds(number)).map(|(_, id)| id))
    }

    fn last_report(&self) -> Option<&RunReport> {
        self.last_report.as_ref()
    }

    fn fingerprint(&self, mut state: &mut dyn Hasher) {
        let own = self.member.as_ref().map(|it| (&it.snapshot, &it.row));
        let replica = self
            .relay_state
            .as_ref()
            .map(|it| (&it.replica, it.has_committed));
        (own, replica, self.player(), self.progress().voted).hash(&mut state);
    }
}
