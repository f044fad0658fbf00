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
fn damage_to_the_last_write_is_found_though_a_power_cut_took_the_head() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("store.redb");
    let ([mut image, _], last) = (images(&file), value(RUNS - 1));
    image[..HEAD].fill(0);
    let in_the_record = image.windows(last.len()).position(|it| it == last).unwrap();
    let names_the_commit = HEAD + 9;
    for at in [in_the_record, names_the_commit] {
        let mut damaged = image.clone();
        damaged[at] ^= 1;
        fs::write(&file, &damaged).unwrap();
        assert!(open(&file).is_err(), "byte {at}");
    }
    fs::write(&file, &image).unwrap();
    let found = open(&file).unwrap().get(Record::Outcome(RUNS - 1));
    assert_eq!(found.unwrap(), Some(last));
}

#[test]
fn a_page_that_goes_bad_under_an_open_store_is_reported_and_ends_its_writes() {
    let zeroed = |page: &mut [u8]| page.fill(0);
    // The keys come before the values, and redb would only miss the record.
    let keys_changed = |page: &mut [u8]| page[16..100].iter_mut().for_each(|byte| *byte ^= 1);
    for damage in [zeroed, keys_changed] {
        let dir = TempDir::new().unwrap();
        let file = dir.path().join("store.redb");
        let mut store = open(&file).unwrap();
        // Far more than redb's cache holds.
        let record = |run| (Record::Outcome(run), format!("{run:300}").into_bytes());
        store.put(&(0..10_000).map(record).collect()).unwrap();
        (100..10_000).for_each(|run| drop(store.get(Record::Outcome(run)).unwrap()));
        let (mut image, (key, held)) = (fs::read(&file).unwrap(), record(7));
        let at = image.windows(held.len()).position(|it| it == held).unwrap();
        damage(&mut image[at / 4096 * 4096..][..4096]);
        fs::write(&file, &image).unwrap();
        assert_says(store.get(key).unwrap_err().to_string(), "is damaged");
        assert!(store.put(&vec![record(10_000)]).is_err());
    }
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
