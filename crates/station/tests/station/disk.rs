//! Full and stalled disks under a running station.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, RwLock};

use quiet_mesh_client::{RunStatus, Submission};
use quiet_mesh_core::{LEARNABLE_RUNS, Record, Store};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_station::{Bytes, Daemon, DiskStore, FileVolume, Folder, Roster, Volume};

use crate::fixture::*;

#[derive(Debug, Default)]
pub struct Faults {
    pub is_full: AtomicBool,
    /// A test holds this to stall every read and sync.
    pub gate: RwLock<()>,
    /// Only so many more writes begin, as if the station then died.
    pub writes_left: Mutex<Option<usize>>,
    arrivals: AtomicUsize,
    syncs: AtomicUsize,
    fails_reads: AtomicBool,
    sync_time: std::time::Duration,
}

struct Faulty<T>(T, Arc<Faults>);

impl Faults {
    fn room(&self) -> io::Result<()> {
        match self.is_full.load(Ordering::SeqCst) {
            true => Err(ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }

    fn pass_gate(&self) {
        self.arrivals.fetch_add(1, Ordering::SeqCst);
        drop(self.gate.read());
    }

    pub fn await_arrival<T>(&self, cause: impl FnOnce() -> T) -> T {
        let before = self.arrivals.load(Ordering::SeqCst);
        let result = cause();
        wait_until(|| self.arrivals.load(Ordering::SeqCst) > before);
        result
    }
}

impl Volume for Faulty<FileVolume> {
    fn open(&self) -> io::Result<Option<Arc<dyn Bytes>>> {
        if let Some(left) = &mut *self.1.writes_left.lock().unwrap() {
            *left = left.checked_sub(1).ok_or(ErrorKind::BrokenPipe)?;
        }
        let wrap = |file| Arc::new(Faulty(file, self.1.clone())) as _;
        Ok(self.0.open()?.map(wrap))
    }

    fn draft(&self) -> io::Result<Arc<dyn Bytes>> {
        Ok(Arc::new(Faulty(self.0.draft()?, self.1.clone())))
    }

    fn install(&self) -> io::Result<()> {
        self.0.install()
    }

    fn discard(&self) {
        self.0.discard();
    }
}

impl Bytes for Faulty<Arc<dyn Bytes>> {
    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.1.pass_gate();
        if self.1.fails_reads.load(Ordering::SeqCst) {
            return Err(io::Error::other("a bad sector"));
        }
        self.0.read(offset, out)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.1.room()?;
        self.0.write(offset, data)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.pass_gate();
        std::thread::sleep(self.1.sync_time);
        self.1.syncs.fetch_add(1, Ordering::SeqCst);
        self.0.sync()
    }

    fn inode(&self) -> io::Result<u64> {
        self.0.inode()
    }
}

pub fn volume(site: &Site, faults: &Arc<Faults>) -> impl Volume + use<> {
    volume_of(&site.folder(0), faults)
}

pub fn volume_of(folder: &Folder, faults: &Arc<Faults>) -> impl Volume + use<> {
    Faulty(FileVolume(folder.store()), faults.clone())
}

/// Four stations, of which 0 has the faulty disk.
pub fn with_faulty_disk(roster: &Roster, clock: Clock) -> (Site, Arc<Faults>) {
    let (mut site, faults) = (Site::provision(roster), Arc::default());
    site.start_air(clock);
    site.start_on(0, volume(&site, &faults));
    site.start_stations(1..4);
    (site, faults)
}

#[test]
fn a_full_disk_refuses_input_keeps_the_schedule_and_recovers() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Virtual);
    let fill = |is_full| faults.is_full.store(is_full, Ordering::SeqCst);
    fill(true);
    assert_eq!(problem(site.offer(0, 5, Some("a"))), "not-saved");
    fill(false);
    assert!(!site.offer(0, 5, Some("a")).unwrap().repeat);
    site.play_through(0);

    fill(true);
    assert_eq!(problem(site.offer(0, 7, Some("b"))), "not-saved");
    await_alarm(&site.client(0), "cannot save");
    site.play_through(1);
    assert_eq!(site.report(1, 1).excluded, Some(vec![0]));
    assert_eq!(site.report(0, 1).status, RunStatus::Aborted);
    assert_eq!(site.census(0, 0), (4, 5));
    site.start_on(0, volume(&site, &faults));
    assert_eq!(site.census(0, 0), (4, 5));
    site.play_through(2);

    fill(false);
    assert_eq!(site.offer(0, 7, Some("b")).unwrap().first_run, 3);
    site.play_through(4);
    assert_eq!(site.census(0, 4), (4, 12));
    assert!(!site.status(0).disk_failing);

    let mut sound = Site::start(&rovers(4));
    sound.play_through(2);
    for run in 0..3 {
        assert_eq!(site.slots_heard([run]), sound.slots_heard([run]));
    }
    // The comparison would show a station that fell silent.
    sound.stop(0);
    sound.play_through(3);
    assert_ne!(site.slots_heard([3]), sound.slots_heard([3]));
}

#[test]
fn on_the_real_clock_a_stalled_write_stops_neither_the_radio_nor_the_api() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Real);
    let client = site.client(0);
    site.add(0, 5, "a");
    let stall = faults.gate.write().unwrap();
    let offer = faults.await_arrival(|| client.begin_submit(&Submission::add(7)).unwrap());
    site.play_through(1);
    wait_until(|| client.status().unwrap().last_run == Some(1));
    assert_eq!(client.status().unwrap().input[0].value, Some(5));
    assert_eq!(client.run(1).unwrap().status, RunStatus::Aborted);
    drop(stall);
    assert_eq!(offer.finish().unwrap().first_run, 0);
    assert!(client.wait_for_run(1, LONG).unwrap().outcome().is_some());
}

#[test]
fn a_stalled_read_does_not_stop_the_radio_and_a_damaged_record_is_reported() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Virtual);
    // A station reads its latest outcomes when it starts.
    let run = LEARNABLE_RUNS + 2;
    site.play_through(run - 1);
    site.stop(0);
    let fleet_id = site.roster.fleet_id.as_ref().unwrap();
    let store = DiskStore::open(FileVolume(site.folder(0).store()), fleet_id);
    let garbage = vec![(Record::Outcome(0), vec![1; 100])];
    store.unwrap().save(&garbage).unwrap();
    site.start_on(0, volume(&site, &faults));
    site.play_to(run, 0);

    let stall = faults.gate.write().unwrap();
    let client = site.client(0);
    let asked = faults.await_arrival(|| client.begin_run(0, LONG).unwrap());
    site.play_to(run, site.timing().block_slots);
    drop(stall);
    assert_eq!(problem(asked.finish()), "store-damaged");
    await_alarm(&client, "is damaged");
    assert_eq!(problem(client.submit(&Submission::add(1))), "not-saved");
    assert!(client.status().unwrap().disk_failing);
}

#[test]
fn inputs_that_wait_for_the_disk_hold_up_no_status_and_the_disk_is_named() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Virtual);
    let client = site.client(0);
    let stall = faults.gate.write().unwrap();
    let offer = || client.begin_submit(&Submission::add(1)).unwrap();
    let offers = Vec::from_iter((0..600).map(|_| offer()));
    await_alarm(&client, "the disk of state/store.redb is slow");
    drop(stall);
    let answers = offers.into_iter().map(|offer| offer.finish());
    let (taken, refused): (Vec<_>, Vec<_>) = answers.partition(Result::is_ok);
    assert!(refused.into_iter().all(|it| problem(it) == "busy"));
    site.play_through(0);
    assert_eq!(site.census(0, 0), (4, taken.len() as u64));
    assert!(taken.len() >= 256);
}

/// Each save syncs the log once too.
#[test]
fn a_run_syncs_the_store_three_times_and_now_and_then_to_make_room() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Virtual);
    let before = faults.syncs.load(Ordering::SeqCst);
    (0..100).for_each(|run| site.play_through(run));
    site.stop(0);
    let syncs = faults.syncs.load(Ordering::SeqCst) - before;
    assert!((301..=305).contains(&syncs), "{syncs}");
}

#[test]
fn a_history_has_the_runs_whose_outcomes_wait_for_the_disk() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Virtual);
    site.play_through(0);
    site.client(0).wait_for_run(0, LONG).unwrap();
    let timing = site.timing();
    site.play_to(1, timing.cutoff_slot - timing.block_slots);
    faults.is_full.store(true, Ordering::SeqCst);
    site.play_through(2);
    wait_until(|| site.status(0).last_run == Some(2));
    let runs = site.client(0).history(0).unwrap().runs;
    assert_eq!(
        Vec::from_iter(runs.iter().map(|it| it.status)),
        [RunStatus::Committed, RunStatus::Pending, RunStatus::Aborted]
    );
}

#[test]
fn a_failed_write_is_not_shown_and_does_not_have_the_store_read_again() {
    let (dir, faults) = (tempfile::TempDir::new().unwrap(), Arc::<Faults>::default());
    let volume = || Faulty(FileVolume(dir.path().join("store.redb")), faults.clone());
    let write = |runs: std::ops::Range<u64>| {
        Vec::from_iter(runs.map(|run| (Record::Outcome(run), vec![1; 2000])))
    };
    let holds = |store: &DiskStore, run| store.get(Record::Outcome(run)).map(|it| it.is_some());
    let store = DiskStore::open(volume(), "fleet").unwrap();
    store.save(&write(0..2000)).unwrap();
    let arrivals = || faults.arrivals.load(Ordering::SeqCst);
    let before = arrivals();
    faults.is_full.store(true, Ordering::SeqCst);
    (0..10).for_each(|_| assert!(store.save(&write(2000..2001)).is_err()));
    assert!(holds(&store, 7).unwrap() && !holds(&store, 2000).unwrap());
    faults.is_full.store(false, Ordering::SeqCst);
    store.save(&write(2000..2001)).unwrap();
    assert!(arrivals() - before < 50, "{}", arrivals() - before);

    faults.fails_reads.store(true, Ordering::SeqCst);
    assert!(holds(&store, 1000).is_err());
    faults.fails_reads.store(false, Ordering::SeqCst);
    store.save(&write(2001..2002)).unwrap();
    assert!(holds(&store, 1000).unwrap() && holds(&store, 2001).unwrap());
}

#[test]
fn a_store_with_no_room_to_be_written_afresh_goes_on_as_it_is() {
    let (dir, faults) = (tempfile::TempDir::new().unwrap(), Arc::<Faults>::default());
    let volume = || Faulty(FileVolume(dir.path().join("store.redb")), faults.clone());
    let store = DiskStore::open(volume(), "fleet").unwrap();
    crate::store::bloat(&store);
    faults.is_full.store(true, Ordering::SeqCst);
    store.tidy(true);
    faults.is_full.store(false, Ordering::SeqCst);
    assert_eq!(files(dir.path()).len(), 1, "the draft takes room");
    store.save(&vec![(Record::Outbox, vec![7])]).unwrap();
    let store = DiskStore::open(volume(), "fleet").unwrap();
    assert_eq!(store.get(Record::Outbox).unwrap(), Some(vec![7]));
}

#[test]
fn a_store_that_is_removed_or_replaced_under_its_station_acknowledges_nothing() {
    let mut site = Site::start(&rovers(4));
    let backup = |id| site.path(&format!("backup-{id}"));
    let backups = [0, 1].map(backup);
    (0..2).for_each(|id| site.folder(id).back_up(&backups[usize::from(id)]).unwrap());
    site.play_through(0);
    std::fs::rename(&backups[0], site.folder(0).store()).unwrap();
    std::fs::copy(&backups[1], site.folder(1).store()).unwrap();
    std::fs::remove_file(site.folder(2).store()).unwrap();
    for client in (0..3).map(|id| site.client(id)) {
        assert_eq!(problem(client.submit(&Submission::add(7))), "not-saved");
        await_alarm(&client, "removed or replaced");
    }
    let [copied, backup] = [site.folder(1).store(), backups[1].clone()].map(std::fs::read);
    assert!(copied.unwrap() == backup.unwrap());
    site.start_stations(0..3);
    await_alarm(&site.client(2), "was missing");
    (0..4).for_each(|id| _ = site.add(id, 1, "a"));
    site.play_through(3);
    assert_eq!(site.census(0, 3), (4, 4));
}

#[test]
fn a_store_that_cannot_be_read_is_not_called_damaged() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Virtual);
    site.stop(0);
    faults.fails_reads.store(true, Ordering::SeqCst);
    let (volume, catalog) = (volume(&site, &faults), Default::default());
    let refusal = Daemon::open_on(volume, &site.folder(0), site.address(), &catalog).err();
    let refusal = format!("{:#}", refusal.unwrap());
    assert!(
        refusal.contains("a bad sector") && !refusal.contains("move it"),
        "{refusal}"
    );
}

#[test]
fn a_disk_that_stalls_still_lets_a_run_end_at_its_deadline() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Real);
    let stall = faults.gate.write().unwrap();
    site.play_through(0);
    wait_until(|| site.status(0).last_run == Some(0));
    let told = site.report(0, 0);
    assert!(told.status != RunStatus::Pending, "late");
    drop(stall);
    wait_until(|| !site.client(0).runs(0).unwrap().is_empty());
    site.start_stations([0]);
    assert_eq!(site.report(0, 0), told);
}

#[test]
fn a_slow_card_has_no_key_of_a_run_that_has_ended() {
    let scenario = canyon(4);
    let mut site = Site::provision(&quiet_mesh_testbed::roster_of(&scenario).unwrap());
    let file = site.file(0, "identity/epoch-0/keys");
    let keys =
        || postcard::from_bytes::<quiet_mesh_core::Keys>(&std::fs::read(&file).unwrap()).unwrap();
    let (first, sync_time) = (
        keys(),
        std::time::Duration::from_nanos(site.timing().save_ns() / 2),
    );
    site.start_air_over(&scenario, Clock::Real);
    site.start_on(
        0,
        volume(
            &site,
            &Arc::new(Faults {
                sync_time,
                ..Faults::default()
            }),
        ),
    );
    site.start_stations(site.roster.ids().skip(1));
    for run in 1..=3 {
        site.play_through(run);
        wait_until(|| keys().schedule_key(run).is_none());
        assert_eq!(keys().schedule_key(run + 1), first.schedule_key(run + 1));
    }
    // Such keys do not put its clock behind.
    site.stop(0);
    site.start_stations([0]);
    assert_eq!(site.add(0, 1, "a"), 4);
}
