//! Two sources for one value must agree.

use crate::{Reading, SETTINGS, read, read_beside};

fn beside_an_origin(name: &'static str, text: &str) -> Reading {
    let settings = format!("{SETTINGS}[origin]\nlat = 60\nlon = 8");
    read_beside(&[("scenario.toml", &settings)], name, text)
}

/// Six stations 111.4 m apart, with what `other` makes of each one's metres north beside its degrees.
fn both(other: impl Fn(u8, f64) -> String) -> String {
    let other = |at| other(at, 111.412 * f64::from(at));
    let row = |at| format!("{at},60.00{at}000,8.000000,{}\n", other(at));
    "id,lat,lon,x,y\n".to_owned() + &String::from_iter((0..6).map(row))
}

#[test]
fn metres_on_the_scenario_s_own_plane_must_match_the_degrees() {
    let text = |east_m: f64| both(|_, north_m| format!("{east_m:.1},{north_m:.1}"));
    let posts = |east_m| beside_an_origin("posts.csv", &text(east_m));
    assert_eq!(posts(0.0).posts.len(), 6);
    posts(0.8).fails("line 2, `lat`: this position and that in `x_m`, `y_m` disagree by 0.8 m");
}

#[test]
fn a_map_s_metres_must_have_the_shape_of_the_degrees() {
    let settings = SETTINGS.replace("stations = 3", "stations = 6");
    let grids: [fn(f64) -> String; 3] = [
        |north_m| format!("890556,{:.0}", 8_399_738.0 + 2.0 * north_m),
        |north_m| format!("{:.1},{:.1}", -0.6 * north_m, 0.8 * north_m),
        |north_m| format!("8,{:.6}", 60.0 + north_m / 111_412.0),
    ];
    for grid in grids {
        let stations = |moved_m: f64| {
            let text = both(|at, north_m| grid(north_m + if at == 3 { moved_m } else { 0.0 }));
            read_beside(&[("scenario.toml", &settings)], "stations.csv", text)
        };
        assert_eq!(stations(0.0).stations.len(), 6);
        stations(20.0).fails("line 5, `lat`: this position and that in `x_m`, `y_m` disagree");
    }
}

#[test]
fn a_point_s_properties_must_match_its_geometry() {
    let point = |at: u8| {
        format!(
            r#"{{"properties": {{"id": {at}, "Latitude": 60.00{at}001, "lon": 8}}, "geometry": {{"type": "Point", "coordinates": [8, 60.00{at}001]}}}}"#
        )
    };
    let layer = format!(r#"{{"features": [{}]}}"#, [0, 1, 2].map(point).join(","));
    assert_eq!(read("stations.geojson", &layer).stations.len(), 3);
    read("stations.geojson", layer.replace(": 60.002", ": 60.003")).fails("disagree");
}

#[test]
fn a_number_under_name_is_a_name() {
    let stations = "id,x_m,y_m,name\n0,0,0,2\n1,90,0,0\n2,200,0,1";
    for (inputs, id) in [
        ("run,station,add\n0,2,1", 2),
        ("run,name,add\n0,2,1", 0),
        ("run,station,add\n0,name:2,1", 0),
    ] {
        let found = read_beside(&[("stations.csv", stations)], "inputs.csv", inputs);
        assert_eq!(found.inputs[0].station, id);
    }
}

#[test]
fn a_link_s_direction_under_another_heading_is_refused() {
    read("links.csv", "a,b,bidirectional\n0,1,no").fails("what `one_way` should");
}

#[test]
fn two_spellings_of_a_property_must_agree() {
    let layer = |other: &str| {
        let point = |at: u8| {
            format!(
                r#"{{"properties": {{"id": {at}, "Role": "rover", "role": {other}}}, "geometry": {{"type": "Point", "coordinates": [8, 60.00{at}]}}}}"#
            )
        };
        format!(r#"{{"features": [{}]}}"#, [0, 1, 2].map(point).join(","))
    };
    assert_eq!(read("stations.geojson", layer("null")).rovers().len(), 3);
    read("stations.geojson", layer("\"retired\"")).fails("two columns `role`");
}

#[test]
fn beside_an_origin_each_row_may_give_degrees_or_metres() {
    let stations = |text: &str| beside_an_origin("stations.csv", text);
    let rows = "id,x_m,y_m,lat,lon\n0,0,0,,\n1,40,100,,\n2,,,60.002,8";
    let places = stations(rows).positions();
    assert_eq!((places[1].x_m, places[2].y_m.round()), (40.0, 223.0));
    stations(&rows.replace("60.002,8", ",")).fails("line 4");

    let bare = rows.replace("x_m,y_m", "easting,northing");
    assert_eq!(stations(&bare).positions(), places);
    stations(&bare.replace("40,100", "8.001,60.001")).fails("line 3");
}
