use std::fs;
use std::path::Path;

use quiet_mesh_core::{Record, Store, StoreError};
use quiet_mesh_station::{FileVolume, RedbStore};
use rand::prelude::*;
use tempfile::TempDir;

use crate::fixture::*;

const RUNS: u64 = 40;

/// Where redb's part of the file starts.
const HEAD: usize = 4096;

fn open(file: &Path) -> Result<RedbStore, StoreError> {
    RedbStore::open(FileVolume(file.into()), "fleet")
}

fn value(run: u64) -> Vec<u8> {
    vec![run as u8; 300]
}

/// A store's bytes as a kill leaves them, and as a clean stop does.
fn images(file: &Path) -> [Vec<u8>; 2] {
    let mut store = open(file).unwrap();
    for run in 0..RUNS {
        store
            .put(&vec![(Record::Outcome(run), value(run))])
            .unwrap();
    }
    let killed = fs::read(file).unwrap();
    drop(store);
    [killed, fs::read(file).unwrap()]
}

#[test]
fn a_damaged_store_is_whole_or_reported_and_is_never_changed() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("store.redb");
    let mut rng = StdRng::seed_from_u64(1);
    let mut reported = 0;
    for image in images(&file) {
        let in_use: Vec<usize> = (0..image.len()).filter(|&at| image[at] != 0).collect();
        for case in 0..1656 {
            let mut damaged = image.clone();
            let at = *in_use.choose(&mut rng).unwrap();
            match case {
                // Every bit before the two commit slots, one of each byte in them, and the head.
                0..512 => damaged[HEAD + case / 8] ^= 1 << (case % 8),
                512..768 => damaged[HEAD + case - 448] ^= 1 << rng.random_range(0..8),
                1400.. => damaged[(case - 1400) / 8] ^= 1 << (case % 8),
                768 => damaged.clear(),
                769..800 => damaged.truncate(at),
                800..850 => damaged[at / 4096 * 4096..][..4096].fill(0),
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
    }
    assert!(reported > 300, "{reported}");
}

#[test]
fn only_the_head_tells_a_damaged_last_write_from_a_torn_one() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("store.redb");
    let ([mut image, _], last) = (images(&file), value(RUNS - 1));
    let at = image.windows(last.len()).position(|it| it == last).unwrap();
    image[at] ^= 1;
    fs::write(&file, &image).unwrap();
    assert!(open(&file).is_err());
    image[..HEAD].fill(0);
    fs::write(&file, &image).unwrap();
    let torn = open(&file).unwrap();
    let holds = |run| torn.get(Record::Outcome(run)).unwrap().is_some();
    assert!(holds(RUNS - 2) && !holds(RUNS - 1));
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
    images(&site.path("other.redb"));
    site.folder(0).roll_back(&site.path("other.redb")).unwrap();
    assert!(site.refusal(0).contains("belongs to another fleet"));
}

#[test]
fn new_keys_erase_only_the_expired_generation_and_twice_as_fast_as_they_come() {
    let dir = TempDir::new().unwrap();
    let mut store = open(&dir.path().join("store.redb")).unwrap();
    let mut put = |generation, count| {
        let keys = (0..count).map(|hash| (Record::Key(generation, hash), value(hash)));
        store.put(&keys.collect()).unwrap();
        [0, 1, 2].map(|it| {
            let records = (0..100).map(|hash| store.get(Record::Key(it, hash)).unwrap());
            records.flatten().count()
        })
    };
    put(0, 100);
    assert_eq!(put(1, 100), [100, 100, 0]);
    assert_eq!(put(2, 10), [80, 100, 10]);
    assert_eq!(put(2, 50), [0, 100, 50]);
}
