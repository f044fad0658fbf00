//! What map programs, receivers and spreadsheets write.

use quiet_mesh_core::GroundPoint;
use quiet_mesh_scenario::Survey;
use serde_json::{Value, json};

use crate::{Reading, SETTINGS, folder, read, read_beside, stations, utf16};

/// The farthest stands 44 m from the parallel 36.1.
const ROVERS: &str = "name,lat,lon\nr0,36.1,-112.099\nr1,36.1004,-112.098\nr2,36.0999,-112.097";

fn layer(features: &[(Value, Value)]) -> Value {
    let feature = |(properties, geometry): &_| json!({"type": "Feature", "properties": properties, "geometry": geometry});
    json!({"type": "FeatureCollection", "features": Vec::from_iter(features.iter().map(feature))})
}

/// A line along that parallel, with a point every 90 m.
fn river(steps: impl Iterator<Item = u8>) -> Value {
    let points = steps.map(|it| [-112.1 + 0.001 * f64::from(it), 36.1, 700.0]);
    line(points.collect())
}

fn line(coordinates: Value) -> Value {
    json!({"type": "LineString", "coordinates": coordinates})
}

/// A ground as `plan --ground` reads it.
fn loose(name: &'static str, text: &str, width_m: Option<f64>) -> Reading {
    let folder = folder(&[("fleet.csv", ROVERS), (name, text)]);
    let [fleet, ground] = ["fleet.csv", name].map(|it| folder.path().join(it));
    let survey = Survey::of_positions(&fleet, None, Some((&ground, width_m)), 250.0);
    let survey = survey.and_then(|it| it.check_floor().map(|()| it));
    Reading { name, survey }
}

fn mapped(geojson: Value, width_m: Option<f64>) -> Reading {
    loose("river.geojson", &geojson.to_string(), width_m)
}

/// A floor of 100 m along shapes with no properties.
fn floor(shapes: &[Value]) -> Reading {
    let features = shapes.iter().map(|it| (Value::Null, it.clone()));
    mapped(layer(&Vec::from_iter(features)), Some(100.0))
}

#[test]
fn a_stream_s_width_is_not_the_floor_s() {
    for (tags, given, width_m, is_warned) in [
        (json!({"name": "creek", "lanes": 1}), None, 100.0, true),
        (json!({"width": "8"}), None, 100.0, true),
        (json!({"width": "8 m"}), None, 100.0, true),
        (json!({"width": 120}), None, 120.0, false),
        (json!({"width": 8, "width_m": 60}), None, 60.0, false),
        (json!({"width": 8}), Some(300.0), 300.0, false),
    ] {
        let found = mapped(layer(&[(tags, river(0..20))]), given);
        assert_eq!(found.ground().widest_m(), width_m);
        assert_eq!(found.has_warning("--floor-width"), is_warned);
    }
}

#[test]
fn pieces_that_meet_are_one_line_and_other_shapes_are_skipped() {
    let spring = json!({"type": "Point", "coordinates": [-112.1, 36.1]});
    let [west, middle, east] = [river(0..=5), river(5..=9), river((9..20).rev())];
    let joined = floor(&[middle, Value::Null, east, spring, west]);
    assert_eq!(joined.ground(), floor(&[river(0..20)]).ground());
    joined.warns("another geometry or none: 2");

    let branch = line(json!([[-112.095, 36.1], [-112.095, 36.101]]));
    let fork = floor(&[river(0..=5), river(5..20), branch]);
    assert_eq!(fork.ground().lines.len(), 3);
}

#[test]
fn a_receiver_s_jitter_is_no_bend() {
    let fix = |at: f64| [-112.1 + 1e-5 * at, 36.1 + 3e-5 * (at % 2.0)];
    let track = line((0..=1_000).map(f64::from).map(fix).collect());
    let found = mapped(layer(&[(Value::Null, track)]), None);
    assert!((900.0..920.0).contains(&found.ground().length_m()));
}

#[test]
fn a_position_that_is_cut_short_is_refused() {
    read("ground.geojson", line(json!([[0, 0], [400]])).to_string()).fails("lacks a coordinate");
}

#[test]
fn a_stray_point_is_named() {
    for at in [0, 10, 19] {
        let mut line = river(0..20);
        line["coordinates"][at][1] = 36.3.into();
        mapped(line, Some(100.0)).fails("22.2 km out to (lat 36.30000");
    }

    // A point on the way shows a long straight reach, and so does a line that goes on from it.
    let mut line = river(0..20);
    line["coordinates"][18][1] = 36.2.into();
    line["coordinates"][19][1] = 36.3.into();
    floor(&[line]).warns("11.1 km in one step");
    let pieces = floor(&[river((0..20).chain([99])), river(99..110)]);
    assert_eq!(pieces.ground().lines.len(), 1);
}

#[test]
fn a_ground_with_a_slip_or_unnamed_lines_is_refused() {
    let ground = |text| read("ground.csv", text);
    ground("x_m,y_m,width_m\n0,0,100\n200,0,10000\n400,0,100")
        .fails("line 3, `width_m`: the floor is over 15 times");
    ground("line,x_m,y_m,width_m\n0,0,0,90\n0,400,0,90\n1,4e5,4e6,90\n1,4.1e5,4e6,90")
        .fails("line 4: this is 4020 km from");
    ground("line,x_m,y_m,width_m\nMain,0,0,90\nMain,90,0,90\nmain,300,0,90\nmain,400,0,90")
        .fails("under one spelling");
    ground("river,x_m,y_m,width_m\na,0,0,90\na,400,0,90\nb,200,0,90\nb,200,300,90")
        .fails("\"river\" seems to tell shapes apart");
    let spur = "x_m,y_m,width_m\n-2000,0,90\n-2000,90,90\n0,0,90\n-2000,180,90";
    assert_eq!(ground(spur).ground().lines[0].len(), 4);
}

#[test]
fn other_reference_systems_are_converted_or_refused() {
    let start_in = |code: u16, [x, y]: [f64; 2], step: f64| {
        let mut file = layer(&[(Value::Null, line(json!([[x, y], [x + step, y]])))]);
        file["crs"] = json!({"properties": {"name": format!("urn:ogc:def:crs:EPSG::{code}")}});
        mapped(file, Some(100.0))
    };
    let place = |found: Reading| found.ground().lines[0][0].place;
    let start = [-112.1, 36.1];
    let expected = place(start_in(4326, start, 0.01));
    // The projected figures are PROJ's.
    for (code, point, step) in [
        (4269, start, 0.01),
        (4979, start, 0.01),
        (32612, [400_983.05, 3_995_600.08], 900.0),
        (3857, [-12_478_914.92, 4_314_389.96], 900.0),
        (2223, [645_841.62, 1_855_719.60], 3000.0),
    ] {
        let off_m = place(start_in(code, point, step)).distance(expected);
        assert!(off_m < 0.1, "{code}");
    }
    // NAD27's shift needs a grid.
    start_in(4267, start, 0.01).fails("export it in WGS 84");
    // Axes that point south and west, grads, and the centre of the Earth.
    for code in [5513, 4807, 4978] {
        start_in(code, start, 0.01).fails("cannot be converted rightly");
    }

    let mut river = river(0..20);
    river["crs"] = json!({"properties": {"name": "EPSG:4267"}});
    mapped(layer(&[(Value::Null, river)]), None).fails("EPSG:4267");
    let mut stretched = line(json!([[0, 0], [400, 0]]));
    stretched["crs"] = "EPSG:3857".into();
    read("ground.geojson", stretched.to_string()).fails("stretches distances");
}

#[test]
fn any_valid_gpx_is_read_and_a_broken_one_is_named_by_line() {
    let plain = r#"<gpx version="1.1" creator="a receiver">
        <wpt lat="36.1" lon="-112.099"><name>r0</name></wpt>
        <wpt lat="36.1004" lon="-112.098"><name>r1</name></wpt>
        <wpt lat="36.0999" lon="-112.097"><name>r2</name></wpt></gpx>"#;
    let declared = |encoding| format!("<?xml version=\"1.0\" encoding=\"{encoding}\"?>{plain}");
    let prefixed = plain.replace('<', "<g:").replace("<g:/", "</g:");
    let others = "</name><magvar>9</magvar><sym/><url>a.jpg</url><time>noon</time><link><name>x</name></link>";
    let latin = |text: String| Vec::from_iter(text.chars().map(|it| it as u8));
    let namespace = "xmlns:g=\"http://www.topografix.com/GPX/1/1\" version";
    let escaped = plain.replace("r1", " <![CDATA[r]]>&#49;\n");
    for bytes in [
        prefixed.replace("version", namespace).into_bytes(),
        plain.replace("</name>", others).into_bytes(),
        escaped.replace("<wpt", "<!-- <wpt> --><wpt").into_bytes(),
        format!("\u{feff}{}", declared("windows-1252")).into_bytes(),
        latin(declared("ISO-8859-1").replace("a receiver", "é")),
        utf16(&declared("UTF-16")),
        utf16(&declared("UTF-8")),
    ] {
        assert_eq!(*read("stations.gpx", bytes), *stations(ROVERS));
    }
    let gpx = |text| read("stations.gpx", text);
    gpx(format!("{0}\n{0}", declared("UTF-8"))).fails("line 5: this is not one XML document");
    gpx(plain.replace("</gpx>", "")).fails("line 4: this is not one XML document");
    gpx(plain.replace("36.1004", "36,1004")).fails("line 3: `lat`: \"36,1004\"");
    let open = plain.replace("r0</name></wpt>", "r0</name>");
    gpx(open.replace("</gpx>", "</wpt></gpx>")).fails("line 3: GPX has no `wpt`");
    read("stations.gpx", latin(plain.replace("r1", "ré"))).fails("this is not UTF-8 text");
}

#[test]
fn gpx_gives_stations_and_a_ground() {
    let text = r#"<gpx version="1.1" creator="a receiver">
        <wpt lat="36.1" lon="-112.099"><name>r0</name></wpt>
        <wpt lat="36.1004" lon="-112.098"><ele>700</ele><name>r1</name></wpt>
        <wpt lat="36.0999" lon="-112.097"><name>r2</name></wpt>
        <trk><trkseg><trkpt lat="36.1" lon="-112.1"/><trkpt lat="36.1" lon="-112.09"/></trkseg>
        <trkseg><trkpt lat="36.1" lon="-112.08"/></trkseg></trk></gpx>"#;
    assert_eq!(*read("stations.gpx", text), *stations(ROVERS));
    let walk = loose("walk.gpx", text, None);
    assert_eq!(walk.ground().length_m().round(), 900.0);
    read("stations.gpx", text.replace("r2", "r0")).fails("line 4, `name`");
}

#[test]
fn null_ids_are_no_ids() {
    let point = |lat| json!({"type": "Point", "coordinates": [11, lat]});
    let features = [47.0, 47.001, 47.002].map(|it| (json!({"id": null, "bank": "W"}), point(it)));
    let text = layer(&features).to_string();
    let listed = stations("id,lat,lon\n0,47,11\n1,47.001,11\n2,47.002,11");
    assert_eq!(*read("stations.geojson", text), *listed);
}

#[test]
fn hemispheres_are_read_or_refused() {
    let unsigned = "name,lat,N/S,lon,E/W\nr0,36.1,S,112.099,W\nr1,36.1004,s,112.098,West\nr2,36.0999,S,-112.097,W";
    let signed = stations(ROVERS.replace(",36", ",-36"));
    assert_eq!(*stations(unsigned), *signed);
    stations(unsigned.replace("097,W", "097,E")).fails("contradicts");
    stations(unsigned.replace("N/S", "hem")).fails("rename it `north_south`");
    stations(unsigned.replace("099,W", "099,")).fails("must give both");
    let renamed = unsigned.replace("E/W", "lon_dir");
    stations(renamed.replace('-', "")).fails("rename it `east_west`");
    stations(ROVERS.replace("36.1,", "3606.0,")).fails("NMEA");
}

#[test]
fn summary_rows_are_no_rovers_in_any_language() {
    let rovers = "r0,36.1,-112.1\nr1,36.102,-112.097\nr2,36.101,-112.099\nr3,36.107,-112.098\nr4,36.104,-112.091\n";
    for (name, numbers) in [
        ("Min", "36.1,-112.1"),
        ("Máximo", "36.107,-112.091"),
        ("Mittelwert", "36.1028,-112.097"),
        ("Summe", "180.514,-560.485"),
    ] {
        let words = format!("{name}\" looks like");
        stations(format!("name,lat,lon\n{rovers}{name},{numbers}\n")).fails(&words);
        stations(format!("name,lat,lon\n{name},{numbers}\n{rovers}")).fails(&words);
    }
    for sound in ["Ada,0,0\nBo,90,0\nMax,200,0", "r0,0,90\nr1,90,0\nr2,90,90"] {
        assert_eq!(stations(format!("name,x,y\n{sound}")).stations.len(), 3);
    }
}

#[test]
fn kilometres_are_refused_whatever_their_heading() {
    stations("id,x_m,y_m\n0,0,0\n1,0.2,0\n2,0.4,0").fails("kilometres");
    let close_points = String::from_iter((0..2_000).map(|x| format!("{x},0,80\n")));
    let found = read("ground.csv", format!("x,y,width\n{close_points}"));
    assert_eq!(found.ground().length_m(), 1_999.0);
}

#[test]
fn a_node_may_be_linked_by_another_of_its_addresses() {
    let graph = r#"{"nodes": [{"id": "10.0.0.2", "label": "Big Bo", "local_addresses": ["10.1.0.2"]}],
        "links": [{"source": "Ada", "target": "10.0.0.2"}, {"source": "10.1.0.2", "target": "Cy"}]}"#;
    assert_eq!(*read("links.json", graph), *read("links.txt", "0 1\n1 2"));
}

#[test]
fn lengths_with_no_unit_that_hold_together_are_metres_and_a_warning_says_so() {
    let found = stations("id,x,y\n0,0,0\n1,100,0\n2,200,50");
    assert_eq!(found.stations[1].place.x_m, 100.0);
    found.warns_first("name no unit, and are read as metres");
}

#[test]
fn a_decimal_comma_that_splits_every_row_is_named() {
    for text in [
        "id,x_m,y_m,z\n0,0,5,10,\n1,100,5,20,\n2,200,5,30,",
        "id,x_m,y_m,z\n0,0,50,10\n1,100,05,20\n2,200,75,30",
        "id,x_m,y_m,notes\n0,0,10,5\n1,100,20,5\n2,200,30,25",
        "id,x_m,y_m,name\n0,0,5,10\n1,100,25,-20\n2,200,75,130",
    ] {
        stations(text).fails("may be one number");
    }
    for text in [
        "id,x_m,y_m,z\n0,0,5,10\n1,100,25,20\n2,200,75,30",
        "id,x_m,y_m,name\n0,0,5,12\n1,100,25,11\n2,200,75,13",
        "id,x_m,y_m,name\n0,0.0,5,10\n1,100,25,-20\n2,200,75,130",
        "id,x_m,y_m\n0,0,5,\n1,100,25,\n2,200,75,",
    ] {
        assert_eq!(stations(text).stations[1].place.y_m, 25.0);
    }
}

#[test]
fn heights_in_steps_do_not_tell_shapes_apart() {
    let rows = ["0,0,90", "200,0,90", "400,0,90", "400,200,90"];
    let clean = format!("x_m,y_m,width_m\n{}", rows.join("\n"));
    for heading in ["elevation", "Elev (m)", "z", "alt_m"] {
        let stepped = (0..4).map(|at| format!("\n{},{}", rows[at], 1200 + 10 * (at / 2)));
        let text = format!("x_m,y_m,width_m,{heading}{}", String::from_iter(stepped));
        assert_eq!(*read("ground.csv", text), *read("ground.csv", &clean));
    }
}

#[test]
fn words_under_a_heading_like_a_height_s_do_tell_shapes_apart() {
    let rows = "0,0,90,main\n400,0,90,main\n200,50,90,side\n200,400,90,side";
    let text = format!("x_m,y_m,width_m,alt_name\n{rows}");
    read("ground.csv", text).fails("seems to tell shapes apart");
}

#[test]
fn whole_metres_that_no_program_writes_as_fractions_are_read() {
    for text in [
        "id,x_m,y_m,name\n0,0,5,4100\n1,100,25,4107\n2,200,70,4230",
        "id,x_m,y_m,z\n0,0000,0005,10\n1,0100,0025,20\n2,0200,0070,30",
    ] {
        assert_eq!(stations(text).stations[1].place.y_m, 25.0);
    }
}

#[test]
fn a_long_reach_that_was_a_line_of_its_own_is_read_again_once_it_is_joined() {
    let joined = floor(&[river(0..20), river([19, 99].into_iter())]);
    let row = |it: &GroundPoint| format!("\n{},{},100", it.place.x_m, it.place.y_m);
    let rows = String::from_iter(joined.ground().lines[0].iter().map(row));
    let again = read("ground.csv", format!("x_m,y_m,width_m{rows}"));
    assert_eq!(again.ground().length_m(), joined.ground().length_m());
}

#[test]
fn a_folder_that_a_release_saved_with_a_long_reach_at_its_end_is_read() {
    // As `plan` of 0.4.0 wrote a line that it had joined to a straight one.
    let rows = (0..40)
        .chain([80])
        .map(|it| format!("\n0,{},30,100", 50 * it));
    let text = format!("line,x_m,y_m,width_m{}", String::from_iter(rows));
    let settings = format!("version = 1\n{SETTINGS}");
    let saved = read_beside(&[("scenario.toml", &settings)], "ground.csv", &text);
    assert_eq!(saved.ground().length_m(), 4000.0);
    saved.warns("2.0 km in one step");

    read("ground.csv", text).fails("looks like a stray point");
}

#[test]
fn feet_are_converted_or_named() {
    let rows = "\n0,0,0\n1,500,0\n2,1000,250";
    let metres = stations("id,x_m,y_m\n0,0,0\n1,152.4,0\n2,304.8,76.2");
    for header in ["id,x_ft,y_ft", "id,Easting (US ft),Northing (US ft)"] {
        assert_eq!(*stations(format!("{header}{rows}")), *metres);
    }
    let text = "X (ft),Y (ft),Width (ft)\n0,0,250\n1250,0,250";
    let ground = read("ground.csv", text).ground().clone();
    assert_eq!([ground.length_m(), ground.widest_m()], [381.0, 76.2]);
    stations(format!("Units: US survey feet\nid,x,y{rows}")).fails("speaks of feet");
    stations("id,x,y,elev_ft\n0,0,0,70").fails("speaks of feet");
    stations("id,x,y,unit\n0,0,0,ftUS").fails("speaks of feet");
    stations(format!("id,x,y{rows}")).fails("as feet they are one mesh");
    let stated = stations(format!("Heights in feet\nid,x_m,y_m{rows}"));
    assert_eq!(stated.warnings(), [""; 0]);

    let mut plane = layer(&[(json!({"width_m": 90}), river(0..2))]);
    plane["crs"] = json!({"properties": {"name": "EPSG:2223"}});
    read("ground.geojson", plane.to_string()).fails("whose unit is the foot");
}

#[test]
fn a_ground_in_degrees_is_the_same_in_metres_wherever_the_rovers_stand() {
    let river = "lat,lon,width_m\n36.1,-112.1,100\n36.1,-112.098,100\n36.1,-112.096,100\n";
    let other = "name,lat,lon\nr0,36.1,-112.1\nr1,36.1001,-112.0995\nr2,36.1,-112.097";
    let [a, b] = [ROVERS, other].map(|rovers| {
        let files = [("stations.csv", rovers), ("ground.csv", river)];
        let folder = folder(&files);
        let [fleet, ground] = files.map(|it| folder.path().join(it.0));
        let loose = Survey::of_positions(&fleet, None, Some((&ground, None)), 250.0);
        [loose, Survey::to_plan(folder.path(), None)].map(|it| it.unwrap().scenario)
    });
    for (a, b) in a.into_iter().zip(b) {
        assert_eq!(a.ground.unwrap(), b.ground.unwrap());
        assert_ne!(a.stations, b.stations);
    }
}

#[test]
fn degrees_have_no_thousands() {
    let rows = "id,lat,lon\n0,37.501,-110.498\n1,37.502,-110.498\n2,37.503,-110.498";
    assert_eq!(*stations(rows.replace(',', ";")), *stations(rows));
}
