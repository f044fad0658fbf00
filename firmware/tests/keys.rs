//! The keys of a rover that is out of reach, and restarts for every run.

use std::cell::RefCell;

use quiet_mesh_core::{Catalog, Host, Run, Time};
use quiet_mesh_firmware::{PAGE_LEN, PAGES, Rover, provision};
use quiet_mesh_scenario::generate::fenced_canyon;
use quiet_mesh_station::{Folder, Secret, outfit_of};

/// The run whose keys the flash has, after a start for each of the `runs` that its clock tells.
fn keys_after(runs: &[Run]) -> Option<Run> {
    let (home, catalog) = (tempfile::tempdir().unwrap(), Catalog::default);
    let roster = quiet_mesh_testbed::roster_of(&fenced_canyon(4, 200.0, 1)).unwrap();
    let out = home.path().join("fleet");
    quiet_mesh_station::provision(&out, &roster, None, Secret::Insecure { seed: 1 }).unwrap();
    let (outfit, _) = outfit_of(&Folder::of(&out, 0), &catalog()).unwrap();
    let mut keys = outfit.keys.clone();
    let flash = RefCell::new(vec![0xFF; PAGES * PAGE_LEN]);
    provision(&flash, outfit, &catalog()).unwrap();
    for &run in runs {
        let mut rover = Rover::boot(&flash, catalog(), rand::random).unwrap();
        for slot in [0, rover.calendar().0.slots_per_run] {
            rover.advance(Time::At { run, slot });
        }
    }
    (0..200).find(|&run| {
        keys.advance_to(run);
        let bytes = postcard::to_allocvec(&keys).unwrap();
        flash.borrow().windows(bytes.len()).any(|it| it == bytes)
    })
}

#[test]
fn a_clock_that_counts_on_through_restarts_erases_keys() {
    assert_eq!(keys_after(&[10, 11, 12, 13]), Some(13));
}

#[test]
fn a_sleeper_keeps_no_key_from_before_its_last_sleep() {
    assert_eq!(keys_after(&[10, 13, 16, 19]), Some(16));
}

#[test]
fn a_wrong_time_at_one_start_erases_no_key_that_is_needed() {
    assert_eq!(keys_after(&[100, 100, 100, 101]), Some(0));
    assert_eq!(keys_after(&[100, 10, 110, 13, 120]), Some(0));
    assert_eq!(keys_after(&[10, 13, 100, 16]), Some(13));
}
