//! One block on the air.

use quiet_mesh_core::{Block, PhaseKind, Plan, Run, Store};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::Sim;
use crate::Probe;

impl<S: Store> Sim<S> {
    pub(super) fn play(&mut self, run: Run, block: Block, probe: &mut (impl Probe + ?Sized)) {
        if block.kind == PhaseKind::Silence {
            return;
        }
        self.plan(run, block);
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
        for host in &mut self.hosts {
            host.catch_up(end, &self.frames);
        }
        self.drop_heard_frames();
    }

    fn plan(&mut self, run: Run, block: Block) {
        let fix = |id| Some(self.medium.fix(id, run));
        let cues = |id| self.hosts[usize::from(id)].running()?.cues();
        (self.planner).plan_cued(block.index, fix, cues, &mut self.plans);
        let stations = self.hosts.iter_mut().zip(&self.in_fence);
        for ((host, &is_relay), plan) in stations.zip(&mut self.plans) {
            let roll_call = block.pledged_at.filter(|_| is_relay);
            if roll_call == Some(block.index) && host.on_air {
                host.pledge = Some((run, block.index));
            }
            if !roll_call.map_or(host.on_air, |index| host.pledge == Some((run, index))) {
                *plan = Plan::default();
            }
        }
    }

    /// As in the channel process, a station gets what it has heard just before it speaks. That
    /// brings each station into the cache once for several frames.
    fn carry_frames(&mut self, run: Run, block: Block, probe: &mut (impl Probe + ?Sized)) {
        let plans = self.plans.iter();
        let plans = Vec::from_iter(plans.map(|it| Some(it).filter(|it| !it.transmit.is_empty())));
        let timing = self.fleet.timing();
        for delivery in self.medium.resolve(run, block.first_slot, &plans).iter() {
            let (slot, known) = (delivery.slot, timing.heard_by(delivery.slot));
            let mut listeners = delivery.listeners.iter().map(|&id| usize::from(id));
            if !probe.needs(delivery)
                && !listeners.any(|id| self.hosts[id].opens(slot, known, &self.frames))
            {
                continue;
            }
            let speaker = &mut self.hosts[usize::from(delivery.speaker)];
            speaker.catch_up(known, &self.frames);
            let start = self.frames.len();
            self.frames.resize(start + block.frame_len, 0);
            let frame = &mut self.frames[start..];
            match speaker.on_air {
                true => speaker.node.frame(slot, frame),
                false => fill([self.seed, run, slot, speaker.id.into()], frame),
            }
            probe.frame(run, delivery, frame);
            let bytes = start as u32..self.frames.len() as u32;
            for &listener in delivery.listeners {
                let inbox = &mut self.hosts[usize::from(listener)].inbox;
                inbox.push_back((slot, bytes.clone()));
            }
        }
    }

    /// A radio that is slow to turn round passes a block's last frames on in the next.
    fn drop_heard_frames(&mut self) {
        let oldest = self.hosts.iter().filter_map(|host| host.inbox.front());
        let heard = oldest.map(|(_, at)| at.start).min();
        let heard = heard.unwrap_or(self.frames.len() as u32);
        self.frames.drain(..heard as usize);
        for (_, at) in self.hosts.iter_mut().flat_map(|host| &mut host.inbox) {
            *at = at.start - heard..at.end - heard;
        }
    }
}

/// What a radio sends when its station gives it no frame.
fn fill(position: [u64; 4], frame: &mut [u8]) {
    let seed = blake3::hash(position.map(u64::to_le_bytes).as_flattened());
    SmallRng::from_seed(seed.into()).fill_bytes(frame);
}
