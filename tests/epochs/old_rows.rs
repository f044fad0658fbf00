//! Rows that release 0.15.0 sealed with no check, and named by salts of 16 bits.

use std::fs;

use crate::fleet::Fleet;

/// The unpacked folders are copies, so with no word of a move it takes every station.
#[test]
fn relays_of_0_15_0_get_their_first_marks_from_their_replicas() {
    for (arrival, is_wiped) in [("--moved", false), ("--restored", false), ("--moved", true)] {
        let mut fleet = Fleet::unpacked("rows-of-0.15.0");
        fleet.start_channel("virtual");
        let on = [0].into_iter().chain(8..fleet.scenario().stations.len());
        for id in on.clone() {
            fleet.run(&format!("bind fleet/station-{id} {arrival}"));
            if is_wiped && id > 0 {
                fleet.erase(&format!("fleet/station-{id}/state"));
                fs::remove_file(
                    fleet
                        .dir()
                        .join(format!("fleet/station-{id}/identity/own-entry")),
                )
                .unwrap();
            }
            fleet.switch_on(id);
        }
        on.for_each(|id| fleet.await_epoch(id, 0));
        fleet.play(4..=5);
        let is_trusted = arrival == "--moved" && !is_wiped;
        assert_eq!(
            fleet.result(0, 5)["season_sum"] == 1_255,
            is_trusted,
            "{arrival}"
        );
    }
}

/// `rows-of-0.15.0.sh` played it through run 3. Rover 2 has since lost its log.
#[test]
fn the_relays_table_and_a_receipt_of_0_15_0_hold_after_the_upgrade() {
    let mut fleet = Fleet::unpacked("rows-of-0.15.0");
    fleet.erase("fleet/station-2/state");
    fs::remove_file(fleet.dir().join("fleet/station-2/identity/own-entry")).unwrap();
    fleet.start_channel("virtual");
    let all = 0..fleet.scenario().stations.len();
    all.clone().for_each(|id| fleet.switch_on(id));
    all.for_each(|id| fleet.await_epoch(id, 0));
    let run = fleet.play_until(4..10, |run| {
        let result = fleet.result(0, run);
        assert!(
            result.is_null() || result["season_sum"] == 1_255,
            "{result}"
        );
        result["count"] == 8
    });
    assert!((4..run).any(|it| fleet.result(0, it)["follows"] == 3));

    let receipt = fs::read_to_string(fleet.dir().join("receipt")).unwrap();
    let again = "submit fleet/station-2 --add 1000 --key salted --wait --timeout 120";
    fleet.run(&format!("{again} --receipt {receipt}"));
    fleet.play_through(run + 1);
    assert_eq!(fleet.result(0, run + 1)["sum"], 1_255);
}

/// Rover 7 stays off, so the relays keep its row as that release sealed it.
#[test]
fn a_row_with_no_check_opens_until_its_season_is_over() {
    let needs_checks = |fleet: &Fleet, out| {
        serde_json::to_value(fleet.roster(out)).unwrap()["has_checked_rows"] == true
    };
    assert!(needs_checks(&Fleet::fenced(&["census"]), "fleet"));
    for (options, season_sum) in [("", 1_255), ("--new-season", 0)] {
        let mut fleet = Fleet::unpacked("rows-of-0.15.0");
        fleet.start_channel("virtual");
        let on = Vec::from_iter((0..fleet.scenario().stations.len()).filter(|&id| id != 7));
        for &id in &on {
            fleet.run(&format!("bind fleet/station-{id} --moved"));
            fleet.switch_on(id);
        }
        on.iter().for_each(|&id| fleet.await_epoch(id, 0));
        fleet.play(4..=4);
        fleet.announce(12, options);
        assert_eq!(needs_checks(&fleet, "next"), season_sum == 0);
        fleet.play(5..=13);
        assert_eq!(fleet.status(0)["epoch"], 1);
        assert_eq!(fleet.result(0, 13)["season_sum"], season_sum);
    }
}
