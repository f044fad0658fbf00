//! One run at one station, as its radio sees it: a plan for each block, and sealed frames.

use alloc::borrow::Cow;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::announcements::{Announcements, Holding, tag_of};
use super::batteries;
use super::member::Member;
use super::player::Player;
use super::relay_state::{Preface, RelayState};
use super::spread::Text;
use super::voices::{Address, Voices};
use super::{Drafter, Gather, VoterEntry};
use crate::carrier::Progress;
use crate::chain::Header;
use crate::fence::Index;
use crate::fence::access::Act;
use crate::fence::frames::{Ask, Kind, Label};
use crate::fence::timetable::{Block, Stage, Timetable};
use crate::snapshot::{Enclosed, Proposal};
use crate::{Discard, Fleet, Place, Plan, Received, Run, RunReport, Slot, Stall};

#[derive(Clone)]
pub(super) struct Round {
    fleet: Arc<Fleet>,
    timetable: Arc<Timetable>,
    pub voices: Voices,
    pub player: Player,
    pub block: Block,
    /// None for a relay in open cells, whose radio has it as a pledge already.
    plan: Option<Plan>,
    /// How many of the plan's frames the player has been told of.
    noted: usize,
    /// The one whose tag the player has.
    announcement: Option<Label>,
    pub may_enter: bool,
    /// Whether a fixed station has entered as a voter.
    pub has_entered: bool,
    has_offered: bool,
    pub has_heard: bool,
    /// Whether that was in a stage which [no rover bears on](Stage::concerns_fence_alone).
    pub has_heard_fence: bool,
    pub preface: Option<Preface>,
    pub proposal: Option<Arc<Proposal>>,
    /// Those that came with the proposal or the report, at a rover.
    pub bundles: Vec<Enclosed>,
    /// The first run whose state the proposal lacks, at a rover.
    pub first_step: Option<Run>,
    /// That of the proposal, once a fixed station has taken that as its snapshot.
    pub sealed_header: Option<Header>,
    pub report: RunReport,
    pub progress: Progress,
}

/// The window has none.
struct NoProposal;

impl Drafter for NoProposal {
    fn draft(&self, _: &[VoterEntry], _: &Gather) -> Text {
        unreachable!("the window has no offers")
    }

    fn is_quorum(&self, _: &[u8], _: &[Index]) -> bool {
        unreachable!("the window has no decision")
    }
}

impl Round {
    pub fn new(
        fleet: &Arc<Fleet>,
        (run, timetable): (Run, Arc<Timetable>),
        voices: Voices,
        player: Player,
        under_way_at_boot: bool,
    ) -> Round {
        Round {
            fleet: fleet.clone(),
            voices,
            player,
            block: timetable.blocks()[0],
            timetable,
            plan: Some(Plan::default()),
            noted: 0,
            announcement: None,
            may_enter: !under_way_at_boot,
            has_entered: false,
            has_offered: false,
            has_heard: false,
            has_heard_fence: false,
            preface: None,
            proposal: None,
            bundles: Vec::new(),
            first_step: None,
            sealed_header: None,
            report: RunReport {
                stall: Some(Stall::NoWordFromRoot),
                relays_needed: fleet.quorum(),
                ..RunReport::new(run)
            },
            progress: Progress::default(),
        }
    }

    /// Tells the player which announcement it holds. A driver may say so until the roll call ends.
    pub fn tag_announcement(&mut self, announcements: &Announcements) {
        if self.block.index <= self.timetable.last(Stage::RollCall) {
            let first = announcements.outgoing.first();
            let lacks_keys = announcements
                .command
                .is_some_and(|it| !it.has_keys || it.abstains);
            self.player.tag_announcement(Holding {
                tag: first.map_or(0, |it| tag_of(&it.bytes)),
                lacks_keys,
                lags: announcements.lags(),
            });
            self.announcement = first.map(|it| it.label);
        }
    }

    /// Hands the player its announcements and a fixed station's snapshot, once.
    pub fn offer(&mut self, announcements: &Announcements, relay_state: Option<&RelayState>) {
        if core::mem::replace(&mut self.has_offered, true) {
            return;
        }
        if let (Player::Relay(relay), Some(relay_state)) = (&mut self.player, relay_state) {
            relay_state.offer(relay);
        }
        let word = self.announcement.zip(self.player.root_has_announcement());
        let blob_buffer = self.player.blob_buffer_mut();
        if announcements.command.is_none_or(|it| it.is_handed_in) {
            (announcements.outgoing.iter()).for_each(|it| blob_buffer.offer(it.label, &it.bytes));
        }
        word.inspect(|&(label, has_it)| blob_buffer.note_roots_word(label, has_it));
    }

    /// Hands the player a rover's entry and blobs, once the entry is saved.
    pub fn hand_in(&mut self, member: &mut Member) -> Option<()> {
        let (row, ask) = (
            member.row.clone().filter(|_| self.may_enter)?,
            member.archive.ask(),
        );
        self.may_enter = false;
        match &mut self.player {
            Player::Relay(relay) => {
                relay.enter(member.number, &row, ask);
                member.offer(
                    relay.acceptors_holdings()?.snapshot,
                    relay.blob_buffer_mut(),
                )
            }
            Player::Rover(rover) => {
                rover.enter(row);
                member.offer(rover.acceptors_holdings()?.snapshot, &mut rover.blob_buffer);
                let blobs = &rover.blob_buffer;
                let urgency = blobs.lacked().map(|it| member.urgency(it, blobs)).max();
                (rover.urgency, rover.ask) = (urgency.unwrap_or(0), ask);
                rover.announces = blobs.lacked().any(|it| it.kind == Kind::Announcement);
                rover.is_pressed = rover.announces || member.is_unheard();
                Some(())
            }
        }
    }

    /// Takes the proposal or the report, once it is whole.
    pub fn read_text(
        &mut self,
        member: Option<&Member>,
        mut relay_state: Option<&mut RelayState>,
    ) -> Option<()> {
        let text = self.player.text().filter(|_| self.preface.is_none())?;
        let (Text::Proposal(bytes) | Text::Report(bytes)) = text;
        let (preface, bytes) = Preface::split(bytes)?;
        let row_cipher = member.and_then(|it| it.row_cipher.as_ref());
        if let Text::Report(_) = text {
            let (report, rest) = postcard::take_from_bytes(bytes).ok()?;
            (self.report, self.bundles) = (report, Enclosed::read(rest));
            // A relay knows rovers only by their aliases.
            let heard = self.report.heard.iter();
            self.report.heard = heard
                .filter_map(|&it| Some(row_cipher?.id_of(it)))
                .collect();
            self.report.heard.sort_unstable();
        } else {
            self.sealed_header = relay_state.as_mut().and_then(|it| it.hold(bytes));
            let proposal = row_cipher.and_then(|it| it.open_proposal(bytes));
            (self.bundles, self.first_step) =
                (row_cipher.and_then(|it| it.enclosed_in(bytes))).unwrap_or_default();
            let (entries, down) = match &proposal {
                Some(it) => Some((it.entrants(&self.fleet), it.relays_down().to_vec())),
                None => (self.sealed_header.and(relay_state)).map(|it| it.replica.summary()),
            }
            .unzip();
            self.proposal = proposal.map(Arc::new);
            self.progress.entries = entries.unwrap_or(0);
            self.report.stall = Some(Stall::TooFewVotes);
            self.report.rovers_heard = Some(preface.rovers_heard);
            self.report.relays_heard = Some(preface.relays_heard);
            self.report.relays_down = down;
        }
        self.report.lapsed = (self.report.run.checked_sub(preface.lapsed_age.into()))
            .filter(|_| preface.lapsed_age > 0);
        self.report.are_disks_sound = preface.are_disks_sound;
        let (fence, run) = (self.fleet.fence()?.fence(), self.report.run);
        self.report.batteries =
            batteries::percents(fence, run / self.fleet.rest(), &preface.levels);
        if let Player::Rover(rover) = &mut self.player {
            rover.awaits_delivery = preface.has_deliveries;
            rover.forget_text();
        }
        self.preface = Some(preface);
        Some(())
    }

    /// Tells the player of all that it has sent in the block under way.
    pub fn end_block(&mut self) {
        self.note_turns_before(usize::MAX);
    }

    /// Begins a later `block`, and plans it. `seed` is the station's own, for its choices in this run. The
    /// window has no `member` and no `relay_state`.
    pub fn begin(
        &mut self,
        block: Block,
        member: Option<&mut Member>,
        relay_state: Option<&mut RelayState>,
        seed: u64,
    ) {
        (self.block, self.noted) = (block, 0);
        match &mut self.player {
            Player::Relay(relay) => {
                if let Some(relay_state) = relay_state {
                    if block.stage == Stage::Offers {
                        relay_state.take_blobs(relay);
                    }
                    relay.begin(&block, relay_state);
                    // The retry may have other acceptors.
                    if block.stage == Stage::Gather && block.is_retry {
                        relay_state.offer(relay);
                    }
                } else {
                    relay.begin(&block, &NoProposal);
                }
                self.plan = (!block.stage.opens_cells())
                    .then(|| Plan::of_relay(&relay.plan(&self.voices), &self.fleet));
            }
            Player::Rover(rover) => {
                rover.begin(&block);
                if let (Stage::Blobs, Some(member)) = (block.stage, member) {
                    member.answer(Ask::from_bytes(&rover.asked), &mut rover.blob_buffer);
                }
                if block.stage != Stage::Delivery || rover.awaits_delivery {
                    self.voices.tune_in(block.stage, rover.listeners());
                }
                // A rover sleeps through most blocks.
                let acts = match block.stage.is_for_rovers() || block.stage.opens_cells() {
                    true => rover.plan(&self.voices),
                    false => Vec::new(),
                };
                let sleeps = acts.iter().all(|it| matches!(it, Act::Sleep));
                let plan = (self.plan).insert(Plan::of_rover(if sleeps { &[] } else { &acts }));
                if block.stage == Stage::Blobs {
                    rover.wrap_blobs(&plan.speak, &self.voices, seed);
                }
            }
        }
    }

    /// That of the block under way, or of a later one that a fixed station pledges in it.
    pub fn plan(&self, block: &Block) -> Option<Cow<'_, Plan>> {
        if *block == self.block && self.plan.is_some() {
            return self.plan.as_ref().map(Cow::Borrowed);
        }
        match &self.player {
            Player::Relay(it) => Some(Cow::Owned(Plan::of_relay(
                &it.plan_ahead(block, &self.voices),
                &self.fleet,
            ))),
            Player::Rover(_) => None,
        }
    }

    pub fn take_fix(&mut self, fix: Place, error_m: f64) {
        if let Player::Relay(relay) = &mut self.player
            && self.block.stage == Stage::RollCall
            && relay.take_fix(fix, error_m)
        {
            self.plan = Some(Plan::of_relay(&relay.plan(&self.voices), &self.fleet));
        }
    }

    /// Whether it would look at a frame in `slot`.
    pub fn opens(&self, slot: Slot) -> bool {
        self.offset(slot).is_some() && self.binding().is_some()
    }

    pub fn hear(&mut self, slot: Slot, frame: &dyn Received) -> Result<(), Discard> {
        let offset = self.offset(slot).ok_or(Discard::OutOfBlock)?;
        let Some(binding) = self.binding() else {
            return Ok(());
        };
        if !self.has_length(frame.bytes()) {
            return Err(Discard::WrongLength);
        }
        self.note_turns_before(offset + self.fleet.class().radio.turnaround_slots as usize);
        let address = Address::new(&self.block, slot, binding);
        let Some(body) = self.voices.open(address, frame) else {
            // In an open cell filler is no fault, and a count of it would show whether rovers are near.
            return self
                .block
                .stage
                .opens_cells()
                .then_some(())
                .ok_or(Discard::Unopened);
        };
        self.has_heard = true;
        self.has_heard_fence |= self.block.stage.concerns_fence_alone();
        self.player.hear(offset, &body, frame)
    }

    /// None for filler.
    pub fn speak(&self, slot: Slot, frame: &mut [u8]) -> Option<()> {
        let offset = self.offset(slot).filter(|_| self.has_length(frame))?;
        let address = Address::new(&self.block, slot, self.binding()?);
        (self.player).frame(offset, &mut frame[..self.block.body_len])?;
        self.voices.seal(address, self.player.near(offset)?, frame)
    }

    /// That of `slot` in the block under way. A slow radio's pause lets all its frames arrive in it.
    fn offset(&self, slot: Slot) -> Option<usize> {
        Some(slot.checked_sub(self.block.first_slot)? as usize).filter(|&it| it < self.block.slots)
    }

    /// The beacon's frames are no player's.
    fn binding(&self) -> Option<u64> {
        (self.player.binding()).filter(|_| self.block.stage != Stage::Beacon)
    }

    fn has_length(&self, frame: &[u8]) -> bool {
        frame.len() == self.block.frame_len()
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
}
