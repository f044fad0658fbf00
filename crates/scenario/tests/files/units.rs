//! One rule of units holds for every file and column with a length.

use crate::{read, read_beside};

const IN_FEET: &[(&str, &str)] = &[("stations.csv", "id,x_ft,y_ft\n0,0,0\n1,300,0\n2,600,0\n")];
const BARE: &[(&str, &str)] = &[("stations.csv", "id,x,y\n0,0,0\n1,100,0\n2,200,0\n")];
const CORNERS: &str = "100,500\n900,500\n900,900\n100,900\n";

/// Each file that holds positions, with `unit` after their headings.
fn files(unit: &str) -> [(&'static str, String); 4] {
    let table = |more: &str, rows: &str| format!("x{unit},y{unit}{more}\n{rows}");
    [
        ("keep-out.csv", table("", CORNERS)),
        ("areas.csv", table("", CORNERS)),
        ("posts.csv", table("", CORNERS)),
        ("ground.csv", table(",width_m", "0,0,90\n600,0,90\n")),
    ]
}

#[test]
fn positions_with_no_unit_are_refused_beside_stations_in_feet() {
    for (name, text) in files("") {
        read_beside(IN_FEET, name, text).fails("the stations are in feet");
    }
    let line = r#"{"type": "Feature", "properties": {"width_m": 90},
        "geometry": {"type": "LineString", "coordinates": [[0, 0], [600, 0]]}}"#;
    read_beside(IN_FEET, "ground.geojson", line).fails("the stations are in feet");
    read("ground.geojson", line).warns("name no unit, and are read as metres");
}

#[test]
fn so_are_feet_beside_stations_with_no_unit() {
    for (name, text) in files("_ft") {
        read_beside(BARE, name, text).fails("the stations' positions name no unit");
    }
}

#[test]
fn where_nothing_is_in_feet_they_are_metres_with_a_warning() {
    for ((name, bare), (_, stated)) in files("").into_iter().zip(files("_m")) {
        let bare = read(name, bare);
        bare.warns("name no unit, and are read as metres");
        assert_eq!(*bare, *read(name, stated));
    }
}

#[test]
fn files_that_name_their_units_may_differ_in_them() {
    for (name, text) in files("_ft") {
        assert!(!read(name, &text).has_warning("unit"));
        assert!(!read_beside(IN_FEET, name, &text).has_warning("unit"));
    }
}

#[test]
fn a_width_follows_the_same_rule() {
    let ground = |headings: &str| format!("{headings}\n0,0,300\n600,0,300\n");
    read("ground.csv", ground("x_ft,y_ft,width")).fails("`width_ft`");
    read_beside(IN_FEET, "ground.csv", ground("x_m,y_m,width")).fails("`width_ft`");
    let stated = read("ground.csv", ground("x_ft,y_ft,width_ft"));
    assert_eq!(stated.ground().lines[0][0].width_m, 91.44);
}
