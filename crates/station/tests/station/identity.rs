use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use quiet_mesh_client::RadioState;
use quiet_mesh_core::{Keys, insecure_secret};
use quiet_mesh_station::Folder;

use crate::fixture::*;

fn holds(folder: &Path, secret: &[u8]) -> bool {
    let holds = |bytes: Vec<u8>| bytes.windows(secret.len()).any(|it| it == secret);
    files(folder).iter().flat_map(fs::read).any(holds)
}

/// The two keys of the test fleet in a run before 128, as they lie on a disk.
pub fn keys_of(run: u64) -> [Vec<u8>; 2] {
    let mut keys = Keys::new(&insecure_secret(1), 0);
    keys.advance_to(run);
    let bytes = postcard::to_stdvec(&keys).unwrap();
    [bytes[1..33].to_vec(), bytes[34..66].to_vec()]
}

pub fn holds_keys_of(folder: &Folder, run: u64) -> [bool; 2] {
    keys_of(run).map(|key| holds(folder.path(), &key))
}

fn is_private(path: &Path) -> bool {
    fs::metadata(path).unwrap().permissions().mode() & 0o077 == 0
}

#[test]
fn keys_move_forward_and_leave_nothing_behind() {
    let mut site = Site::start(&rovers(3));
    let folder = site.folder(0);
    assert_eq!(holds_keys_of(&folder, 0), [true; 2]);
    assert!(!holds(&site.path("fleet"), &insecure_secret(1)));
    site.play_through(2);
    assert_eq!(holds_keys_of(&folder, 2), [true; 2]);
    assert_eq!(holds_keys_of(&folder, 1), [false; 2]);
    assert_eq!(holds_keys_of(&folder, 0), [false; 2]);

    // `rekey` tells by the file's time how long the station has been without a clock.
    site.stop(0);
    let keys = site.file(0, "identity/epoch-0/keys");
    let written = || keys.metadata().unwrap().modified().unwrap();
    let before = written();
    site.start_stations([0]);
    site.client(0).reload().unwrap();
    assert_eq!(written(), before);
}

#[test]
fn a_power_cut_while_the_keys_are_saved_costs_nothing() {
    let mut site = Site::start(&rovers(3));
    let file = site.file(0, "identity/epoch-0/keys");
    let old = fs::read(&file).unwrap();
    site.play_through(1);
    site.stop(0);
    let new = fs::read(&file).unwrap();
    let torn = [&new[..20], &old[20..4096]].concat();
    let (old, new) = (&old[..4096], &new[..4096]);
    for copies in [
        [&torn, old],
        [old, &torn],
        [new, old],
        [old, new],
        [new, &torn],
    ] {
        fs::write(&file, copies.concat()).unwrap();
        site.start_stations([0]);
        wait_until(|| fs::read(&file).unwrap() == [new, new].concat());
        site.stop(0);
    }
    fs::write(&file, torn.repeat(2)).unwrap();
    assert!(site.refusal(0).contains("epoch-0/keys"));
}

#[test]
fn a_changed_or_later_identity_is_refused_by_name() {
    let site = Site::provision(&rovers(3));
    let card = site.file(0, "identity/epoch-0/station.json");
    let text = fs::read_to_string(&card).unwrap();
    let other = text.replace("\"station\": 0", "\"station\": 1");
    let later = text.replace("\"format\": 4", "\"format\": 99");
    for (changed, words) in [
        (&*other, "a file beside it has changed"),
        (&later, "it has format 99"),
        (&text[..100], "station.json"),
    ] {
        fs::write(&card, changed).unwrap();
        assert_says(site.refusal(0), words);
    }
    let fleet = site.open(&Folder::new(site.path("fleet"))).err().unwrap();
    assert!(fleet.to_string().contains("holds a whole fleet"));
}

#[test]
fn everything_is_private_even_in_a_careless_copy_at_a_long_path() {
    let mut site = Site::after_run_0(&rovers(3));
    assert!(
        files(&site.path("fleet"))
            .iter()
            .all(|file| is_private(file))
    );
    assert!(is_private(site.folder(0).path()));

    site.stop(0);
    let copy = Folder::new(site.path(&"deep/".repeat(40)));
    copy_folder(site.folder(0).path(), copy.path());
    let identity = copy.path().join("identity");
    fs::set_permissions(&identity, fs::Permissions::from_mode(0o755)).unwrap();
    let _running = Running::start(site.open(&copy).unwrap());
    assert_eq!(copy.client().status().unwrap().station, 0);
    assert!(is_private(&identity) && is_private(&copy.path().join("api.sock")));
}

#[test]
fn a_second_start_and_a_second_provisioning_change_nothing() {
    let site = Site::start(&rovers(3));
    assert!(site.refusal(0).contains("already running"));
    let again = site.provision_in("fleet", &site.roster, 2);
    assert!(again.unwrap_err().to_string().contains("not empty"));
    assert_eq!(holds_keys_of(&site.folder(0), 0), [true; 2]);
    assert_eq!(site.add(0, 1, "a"), 0);
}

#[test]
fn a_station_with_other_keys_stays_off_the_air() {
    let mut site = Site::start(&rovers(3));
    site.stop(0);
    site.provision_in("other", &rovers(3), 2).unwrap();
    let stranger = Folder::of(&site.path("other"), 0);
    let _running = Running::start(site.open(&stranger).unwrap());
    await_alarm(&stranger.client(), "provisioned for another");
    assert_eq!(
        stranger.client().status().unwrap().radio,
        RadioState::Refused
    );
}
