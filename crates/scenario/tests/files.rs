//! Files as people save them read like clean ones, or get a message that names the cause.

use std::fs;

use quiet_mesh_air::Link;
use quiet_mesh_core::{Catalog, Radio, Role, ScheduleKind};
use quiet_mesh_scenario::generate::{self, PostLayout};
use quiet_mesh_scenario::{Change, Fault, FaultKind, Input, Map, Scenario, Survey};
use tempfile::{TempDir, tempdir};

const SETTINGS: &str = "range_m = 250\nruns = 2\n\n[class]\nstations = 3\nmax_diameter = 2\nmin_degree = 1\nmax_degree = 2\n";
const STATIONS: &str = "id,x_m,y_m,name\n0,0,0,Ada\n1,200.5,-4.25,Big Bo\n2,400,0,Cy\n";

/// A clean scenario in which `files` replace those of the same stem.
fn folder(files: &[(&str, &[u8])]) -> TempDir {
    let folder = tempdir().unwrap();
    let clean = [
        ("scenario.toml", SETTINGS),
        ("stations.csv", STATIONS),
        ("posts.csv", "id,x_m,y_m\n"),
        ("inputs.csv", "run,station,add\n"),
    ];
    for (name, text) in clean {
        let stem = name.split('.').next().unwrap();
        if files
            .iter()
            .all(|(other, _)| !other.to_lowercase().starts_with(stem))
        {
            fs::write(folder.path().join(name), text).unwrap();
        }
    }
    for (name, bytes) in files {
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    folder
}

fn survey(files: &[(&str, &[u8])]) -> anyhow::Result<Survey> {
    Survey::of_folder(folder(files).path(), Some(&Catalog::default()))
}

fn read(name: &str, text: impl AsRef<[u8]>) -> Scenario {
    survey(&[(name, text.as_ref())]).unwrap().scenario
}

#[track_caller]
fn assert_refused(name: &str, text: impl AsRef<[u8]>, expected: &str) {
    let Err(error) = survey(&[(name, text.as_ref())]) else {
        panic!("{name} was read, in place of: {expected}");
    };
    let message = format!("{error:#}");
    assert!(
        message.contains(name) && message.contains(expected),
        "{message}\nlacks: {expected}"
    );
}

#[test]
fn a_saved_scenario_loads_the_same() {
    let mut scenario = generate::ladder(40, 1);
    scenario.runs = 3;
    scenario.class.schedule = ScheduleKind::Aloha;
    scenario.class.radio = Radio {
        bits_per_s: 123_456,
        overhead_us: 7,
    };
    scenario.posts = generate::posts(&scenario, PostLayout::Random, 4, 1);
    scenario.inputs = generate::inputs(&scenario, 1);
    scenario.inputs.push(Input {
        run: 2,
        station: 1,
        field: "battery".into(),
        change: Change::Set(9),
    });
    scenario.faults = generate::faults(&scenario, 0.1, 0..2, 1);
    scenario.faults.push(Fault {
        at: 2.5,
        until: None,
        kind: FaultKind::Cut,
        stations: vec![3, 1],
    });
    scenario.moves = generate::moves(&scenario, 0.1, 20.0, 1);
    scenario.set_places(Some(generate::places(&scenario, 20.0, 1)));
    scenario.add_decoys(&[Default::default()]);
    scenario.links.as_mut().unwrap().push(Link {
        a: 40,
        b: 0,
        loss: 0.125,
        one_way: true,
    });
    let names = ["=1+1", "'quoted", "Smith, \"Jo\"", "Тоз", "@home"];
    for (station, name) in scenario.stations.iter_mut().zip(names) {
        station.name = Some(name.to_owned());
    }
    let folder = tempdir().unwrap();
    scenario.save(&folder).unwrap();
    assert_eq!(Scenario::load(&folder).unwrap(), scenario);
    let stations = fs::read_to_string(folder.path().join("stations.csv")).unwrap();
    assert!(stations.contains(",'=1+1") && stations.contains(",'@home"));

    let refusal = generate::basin(9, 1).save(&folder).unwrap_err();
    assert!(format!("{refusal:#}").contains("not empty"));
    assert_eq!(Scenario::load(&folder).unwrap(), scenario);
}

#[test]
fn untidy_tables_read_like_the_clean_one() {
    let clean = read("stations.csv", STATIONS);
    assert_eq!(clean.stations[1].place.y_m, -4.25);
    let untidy = [
        format!("\u{feff}{STATIONS}"),
        STATIONS.replace('\n', "\r\n"),
        STATIONS.replace('\n', "\r"),
        STATIONS.replace(',', "\t"),
        STATIONS.replace(',', " , "),
        STATIONS.replace(',', ";").replace('.', ","),
        STATIONS.replace('\n', ",\n,,,\n\n  \n# checked\n"),
        STATIONS.replace("id,x_m,y_m,name", "ID,X (m),Y (m),Rover name"),
        STATIONS
            .replace("200.5", "2.005E+02")
            .replace("-4", "−4")
            .replace("\n1,", "\n1.0,")
            .replace("\n2,", "\n2E+00,"),
        format!("Fleet survey; id and x_m checked\nName,North canyon\n\n{STATIONS}"),
        format!("sep=;\n{}", STATIONS.replace(',', ";")),
        "name,y,x\nAda,0,0\n\"Big\u{a0}Bo\",\"-4,25\",\"200,5\"\nCy,0,400".to_owned(),
        "id,x,y\nAda,0,0\nBig Bo,200.5,-4.25\nCy,400,0".to_owned(),
        "id,x,y,name,notes\n2,400,0,Cy,\"two\nlines\"\n0,0,0,Ada\n1,200.5,-4.25,Big Bo".to_owned(),
    ];
    for text in untidy {
        let found = survey(&[("Stations.CSV", text.as_bytes())]).unwrap();
        assert_eq!(
            (&found.scenario, found.warnings),
            (&clean, vec![]),
            "{text}"
        );
    }
    let utf16: Vec<u8> = format!("\u{feff}{STATIONS}")
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    assert_eq!(read("stations.csv", utf16), clean);
}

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
            "line 2, `role`: \"Ada\" is not one of rover, decoy",
        ),
        ("id,x_m,y_m,name\n", "", "line 1: found no header row"),
        (STATIONS, "", "is empty"),
        (
            STATIONS,
            "name,x,y\nA,1,1\nB,9,9\nTotal,10,10",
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
        format!("x,y,id\n{}", "0,0,0\n".repeat(10_001)),
        "10001 stations",
    );
}

#[test]
fn a_bad_event_or_link_is_named_by_line_and_field() {
    let inputs = |rows| format!("run,station,add,field,set\n{rows}");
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
            "station 1 has no planned place",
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
fn links_read_alike_in_every_format() {
    let clean = read("links.csv", "a,b\n0,1\n1,2").links;
    assert_eq!(clean.as_ref().unwrap().len(), 2);
    let netjson = r#"{"type": "NetworkGraph",
        "nodes": [{"id": "10.0.0.1", "label": "Ada"}, {"id": "Big Bo"}, {"id": "2"}],
        "links": [{"source": "10.0.0.1", "target": "Big Bo", "cost": 1.5},
                  {"source": "Big Bo", "target": "10.0.0.1", "cost": 1},
                  {"source": "Big Bo", "target": "2", "cost": 1}]}"#;
    assert_eq!(read("links.json", netjson).links, clean);
    assert_eq!(
        read("links.txt", "# from networkx\n0 1 {}\n1\tCy\n").links,
        clean
    );
    assert_eq!(
        read("links.csv", "Source;Target;One way\nAda;Big Bo;FALSE\n1;2;").links,
        clean
    );
}

#[test]
fn events_may_name_their_rovers() {
    let faults = read(
        "faults.csv",
        "at;until;kind;stations\n1,5;;Crash;Big Bo\n0,125;2;cut;Cy 0, Big Bo",
    )
    .faults;
    assert_eq!(
        (faults[0].at, &faults[0].stations[..]),
        (0.125, &[2, 0, 1][..])
    );
    assert_eq!((faults[1].until, &faults[1].stations[..]), (None, &[1][..]));
    assert_eq!(
        read("inputs.csv", "run,rover,add\n0,Cy,7").inputs[0].station,
        2
    );
}

#[test]
fn degrees_become_true_metres() {
    let point = |name, lon, lat| {
        format!(
            r#"{{"type": "Feature", "properties": {{"Name": "{name}", "role": null}}, "geometry": {{"type": "Point", "coordinates": [{lon}, {lat}, 900]}}}}"#
        )
    };
    let geojson = |features: [String; 3]| {
        format!(
            "{{\"type\": \"FeatureCollection\", \"features\": [\n{}]}}",
            features.join(",\n")
        )
    };
    let points = [
        point("A", 179.999, 60.0),
        point("B", -179.999, 60.0),
        point("C", 179.999, 60.27),
    ];
    let found = survey(&[("stations.geojson", geojson(points.clone()).as_bytes())]).unwrap();
    let table = "Name;Latitude;Longitude\nA;60;179,999\nB;60;-179,999\nC;60,27;179,999";
    assert_eq!(read("stations.csv", table), found.scenario);

    // The geodesics on WGS 84 are 111.600 m and 30,081.93 m.
    let [a, b, c] = found.scenario.positions()[..] else {
        panic!("three stations")
    };
    assert!((a.distance(b) - 111.6).abs() < 0.01 && (a.distance(c) - 30_081.93).abs() < 0.2);
    let (lat, lon) = found.frame.degrees(c).unwrap();
    assert!((lat - 60.27).abs() < 1e-7 && (lon - 179.999).abs() < 1e-7);

    let [a, b, _] = points;
    let twice = geojson([a.clone(), b.clone(), a.clone()]);
    assert_refused(
        "stations.geojson",
        twice,
        "line 4, `name`: \"A\" is a duplicate of line 2",
    );
    let line = geojson([a.clone(), b.replace("Point", "LineString"), a]);
    assert_refused(
        "stations.geojson",
        line,
        "line 3: unknown variant `LineString`",
    );
}

#[test]
fn bare_positions_keep_their_own_numbers_as_names() {
    let folder = folder(&[
        ("fleet.csv", b"id,x,y,role\n1,0,0\n2,900,0\n3,50,0,decoy"),
        ("edges.txt", b"1 2"),
    ]);
    let path = |name| folder.path().join(name);
    let scenario = Survey::of_positions(&path("fleet.csv"), Some(&path("edges.txt")), 100.0)
        .unwrap()
        .scenario;
    assert_eq!(scenario.roles(), [Role::Rover, Role::Rover, Role::Decoy]);
    assert_eq!(scenario.stations[0].name.as_deref(), Some("1"));
    assert_eq!(scenario.mesh().hearers(), [vec![1], vec![0], vec![]]);
    assert_eq!(scenario.class_warnings(), [""; 0]);
}

#[test]
fn what_is_left_unread_is_reported() {
    let found = survey(&[("links.csv", b"a,b,weight\n0,1,3"), ("faults.csv.bak", b"")]).unwrap();
    assert!(matches!(&found.warnings[..], [one] if one.ends_with("columns not read: \"weight\"")));
}

#[test]
fn a_name_stays_text_on_the_map() {
    let svg = Map::of(&read("stations.csv", STATIONS.replace("Cy", "<script>&"))).svg();
    assert!(svg.contains("station 2: &lt;script&gt;&amp;") && !svg.contains("<script"));
}
