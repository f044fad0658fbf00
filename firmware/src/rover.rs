//! Does for a node what the daemon does, on one thread.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;

use quiet_mesh_core::chain::in_force;
use quiet_mesh_core::{
    Boot, Catalog, ClockProof, ClockStep, Courier, Fix, Fleet, Host, Node, Pieces, Plan, Planning,
    Run, RunTimes, Slot, Store, SyncWords, Time, Timing, abridge, erasing_stack, first_write,
};
use serde::{Deserialize, Serialize};

use crate::epochs::Identity;
use crate::store::PROOF;
use crate::{Error, FlashStore, Nor, Vault};

/// A proof of the clock that is under way. A board that restarts for every run would never end one in memory.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct OpenProof {
    epoch: u32,
    last_read: Run,
    step_run: Run,
    earlier_steps: u64,
}

/// It writes to the flash only in a run's silences and between runs, since a write may halt the
/// processor. Erase the stack after each deadline, and restart after a panic.
pub struct Rover<F: Nor> {
    pub(crate) node: Box<Node>,
    pub(crate) store: FlashStore<F>,
    /// Whether the fleet has gone on to an epoch whose keys it lacks. It then only listens for beacons,
    /// since that epoch may be taken back.
    pub(crate) is_shut_out: bool,
    vault: Vault<F>,
    identity: Identity,
    fleet: Arc<Fleet>,
    /// It only listens, for the beacon of an epoch that was missed.
    courier: Courier,
    proof: ClockProof,
    /// The run of the clock's last reading.
    last_read: Option<Run>,
    saved_proof: Option<OpenProof>,
    catalog: Catalog,
    pub(crate) random: fn() -> u64,
}

impl<F: Nor> Rover<F> {
    /// `random` must give fresh randomness, which no restart repeats.
    pub fn boot(flash: F, catalog: Catalog, random: fn() -> u64) -> Result<Self, Error> {
        let mut store = FlashStore::new(flash, random() as u32);
        let (mut vault, mut identity) = Vault::open::<Identity>(flash)?;
        let (held, salt) = (&identity.held[0], random());
        let keys = held.keys.clone().ok_or("the epoch has no keys")?;
        let fleet = held.papers(&store)?.fleet(identity.id, &catalog)?;
        let mut boot = Boot::Restart { salt };
        if !identity.has_run {
            store.put(&first_write(&fleet, &store)?)?;
            (identity.has_run, boot) = (true, Boot::First { salt });
            vault.save(&identity)?;
        }
        let mut rover = Rover {
            proof: ClockProof::new(keys.run(), None),
            last_read: None,
            saved_proof: None,
            node: erasing_stack(|| {
                Node::boot(fleet.clone(), identity.id, keys, boot, &store).map(Box::new)
            })?,
            courier: courier(&identity, &fleet, salt),
            is_shut_out: false,
            store,
            vault,
            identity,
            fleet,
            catalog,
            random,
        };
        rover.resume_proof();
        rover.pass_on()?;
        Ok(rover)
    }

    /// A run's timing, and when run 0 starts. Each [`Host::advance`] may change them.
    pub fn calendar(&self) -> (&Timing, i64) {
        (self.fleet.timing(), self.identity.held[0].shift_ns)
    }

    pub fn epoch(&self) -> u32 {
        self.fleet.epoch()
    }

    pub(crate) fn save(&mut self) {
        while let Some(write) = self.node.poll_write(&self.store) {
            self.node.written(self.store.put(&write).is_ok());
        }
    }

    /// A proof that cannot be read only begins anew.
    fn resume_proof(&mut self) -> Option<()> {
        self.saved_proof = postcard::from_bytes(&self.store.read(PROOF).ok()??).ok();
        let saved = self.saved_proof.filter(|it| it.epoch == self.epoch())?;
        self.last_read = Some(saved.last_read);
        self.proof = ClockProof::new(self.proof.sure_run, self.last_read);
        let (run, earlier) = (saved.step_run, saved.earlier_steps);
        self.proof.resume(ClockStep { run, earlier });
        Some(())
    }

    fn save_proof(&mut self) -> Result<(), Error> {
        let open = (self.proof.unproven.zip(self.last_read)).map(|(step, last_read)| OpenProof {
            epoch: self.epoch(),
            last_read,
            step_run: step.run,
            earlier_steps: step.earlier,
        });
        if core::mem::replace(&mut self.saved_proof, open) != open {
            let bytes = open.map_or(Ok(Vec::new()), |it| postcard::to_allocvec(&it))?;
            // A full store must not stop the rover.
            _ = self.store.commit([(PROOF, &bytes[..])].into());
        }
        Ok(())
    }

    /// Passes the next epoch's announcement on, which also tells the fleet that the rover has it.
    fn pass_on(&mut self) -> Result<(), Error> {
        let later = &self.identity.held[1..];
        self.courier.expect(later.iter().map(|it| it.serial));
        if let Some(next) = later.first() {
            let known = self.identity.held[0].papers(&self.store)?.common_text();
            let bytes = abridge(&next.papers(&self.store)?.announcement, &known);
            self.node.announce(&[(next.serial, &bytes)]);
        }
        Ok(())
    }

    /// Takes the announcements that a run has brought, and erases the keys of the runs before it.
    fn end_run(&mut self) -> Result<(), Error> {
        let noticed = self.courier.take_pieces(Slot::MAX).and_then(Pieces::decode);
        let mut has_news = false;
        for bytes in self.node.take_announcements().into_iter().chain(noticed) {
            has_news |= (self.identity.take(bytes, &self.store, &self.catalog)).is_some();
        }
        // The fleet's word proves the time too.
        let run = self.proof.sure_run.max(self.node.heard_run().unwrap_or(0));
        if let Some(keys) = &mut self.identity.held[0].keys {
            has_news |= keys.run() < run && keys.advance_to(run.min(self.node.keys().run()));
        }
        if has_news {
            self.identity.save_from(0, &mut self.vault, &self.store)?;
            self.pass_on()?;
        }
        self.save_proof()
    }

    /// Goes on to the epoch in which the run that is open at `now` is played. Returns whether it has.
    fn change_over(&mut self, now: Time) -> Result<bool, Error> {
        let (start, timing) = (self.fleet.link().start, self.fleet.timing());
        let held = &self.identity.held;
        let ns = start.ns_of(match now {
            Time::At { run, slot } if slot < timing.slots_per_run => run,
            _ => now.next_run(),
        });
        let due = in_force(held.iter().map(|it| &it.link), ns);
        let place = (held.iter().position(|it| Some(&it.link) == due)).unwrap_or(0);
        self.is_shut_out = held[place].keys.is_none();
        let Some(mut keys) = held[place].keys.as_ref().filter(|_| place > 0).cloned() else {
            return Ok(false);
        };
        let run = start.run_at(&held[1].link.start).saturating_sub(1);
        // The vault has room for one ratchet, so an epoch gets that only as it begins.
        if let Some(ratchet) = held[0].keys.as_ref().and_then(|it| it.ratchet()) {
            let (shift_ns, period_ns) = (held[place].shift_ns, held[place].link.start.period_ns);
            keys.take_ratchet(
                ratchet,
                RunTimes {
                    shift_ns,
                    period_ns,
                },
                true,
            );
            self.identity.held[place].keys = Some(keys.clone());
        }
        // The new epoch may count its runs in another way.
        (self.proof, self.last_read) = (ClockProof::new(keys.run(), None), None);
        let slot = timing.slots_per_run;
        self.node.end_epoch(Time::At { run, slot });
        self.save();
        self.identity
            .save_from(place, &mut self.vault, &self.store)?;
        let papers = self.identity.held[0].papers(&self.store)?;
        self.fleet = papers.fleet(self.identity.id, &self.catalog)?;
        let (mut recent, salt) = (self.node.recent(), (self.random)());
        recent.read(&self.store)?;
        (self.node).succeed(self.fleet.clone(), (keys, salt), recent)?;
        self.courier = courier(&self.identity, &self.fleet, salt);
        self.pass_on().map(|()| true)
    }
}

fn courier(identity: &Identity, fleet: &Fleet, salt: u64) -> Courier {
    let (timing, held) = (fleet.timing().clone(), &identity.held[0]);
    let key = &held.recipient.courier_key;
    Courier::new(timing, identity.id, salt, key, held.serial, None)
}

impl<F: Nor> Host for Rover<F> {
    fn advance(&mut self, now: Time) {
        let timing = self.fleet.timing();
        let slot = match now {
            Time::At { slot, .. } => slot,
            Time::BeforeFirstRun => timing.slots_per_run,
        };
        let is_silent = timing.frame_len_at(slot) == 0;
        if let Some(run) = now.run() {
            match self.last_read.replace(run) {
                Some(last) if last > run => self.proof.unproven = None,
                last => self.proof.follow(last, run, false),
            }
        }
        if slot == timing.slots_per_run {
            self.end_run().expect("the keys are saved");
        }
        if self.identity.held.len() > 1 {
            let has_changed = self.change_over(now).expect("the next epoch opens");
            // The time was the old calendar's, so the board reads it anew.
            if has_changed {
                return;
            }
        }
        self.node.advance(now);
        if is_silent {
            (self.node.heard_run().into_iter()).for_each(|it| self.node.prove_clock(it));
            self.save();
            while self.node.poll_event().is_some() {}
        }
    }

    fn latest(&self) -> Time {
        self.node.saved_at().unwrap_or(Time::BeforeFirstRun)
    }

    fn lose_time(&mut self) {
        self.node.lose_time();
    }

    fn planning(&self) -> Planning {
        Planning::Cued
    }

    fn plan(&mut self, _: Run, block: u64, _: Option<Fix>) -> Option<Plan> {
        let plan = self.node.plan(block)?;
        (!self.is_shut_out || plan.transmit.iter().all(|&it| it == 0)).then_some(plan)
    }

    fn sync_words(&mut self, _: Run) -> Option<SyncWords> {
        let beacon = SyncWords::of_beacon(&self.identity.held[0].recipient.courier_key);
        Some(SyncWords::new(self.node.keys(), Some(beacon)))
    }

    fn frame(&mut self, slot: Slot) -> Option<Vec<u8>> {
        let mut frame = vec![0; self.fleet.timing().frame_len_at(slot)];
        self.node.frame(slot, &mut frame);
        Some(frame)
    }

    fn prepare(&mut self) {
        self.node.prepare();
    }

    fn hear(&mut self, slot: Slot, frame: &[u8]) {
        match !self.is_shut_out && self.node.opens(slot) {
            true => self.node.hear(slot, frame),
            false => self.courier.hear(self.node.keys(), slot, frame),
        }
    }
}
