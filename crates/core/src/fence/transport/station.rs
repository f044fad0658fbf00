//! The carrier of a fenced fleet. It plays a [`Relay`] or a [`Rover`] in each run. A parked rover
//! plays a relay, which it gives its row and its vote.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};
use core::ops::Range;

use super::archive::Ask;
use super::blob_buffer::{BlobBuffer, Kind, Label};
use super::member::Member;
use super::relay_state::{Preface, RelayState, rovers};
use super::voices::{Address, Voices};
use super::{Relay, Rover, Sign, Text, batteries};
use crate::carrier::{Carrier, Progress};
use crate::fence::access::Act;
use crate::fence::timetable::{Block, Stage, Timetable};
use crate::fence::{Index, LinkEstimates};
use crate::snapshot::decision::PackedDecision;
use crate::snapshot::{Bundle, Entry, Proposal, Snapshot, hash};
use crate::wire::mix::mix;
use crate::{
    Decision, Fleet, Keys, Plan, Received, Run, RunReport, Slot, Stall, StationId, TAG_LEN,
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
    /// Those that it passes on, and those that have arrived.
    announced: Vec<(Label, Vec<u8>)>,
    announcements: Vec<Vec<u8>>,
    round: Option<Box<Round>>,
    last_report: Option<RunReport>,
    last_preface: Preface,
}

#[derive(Clone, Hash)]
#[expect(clippy::large_enum_variant, reason = "its round is boxed")]
enum Player {
    Relay(Relay),
    Rover(Rover),
}

/// Does the same with either player.
macro_rules! either {
    ($player:expr, $it:ident => $work:expr) => {
        match $player {
            Player::Relay($it) => $work,
            Player::Rover($it) => $work,
        }
    };
}

#[derive(Clone)]
struct Round {
    voices: Voices,
    player: Player,
    block: Block,
    /// None for a relay in open cells, whose radio has it as a pledge already.
    plan: Option<Plan>,
    /// How many of the plan's frames the player has been told of.
    noted: usize,
    /// The one whose tag the player has.
    announcement: Option<Label>,
    may_enter: bool,
    has_offered: bool,
    has_heard: bool,
    preface: Option<Preface>,
    proposal: Option<Arc<Proposal>>,
    report: RunReport,
    progress: Progress,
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
            announced: Vec::new(),
            announcements: Vec::new(),
            round: None,
            last_report: None,
            last_preface: Preface::default(),
        };
        (it.relay_state.is_some() || it.member.is_some()).then_some(it)
    }

    fn player(&self) -> Option<&Player> {
        Some(&self.round.as_ref()?.player)
    }

    fn new_round(&mut self, keys: &Keys, under_way_at_boot: bool) -> Option<Round> {
        if let Some(member) = &mut self.member {
            member.start_run(keys)?;
        }
        let mut player = match &mut self.relay_state {
            Some(it) => Player::Relay(it.start_run(keys.run(), self.salt, under_way_at_boot)?),
            None => {
                let (layout, timetable) = (self.fleet.fence()?.clone(), self.timetable.clone());
                let own = (self.member.as_ref()?.number, self.salt);
                Player::Rover(Rover::new(layout, timetable, own, under_way_at_boot))
            }
        };
        let voices = Voices::new(
            &self.fleet,
            keys,
            self.relay_state.as_ref().map(|it| it.index),
        )?;
        if let Player::Rover(it) = &mut player {
            it.known_clone = self.known_clone;
        }
        self.blob_buffer.start_run();
        either!(&mut player, it => it.blob_buffer = core::mem::take(&mut self.blob_buffer));
        Some(Round {
            voices,
            player,
            block: self.timetable.blocks()[0],
            plan: Some(Plan::default()),
            noted: 0,
            announcement: None,
            may_enter: !under_way_at_boot,
            has_offered: false,
            has_heard: false,
            preface: None,
            proposal: None,
            report: RunReport {
                run: keys.run(),
                stall: Some(Stall::NoWordFromRoot),
                rovers_heard: None,
                rovers_needed: self.fleet.quorum(),
                relays_down: None,
                awaited: Vec::new(),
                batteries: Vec::new(),
            },
            progress: Progress::default(),
        })
    }

    /// Tells the player which announcement it holds. A driver may say so only once the run has begun.
    fn tag_announcement(&mut self) -> Option<()> {
        let roll_call = self.timetable.last(Stage::RollCall);
        let round = (self.round.as_mut()).filter(|it| it.block.index <= roll_call)?;
        let first = self.announced.first();
        let tag = first.map_or(0, |it| tag_of(&it.1));
        match &mut round.player {
            Player::Relay(it) => it.holdings.announcement = tag,
            Player::Rover(it) => it.announcement = tag,
        }
        round.announcement = first.map(|it| it.0);
        Some(())
    }

    /// Hands the player its blobs, and a rover's entry once that is saved.
    fn hand_in(&mut self) -> Option<()> {
        let round = self.round.as_mut()?;
        if !core::mem::replace(&mut round.has_offered, true) {
            for (label, bytes) in &self.announced {
                either!(&mut round.player, it => it.blob_buffer.offer(*label, bytes));
            }
            // A restart or a new epoch clears what was delivered, and all would then press to hand it in.
            if let Some(label) = round.roots_announcement() {
                either!(&mut round.player, it => it.blob_buffer.note_delivered(label));
            }
        }
        let member = self.member.as_mut().filter(|_| round.may_enter)?;
        let (row, ask) = (member.row.clone()?, member.archive.ask());
        round.may_enter = false;
        match &mut round.player {
            Player::Relay(relay) => {
                relay.enter(member.number, &row, ask);
                member.offer(relay.acceptors_holdings()?.snapshot, &mut relay.blob_buffer)
            }
            Player::Rover(rover) => {
                rover.enter(row);
                member.offer(rover.acceptors_holdings()?.snapshot, &mut rover.blob_buffer);
                rover.needs_state = member.needs_state_from_its_cells();
                rover.may_leave_snapshot = member.may_leave_snapshot(&rover.blob_buffer);
                let urgency = rover
                    .blob_buffer
                    .lacked()
                    .map(|it| member.urgency(it, &rover.blob_buffer))
                    .max();
                (rover.urgency, rover.ask) = (urgency.unwrap_or(0), ask);
                rover.is_pressed =
                    (rover.blob_buffer.lacked()).any(|it| it.kind == Kind::Announcement);
                Some(())
            }
        }
    }

    /// Takes the proposal or the report, once it is whole.
    fn read_text(&mut self) -> Option<()> {
        let round = &mut **self.round.as_mut().filter(|it| it.preface.is_none())?;
        let text = either!(&round.player, it => it.text())?;
        let (Text::Proposal(bytes) | Text::Report(bytes)) = text;
        let (preface, bytes) = Preface::split(bytes)?;
        let enciphered =
            (self.member.as_ref()).and_then(|it| Some((it.row_cipher.as_ref()?, &it.snapshot)));
        if let Text::Report(_) = text {
            round.report = postcard::from_bytes(bytes).ok()?;
            // A relay knows rovers only by their aliases.
            let awaited = round.report.awaited.iter();
            round.report.awaited = awaited
                .filter_map(|&it| Some(enciphered?.0.id_of(it)))
                .collect();
            round.report.awaited.sort_unstable();
        } else {
            let proposal = enciphered
                .and_then(|(row_cipher, snapshot)| row_cipher.open_proposal(bytes, snapshot));
            let (entries, down) = match (&proposal, &self.relay_state) {
                (Some(it), _) => Some((it.entrants(&self.fleet), it.relays_down().to_vec())),
                (None, relay_state) => relay_state
                    .as_ref()
                    .and_then(|it| it.replica.summary(bytes)),
            }
            .unzip();
            (round.proposal, round.progress.entries) =
                (proposal.map(Arc::new), entries.unwrap_or(0));
            round.report.stall =
                Some(entries.map_or(Stall::FetchingSnapshot, |_| Stall::TooFewVotes));
            (round.report.rovers_heard, round.report.relays_down) =
                (Some(preface.rovers_heard), down);
        }
        let (fence, run) = (self.fleet.fence()?.fence(), round.report.run);
        round.report.batteries = batteries::percents(fence, run, &preface.levels);
        if let Player::Rover(rover) = &mut round.player {
            rover.awaits_delivery = preface.has_deliveries;
        }
        round.preface = Some(preface);
        Some(())
    }
}

impl Round {
    /// The station's own, if the root has it too.
    fn roots_announcement(&self) -> Option<Label> {
        (self.announcement).filter(|_| either!(&self.player, it => it.root_has_announcement()))
    }

    /// That of `slot` in the block under way. A slow radio's pause lets all its frames arrive in it.
    fn offset(&self, slot: Slot) -> Option<usize> {
        Some(slot.checked_sub(self.block.first_slot)? as usize).filter(|&it| it < self.block.slots)
    }

    fn address(&self, slot: Slot, frame: &[u8]) -> Option<Address> {
        let binding = either!(&self.player, it => it.binding())?;
        let stage = (self.block.stage, self.block.nth);
        (frame.len() == self.block.body_len + TAG_LEN).then_some(Address {
            stage,
            slot,
            binding,
        })
    }

    /// Making a frame changes nothing, so this is where a relay learns what it has sent before `offset`.
    /// Turns with nothing heard between them carried the same rows, so only the last counts.
    fn note_turns_before(&mut self, offset: usize) {
        let speak = self.plan.as_ref().map_or(&[][..], |it| &it.speak);
        let past = speak.partition_point(|&it| (it as usize) < offset);
        if let Player::Relay(relay) = &mut self.player
            && past > self.noted
        {
            relay.note_sent(speak[past - 1] as usize);
            self.noted = past;
        }
    }

    fn hear(&mut self, slot: Slot, frame: &dyn Received, turnaround: u64) -> Option<()> {
        let (offset, address) = (self.offset(slot)?, self.address(slot, frame.bytes())?);
        self.note_turns_before(offset + turnaround as usize);
        let body = self.voices.open(address, frame)?;
        self.has_heard = true;
        either!(&mut self.player, it => it.hear(offset, &body))
    }

    fn speak(&self, slot: Slot, frame: &mut [u8]) -> Option<()> {
        let (offset, address) = (self.offset(slot)?, self.address(slot, frame)?);
        either!(&self.player, it => it.frame(offset, &mut frame[..self.block.body_len]))?;
        let near = match &self.player {
            Player::Relay(it) => it.station(),
            Player::Rover(it) => it.listener_at(offset)?,
        };
        self.voices.seal(address, near, frame)
    }
}

impl Carrier for Fenced {
    fn start_run(&mut self, keys: &Keys, under_way_at_boot: bool) {
        self.end_run();
        self.round = self.new_round(keys, under_way_at_boot).map(Box::new);
        self.tag_announcement();
    }

    fn end_run(&mut self) {
        let is_decided = self.is_decided();
        let Some(mut round) = self.round.take() else {
            return;
        };
        if let (Some(relay_state), Player::Relay(relay)) = (&mut self.relay_state, &round.player) {
            relay_state.end_run(relay);
        }
        if let Player::Rover(rover) = &round.player {
            self.known_clone = rover.next_clone();
        }
        self.blob_buffer = either!(round.player, it => it.blob_buffer);
        self.last_preface = round.preface.unwrap_or_default();
        if let Some(member) = &mut self.member {
            member.end_run(&self.blob_buffer, &self.last_preface.asks);
        }
        let arrived = self.blob_buffer.whole(Kind::Announcement).map(|it| it.1);
        self.announcements = arrived
            .filter(|it| self.announced.iter().all(|own| own.1 != *it))
            .collect();
        if is_decided || !round.has_heard {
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
            member.archive.first_run = Some(run);
        }
    }

    fn take_learned(&mut self) -> Vec<(Run, Decision)> {
        (self.member.as_mut()).map_or_else(Vec::new, |it| core::mem::take(&mut it.learned))
    }

    fn advance(&mut self, slot: Slot) {
        let blocks = self.timetable.blocks();
        let block = blocks[blocks.partition_point(|it| it.first_slot <= slot) - 1];
        let Some(round) = self
            .round
            .as_mut()
            .filter(|it| it.block.index < block.index)
        else {
            return;
        };
        round.note_turns_before(usize::MAX);
        if block.stage == Stage::Contest {
            self.hand_in();
        } else if block.index > self.timetable.last(Stage::Spread) {
            self.read_text();
        }
        let round = &mut **self.round.as_mut().expect("it was there");
        (round.block, round.noted) = (block, 0);
        match (&mut round.player, &mut self.relay_state) {
            (Player::Relay(relay), Some(relay_state)) => {
                if block.stage == Stage::Offers {
                    relay_state.take_blobs(relay);
                }
                relay.begin(&block, relay_state);
                round.plan = (!block.stage.opens_cells())
                    .then(|| Plan::of_relay(&relay.plan(&round.voices), &self.fleet));
            }
            (Player::Rover(rover), _) => {
                rover.begin(&block);
                if let (Stage::Blobs, Some(member), Some(ask)) =
                    (block.stage, &mut self.member, Ask::from_bytes(&rover.asked))
                {
                    member.answer(ask, &mut rover.blob_buffer);
                }
                if block.stage != Stage::Delivery || rover.awaits_delivery {
                    (round.voices).tune_in(block.stage, rover.listeners());
                }
                let acts = rover.plan(&round.voices);
                // A rover sleeps through most blocks.
                let sleeps = acts.iter().all(|it| matches!(it, Act::Sleep));
                let plan = round
                    .plan
                    .insert(Plan::of_rover(if sleeps { &[] } else { &acts }));
                let own = mix(self.salt ^ round.report.run, self.id.into());
                for &it in plan.speak.iter().filter(|_| block.stage == Stage::Blobs) {
                    rover.wrap_blob(it as usize, mix(own, it.into()));
                }
            }
            (Player::Relay(_), None) => unreachable!("a relay comes from a relay state"),
        }
    }

    fn takes_own_entry(&self) -> bool {
        let is_early = |it: &Round| it.block.index < self.timetable.last(Stage::Contest);
        self.member.as_ref().is_some_and(|it| it.row.is_none())
            && (self.round.as_ref()).is_some_and(|it| it.may_enter && is_early(it))
    }

    fn enter(&mut self, entry: Entry, bundle: Option<Bundle>) {
        (self.member.iter_mut()).for_each(|it| it.enter(&entry, bundle.as_ref()));
    }

    fn proposal(&self) -> Option<&Arc<Proposal>> {
        self.round.as_ref()?.proposal.as_ref()
    }

    /// An entry is an endorsement, unless no relay was there to hear it, or word came that it made no proposal.
    fn may_have_endorsed(&self) -> bool {
        let is_open = |it: &Round| {
            it.has_heard && !matches!(either!(&it.player, it => it.text()), Some(Text::Report(_)))
        };
        self.member.as_ref().is_some_and(|it| it.row.is_some())
            && self.round.as_deref().is_some_and(is_open)
    }

    fn cast_vote(&mut self) {
        if let Some((round, member)) = self.round.as_mut().zip(self.member.as_ref()) {
            round.progress.voted = true;
            match &mut round.player {
                Player::Relay(relay) => relay.cast_vote(member.number),
                Player::Rover(rover) => rover.cast_vote(),
            }
        }
    }

    fn is_decided(&self) -> bool {
        let is_read = self.member.is_none() || self.proposal().is_some();
        is_read
            && (self.round.as_ref()).is_some_and(|it| either!(&it.player, it => it.is_decided()))
    }

    fn decided_header(&self) -> Option<crate::chain::Header> {
        self.relay_state.as_ref()?.replica.decided_header()
    }

    fn has_foreign_own_entry(&self) -> bool {
        matches!(self.player(), Some(Player::Rover(it)) if it.has_heard_clone())
    }

    fn hear(&mut self, slot: Slot, frame: &dyn Received) {
        if let Some(round) = &mut self.round {
            round.hear(slot, frame, self.fleet.class().radio.turnaround_slots);
        }
    }

    fn frame(&self, slot: Slot, salt: u64, frame: &mut [u8]) {
        let round = self.round.as_ref().expect("a run is under way");
        if round.speak(slot, frame).is_none() {
            round.voices.fill([slot, self.id.into(), salt], frame);
        }
    }

    fn opens(&self, slot: Slot) -> bool {
        let round = self.round.as_ref().filter(|it| it.offset(slot).is_some());
        round.is_some_and(|it| {
            it.block.stage != Stage::Beacon && either!(&it.player, it => it.binding()).is_some()
        })
    }

    fn spares(&self, _: Slot) -> bool {
        (self.round.as_ref()).is_none_or(|it| it.block.stage == Stage::Beacon)
    }

    fn progress(&self) -> Progress {
        let progress = (self.round.as_ref()).map_or_else(Progress::default, |it| it.progress);
        let votes = match self.player() {
            Some(Player::Relay(it)) => it.votes().rows().len(),
            _ => progress.voted.into(),
        };
        let invited = matches!(self.player(), Some(Player::Rover(it)) if it.is_invited());
        Progress {
            votes,
            invited,
            ..progress
        }
    }

    fn plan(&self, block: u64) -> Option<Plan> {
        let (round, block) = (
            self.round.as_ref()?,
            self.timetable.blocks().get(block as usize)?,
        );
        match &round.player {
            _ if *block == round.block && round.plan.is_some() => round.plan.clone(),
            Player::Relay(it) if block.roll_call == round.block.roll_call => Some(Plan::of_relay(
                &it.plan_ahead(block, &round.voices),
                &self.fleet,
            )),
            _ => None,
        }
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
        let round = (self.round.as_deref_mut()).filter(|it| it.block.stage == Stage::RollCall);
        if let Some(round) = round
            && let Player::Relay(relay) = &mut round.player
            && relay.take_fix(fix, error_m)
        {
            round.plan = Some(Plan::of_relay(&relay.plan(&round.voices), &self.fleet));
        }
    }

    fn set_battery(&mut self, percent: Option<u8>) {
        (self.relay_state.iter_mut()).for_each(|it| it.battery = batteries::level(percent));
    }

    fn reservations(&self) -> Vec<(Index, u64, Option<usize>)> {
        match self.player() {
            Some(Player::Rover(it)) => it.reservations().collect(),
            _ => Vec::new(),
        }
    }

    fn announce(&mut self, announcements: &[(crate::Serial, &[u8])]) {
        let labelled = |&(serial, bytes): &(_, &[u8])| (label_of(serial, bytes), bytes.into());
        self.announced = announcements.iter().map(labelled).collect();
        self.tag_announcement();
    }

    fn was_delivered(&self, serial: crate::Serial, announcement: &[u8]) -> bool {
        self.blob_buffer
            .was_delivered(label_of(serial, announcement))
    }

    fn root_holds(&self, serial: crate::Serial, announcement: &[u8]) -> bool {
        let label = self.round.as_ref().and_then(|it| it.roots_announcement());
        label.is_some_and(|it| it == label_of(serial, announcement))
    }

    fn take_announcements(&mut self) -> Vec<Vec<u8>> {
        core::mem::take(&mut self.announcements)
    }

    fn holders(&self, announcement: &[u8]) -> Vec<StationId> {
        let (preface, row_cipher) = (
            &self.last_preface,
            self.member.as_ref().and_then(|it| it.row_cipher.as_ref()),
        );
        let holds = |number: usize| {
            let byte = preface.holders.get(number / 8);
            byte.is_some_and(|it| it >> (number % 8) & 1 == 1)
        };
        let rovers = (0..).zip(rovers(&self.fleet).map_while(|it| Some(row_cipher?.id_of(it))));
        let stations = self
            .fleet
            .fence()
            .into_iter()
            .flat_map(|it| &it.fence().stations);
        let all = rovers.chain((self.timetable.load().rovers..).zip(stations.map(|it| it.id)));
        let is_meant = preface.announcement == tag_of(announcement);
        Vec::from_iter(all.filter(|it| is_meant && holds(it.0)).map(|it| it.1))
    }

    fn last_report(&self) -> Option<&RunReport> {
        self.last_report.as_ref()
    }

    fn fingerprint(&self, mut state: &mut dyn Hasher) {
        let own = self.member.as_ref().map(|it| (&it.snapshot, &it.row));
        let replica = self.relay_state.as_ref().map(|it| &it.replica);
        (own, replica, self.player(), self.progress().voted).hash(&mut state);
    }
}

/// A serial begins with 20 bits of its epoch's number. The earlier is due sooner.
fn label_of(serial: crate::Serial, announcement: &[u8]) -> Label {
    Kind::Announcement.label(!serial >> 44 << 20 | hash(&announcement) >> 44)
}

/// It is never 0.
fn tag_of(announcement: &[u8]) -> u16 {
    (hash(&announcement) as u16).max(1)
}
