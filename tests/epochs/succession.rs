//! What `provision --after` remembers of epochs that never took force, and what it refuses.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};

use quiet_mesh_core::Enclosure;
use quiet_mesh_station::{Folder, outfit_of};
use serde_json::Value;

use crate::common::{json, run};
use crate::fleet::Fleet;

impl Fleet {
    /// Makes an epoch in `out`, and returns what `provision` says of it.
    #[track_caller]
    pub fn make(&self, out: &str, after: &str, first_run: u64, options: &str) -> Value {
        json(self.dir(), &line(out, after, first_run, options))
    }

    /// Whether the keys in a station's `folder` open the announcement of `epoch`, whatever a station would refuse.
    pub fn opens(&self, folder: &str, epoch: &str) -> bool {
        let outfit = outfit_of(&Folder::new(self.dir().join(folder)), &Default::default());
        let mut recipient = outfit.unwrap().0.recipient;
        let bytes = fs::read(self.dir().join(epoch).join("announcement")).unwrap();
        let (charter, enclosure, _) = Enclosure::read(recipient.verify(&bytes).unwrap()).unwrap();
        recipient.open(charter.epoch, &enclosure, &[]).is_some()
    }
}

fn line(out: &str, after: &str, first_run: u64, options: &str) -> String {
    let line = format!("provision mesh --out {out} --after {after} --first-run {first_run}");
    format!("{line} {options}").trim().into()
}

pub const AIR: &str = "--over-the-air";

#[test]
fn hardware_of_an_epoch_that_never_took_force_opens_no_later_one() {
    let fleet = Fleet::provision("one-speaker");
    fleet.make("wrong", "fleet", 50, "--over-the-air --replace 3 4");
    fleet.rename("wrong/station-3", "lost-3");
    fleet.rename("wrong/station-4", "lost-4");
    fleet.erase("wrong");
    let said = fleet.make("right", "fleet", 50, "--over-the-air --replace 3");
    assert_eq!(said["epoch"], 2);
    fleet.make("next", "right", 90, "--over-the-air");
    for lost in ["lost-3", "lost-4"] {
        assert!(!fleet.opens(lost, "next"), "{lost}");
    }
    for kept in ["right/station-3", "fleet/station-4"] {
        assert!(fleet.opens(kept, "next"), "{kept}");
    }
}

#[test]
fn an_epoch_whose_folder_is_still_there_is_not_passed_over_by_a_slip() {
    let fleet = Fleet::provision("one-speaker");
    fleet.rename("fleet", "keys/fleet");
    fleet.make("keys/e1", "keys/fleet", 50, "--retire 3");
    fleet.copy("keys", "moved");
    fleet.erase("keys");
    for way in ["", AIR] {
        let line = line("e2", "moved/fleet", 60, way);
        fleet.refuses(&line, "follows this one already");
    }
}

#[test]
fn no_epoch_is_made_that_cannot_be_recorded() {
    let fleet = Fleet::provision("one-speaker");
    fleet.dir.write("fleet/given.json/in-the-way", "");
    fleet.refuses(&line("next", "fleet", 50, AIR), "must be writable");
    assert!(!fleet.has("next/announcement"));
    fleet.erase("fleet/given.json");
    fleet.make("next", "fleet", 50, AIR);
}

#[test]
fn a_retired_id_keeps_its_role() {
    let fleet = Fleet::fenced(&["census"]);
    fleet.make("without", "fleet", 50, "--retire 3");
    fleet.make("later", "without", 60, "");
    for it in ["fleet", "without"] {
        fleet.erase(it);
    }
    fleet.change_scenario(|it| it.stations[3].role = quiet_mesh_core::Role::Relay);
    fleet.refuses(&line("back", "later", 70, "--reinstate 3"), "was a rover");
}

#[test]
fn a_first_run_that_the_snapshot_could_not_count_far_from_is_refused() {
    let fleet = Fleet::provision("one-speaker");
    fleet.refuses(&line("next", "fleet", 4_294_967_292, ""), "2147483648");
}

#[test]
fn a_fence_that_will_not_serve_or_hide_is_not_provisioned_in_silence() {
    let fleet = Fleet::fenced(&["census"]);
    let mut first_run = 49;
    let mut warnings = |out, after, options: &str| {
        first_run += 1;
        let output = run(fleet.dir(), &line(out, after, first_run, options));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let sound = warnings("same", "fleet", "");
    assert!(!sound.contains("silent") && !sound.contains("shadowing"));
    let stations = fleet.scenario().stations.into_iter().enumerate().skip(8);
    let western = stations.filter(|(_, it)| it.place.x_m < 130.0);
    let western = Vec::from_iter(western.map(|it| it.0.to_string())).join(",");
    let said = warnings("thin", "same", &format!("--share-air --retire {western}"));
    assert!(said.contains("m² of the present floor"), "{said}");
    assert!(said.contains("station 0 is where the fence serves no rover"));
    fleet.change_scenario(|it| it.impairments.shadowing = 0.05);
    assert!(warnings("rough", "thin", "--share-air").contains("shadowing of 0.05"));
}

#[test]
fn names_beside_an_announcement_in_the_station_s_own_folder_are_kept() {
    let fleet = Fleet::provision("one-speaker");
    fleet.change_scenario(|it| it.stations[0].name = Some("Ada".into()));
    fleet.make("next", "fleet", 50, AIR);
    for file in ["announcement", "names.json"] {
        fleet.rename(&format!("next/{file}"), &format!("fleet/station-0/{file}"));
    }
    let station = fleet.dir().join("fleet/station-0");
    // Only root can give the station a user of its own.
    drop(chown(&station, Some(65534), None));
    fleet.give([0], "fleet/station-0/announcement");
    let names = station.join("names.json");
    assert!(fs::read_to_string(&names).unwrap().contains("Ada"));
    let [names, station] = [names, station].map(|it| fs::metadata(it).unwrap().uid());
    assert_eq!(names, station);
}

/// Release 0.3.0 made `fleet`. It made an epoch after it with a new season that replaced rovers 3 and
/// 4, which was taken back, and then `right`, which replaced rover 3 alone.
fn fleet_of_0_3_0() -> Fleet {
    Fleet::copied("fleet-of-0.3.0", ".")
}

#[test]
fn a_fleet_in_which_0_3_0_took_an_epoch_back_is_safe_from_its_next_one() {
    let fleet = fleet_of_0_3_0();
    fleet.give([0], "right/announcement");
    fleet.refuses(&line("next", "right", 60, AIR), "by hand");
    fleet.make("next", "right", 60, "--new-season");
    let roster = fleet.roster("next");
    assert!(roster.epoch > 2 && roster.season > 1);
    fleet.give([0], "next");
}

#[test]
fn a_number_and_a_season_that_0_3_0_may_have_given_are_not_given_again() {
    let fleet = fleet_of_0_3_0();
    fleet.refuses(&line("next", "fleet", 60, AIR), "follows this one already");
    fleet.erase("right");
    assert!(fleet.make("next", "fleet", 60, AIR)["epoch"].as_u64() > Some(2));
    assert!(!fleet.opens("twin-of-3", "next"));
    let options = "--over-the-air --new-season";
    fleet.make("later", "next", 70, options);
    let season = fleet.roster("later").season;
    assert!(season > 1, "season {season} was taken back");
    fleet.make("last", "later", 80, options);
    assert_eq!(fleet.roster("last").season, season + 1);
}

#[test]
fn an_epoch_that_0_2_0_made_and_took_back_gives_up_its_number_and_its_keys() {
    for way in [AIR, ""] {
        let fleet = fleet_of_0_3_0();
        // That release wrote the same folders, and noted only where it had made the latest.
        fleet.erase("right");
        fs::remove_file(fleet.dir().join("fleet/successors-air")).unwrap();
        let gone = fleet.dir().join("right");
        fs::write(fleet.dir().join("fleet/successor"), gone.to_str().unwrap()).unwrap();
        assert!(fleet.make("next", "fleet", 60, way)["epoch"].as_u64() > Some(2));
        let opens = |it| fleet.opens(it, "next");
        assert!(way != AIR || !opens("twin-of-3") && opens("fleet/station-0"));
    }
}

#[test]
fn hardware_that_is_replaced_does_not_get_the_new_hardware_s_folder() {
    let fleet = Fleet::provision("one-speaker");
    fleet.make("air", "fleet", 50, "--over-the-air --replace 3");
    fleet.refuses("rekey fleet/station-3 --from air", "retired or replaced");
    fleet.make("hand", "air", 60, "--replace 4");
    fleet.refuses("rekey fleet/station-4 --from hand", "for the new hardware");
    fleet.make("later", "hand", 65, "");
    for id in [3, 4] {
        let line = format!("rekey fleet/station-{id} --from later");
        fleet.refuses(&line, "for the new hardware");
    }
    for new in ["air/station-3", "hand/station-4"] {
        fleet.run(&format!("rekey {new} --from later"));
    }
}

#[test]
fn what_a_failed_rekey_has_left_bars_no_later_one() {
    let fleet = Fleet::provision("one-speaker");
    // Root can erase any folder, so a file stands for one that the station's user cannot.
    fs::write(fleet.dir().join("fleet/station-0/identity/incoming"), "").unwrap();
    fleet.make("next", "fleet", 50, AIR);
    fleet.give([0], "next");
}

#[test]
fn an_epoch_whose_files_are_overwritten_as_it_is_erased_is_remembered() {
    let fleet = Fleet::provision("one-speaker");
    for taken_back in 1..=2 {
        fleet.make("wrong", "fleet", 50, "--over-the-air --retire 3");
        fleet.erase("wrong/scenario");
        fleet.erase("wrong/.as-made");
        for file in fs::read_dir(fleet.dir().join("wrong")).unwrap() {
            fs::write(file.unwrap().path(), [0xA5; 4096]).unwrap();
        }
        fleet.erase("wrong");
        assert_eq!(
            fleet.make("right", "fleet", 50, AIR)["epoch"],
            2 * taken_back
        );
        fleet.erase("right");
    }
}

#[test]
fn replaced_hardware_gets_no_folder_once_its_id_is_retired_and_reinstated() {
    let fleet = Fleet::provision("one-speaker");
    fleet.make("first", "fleet", 6, "--replace 3");
    fleet.rename("first/station-3", "second-machine");
    fleet.make("second", "first", 12, "--retire 3");
    fleet.make("third", "second", 18, "--reinstate 3");
    fleet.refuses("rekey fleet/station-3 --from third", "is replaced");
    fleet.run("rekey second-machine --from third");
}
