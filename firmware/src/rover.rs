//! Does for a node what the daemon does, on one thread.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;

use quiet_mesh_core::change::{Changeover, Heard, Standing};
use quiet_mesh_core::{
    Boot, Catalog, ClockProof, ClockStep, Courier, Fix, Fleet, Host, Node, Plan, Planning,
    RUNS_OF_PROOF, Run, RunTimes, Serial, Slot, Store, SyncWords, Time, Timing, abridge,
    erasing_stack, first_write, unabridge,
};
use serde::{Deserialize, Serialize};

use crate::epochs::{Held, Identity};
use crate::store::{AWAITED, CONFIRMED, PROOF};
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
    /// Whether the fleet has gone on to an epoch whose keys it lacks. It then only listens for beacons.
    pub(crate) is_shut_out: bool,
    vault: Vault<F>,
    identity: Identity,
    fleet: Arc<Fleet>,
    pub(crate) changes: Changeover,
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
            store.put(&first_write(&fleet, identity.id, &store)?)?;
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
            changes: changeover(&identity, &fleet, salt),
            is_shut_out: false,
            store,
            vault,
            identity,
            fleet,
            catalog,
            random,
        };
        // It cannot tell whether its id is new.
        if rover.fleet.joined(rover.identity.id) > 0 {
            rover.node.follow_other_hardware();
        }
        rover.resume_proof();
        (rover.changes).await_epoch(rover.is_marked_awaited());
        rover.hold_pending()?;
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
            let saved = self.store.put_after(self.node.taken_back_from(), &write);
            self.node.written(saved.is_ok());
        }
    }

    fn is_marked_awaited(&self) -> bool {
        let mark = self.store.read(AWAITED).ok().flatten();
        mark.is_some_and(|it| it == self.identity.held[0].serial.to_le_bytes())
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

    /// Has the pending epoch passed on, which also tells the fleet that the rover has it.
    fn hold_pending(&mut self) -> Result<(), Error> {
        let (pending, announcement) = self.identity.pending(&self.store).unzip();
        let abridged = announcement.map(|it| self.common_text().map(|known| abridge(&it, &known)));
        self.changes
            .hold(pending, &abridged.transpose()?.unwrap_or_default());
        self.changes.follow(&mut self.node);
        Ok(())
    }

    fn common_text(&self) -> Result<Vec<u8>, Error> {
        Ok(self.identity.held[0].papers(&self.store)?.common_text())
    }

    /// An announcement that is false, is no news or finds the store full changes nothing.
    fn take(&mut self, heard: Heard) -> Option<()> {
        let (bytes, is_committed) = heard.decode()?;
        let announcement = unabridge(&bytes, &self.common_text().ok()?)?;
        drop(bytes);
        let new = self.identity.check(&announcement)?;
        let source = self.changes.weigh(&new, is_committed, &self.node).ok()??;
        let disks = (&mut self.vault, &self.store);
        let taken = self.identity.take(announcement, disks, &self.catalog);
        if taken.is_ok() && new.standing(source) == Standing::Committed {
            self.save_commit(new.serial);
        }
        self.hold_pending().ok()
    }

    /// After a full store has failed at that, a start waits for the epoch's beacon.
    fn save_commit(&self, serial: Serial) {
        let bytes = serial.to_le_bytes();
        if self
            .store
            .read(CONFIRMED)
            .ok()
            .flatten()
            .is_none_or(|it| it != bytes)
        {
            _ = self.store.commit([(CONFIRMED, &bytes[..])].into());
        }
    }

    /// Takes the announcements that a beacon or a run has brought.
    fn follow_changes(&mut self) {
        self.changes.follow(&mut self.node);
        for heard in self.changes.take_heard(&mut self.node) {
            self.take(heard);
        }
        // Its entry has waited for those, and may be saved only in this silence.
        self.changes.follow(&mut self.node);
        (self.changes.committed()).inspect(|it| self.save_commit(it.epoch.serial));
        if !self.changes.awaits_epoch() && self.is_marked_awaited() {
            _ = self.store.commit([(AWAITED, &[][..])].into());
        }
    }

    /// The fleet's word proves the time too.
    fn proven_run(&self) -> Run {
        self.proof.sure_run.max(self.node.heard_run().unwrap_or(0))
    }

    /// Forgets every time after `now`, if that was a wrong clock's and has cost no key. A short step is waited out.
    #[inline(never)]
    fn go_back(&mut self, now: Time) -> Option<()> {
        let latest = self.latest().run().max(Some(self.node.keys().run()))?;
        let (run, slot) = (self.proven_run(), self.fleet.timing().slots_per_run);
        if now < (Time::At { run, slot }) || latest <= now.run()? + RUNS_OF_PROOF {
            return None;
        }
        let secrets = (self.identity.held[0].keys.clone()?, (self.random)());
        let mut recent = self.node.recent();
        recent.read(&self.store).ok()?;
        (self.node.go_back(now, self.fleet.clone(), secrets, recent)).ok()?;
        (self.proof, self.last_read) = (ClockProof::new(run, None), None);
        self.changes.follow(&mut self.node);
        Some(())
    }

    /// Also erases the keys of the runs before it.
    fn end_run(&mut self) -> Result<(), Error> {
        self.changes.end_run(&self.node);
        self.follow_changes();
        let run = self.proven_run();
        if let Some(keys) = &mut self.identity.held[0].keys
            && keys.run() < run
            && keys.advance_to(run.min(self.node.keys().run()))
        {
            self.vault.save(&self.identity)?;
        }
        self.save_proof()
    }

    /// Goes on to the committed epoch, if the run that is open at `now` is played in it. Returns whether it has.
    fn change_over(&mut self, now: Time) -> Result<bool, Error> {
        let slot = self.fleet.timing().slots_per_run;
        let open_run = match now {
            Time::At { run, slot: at } if at < slot => run,
            _ => now.next_run(),
        };
        self.is_shut_out = self.changes.is_shut_out(open_run);
        if !self.changes.is_due(open_run) {
            return Ok(false);
        }
        let (old, later) = self
            .identity
            .held
            .split_first_mut()
            .ok_or("no epoch is in force")?;
        let Held {
            keys,
            link,
            shift_ns,
            ..
        } = &mut later[0];
        let keys = keys.as_mut().ok_or("the epoch has no keys")?;
        // The vault has room for one ratchet, so an epoch gets that only as it begins.
        if let Some(ratchet) = old.keys.as_ref().and_then(|it| it.ratchet()) {
            let (shift_ns, period_ns) = (*shift_ns, link.start.period_ns);
            keys.take_ratchet(
                ratchet,
                RunTimes {
                    shift_ns,
                    period_ns,
                },
                true,
            );
        }
        let (keys, run) = (keys.clone(), link.start.run.saturating_sub(1));
        (self.proof, self.last_read) = (ClockProof::new(keys.run(), None), None);
        self.node.end_epoch(Time::At { run, slot });
        self.save();
        self.identity.keep_only(1, &mut self.vault, &self.store)?;
        let papers = self.identity.held[0].papers(&self.store)?;
        self.fleet = papers.fleet(self.identity.id, &self.catalog)?;
        let (mut recent, salt) = (self.node.recent(), (self.random)());
        recent.read(&self.store)?;
        (self.node).succeed(self.fleet.clone(), (keys, salt), recent)?;
        self.changes
            .succeed(changeover(&self.identity, &self.fleet, salt));
        Ok(true)
    }
}

/// A rover that roams sends no beacon.
fn changeover(identity: &Identity, fleet: &Arc<Fleet>, salt: u64) -> Changeover {
    let (timing, held) = (fleet.timing().clone(), &identity.held[0]);
    let key = &held.recipient.courier_key;
    let courier = Courier::new(timing, identity.id, salt, key, held.serial, None);
    Changeover::new(fleet.clone(), identity.id, held.serial, Some(courier))
}

impl<F: Nor> Host for Rover<F> {
    fn advance(&mut self, now: Time) {
        self.go_back(now);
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
        let is_deadline = slot == timing.slots_per_run;
        let follows_beacon = is_silent && slot > 0 && timing.is_beacon(slot - 1);
        // The time was the old calendar's, so the board reads it anew.
        if self.change_over(now).expect("the next epoch opens") {
            return;
        }
        self.node.advance(now);
        if follows_beacon {
            // A beacon that it has heard in its own slots is of the same calendar.
            self.follow_changes();
            if self.change_over(now).expect("the next epoch opens") {
                self.node.advance(now);
            }
        }
        if is_silent {
            (self.node.heard_run().into_iter()).for_each(|it| self.node.prove_clock(it));
            self.save();
            while self.node.poll_event().is_some() {}
        }
        if is_deadline {
            self.end_run().expect("the keys are saved");
            self.change_over(now).expect("the next epoch opens");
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
            false => self.changes.hear(&self.node, slot, frame),
        }
    }

    fn searches(&mut self) -> bool {
        self.changes.searches()
    }

    fn overhear(&mut self, frame: &[u8]) {
        self.changes.overhear(frame);
    }
}
