//! One block on the air.

use std::sync::Arc;

use quiet_mesh_core::{Block, PhaseKind, Run, Slot, Store, Time};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use rayon::prelude::*;

use super::Sim;
use crate::air::frame::Frame;
use crate::{Host, Probe};

/// No frame waits longer for a station that is silent, or it would have left the cache.
const WAITING_SLOTS: Slot = 128;

impl<S: Store + Send> Sim<S> {
    pub(super) fn play(&mut self, run: Run, block: Block, probe: &mut (impl Probe + ?Sized)) {
        let slot = block.first_slot;
        let time = Time::At { run, slot };
        if block.kind == PhaseKind::Silence {
            return self.announce(time, true);
        }
        self.plan(time, run, block);
        let hosts = self.hosts.iter();
        let nodes = hosts.map(|host| host.on_air.then_some(&host.node));
        probe.plans(crate::Block {
            run,
            first_slot: block.first_slot,
            layout: block,
            mesh: self.medium.mesh(),
            plans: &mut self.plans,
            in_fence: &self.in_fence,
            nodes: &nodes.collect::<Vec<_>>(),
        });
        self.carry_frames(run, block, probe);
        let end = self.fleet.timing().heard_by(block.end_slot());
        let is_shared = self.is_worth_threads();
        catch_up_all(&mut self.hosts, is_shared, end);
    }

    fn plan(&mut self, time: Time, run: Run, block: Block) {
        let (timing, is_shared) = (self.fleet.timing(), self.is_worth_threads());
        if let Some(planner) = &mut self.planner {
            each(&mut self.hosts, is_shared, |it| it.tick(time, true));
            planner.plan(
                block.index,
                |id| Some(self.medium.fix(id, run)),
                &mut self.plans,
            );
            let silent = self
                .hosts
                .iter_mut()
                .zip(&mut self.plans)
                .filter(|it| !it.0.on_air);
            return silent.for_each(|it| it.1.clear());
        }
        let mesh = self.medium.mesh();
        // Each station is brought into the cache once for its clock and its plan.
        let all = self
            .hosts
            .iter_mut()
            .zip(&mut self.plans)
            .zip(&self.in_fence);
        each(
            &mut Vec::from_iter(all),
            is_shared,
            |((host, plan), is_fixed)| {
                host.tick(time, true);
                if **is_fixed && host.on_air && block.kind == PhaseKind::RollCall {
                    let error_m = mesh.impairments.position_error_m;
                    host.node.take_fix(mesh.fix(host.id, run), error_m);
                }
                **plan = host
                    .plan(timing, run, &block, **is_fixed, std::mem::take(*plan))
                    .unwrap_or_default();
            },
        );
    }

    /// As in the channel process, a station gets what it has heard just before it speaks. That
    /// brings each station into the cache once for several frames.
    fn carry_frames(&mut self, run: Run, block: Block, probe: &mut (impl Probe + ?Sized)) {
        let plans = self.plans.iter();
        let plans = Vec::from_iter(plans.map(|it| Some(it).filter(|it| !it.transmit.is_empty())));
        let (timing, is_shared) = (self.fleet.timing(), self.is_worth_threads());
        let deliveries = self.medium.resolve(run, block.first_slot, &plans).iter();
        let (mut deliveries, mut wanted) = (deliveries.peekable(), Vec::new());
        let mut caught_up = block.first_slot;
        while let Some(slot) = deliveries.peek().map(|it| it.slot) {
            let known = timing.heard_by(slot);
            if slot >= caught_up + WAITING_SLOTS {
                catch_up_all(&mut self.hosts, is_shared, known);
                caught_up = slot;
            }
            let of_slot = std::iter::from_fn(|| deliveries.next_if(|it| it.slot == slot));
            wanted.extend(of_slot.filter(|&delivery| {
                let mut listeners = delivery.listeners.iter().map(|&id| usize::from(id));
                probe.needs(delivery) || listeners.any(|id| self.hosts[id].opens(slot, known))
            }));
            // The speakers of a slot ascend, and none depends on another.
            let (mut hosts, mut passed) = (self.hosts.iter_mut(), 0);
            let speakers = wanted.iter().filter_map(|it| {
                let next = usize::from(it.speaker) + 1;
                hosts.nth(next - 1 - std::mem::replace(&mut passed, next))
            });
            let mut speeches = Vec::from_iter(speakers.map(|it| (it, vec![0; block.frame_len])));
            let seed = self.seed;
            each(&mut speeches, is_shared, |(speaker, frame)| {
                speaker.catch_up(known);
                match speaker.on_air {
                    true => speaker.node.frame(slot, frame),
                    false => fill([seed, run, slot, speaker.id.into()], frame),
                }
            });
            let frames = Vec::from_iter(speeches.into_iter().map(|it| it.1));
            for (delivery, mut bytes) in wanted.drain(..).zip(frames) {
                probe.frame(run, delivery, &mut bytes);
                let frame = Arc::new(Frame::new(bytes));
                for &listener in delivery.listeners {
                    let inbox = &mut self.hosts[usize::from(listener)].inbox;
                    inbox.push_back((slot, frame.clone()));
                }
            }
        }
    }

    /// In a small fleet, waking a thread costs more than a slot's work. A caller that is on a
    /// pool's thread has other fleets for the other cores.
    pub(super) fn is_worth_threads(&self) -> bool {
        self.hosts.len() >= 2_000 && rayon::current_thread_index().is_none()
    }
}

/// Neighbours have heard the same frames, so they go one after another, and find those in the cache.
fn catch_up_all<S: Store + Send>(hosts: &mut [Host<S>], is_shared: bool, end: Slot) {
    let mut hearers = Vec::from_iter(hosts.iter_mut().filter(|it| !it.inbox.is_empty()));
    hearers.sort_by_cached_key(|it| Arc::as_ptr(&it.inbox[0].1));
    each(&mut hearers, is_shared, |it| it.catch_up(end));
}

/// Does `work` on each of `items`, on every core if `is_shared`.
pub(super) fn each<T: Send>(items: &mut [T], is_shared: bool, work: impl Fn(&mut T) + Send + Sync) {
    match is_shared {
        true => items.par_iter_mut().with_min_len(16).for_each(work),
        false => items.iter_mut().for_each(work),
    }
}

/// What a radio sends when its station gives it no frame.
fn fill(position: [u64; 4], frame: &mut [u8]) {
    let seed = blake3::hash(position.map(u64::to_le_bytes).as_flattened());
    SmallRng::from_seed(seed.into()).fill_bytes(frame);
}
