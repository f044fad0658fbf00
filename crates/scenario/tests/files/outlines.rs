//! An outline is the shape that was drawn, or is refused.

use quiet_mesh_core::{Place, Role};

use crate::{Reading, read, read_beside};

const GROUND: (&str, &str) = ("ground.csv", "x_m,y_m,width_m\n0,0,100\n400,0,100");
const CAMP: &str = "x_m,y_m\n0,-300\n1600,-300\n1600,300\n0,300\n";

#[test]
fn an_outline_that_is_walked_shut_keeps_its_inside() {
    for end in [
        "0,-303\n-3,-303\n-3,-300",
        "-2,-303",
        "3,-302\n-1,-302",
        "0,-305\n0,-300",
    ] {
        let found = read_beside(&[GROUND], "areas.csv", format!("{CAMP}{end}"));
        let share = found.floor_m2() / (1600.0 * 600.0);
        assert!((1.0..1.01).contains(&share), "{end}: {share}");
    }
}

#[test]
fn an_outline_that_is_no_shape_or_is_elsewhere_is_refused() {
    for name in ["areas.csv", "keep-out.csv"] {
        let outline = |rows| read(name, format!("x_m,y_m\n{rows}"));
        outline("0,300\n0,0\n400,300\n400,0").fails("crosses or retraces itself at (200, 150)");
        outline("0,0\n200,0\n400,0").fails("retraces itself");
        outline("0,0\n90,0\n0,90\n0,0\n300,9\n390,9\n300,90\n300,9").fails("tell polygons apart");
        outline("0,0\n300,0\n300,30000\n0,300").fails("line 4: the shape goes 29.7 km out");
        outline("0,0\n0.3,0\n0.3,0.6").fails("degrees or kilometres");
        outline("544000,4150000\n544600,4150000\n544600,4150300").fails("km from the floor");
    }
    read("keep-out.csv", "x_m,y_m\n0,3000\n90,3000\n0,3090")
        .warns_first("is 3.0 km from the floor");
}

#[test]
fn polygons_are_told_apart_by_whatever_names_them() {
    let rows = "a,0,0\na,90,0\na,0,90\nb,300,0\nb,390,0\nb,300,90";
    let table = |heading, rows: &str| read("areas.csv", format!("{heading},x_m,y_m\n{rows}"));
    let clean = table("line", rows).areas.clone();
    assert_eq!(clean.len(), 2);
    assert_eq!(table("name", rows).areas, clean);
    assert_eq!(table("id", rows).areas, clean);
    let point = |row: &str| {
        let (line, at) = row.split_once(',').unwrap();
        format!(
            r#"{{"properties": {{"line": "{line}"}}, "geometry": {{"type": "Point", "coordinates": [{at}]}}}}"#
        )
    };
    let points = Vec::from_iter(rows.lines().map(point)).join(",");
    let layer = format!(r#"{{"features": [{points}]}}"#);
    assert_eq!(read("areas.geojson", layer).areas, clean);
    table("camp", rows).fails("rename it `line`");
    table("line", &format!("{rows}\na,9,9")).fails("came before");
    let corners = table("name", "sw,0,0\nse,90,0\nnw,0,90\nsw,0,0");
    assert_eq!(corners.areas.len(), 1);
}

/// An area from waypoints and a track, in thousandths of a degree north and east.
fn walked(marks: &[[u8; 2]], track: &[[u8; 2]]) -> Reading {
    let [marks, track] = [("wpt", marks), ("trkpt", track)].map(|(tag, all)| {
        let point = |[n, e]: &[u8; 2]| format!(r#"<{tag} lat="46.00{n}" lon="7.00{e}"/>"#);
        String::from_iter(all.iter().map(point))
    });
    let text = format!("<gpx>{marks}<trk><trkseg>{track}</trkseg></trk></gpx>");
    let stations = "id,lat,lon\n0,46,7\n1,46.001,7\n2,46.002,7";
    read_beside(&[("stations.csv", stations)], "areas.gpx", text)
}

#[test]
fn a_walked_track_is_the_outline_and_its_landmarks_are_not() {
    let marks = [[1, 1], [1, 2], [2, 1]];
    let track = [[0, 0], [0, 4], [4, 4], [4, 0], [0, 0]];
    let found = walked(&marks, &track);
    assert_eq!((found.floor_m2() / 1e3).round(), 138.0);
    found.warns_first("skipped for another geometry or none: 3");
    walked(&marks, &track[..3]).fails("ends where it began");
}

#[test]
fn names_of_corners_or_sides_do_not_cut_an_outline_up() {
    let corners = ["0,0", "200,-20", "400,0", "400,300", "200,320", "0,300"];
    let table = |heading: &str, names: [&str; 6]| {
        let rows = (0..6).map(|at| format!("\n{},{}", names[at], corners[at]));
        format!("{heading},x_m,y_m{}", String::from_iter(rows))
    };
    let clean = read("areas.csv", table("line", ["a"; 6])).areas.clone();
    for names in [
        ["gate", "", "", "well", "", ""],
        ["", "", "", "", "gate", "well"],
        ["south", "south", "east", "east", "north", "north"],
        ["peg", "tree", "peg", "peg", "tree", "rock"],
    ] {
        assert_eq!(read("areas.csv", table("name", names)).areas, clean);
    }
    let sides = ["south", "south", "south", "north", "north", "north"];
    for name in ["areas.csv", "keep-out.csv"] {
        read(name, table("name", sides)).fails("one polygon, or 2");
    }
    assert_eq!(read("areas.csv", table("notes", sides)).areas, clean);
    assert_eq!(read("areas.csv", table("line", sides)).areas.len(), 2);
    // As one outline these are the same two, with a hair's breadth between them.
    let stacked =
        "name,x_m,y_m\na,0,0\na,90,0\na,90,90\na,0.1,90\nb,0.1,150\nb,90,150\nb,90,240\nb,0,240";
    assert_eq!(read("areas.csv", stacked).areas.len(), 2);
    read("areas.csv", stacked.replace("a,0,0", "A.,0,0")).fails("or 3 by");
}

#[test]
fn waypoints_are_the_corners_beside_a_track_that_can_be_no_other_outline() {
    let areas = |track: &[[u8; 2]]| walked(&[[0, 0], [0, 4], [4, 4], [4, 0]], track);
    let from_corner_to_corner = [[0, 0], [0, 2], [0, 4], [4, 4], [4, 0]];
    for track in [&from_corner_to_corner[..], &[[9, 9], [7, 8], [4, 4]]] {
        assert_eq!((areas(track).floor_m2() / 1e3).round(), 138.0);
        areas(track).warns_first("skipped for another geometry or none: 1");
    }
    for inside in [[1, 1], [0, 0]] {
        areas(&[inside, [1, 3], [3, 3], [3, 1], [2, 1]]).fails("close this line");
    }
    areas(&[[0, 0], [0, 9], [9, 9], [9, 0]]).fails("or remove it if the points");
}

#[test]
fn rovers_may_all_stand_in_an_area() {
    let ground = "x_m,y_m,width_m\n-900,0,100\n-400,0,100";
    read("ground.csv", ground).fails("3 rovers are out of range");
    let camp = "x_m,y_m\n-400,-100\n500,-100\n500,100\n-400,100";
    let camped = read_beside(&[("ground.csv", ground)], "areas.csv", camp);
    assert_eq!(camped.areas.len(), 1);
}

#[test]
fn a_floor_s_tiles_reach_its_areas_and_its_round_ends() {
    let camp = "x_m,y_m\n100,100\n200,100\n200,200\n100,200";
    let mut scenario = read_beside(&[GROUND], "areas.csv", camp).clone();
    scenario.stations[0].role = Role::Relay;
    let tiles = scenario.floor_tiles(30.0);
    let has = |x_m, y_m| tiles.contains(&Place { x_m, y_m });
    assert!(has(-30.0, 0.0) && has(150.0, 150.0) && !has(0.0, 150.0));
}
