//! One running station: threads for the API and the radio, around the node's [`State`] and the schedule's
//! [`Gate`]. A real clock adds four. On a virtual one the disk has a thread only while a client has given it work.
//!
//! On a real clock the radio's thread waits only for the gate, and does no IO but the radio's. So
//! neither the disk, nor a client, nor an algorithm can delay a plan.

mod air;
mod changeover;
mod disk;
mod draws;
mod errands;
mod faults;
mod former;
mod gate;
mod gathered;
mod glance;
pub(crate) mod hearing;
mod last_run;
mod last_seen;
mod lead;
mod proof;
mod radio_clock;
mod saver;
mod saves;
mod shared;
mod silence;
mod state;
mod timekeeper;
mod worker;

use std::fs;
use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use anyhow::{Context, Result, anyhow};
use mio::{Poll, Token, Waker};
use quiet_mesh_core::change::{Source, Standing};
use quiet_mesh_core::{
    Boot, Catalog, ClockStep, Node, Record, Run, StoreError, Time, erase_stack, erasing_stack,
    first_write,
};
use quiet_mesh_radio::Driver;

use crate::api::Server;
use crate::binding::Binding;
use crate::fleet::{
    Arrival, Identity, KeyFile, Outlook, SEEDED, Saving, epochs, install_announcement,
};
use crate::folder::{Lock, sync};
use crate::key_list::KeyList;
use crate::machine::Machine;
use crate::mark::MarkFile;
use crate::{DiskStore, FileVolume, Folder, Volume, first_run};
use air::Air;
use disk::Disk;
use draws::Draws;
use errands::Errands;
pub(crate) use faults::DiskTask;
use former::Former;
use gate::Gate;
pub(crate) use last_run::LastRun;
pub(crate) use shared::Shared;
use shared::{IS_RADIO, Job};
pub(crate) use state::{FenceNews, Notification, State};
use timekeeper::RunStart;

/// What one thread raises to wake another's event loop.
const WAKE: Token = Token(0);

const PANICKED: &str = "a thread of the station panicked";

/// A station that has read its folder and listens for clients.
pub struct Daemon {
    shared: Arc<Shared>,
    driver: Box<dyn Driver>,
    air_poll: Poll,
    disk: Disk,
    server: Server,
    never_times_out: bool,
    unsaved_binding: Option<Binding>,
    mark: MarkFile,
    key_list: KeyList,
    _lock: Lock,
}

/// Ends a [`Daemon::run`] from another thread.
#[derive(Clone)]
pub struct Stopper(Arc<Shared>);

impl Daemon {
    /// Opens the station in `folder`, on the radio that `driver` makes.
    pub fn open(folder: &Folder, driver: impl Driver + 'static, catalog: &Catalog) -> Result<Self> {
        Self::open_on(FileVolume(folder.store()), folder, driver, catalog)
    }

    /// [`Self::open`], with the store on `volume`.
    pub fn open_on(
        volume: impl Volume,
        folder: &Folder,
        driver: impl Driver + 'static,
        catalog: &Catalog,
    ) -> Result<Self> {
        folder.check()?;
        let lock = folder.lock()?;
        folder.check_lasts()?;
        folder.make_private()?;
        let machine = Machine::this()?;
        let binding = Binding::check(folder, &machine)?;
        let identity = epochs::current(folder, catalog)?;
        if identity.fleet.may_vote(identity.id()) && !folder.is_scratch() {
            binding.check_voter(folder, &machine, driver.is_stand_in())?;
        }
        sync_identity(folder, &identity)?;
        // Earlier releases made no such note. Without one, an export begins at its first record.
        drop(first_run::note(
            folder.path(),
            first_run::known(folder.path(), Some(&identity.card.roster)),
        ));
        let home = (binding.home(folder)).context("cannot read the identity's folder")?;
        let mut mark = MarkFile::open(folder, &identity);
        mark.precede_first_start(home);
        let boot = take_first_start(folder)?;
        let store = DiskStore::open_in(volume, folder, &identity);
        let store = store.map_err(|error| folder.unusable_store(error))?;
        let (Boot::First { salt } | Boot::Restart { salt }) = boot;
        // If this fails, the next beacon brings the epoch again.
        if let Ok(Some(announcement)) = store.unsaved_epoch() {
            let arrival = Arrival {
                saving: Saving::IfPossible,
                ..Arrival::by(Source::Beacon)
            };
            drop(install_announcement(
                folder,
                &announcement,
                arrival,
                catalog,
            ));
        }
        let (identity, mut node, key_file) = boot_node(folder, identity, catalog, boot, &store)?;
        mark.begin(&identity, boot, &store, home);
        node.recall_mark(mark.latest().map(|it| Record::Mark.encode(&it)).as_deref());
        node.move_into(home);
        let owner = (identity.fleet_id().to_owned(), identity.id());
        let key_list = KeyList::open(folder, owner, &mut node, &store);
        let key_list = key_list.map_err(|error| folder.unusable_store(error))?;
        if identity.card.roster.has_replaced(identity.id(), 0) {
            node.follow_other_hardware();
        }
        if binding.is_copy(folder) {
            node.doubt_open_orders();
        }
        if binding.is_put_back(folder) {
            node.doubt_log();
        }
        let binding = binding.after_start(folder, machine, node.snapshot_runs());
        if binding.is_in_doubt() {
            node.leave_quorums();
        }
        // A station starts on a failing disk too.
        let unsaved_binding = binding.save(folder).is_err().then_some(binding);
        let is_restart = matches!(boot, Boot::Restart { .. });
        let is_rover = identity.fleet.is_rover(identity.id());
        let is_new =
            identity.card.roster.joined.contains_key(&identity.id()) && !identity.is_entered();
        let has_lost_store = is_rover && is_restart && !is_new && !folder.store().exists();
        let has_store = is_rover || identity.fleet.may_vote(identity.id());
        let save_error = has_store.then(|| store.prepare().err()).flatten();
        if has_store && !is_restart {
            // If this fails, the next start errs on the safe side, and takes the store for a lost one.
            drop(
                first_write(&identity.fleet, identity.id(), &store).and_then(|it| store.save(&it)),
            );
        }
        let (last_run, seen_through) = LastRun::open(folder.last_run(), identity.fleet_id());
        let keys = node.keys().clone();
        let former = Former::of(epochs::former(folder, &identity, catalog));
        let changes = identity.open_changeover(random_salt()?)?;
        let mut state = State::new(
            (node, changes),
            salt,
            (identity.clone(), former),
            seen_through,
        );
        state.report(DiskTask::Save, save_error.map(|it| it.to_string()));
        state.has_lost_store = has_lost_store;
        state.is_on_gps = !driver.is_stand_in();
        let last = (state.node.taken_back_from()).map_or(Run::MAX, |run| run.saturating_sub(1));
        state.run_start = (store.last_start(last)).map(|(run, at)| RunStart::new(run, at, true));
        let gathered = gathered::Gathered::open(folder.last_run().with_file_name("notices"));
        gathered.give_to(&mut state.changes.courier);
        let epoch = identity.fleet.epoch();
        identity.mark_entered();
        identity.note_owner(folder.path());
        let draws = Draws::new(identity, &keys, salt);
        let mut gate = Gate::open(draws, state.latest_known(), state.proven_run());
        let step_path = folder.last_run().with_file_name("last-step");
        let (last_step, step) = LastRun::open(step_path, state.identity.fleet_id());
        let count_path = folder.last_run().with_file_name("earlier-steps");
        let (earlier_steps, earlier) = LastRun::open(count_path, state.identity.fleet_id());
        let earlier = earlier.unwrap_or(0);
        step.inspect(|&run| gate.clock.resume_proof(ClockStep { run, earlier }));
        gate.former = state.former_epochs().to_vec();
        state.silence = gate.silence();

        let air_poll = Poll::new()?;
        let air = Waker::new(air_poll.registry(), WAKE)?;
        let shared = Arc::new(Shared::new(state, gate, store, air));
        let disk = Disk {
            folder: folder.clone(),
            catalog: catalog.clone(),
            key_file,
            keys,
            last_run,
            last_step,
            earlier_steps,
            gathered,
            unerased_before: Some(epoch),
            shared_api: None,
        };
        disk.note_last_seen(&shared);
        // In this order, since a `rekey` that finds no socket leaves its epoch for the start to find.
        let server = Server::bind(folder, shared.clone())?;
        erasing_stack(|| disk.find_next_epoch(&shared))?;
        let next = shared.lock().pending.clone();
        next.iter().for_each(|next| drop(next.sync()));
        Ok(Daemon {
            server,
            disk,
            shared,
            driver: Box::new(driver),
            air_poll,
            never_times_out: false,
            unsaved_binding,
            mark,
            key_list,
            _lock: lock,
        })
    }

    /// A handle that ends [`Self::run`].
    pub fn stopper(&self) -> Stopper {
        Stopper(self.shared.clone())
    }

    /// Also answers clients in `folder`, which holds no key. Its group may connect.
    pub fn share_api(&mut self, folder: &Path) -> Result<()> {
        self.server.share(folder)?;
        self.disk.shared_api = Some(folder.into());
        self.disk.note_last_seen(&self.shared);
        Ok(())
    }

    /// Has the station ask for an `alarm` now and then, and show any that it gets.
    pub fn watch(&mut self, alarm: fn() -> Option<String>) {
        self.server.alarms.push(alarm);
    }

    /// For tests: no wait of the radio's for the node ends by time. So a wait for a stalled algorithm
    /// lasts, and a busy machine cuts no other short.
    #[doc(hidden)]
    pub fn never_time_out(&mut self) {
        self.never_times_out = true;
    }

    /// Has SIGINT and SIGTERM end [`Self::run`]. Any other death is just as safe.
    pub fn stop_on_signals(&mut self) -> Result<()> {
        self.server.stop_on_signals()
    }

    /// Runs until it is stopped, or until one of its threads fails.
    pub fn run(mut self) -> Result<()> {
        erase_stack();
        let (shared, folder) = (&*self.shared, &self.disk.folder.clone());
        let disk = Mutex::new(self.disk);
        let files = Mutex::new((self.unsaved_binding, self.mark, self.key_list));
        let step = &|job| {
            match job {
                Job::Saves => saver::step(folder, shared, &mut files.lock().expect(PANICKED)),
                Job::Chores => disk.lock().expect(PANICKED).step(shared),
            }
            shared.note_step();
        };
        let (driver, air_poll) = (&mut *self.driver, &mut self.air_poll);
        let play = || {
            thread::scope(|scope| {
                let stop_on_leaving = shared.stop_on_drop();
                let hire = move || [Job::Saves, Job::Chores].map(|it| shared.hire(scope, it, step));
                // A thread to itself, or a slow sync would hold the schedule in an epoch that has ended.
                let (epoch_bell, rings) = mpsc::sync_channel(1);
                // The change of epoch will meet the same fault, and report it.
                let move_gate = |()| drop(changeover::move_gate_if_due(folder, shared));
                let (mut errands, run_errands) = Errands::new(shared);
                errands.never_times_out = self.never_times_out;
                let (started, helpers) = mpsc::channel();
                errands.start_threads = Some(Box::new(move || {
                    shared.keep_threads();
                    let epoch =
                        shared.spawn(scope, "epoch", move || rings.iter().for_each(move_gate));
                    let quick = [epoch, shared.spawn(scope, "protocol", run_errands)];
                    for helper in quick.map(|it| it.map(drop)).into_iter().chain(hire()) {
                        drop(started.send(helper.inspect_err(|_| shared.stop())));
                    }
                }));
                let air = shared.spawn(scope, "radio", || {
                    IS_RADIO.set(true);
                    Air::new(shared, errands, (epoch_bell, step)).serve(driver, air_poll)
                })?;
                // Every start has this one, which erases what a crash may have left.
                step(Job::Chores);
                // If the system has no thread to give, it is asked again within a second.
                self.server.serve(|| drop(hire()));
                drop(stop_on_leaving);
                let air = air.join().map_err(|_| anyhow!(PANICKED))?;
                disk.lock().map_err(|_| anyhow!(PANICKED))?.close(shared);
                helpers.iter().collect::<Result<(), _>>()?;
                air
            })
        };
        catch_unwind(AssertUnwindSafe(play)).map_err(|_| anyhow!(PANICKED))?
    }
}

impl Stopper {
    /// Asks the station to stop. A write under way is finished first.
    pub fn stop(&self) {
        self.0.stop();
    }
}

/// The folder may just have been moved here, and nothing is acknowledged that a power cut would shut
/// in. A station that has run from it before starts on a failing disk too.
fn sync_identity(folder: &Folder, identity: &Identity) -> Result<()> {
    match identity.sync().and_then(|()| sync(&folder.identity())) {
        Err(error) if identity.is_entered() || error.kind() == ErrorKind::ReadOnlyFilesystem => {
            Ok(())
        }
        synced => synced.with_context(|| format!("cannot sync {}", identity.path.display())),
    }
}

/// Only a start that has durably removed the mark is the first: a later one with an empty store
/// must not take itself for new.
fn take_first_start(folder: &Folder) -> Result<Boot> {
    let mark = folder.never_started();
    let salt = match fs::read(&mark) {
        Err(error) if error.kind() == ErrorKind::NotFound => return restart(),
        Ok(text) if text == SEEDED.as_bytes() => 0,
        _ => random_salt()?,
    };
    fs::remove_file(&mark)
        .and_then(|()| sync(&folder.identity()))
        .with_context(|| format!("cannot remove {}", mark.display()))?;
    Ok(Boot::First { salt })
}

fn restart() -> Result<Boot> {
    random_salt().map(|salt| Boot::Restart { salt })
}

fn random_salt() -> Result<u64> {
    getrandom::u64().context("the system gives no randomness")
}

/// Boots in the epoch of `identity`, unless the store was written in a later one. A folder that was
/// read-only then does not say so.
fn boot_node(
    folder: &Folder,
    identity: Identity,
    catalog: &Catalog,
    boot: Boot,
    store: &DiskStore,
) -> Result<(Arc<Identity>, Node, KeyFile)> {
    let (file, keys) = identity.open_keys()?;
    let node = Node::boot(identity.fleet.clone(), identity.id(), keys, boot, store);
    let outlook = Outlook::read(folder, &identity, catalog)?;
    let is_confirmed = outlook
        .pending
        .is_some_and(|it| it.standing == Standing::Committed);
    let has_written = |next: &Identity| match &node {
        Ok(node) => is_confirmed && node.saved_at().and_then(Time::run) >= Some(next.not_before()),
        Err(error) => matches!(error, StoreError::Foreign(_)),
    };
    if let Some(next) = outlook.identity.filter(has_written) {
        return boot_node(folder, next, catalog, boot, store);
    }
    let mut node = node.map_err(|error| folder.unusable_store(error))?;
    node.recall_link_estimates(&fs::read(folder.link_estimates()).unwrap_or_default());
    Ok((Arc::new(identity), node, file))
}
