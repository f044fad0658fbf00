//! A rover whose first time after a start is wrong.

use std::cell::RefCell;

use quiet_mesh_core::{Catalog, Host, Run, Time};
use quiet_mesh_firmware::{PAGE_LEN, PAGES, Rover, provision};
use quiet_mesh_scenario::generate::fenced_canyon;
use quiet_mesh_station::{Folder, Secret, outfit_of};
use serde_json::Value;

type Flash = RefCell<Vec<u8>>;

fn new_flash() -> Flash {
    let home = tempfile::tempdir().unwrap();
    let roster = quiet_mesh_testbed::roster_of(&fenced_canyon(4, 200.0, 1)).unwrap();
    let out = home.path().join("fleet");
    quiet_mesh_station::provision(&out, &roster, None, Secret::Insecure { seed: 1 }).unwrap();
    let (outfit, _) = outfit_of(&Folder::of(&out, 0), &Catalog::default()).unwrap();
    let flash = RefCell::new(vec![0xFF; PAGES * PAGE_LEN]);
    provision(&flash, outfit, &Catalog::default()).unwrap();
    flash
}

fn boot(flash: &Flash) -> Rover<&Flash> {
    Rover::boot(flash, Catalog::default(), rand::random).unwrap()
}

/// Its answer to `line` once `run` is over.
fn ask_after(rover: &mut Rover<&Flash>, run: Run, line: &str) -> Value {
    let slot = rover.calendar().0.slots_per_run;
    rover.advance(Time::At { run, slot });
    serde_json::from_str(&rover.answer(line)).unwrap()
}

#[test]
fn it_goes_back_to_the_true_time_with_what_it_took() {
    for restarts in [false, true] {
        let flash = new_flash();
        let mut rover = boot(&flash);
        assert_eq!(
            ask_after(&mut rover, 50_000, "add 5 early")["first_run"],
            50_001
        );
        if restarts {
            rover = boot(&flash);
        }
        assert_eq!(ask_after(&mut rover, 10, "add 7 late")["first_run"], 11);
        let mut rover = boot(&flash);
        assert_eq!(ask_after(&mut rover, 10, "add 5 early")["repeat"], true);
        assert_eq!(ask_after(&mut rover, 11, "status")["node"]["input"][0], 12);
    }
}

#[test]
fn it_never_goes_back_on_a_time_that_it_has_proven() {
    let flash = new_flash();
    let mut rover = boot(&flash);
    for run in 100..104 {
        ask_after(&mut rover, run, "status");
    }
    assert_eq!(
        ask_after(&mut rover, 10, "status")["node"]["time"],
        Value::Null
    );
}
