//! Where a run's air goes: the table of journal/where-the-air-goes.md.

use std::collections::BTreeMap;

use quiet_mesh_core::{PhaseKind, RadioUse, StationId};
use quiet_mesh_sim::Block;
use quiet_mesh_sim::air::Reception;

/// Phases that serve one purpose, in the order of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Beacon,
    Opening,
    Contests,
    Blobs,
    Gather,
    Proposal,
    Spread,
    Exchange,
    Vote,
    Delivery,
    Watches,
    Retries,
}

#[derive(Default)]
struct Spent {
    ms: f64,
    /// The most frames that one radio sent and heard, summed over the blocks.
    busiest_ms: f64,
    /// A relay's means.
    sending_ms: f64,
    listening_ms: f64,
    /// How far into the part a relay first heard each rover's entry.
    heard_ms: BTreeMap<StationId, f64>,
}

/// One run's, for the census and then for its window.
#[derive(Default)]
pub struct Spending {
    parts: BTreeMap<(bool, Part), Spent>,
    roll_calls: usize,
    /// The block under way, with the milliseconds of its part before it.
    block: Option<(quiet_mesh_core::Block, f64)>,
    /// Each radio's frames in it, and the most of them.
    frames: Vec<usize>,
    most_frames: usize,
    in_fence: Vec<bool>,
}

fn part(block: &quiet_mesh_core::Block) -> Option<Part> {
    use PhaseKind::*;
    Some(match block.kind {
        Silence | Gossip => return None,
        _ if block.is_retry => Part::Retries,
        Beacon => Part::Beacon,
        RollCall | Verdicts | Raises | Naming => Part::Opening,
        CallRequests | Acknowledgements | Invitations => Part::Opening,
        Contest | Echoes | Reports => Part::Contests,
        Blobs => Part::Blobs,
        Gather | Pool => Part::Gather,
        Offers | Locks | Launch => Part::Proposal,
        Spread => Part::Spread,
        Exchange | Rousing => Part::Exchange,
        VoterEntries | Count | Decision => Part::Vote,
        Delivery => Part::Delivery,
        Watch | Absences | RetryRequests | Summons => Part::Watches,
    })
}

fn ms(block: &quiet_mesh_core::Block, slots: u64) -> f64 {
    (slots * block.slot_ns) as f64 / 1e6
}

impl Spending {
    pub fn plans(&mut self, block: &Block<'_>) {
        let layout = &block.layout;
        self.roll_calls += usize::from(layout.kind == PhaseKind::RollCall);
        self.block = None;
        let Some(part) = part(layout) else { return };
        let spent = self.parts.entry((self.roll_calls > 1, part)).or_default();
        let relays = block.in_fence.iter().filter(|it| **it).count() as f64;
        for (plan, &is_relay) in block.plans.iter().zip(block.in_fence) {
            let used = RadioUse::of(plan, layout);
            let [sending, listening] =
                [used.transmit, used.listen].map(|it| it.as_secs_f64() * 1e3);
            if is_relay {
                spent.sending_ms += sending / relays;
                spent.listening_ms += listening / relays;
            }
        }
        (self.block, self.in_fence) = (Some((*layout, spent.ms)), block.in_fence.to_vec());
        self.frames = block.plans.iter().map(|it| it.speak.len()).collect();
        self.most_frames = self.frames.iter().copied().max().unwrap_or(0);
        spent.busiest_ms += ms(layout, self.most_frames as u64);
        spent.ms += ms(layout, layout.slots);
    }

    pub fn hear(&mut self, frame: Reception<'_>) {
        let (block, before_ms) = self.block.expect("a silence has no frames");
        let part = (
            self.roll_calls > 1,
            part(&block).expect("nor has it a part"),
        );
        let spent = self.parts.entry(part).or_default();
        for &id in frame.listeners {
            self.frames[usize::from(id)] += 1;
            if self.frames[usize::from(id)] > self.most_frames {
                self.most_frames += 1;
                spent.busiest_ms += ms(&block, 1);
            }
        }
        let is_relay = |id: &StationId| self.in_fence[usize::from(*id)];
        let is_entry = !is_relay(&frame.speaker) && frame.listeners.iter().any(is_relay);
        if block.kind == PhaseKind::Contest && is_entry {
            let at_ms = before_ms + ms(&block, frame.slot + 1 - block.first_slot);
            spent.heard_ms.entry(frame.speaker).or_insert(at_ms);
        }
    }

    pub fn print(&self) {
        println!(
            "| Part | ms | The busiest radio's frames | A relay sends, listens, rests | Rovers heard: half, 90%, last |"
        );
        println!("|---|---|---|---|---|");
        for ((is_window, part), it) in &self.parts {
            let shares = [
                it.sending_ms,
                it.listening_ms,
                it.ms - it.sending_ms - it.listening_ms,
            ];
            let shares = shares.map(|ms| format!("{:.0}%", 100.0 * ms / it.ms));
            let mut finished = Vec::from_iter(it.heard_ms.values().copied());
            finished.sort_by(f64::total_cmp);
            let at = |share: f64| finished.get((share * (finished.len() as f64 - 1.0)) as usize);
            let done = [0.5, 0.9, 1.0].into_iter().filter_map(at);
            println!(
                "| {part:?}{} | {:.0} | {:.0} | {} | {} |",
                if *is_window { ", in the window" } else { "" },
                it.ms,
                it.busiest_ms,
                shares.join(", "),
                Vec::from_iter(done.map(|it| format!("{it:.0}"))).join(", "),
            );
        }
    }
}
