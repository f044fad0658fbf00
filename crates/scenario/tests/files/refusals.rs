use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{SETTINGS, STATIONS, assert_refused, read, survey};

#[test]
fn a_bad_station_is_named_by_line_and_field() {
    for (old, new, expected) in [
        (
            "\n2,",
            "\n\n\n1,",
            "line 6, `id`: \"1\" is a duplicate of line 3",
        ),
        ("\n2,", "\n3,", "line 4, `id`: 3 is too high"),
        (
            "\n2,",
            "\n-2,",
            "line 4, `id`: \"-2\" is not a whole number",
        ),
        (
            "\n2,",
            "\n99999999999,",
            "line 4, `id`: \"99999999999\" overflows",
        ),
        ("Cy", "Ada", "line 4, `name`: \"Ada\" is a duplicate"),
        (
            "Cy",
            "\u{1b}[31mCy",
            "line 4, `name`: \"\\u{1b}[31mCy\" holds a control",
        ),
        (
            "400",
            "NaN",
            "line 4, `x_m`: \"NaN\" is not a finite number",
        ),
        (
            "400",
            "1e999",
            "line 4, `x_m`: \"1e999\" is not a finite number",
        ),
        ("400", "1e300", "line 4, `x_m`: \"1e300\" must be from"),
        ("400", "", "line 4, `x_m`: the cell is empty"),
        (
            "400",
            "400 m",
            "line 4, `x_m`: \"400 m\" is not a plain number",
        ),
        (
            "400",
            "\"1,400\"",
            "line 4, `x_m`: \"1,400\" has another decimal mark",
        ),
        (
            "400",
            "\"1,400.5\"",
            "line 4, `x_m`: \"1,400.5\" may have a thousands separator",
        ),
        (
            "200.5",
            "200,5",
            "line 3: the row has 5 cells but the header names 4",
        ),
        ("Ada", "\"Ada", "line 2: a quotation mark opens here"),
        ("y_m", "z_m", "line 1: the column `y_m` is missing"),
        (
            "x_m",
            "x_km",
            "line 1: no column is called \"x_km\"; rename it `x_m`",
        ),
        ("name", "X_M", "line 1: there are two columns `x_m`"),
        ("name", "rol", "rename it `role`"),
        (
            "name",
            "role",
            "line 2, `role`: \"Ada\" is not one of rover, relay",
        ),
        ("id,x_m,y_m,name\n", "", "line 1: found no header row"),
        (STATIONS, "", "is empty"),
        (
            "\n2,",
            "\n2x,",
            "line 4, `id`: \"2x\" is not a whole number from 0 up; if the ids are names",
        ),
        (
            STATIONS,
            "id,snr,x_m,y_m,notes\n0,7,0,0\n1,7,5,100,0\n2,6,200,0",
            "line 3: the row is longer than others, so \"7,5\"",
        ),
        (
            STATIONS,
            "id,x_m,y_m,notes\n0,0,0,\n1,100,5,0,\n2,200,0,",
            "line 3: the row is longer",
        ),
        (
            STATIONS,
            "id,X,Y\n0,11,47\n1,11,47.009\n2,0,0",
            "look like degrees",
        ),
        (
            STATIONS,
            "id,x,y\n0,230.1,0\n1,230.2,0.05\n2,230.4,0",
            "or kilometres",
        ),
        (
            STATIONS,
            "id,x,y,type\n0,0,0,rover\n1,90,0,Decoy\n2,50,0,",
            "seems to hold what `role` should",
        ),
        (
            STATIONS,
            "id,x,y,kind\n0,0,0,rover\n1,90,0,decoy #1\n2,50,0,rover",
            "seems to hold what `role` should",
        ),
        (
            STATIONS,
            "id,X,Y,Latitude (WGS84),Longitude (WGS84)\n0,0,0,60,8\n1,0,222,60.001,8\n2,0,445,60.002,8",
            "seems to hold what `lat` should",
        ),
        (
            STATIONS,
            "id,x,y\n0,400000,4000000\n1,0,0\n2,400090,4000000",
            "line 3, `x_m`: 0, 0 is over 500 km from all the others",
        ),
        (
            STATIONS,
            "id,lon,lat\n0,400000,4000000\n1,400050,4000000\n2,400090,4000000",
            "perhaps projected metres, NMEA",
        ),
        ("2,400,0,Cy", ",100,0,Avg", "looks like a row of totals"),
        (
            "2,400,0,Cy",
            ",200.5,-4.25,Grand Total",
            "line 4, `name`: \"Grand Total\" looks like a row of totals",
        ),
        (
            STATIONS,
            "name,x,y\nA,10,1\nB,20,2\nC,30,3\nD,40,4\nE,50,5\nGesamt,150,15",
            "line 7, `name`: \"Gesamt\" looks like",
        ),
        (
            STATIONS,
            "<?xml version=\"1.0\"?>\n<gpx></gpx>",
            "is GPX under another ending",
        ),
        (STATIONS, "<kml></kml>", "is KML"),
        (STATIONS, "PK\x03\x04", "such as XLSX"),
        (
            STATIONS,
            "name,x,y\nA,10,10\nB,90,90\nTotal,100,100",
            "line 4, `name`: \"Total\" looks like a row of totals",
        ),
        (
            STATIONS,
            "X,Y,id\n7.1,46.2,0\n7.11,46.2,1\n7.12,46.2,2",
            "look like degrees",
        ),
        (
            STATIONS,
            "id;x;y\n0;0;0\n1;1.200;0\n2;400;0",
            "line 3, `x_m`: \"1.200\" may have a thousands",
        ),
        (
            STATIONS,
            "id,lat,lon\n0,46,7\n1,0,0\n2,46,7",
            "line 3, `lat`: this is 5",
        ),
        (
            STATIONS,
            "id,lat,lon\n0,46,7\n1,96,7\n2,46,7",
            "line 3, `lat`: \"96\" must be from -90 to 90",
        ),
    ] {
        assert_refused("stations.csv", STATIONS.replace(old, new), expected);
    }
    assert_refused(
        "stations.csv",
        b"id,x,y,name\n0,0,0,Zo\xeb\n",
        "line 2: this is not UTF-8",
    );
    assert_refused(
        "stations.csv",
        format!("x,y,id\n{}", "0,0,0\n".repeat(20_001)),
        "more than the limit of 20000 stations",
    );
}

#[test]
fn a_bad_event_or_link_is_named_by_line_and_field() {
    let inputs = |rows| format!("run,station,add,field,set\n{rows}");
    let ground = |rows| format!("line,x_m,y_m,width_m\n{rows}");
    let faults = |rows| format!("at,until,kind,stations\n{rows}");
    for (name, text, expected) in [
        (
            "inputs.csv",
            inputs("0,3,1"),
            "line 2, `station`: \"3\" is not the id or name",
        ),
        (
            "inputs.csv",
            inputs("0,0,-1"),
            "line 2, `add`: \"-1\" is not a whole number",
        ),
        (
            "inputs.csv",
            inputs("0,0,1.000"),
            "line 2, `add`: \"1.000\" is not a whole number, or may",
        ),
        (
            "inputs.csv",
            inputs("0,0,4294967296"),
            "line 2, `add`: \"4294967296\" overflows",
        ),
        (
            "inputs.csv",
            inputs("1,0,1\n0,Ada,4294967295"),
            "line 2, `add`: \"tally\" would be 4294967296",
        ),
        (
            "inputs.csv",
            inputs("0,0,1,taly"),
            "line 2, `field`: the algorithms have no field \"taly\"",
        ),
        (
            "inputs.csv",
            inputs("0,0,,,1"),
            "line 2, `set`: \"tally\" takes `add`",
        ),
        (
            "inputs.csv",
            inputs("0,0,1,,1"),
            "line 2, `set`: a row fills",
        ),
        (
            "inputs.csv",
            "run,station,add,feild\n0,0,1,x".into(),
            "rename it `field`",
        ),
        (
            "faults.csv",
            faults("1,0.5,crash,0"),
            "line 2, `until`: 0.5 is before",
        ),
        (
            "faults.csv",
            faults("1,,crush,0"),
            "line 2, `kind`: \"crush\" is not one of",
        ),
        (
            "faults.csv",
            faults("1,,cut,0 7"),
            "line 2, `stations`: \"7\" is not the id",
        ),
        (
            "faults.csv",
            faults("1,,cut,0 Ada"),
            "line 2, `stations`: station 0 is a duplicate",
        ),
        (
            "faults.csv",
            "at,untill,kind,stations\n1,2,cut,0".into(),
            "rename it `until`",
        ),
        ("fault.csv", faults(""), "save it as faults.csv"),
        ("ground.kml", String::new(), "save it as ground.csv"),
        (
            "ground.csv",
            ground("0,0,0,0.1\n0,400,0,0.1"),
            "line 2, `width_m`: \"0.1\" must be from 1",
        ),
        (
            "ground.csv",
            ground("0,0,0,90\n0,400,0,90\n1,9,9,90"),
            "line 4, `line`: a line needs two points",
        ),
        (
            "ground.csv",
            ground("0,0,0,9\n0,400,0,9\n1,0,0,9\n1,0,90,9\n0,500,0,9"),
            "line 6, `line`: \"0\" came before",
        ),
        (
            "ground.csv",
            ground("0,0,5000,90\n0,400,5000,90"),
            "3 rovers are out of range of this floor",
        ),
        (
            "ground.csv",
            "line,x_m,y_m\n0,0,0\n0,400,0".into(),
            "`width_m` is missing",
        ),
        (
            "links.csv",
            "a,b,state\n0,1,up\n1,2,down".into(),
            "seems to hold what `loss` should",
        ),
        (
            "posts.json",
            r#"{"type": "NetworkGraph", "links": []}"#.into(),
            "is a NetJSON graph",
        ),
        (
            "posts.geojson",
            r#"{"crs": {"properties": {"name": "urn:ogc:def:crs:EPSG::1"}}, "features": []}"#
                .into(),
            "EPSG::1\": this system is not known",
        ),
        ("faults.csv.txt", faults(""), "save it as faults.csv"),
        ("faults.xlsx", faults(""), "save it as faults.csv"),
        (
            "links.csv",
            "a,b,loss\n0,1,10".into(),
            "line 2, `loss`: \"10\" must be from 0 to 1",
        ),
        ("links.csv", "a,b,loss %\n0,1,1".into(), "rename it `loss`"),
        (
            "links.csv",
            "a,b,Loss rate\n0,1,1".into(),
            "rename it `loss`",
        ),
        (
            "links.csv",
            "a,b,loss\n0,1,0.1\n1,0,0.2".into(),
            "line 3, `loss`: line 2 gives",
        ),
        (
            "links.csv",
            "a,b\n1,1".into(),
            "line 2, `b`: a station cannot link to itself",
        ),
        (
            "links.txt",
            "0 1\n1 2 0.5".into(),
            "line 2: an edge list has two stations",
        ),
        (
            "links.json",
            "{\"links\": [\n{\"source\": 0, \"target\": \"Zed\"}]}".into(),
            "line 2, `b`: \"Zed\"",
        ),
        (
            "posts.csv",
            "id,x,y\n4,0,0\n4,1,1".into(),
            "line 3, `id`: \"4\" is a duplicate",
        ),
        (
            "posts.csv",
            "id,lat,lon\n0,46,7".into(),
            "the stations are in metres",
        ),
        (
            "places.csv",
            "id,x,y\n0,0,0\n2,0,0".into(),
            "--fence new --out",
        ),
        (
            "moves.csv",
            "run,station,x,y\n1,0,0,0\n1,0,5,5".into(),
            "line 3, `station`: a duplicate",
        ),
    ] {
        assert_refused(name, text, expected);
    }
}

#[test]
fn a_bad_setting_is_named_by_line_and_key() {
    for (old, new, expected) in [
        (
            "runs = 2",
            "runs = 2\nrnage = 1",
            "line 3: unknown field `rnage`",
        ),
        (
            "[class]",
            "[class]\nmincut = 1",
            "line 5: unknown field `mincut`",
        ),
        ("runs = 2", "", "missing field `runs`"),
        ("runs = 2", "runs = -2", "line 2: invalid value"),
        ("runs = 2", "runs = 0", "line 2: `runs`: must be from 1"),
        (
            "[class]",
            "[class]\nschedule = 'apertures'",
            "line 5: `schedule`: needs a ground.csv",
        ),
        (
            "runs = 2",
            "runs = 2\nfence = 'floor'",
            "line 3: `fence`: went with the decoys",
        ),
        (
            "[class]",
            "[impairments]\nshadowing = 15\n[class]",
            "line 5: `shadowing`: must be from 0 to 0.5",
        ),
        ("250", "nan", "line 1: `range_m`: must be from"),
        ("runs = 2", "runs = 2\nversion = 2", "line 3: `version`"),
        (
            "runs = 2",
            "runs = 2\nalgorithms = ['sensus']",
            "line 3: `algorithms`",
        ),
        (
            "stations = 3",
            "stations = 4",
            "line 5: `stations`: is 4, but",
        ),
        (
            "min_degree = 1",
            "min_degree = 3",
            "line 7: `min_degree` is 3",
        ),
        (
            "[class]",
            "[class]\nradio = 'tin-can'",
            "line 5: `radio`: no radio is called",
        ),
        (
            "[class]",
            "[class]\nradio = { bits_per_s = 1, overhead_us = 0 }",
            "line 5: `bits_per_s` is 1",
        ),
        (
            "[class]",
            "[class]\nradio = { bits_per_s = 9600, overhead_us = 0, max_frame_len = 32 }",
            "line 5: `radio` sends frames of at most 32 bytes, but this class needs",
        ),
        ("[class]", "[class]\nsave_ms = 0", "line 5: `save_ms` is 0"),
    ] {
        assert_refused("scenario.toml", SETTINGS.replace(old, new), expected);
    }
    let named = read(
        "scenario.toml",
        format!("\u{feff}{SETTINGS}radio = 'nRF52840'"),
    );
    assert_eq!(named.class.radio.bits_per_s, 2_000_000);
}

#[test]
fn a_damaged_file_loads_or_is_refused_by_name() {
    let point = r#"{"id": 0, "geometry": {"type": "Point", "coordinates": [7.5, 46]}}"#;
    let geojson = format!(
        r#"{{"features": [{point}, {}, {}]}}"#,
        point.replace('0', "1"),
        point.replace('0', "2")
    );
    let files = [
        ("scenario.toml", SETTINGS),
        ("stations.csv", STATIONS),
        ("stations.geojson", &geojson),
        (
            "links.json",
            r#"{"nodes": [{"id": 9, "label": "Cy"}], "links": [{"source": 0, "target": 9}]}"#,
        ),
        ("links.csv", "a;b;loss;one_way\n0;1;0,5;yes\n1;2\n"),
        ("ground.csv", "line,x_m,y_m,width_m\n0,0,0,90\n0,400,0,90\n"),
        ("inputs.csv", "run,station,add\n0,1,5\n1,Cy,7\n"),
        ("faults.csv", "at,until,kind,stations\n0.5,1.5,cut,0 Cy\n"),
    ];
    let pieces = [
        "",
        "\"",
        ",",
        ";",
        "\n",
        "\r",
        "\0",
        "é",
        "-",
        ".",
        "9999999999",
        "e308",
        "[",
        "}",
        " ",
    ];
    let rng = &mut StdRng::seed_from_u64(1);
    let mut loaded = 0;
    for (name, text) in files.iter().cycle().take(2_000) {
        let mut bytes = text.as_bytes().to_vec();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..bytes.len());
            let end = bytes.len().min(at + rng.random_range(0..3));
            bytes.splice(at..end, pieces.choose(rng).unwrap().bytes());
        }
        match survey(&[(name, &bytes)]) {
            Ok(found) => {
                found.scenario.class_warnings();
                loaded += 1;
            }
            Err(error) => {
                let message = format!("{error:#}");
                assert!(
                    message.contains(name) && !message.contains(char::is_control),
                    "{message:?}"
                );
            }
        }
    }
    assert!((100..1_900).contains(&loaded));
}
