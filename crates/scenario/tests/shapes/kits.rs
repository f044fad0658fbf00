//! The hardware that a fence needs.

use quiet_mesh_core::fence::Design;
use quiet_mesh_scenario::RadioProfile;
use quiet_mesh_scenario::placer::Region::{Europe, UnitedStates};
use quiet_mesh_scenario::placer::{Kit, Part, Region};

use crate::placer::WINDING;

fn kit(radio: &str, region: Region, tallest_m: f64) -> Option<Kit> {
    let radio = RadioProfile::named(radio).unwrap();
    Kit::of(radio, Design::reference(2), region, 0.5, tallest_m)
}

#[test]
fn a_kit_reaches_as_far_as_it_says_and_keeps_its_region_s_limit() {
    let mut found = 0;
    for radio in RadioProfile::ALL {
        for region in [Europe, UnitedStates] {
            let kits = [0.5, 2.0, 30.0].map(|tallest_m| kit(radio.name, region, tallest_m));
            for kit in kits.into_iter().flatten() {
                let budget_db = kit.output_dbm - radio.usable.unwrap().sensitivity_dbm;
                let reach_m =
                    |under_db: f64| radio.band.reach_m(budget_db - under_db, [kit.mast_m, 0.5]);
                assert!((reach_m(0.0) - kit.design.reach_m).abs() < 0.01, "{kit:?}");
                let weakest_dbm = radio.output_dbm - 2.0 - kit.send_loss_db + kit.amplifier_db;
                assert!(weakest_dbm >= kit.output_dbm - 1e-9, "{kit:?}");
                assert!(31.75 * kit.attenuators as f64 >= kit.attenuator_db);
                assert!(kit.output_dbm <= region.most_dbm(radio.band));
                // However tall a mast may be, a step still does to an invitation what the rule takes it to.
                let ladder = kit.design.ladder();
                let step = ladder.reaching(205.0).unwrap();
                let under_db = 0.25 * f64::from(ladder.top().over(step));
                let off_m = reach_m(under_db) - ladder.range_m(step);
                assert!(off_m.abs() < 0.01, "{kit:?}");
                found += 1;
            }
        }
    }
    assert_eq!(found, 21);
}

#[test]
fn one_watt_needs_a_mast_to_reach_1500_m_and_europe_allows_less() {
    let figures = |region, tallest_m| {
        let kit = kit("lr2021", region, tallest_m).unwrap();
        let (reach_m, mast_dm) = (kit.design.reach_m, 10.0 * kit.mast_m);
        [reach_m, mast_dm, kit.output_dbm, kit.amplifier_db].map(f64::round)
    };
    // A rover takes 9 dBm, and six times its range 25.7 dB more. A mast can give 18.6 of those.
    // A weak radio has 10 dBm, and two attenuators and the switch lose 4.7 dB.
    assert_eq!(figures(UnitedStates, 0.5), [1_082.0, 5.0, 30.0, 25.0]);
    assert_eq!(figures(UnitedStates, 30.0), [1_500.0, 43.0, 16.0, 11.0]);
    assert_eq!(figures(Europe, 30.0), [974.0, 43.0, 10.0, 5.0]);
    assert_eq!(kit("nrf54l15", UnitedStates, 30.0), None);
    assert_eq!(kit("nrf54l15-pa", Europe, 30.0), None);
}

#[test]
fn only_what_is_needed_is_listed_and_guards_too_hear_at_a_rover_s_height() {
    let (fence, relays) = (&WINDING.fence, WINDING.fence.stations.len());
    let parts = |radio, tallest_m| kit(radio, UnitedStates, tallest_m).unwrap().parts(fence);
    let count = |parts: &[Part], name: &str| {
        let part = parts.iter().find(|it| it.name.starts_with(name));
        part.map_or(0, |it| it.count)
    };
    let names = [
        "attenuator",
        "switch",
        "amplifier",
        "mast",
        "antenna to send",
    ];
    for (radio, tallest_m, each) in [
        ("lr2021", 0.5, [2, 1, 1, 0, 1]),
        ("lr2021", 30.0, [2, 1, 1, 1, 1]),
        ("sx1262-fsk", 30.0, [2, 1, 0, 1, 1]),
    ] {
        let parts = parts(radio, tallest_m);
        assert_eq!(
            names.map(|it| count(&parts, it)),
            each.map(|it| it * relays)
        );
        assert_eq!(count(&parts, "antenna to listen on, 0.5 m up"), relays);
    }
}
