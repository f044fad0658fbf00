use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{SETTINGS, STATIONS, read, stations};

#[test]
fn a_bad_station_is_named_by_line_and_field() {
    let edit = |old, new| stations(STATIONS.replace(old, new));
    edit("\n2,", "\n\n\n1,").fails("line 6, `id`: \"1\" is a duplicate of line 3");
    edit("\n2,", "\n3,").fails("line 4, `id`: 3 is too high");
    edit("\n2,", "\n-2,").fails("line 4, `id`: \"-2\" is not a whole number");
    edit("\n2,", "\n99999999999,").fails("line 4, `id`: \"99999999999\" overflows");
    edit("Cy", "Ada").fails("line 4, `name`: \"Ada\" is a duplicate");
    edit("Cy", "\u{1b}[31mCy").fails("line 4, `name`: \"\\u{1b}[31mCy\" holds a control");
    edit("400", "NaN").fails("line 4, `x_m`: \"NaN\" is not a finite number");
    edit("400", "1e999").fails("line 4, `x_m`: \"1e999\" is not a finite number");
    edit("400", "1e300").fails("line 4, `x_m`: \"1e300\" must be from");
    edit("400", "").fails("line 4, `x_m`: the cell is empty");
    edit("400", "400 m").fails("line 4, `x_m`: \"400 m\" is not a plain number");
    edit("400", "\"1,400\"").fails("line 4, `x_m`: \"1,400\" has another decimal mark");
    edit("400", "\"1,400.5\"").fails("line 4, `x_m`: \"1,400.5\" may have a thousands separator");
    edit("200.5", "200,5").fails("line 3: the row has 5 cells but the header names 4");
    edit("Ada", "\"Ada").fails("line 2: a quotation mark opens here");
    edit("y_m", "z_m").fails("line 1: the column `y_m` is missing");
    edit("x_m", "x_km").fails("line 1: no column is called \"x_km\"; rename it `x_m`");
    edit("name", "X_M").fails("line 1: there are two columns `x_m`");
    edit("name", "rol").fails("rename it `role`");
    edit("name", "role").fails("line 2, `role`: \"Ada\" is not one of rover, relay");
    edit("id,x_m,y_m,name\n", "").fails("line 1: found no header row");
    stations("").fails("is empty");
    edit("\n2,", "\n2x,")
        .fails("line 4, `id`: \"2x\" is not a whole number from 0 up; if the ids are names");
    stations("id,snr,x_m,y_m,notes\n0,7,0,0\n1,7,5,100,0\n2,6,200,0")
        .fails("line 3: the row is longer than others, so \"7,5\"");
    stations("id,x_m,y_m,notes\n0,0,0,\n1,100,5,0,\n2,200,0,").fails("line 3: the row is longer");
    stations("id,X,Y\n0,11,47\n1,11,47.009\n2,0,0").fails("look like degrees");
    stations("id,x,y\n0,230.1,0\n1,230.2,0.05\n2,230.4,0").fails("or kilometres");
    stations("id,x,y,type\n0,0,0,rover\n1,90,0,Decoy\n2,50,0,")
        .fails("seems to hold what `role` should");
    stations("id,x,y,kind\n0,0,0,rover\n1,90,0,decoy #1\n2,50,0,rover")
        .fails("seems to hold what `role` should");
    stations(
        "id,X,Y,Latitude (WGS84),Longitude (WGS84)\n0,0,0,60,8\n1,0,222,60.001,8\n2,0,445,60.002,8",
    )
    .fails("seems to hold what `lat` should");
    stations("id,x,y\n0,400000,4000000\n1,0,0\n2,400090,4000000")
        .fails("line 3, `x_m`: 0, 0 is over 500 km from all the others");
    stations("id,lon,lat\n0,400000,4000000\n1,400050,4000000\n2,400090,4000000")
        .fails("perhaps projected metres, NMEA");
    edit("2,400,0,Cy", ",100,0,Avg").fails("looks like a row of totals");
    edit("2,400,0,Cy", ",200.5,-4.25,Grand Total")
        .fails("line 4, `name`: \"Grand Total\" looks like a row of totals");
    stations("name,x,y\nA,10,1\nB,20,2\nC,30,3\nD,40,4\nE,50,5\nGesamt,150,15")
        .fails("line 7, `name`: \"Gesamt\" looks like");
    stations("<?xml version=\"1.0\"?>\n<gpx></gpx>").fails("is GPX under another ending");
    stations("<kml></kml>").fails("is KML");
    stations("PK\x03\x04").fails("such as XLSX");
    stations("name,x,y\nA,10,10\nB,90,90\nTotal,100,100")
        .fails("line 4, `name`: \"Total\" looks like a row of totals");
    stations("X,Y,id\n7.1,46.2,0\n7.11,46.2,1\n7.12,46.2,2").fails("look like degrees");
    stations("id;x;y\n0;0;0\n1;1.200;0\n2;400;0")
        .fails("line 3, `x_m`: \"1.200\" may have a thousands");
    stations("id,lat,lon\n0,46,7\n1,0,0\n2,46,7").fails("line 3, `lat`: this is 5");
    stations("id,lat,lon\n0,46,7\n1,96,7\n2,46,7")
        .fails("line 3, `lat`: \"96\" must be from -90 to 90");
    stations(b"id,x,y,name\n0,0,0,Zo\xeb\n").fails("line 2: this is not UTF-8");
    stations(format!("x,y,id\n{}", "0,0,0\n".repeat(20_001)))
        .fails("more than the limit of 20000 stations");
}

#[test]
fn a_bad_event_or_link_is_named_by_line_and_field() {
    let inputs = |rows| read("inputs.csv", format!("run,station,add,field,set\n{rows}"));
    let ground = |rows| read("ground.csv", format!("line,x_m,y_m,width_m\n{rows}"));
    let faults = |rows| read("faults.csv", format!("at,until,kind,stations\n{rows}"));
    inputs("0,3,1").fails("line 2, `station`: \"3\" is not the id or name");
    inputs("0,0,-1").fails("line 2, `add`: \"-1\" is not a whole number");
    inputs("0,0,1.000").fails("line 2, `add`: \"1.000\" is not a whole number, or may");
    inputs("0,0,4294967296").fails("line 2, `add`: \"4294967296\" overflows");
    inputs("1,0,1\n0,Ada,4294967295").fails("line 2, `add`: \"tally\" would be 4294967296");
    inputs("0,0,1,taly").fails("line 2, `field`: the algorithms have no field \"taly\"");
    inputs("0,0,,,1").fails("line 2, `set`: \"tally\" takes `add`");
    inputs("0,0,1,,1").fails("line 2, `set`: a row fills");
    read("inputs.csv", "run,station,add,feild\n0,0,1,x").fails("rename it `field`");
    faults("1,0.5,crash,0").fails("line 2, `until`: 0.5 is before");
    faults("1,,crush,0").fails("line 2, `kind`: \"crush\" is not one of");
    faults("1,,cut,0 7").fails("line 2, `stations`: \"7\" is not the id");
    faults("1,,cut,0 Ada").fails("line 2, `stations`: station 0 is a duplicate");
    read("faults.csv", "at,untill,kind,stations\n1,2,cut,0").fails("rename it `until`");
    read("fault.csv", "at,until,kind,stations\n").fails("save it as faults.csv");
    read("ground.kml", "").fails("save it as ground.csv");
    ground("0,0,0,0.1\n0,400,0,0.1").fails("line 2, `width_m`: \"0.1\" must be from 1");
    ground("0,0,0,90\n0,400,0,90\n1,9,9,90").fails("line 4, `line`: a line needs two points");
    ground("0,0,0,9\n0,400,0,9\n1,0,0,9\n1,0,90,9\n0,500,0,9")
        .fails("line 6, `line`: \"0\" came before");
    ground("0,0,5000,90\n0,400,5000,90").fails("3 rovers are out of range of this floor");
    read("ground.csv", "line,x_m,y_m\n0,0,0\n0,400,0").fails("`width_m` is missing");
    read("links.csv", "a,b,state\n0,1,up\n1,2,down").fails("seems to hold what `loss` should");
    read("posts.json", r#"{"type": "NetworkGraph", "links": []}"#).fails("is a NetJSON graph");
    read(
        "posts.geojson",
        r#"{"crs": {"properties": {"name": "urn:ogc:def:crs:EPSG::1"}}, "features": []}"#,
    )
    .fails("EPSG::1\": this system is not known");
    read("faults.csv.txt", "at,until,kind,stations\n").fails("save it as faults.csv");
    read("faults.xlsx", "at,until,kind,stations\n").fails("save it as faults.csv");
    read("links.csv", "a,b,loss\n0,1,10").fails("line 2, `loss`: \"10\" must be from 0 to 1");
    read("links.csv", "a,b,loss %\n0,1,1").fails("rename it `loss`");
    read("links.csv", "a,b,Loss rate\n0,1,1").fails("rename it `loss`");
    read("links.csv", "a,b,loss\n0,1,0.1\n1,0,0.2").fails("line 3, `loss`: line 2 gives");
    read("links.csv", "a,b\n1,1").fails("line 2, `b`: a station cannot link to itself");
    read("links.txt", "0 1\n1 2 0.5").fails("line 2: an edge list has two stations");
    read(
        "links.json",
        "{\"links\": [\n{\"source\": 0, \"target\": \"Zed\"}]}",
    )
    .fails("line 2, `b`: \"Zed\"");
    read("posts.csv", "id,x,y\n4,0,0\n4,1,1").fails("line 3, `id`: \"4\" is a duplicate");
    read("posts.csv", "id,lat,lon\n0,46,7").fails("the stations are in metres");
    read("places.csv", "id,x,y\n0,0,0\n2,0,0").fails("--fence new --out");
    read("moves.csv", "run,station,x,y\n1,0,0,0\n1,0,5,5").fails("line 3, `station`: a duplicate");
}

#[test]
fn a_bad_setting_is_named_by_line_and_key() {
    let edit = |old, new: &str| read("scenario.toml", SETTINGS.replace(old, new));
    let at_top = |line| edit("runs = 2", &format!("runs = 2\n{line}"));
    let in_class = |line| edit("[class]", &format!("[class]\n{line}"));
    at_top("rnage = 1").fails("line 3: unknown field `rnage`");
    in_class("mincut = 1").fails("line 5: unknown field `mincut`");
    edit("runs = 2", "").fails("missing field `runs`");
    edit("runs = 2", "runs = -2").fails("line 2: invalid value");
    edit("runs = 2", "runs = 0").fails("line 2: `runs`: must be from 1");
    in_class("schedule = 'apertures'").fails("line 5: `schedule`: needs a ground.csv");
    at_top("fence = 'floor'").fails("line 3: `fence`: went with the decoys");
    edit("[class]", "[impairments]\nshadowing = 15\n[class]")
        .fails("line 5: `shadowing`: must be from 0 to 0.5");
    edit("250", "nan").fails("line 1: `range_m`: must be from");
    at_top("version = 2").fails("line 3: `version`");
    at_top("algorithms = ['sensus']").fails("line 3: `algorithms`");
    edit("stations = 3", "stations = 4").fails("line 5: `stations`: is 4, but");
    edit("min_degree = 1", "min_degree = 3").fails("line 7: `min_degree` is 3");
    in_class("radio = 'tin-can'").fails("line 5: `radio`: no radio is called");
    in_class("radio = { bits_per_s = 1, overhead_us = 0 }").fails("line 5: `bits_per_s` is 1");
    in_class("radio = { bits_per_s = 9600, overhead_us = 0, max_frame_len = 32 }")
        .fails("line 5: `radio` sends frames of at most 32 bytes, but this class needs");
    in_class("save_ms = 0").fails("line 5: `save_ms` is 0");
    let named = read(
        "scenario.toml",
        format!("\u{feff}{SETTINGS}radio = 'nRF52840'"),
    );
    assert_eq!(named.class.radio.bits_per_s, 2_000_000);
}

#[test]
fn a_damaged_file_loads_or_is_refused_by_name() {
    let point = r#"{"id": 0, "geometry": {"type": "Point", "coordinates": [7.5, 46]}}"#;
    let points = ["0", "1", "2"].map(|id| point.replace('0', id));
    let geojson = format!(r#"{{"features": [{}]}}"#, points.join(", "));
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
        match read(name, bytes).survey {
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
