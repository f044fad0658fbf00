use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex, RwLock, mpsc};
use std::time::Duration;
use std::{fs, io, thread};

use quiet_mesh_core::{Record, Store, StoreError};
use quiet_mesh_station::{Bytes, DiskStore, FileVolume, Volume};
use rand::prelude::*;
use tempfile::TempDir;

use crate::fixture::*;

const RUNS: u64 = 40;

const PAGE: usize = 4096;

fn open(file: &Path) -> Result<DiskStore, StoreError> {
    DiskStore::open(FileVolume(file.into()), "fleet")
}

fn value(run: u64) -> Vec<u8> {
    vec![run as u8; 300]
}

fn image(file: &Path) -> Vec<u8> {
    let store = open(file).unwrap();
    for run in 0..RUNS {
        store
            .save(&vec![(Record::Outcome(run), value(run))])
            .unwrap();
    }
    fs::read(file).unwrap()
}

#[test]
fn a_damaged_store_is_whole_or_reported_and_is_never_changed() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("store.redb");
    let (image, mut rng, mut reported) = (image(&file), StdRng::seed_from_u64(1), 0);
    let in_use: Vec<usize> = (0..image.len()).filter(|&at| image[at] != 0).collect();
    for case in 0..1656 {
        let mut damaged = image.clone();
        let at = *in_use.choose(&mut rng).unwrap();
        match case {
            // Every bit of the head, and of the start of the last write.
            0..256 => damaged[case / 8] ^= 1 << (case % 8),
            256..768 => {
                damaged[(in_use[in_use.len() - 1] / 512 * 512) + case / 8 - 32] ^= 1 << (case % 8)
            }
            768 => damaged.clear(),
            769..800 => damaged.truncate(at),
            800..850 => damaged[at / PAGE * PAGE..][..PAGE].fill(0),
            _ => damaged[at] ^= 1 << rng.random_range(0..8),
        }
        fs::write(&file, &damaged).unwrap();
        match open(&file) {
            Ok(store) => (0..RUNS).for_each(|run| {
                let found = store.get(Record::Outcome(run)).unwrap();
                assert!(found == Some(value(run)), "case {case} lost run {run}");
            }),
            Err(_) => reported += 1,
        }
        assert!(fs::read(&file).unwrap() == damaged, "case {case}");
    }
    assert!(reported > 1300, "{reported}");
}

#[test]
fn a_page_that_goes_bad_under_an_open_store_is_reported_and_ends_its_writes() {
    let read = |store: &DiskStore| store.get(Record::Outcome(7)).map(drop);
    // It must not get a fresh checksum in a new file either.
    let copy = |store: &DiskStore| {
        store.tidy(true);
        store.save(&Vec::new())
    };
    for find in [read, copy] {
        let dir = TempDir::new().unwrap();
        let file = dir.path().join("store.redb");
        let at = (image(&file).windows(300)).position(|it| it == value(7));
        let store = open(&file).unwrap();
        bloat(&store);
        let mut image = fs::read(&file).unwrap();
        image[at.unwrap()] ^= 1;
        fs::write(&file, &image).unwrap();
        assert_says(find(&store).unwrap_err(), "is damaged");
        assert!(store.save(&vec![(Record::Outbox, value(0))]).is_err());
    }
}

/// Leaves over a mebibyte of dead records.
pub fn bloat(store: &DiskStore) {
    for len in [1 << 21, 0] {
        store.save(&vec![(Record::Outbox, vec![1; len])]).unwrap();
    }
}

#[test]
fn a_store_that_is_written_afresh_has_the_last_value_of_each_record_and_no_more() {
    let dir = TempDir::new().unwrap();
    let (file, mut rng) = (dir.path().join("store.redb"), StdRng::seed_from_u64(2));
    let (mut store, mut model, mut longest) = (open(&file).unwrap(), BTreeMap::new(), 0);
    for step in 0..400 {
        let mut record = || {
            let len = [0, 1, 300, 9000][rng.random_range(0..4)];
            (
                Record::Outcome(rng.random_range(0..RUNS)),
                vec![step as u8; len],
            )
        };
        let write = Vec::from_iter((0..6).map(|_| record()));
        store.save(&write).unwrap();
        store.tidy(true);
        model.extend(write);
        model.retain(|_, value| !value.is_empty());
        longest = longest.max(fs::metadata(&file).unwrap().len());
        if step % 7 == 0 {
            store = open(&file).unwrap();
        }
        for record in (0..RUNS).map(Record::Outcome) {
            assert_eq!(store.get(record).unwrap().as_ref(), model.get(&record));
            let next = model.range(record..).next().map(|it| it.0.key().1);
            assert_eq!(store.next_run(record.key().1).unwrap(), next);
        }
    }
    assert!(longest < 5 << 19, "{longest}");
}

type Pause = Arc<Mutex<Option<Box<dyn FnOnce() + Send>>>>;

/// A file whose next read lasts as long as the pause.
#[derive(Clone)]
struct Slow(Arc<dyn Bytes>, Pause);

impl Bytes for Slow {
    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let pause = self.1.lock().unwrap().take();
        pause.into_iter().for_each(|it| it());
        self.0.read(offset, out)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write(offset, data)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Volume for Slow {
    fn open(&self) -> io::Result<Option<Arc<dyn Bytes>>> {
        Ok(Some(Arc::new(self.clone())))
    }

    fn draft(&self) -> io::Result<Arc<dyn Bytes>> {
        Ok(Arc::new(RwLock::new(Vec::new())))
    }

    fn install(&self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_read_that_waits_for_the_disk_holds_up_no_write() {
    let dir = TempDir::new().unwrap();
    let file = RwLock::new(image(&dir.path().join("store.redb")));
    let slow = Slow(Arc::new(file), Pause::default());
    let store = Arc::new(DiskStore::open(slow.clone(), "fleet").unwrap());
    let (writer, (done, is_done)) = (store.clone(), mpsc::channel());
    *slow.1.lock().unwrap() = Some(Box::new(move || {
        thread::spawn(move || {
            bloat(&writer);
            writer.tidy(true);
            done.send(())
        });
        (is_done.recv_timeout(Duration::from_secs(60))).expect("the write waits for the read");
    }));
    assert_eq!(store.get(Record::Outcome(7)).unwrap(), Some(value(7)));
    assert!(slow.1.lock().unwrap().is_none());
}

#[test]
fn a_copy_that_is_renamed_over_an_open_store_is_not_written_to() {
    let dir = TempDir::new().unwrap();
    let [file, copy] = ["store.redb", "copy"].map(|name| dir.path().join(name));
    let write = |run| vec![(Record::Outcome(run), value(run))];
    // A store that this start made, and one that it found.
    for _ in 0..2 {
        let mut store = open(&file).unwrap();
        store.put(&write(0)).unwrap();
        fs::copy(&file, &copy).unwrap();
        fs::rename(&copy, &file).unwrap();
        assert_says(store.put(&write(1)).unwrap_err().to_string(), "replaced");
    }
}

#[test]
fn a_station_names_its_damaged_store_and_starts_once_that_is_moved() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "a");
    site.play_through(0);
    site.stop(0);
    let store = site.folder(0).store();
    for damaged in [&b""[..], b"not a database"] {
        fs::write(&store, damaged).unwrap();
        let refusal = site.refusal(0);
        assert_says(&refusal, "store.redb");
        assert_says(&refusal, "move it away");
        assert_eq!(fs::read(&store).unwrap(), damaged);
    }
    fs::rename(&store, site.path("damaged")).unwrap();
    site.start_stations([0]);
    site.play_through(2);
    assert_eq!(site.census(0, 2), (4, 5));
}

#[test]
fn a_store_of_another_station_or_fleet_is_refused() {
    let mut site = Site::start(&rovers(3));
    site.add(1, 5, "a");
    site.stop(0);
    site.folder(0).roll_back(&site.folder(1).store()).unwrap();
    assert!(site.refusal(0).contains("belongs to station 1"));
    image(&site.path("other.redb"));
    site.folder(0).roll_back(&site.path("other.redb")).unwrap();
    assert!(site.refusal(0).contains("belongs to another fleet"));
}
