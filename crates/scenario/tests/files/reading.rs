use std::fs;
use std::os::unix::fs::MetadataExt;

use quiet_mesh_core::{Change, Origin, RadioRate, Role, ScheduleKind};
use quiet_mesh_scenario::generate::{self, CanyonRecipe, PostLayout};
use quiet_mesh_scenario::{
    Fault, FaultKind, Link, Map, Measures, Scenario, ScriptedInput, Survey, degrees,
};
use tempfile::tempdir;

use crate::{SETTINGS, STATIONS, folder, read, read_beside, stations};

#[test]
fn a_saved_scenario_loads_the_same() {
    let mut scenario = generate::ladder(40, 1);
    let mut recipe = CanyonRecipe::new(40);
    recipe.branches = 1;
    scenario.set_ground(Some(recipe.ground()));
    (scenario.ground_seed, scenario.cover_backoff) = (7, 0.75);
    (scenario.impairments.shadowing, scenario.longest_link) = (0.15, 0.7);
    scenario.origin = Some(Origin {
        lat: 46.5,
        lon: -7.25,
    });
    scenario.runs = 3;
    scenario.class.schedule = ScheduleKind::Aloha;
    scenario.class.radio = RadioRate {
        bits_per_s: 123_456,
        overhead_us: 7,
        turnaround_slots: 3,
        max_frame_len: 200,
    };
    scenario.class.save_ms = 750;
    scenario.posts = generate::posts(&scenario, PostLayout::Random, None, 4, 1);
    scenario.inputs = generate::inputs(&scenario, 1);
    let reading = ScriptedInput::new(2, 1, "battery", Change::Set(9));
    scenario.inputs.push(reading);
    scenario.faults = generate::faults(&scenario, 0.1, 0..2, 1);
    scenario.faults.push(Fault {
        at: 2.5,
        until: None,
        kind: FaultKind::Cut,
        stations: vec![3, 1],
    });
    scenario.moves = generate::moves(&scenario, 0.1, 20.0, 1);

    scenario.links.as_mut().unwrap().push(Link {
        a: 39,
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
    for file in folder.path().read_dir().unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().mode() & 0o777, 0o600);
    }
    assert!(stations.contains(",'=1+1") && stations.contains(",'@home"));

    let refusal = generate::basin(9, 1).save(&folder).unwrap_err();
    assert!(format!("{refusal:#}").contains("not empty"));
    assert_eq!(Scenario::load(&folder).unwrap(), scenario);
}

#[test]
fn untidy_tables_read_like_the_clean_one() {
    let clean = stations(STATIONS);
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
        let found = read("Stations.CSV", &text);
        let has_no_unit = text.starts_with("name,y,x\n") || text.starts_with("id,x,y");
        assert_eq!(*found, *clean, "{text}");
        assert_eq!(found.has_warning("name no unit"), has_no_unit, "{text}");
        assert_eq!(found.warnings().len(), usize::from(has_no_unit), "{text}");
    }
    assert_eq!(*stations(crate::utf16(STATIONS)), *clean);
}

#[test]
fn links_read_alike_in_every_format() {
    let clean = read("links.csv", "a,b\n0,1\n1,2").links.clone();
    assert_eq!(clean.as_ref().unwrap().len(), 2);
    let netjson = r#"{"type": "NetworkGraph",
        "nodes": [{"id": "10.0.0.1", "label": "Ada"}, {"id": "Big Bo"}, {"id": "2"}],
        "links": [{"source": "10.0.0.1", "target": "Big Bo", "cost": 1.5},
                  {"source": "Big Bo", "target": "10.0.0.1", "cost": 1},
                  {"source": "Big Bo", "target": "2", "cost": 1}]}"#;
    for (name, text) in [
        ("links.json", netjson),
        ("links.txt", "# from networkx\n0 1 {}\n1\tCy\n"),
        ("links.csv", "Source;Target;One way\nAda;Big Bo;FALSE\n1;2;"),
    ] {
        assert_eq!(read(name, text).links, clean);
    }
}

#[test]
fn events_may_name_their_rovers() {
    let text = "at;until;kind;stations\n1,5;;Crash;Big Bo\n0,125;2;cut;Cy 0, Big Bo";
    let faults = &read("faults.csv", text).faults;
    assert!(faults[0].at == 0.125 && faults[0].stations == [2, 0, 1]);
    assert!(faults[1].until.is_none() && faults[1].stations == [1]);
    let inputs = &read("inputs.csv", "run,rover,add\n0,Cy,7").inputs;
    assert_eq!(inputs[0].station, 2);
}

#[test]
fn degrees_become_true_metres() {
    let point = |name, lon, lat| {
        format!(
            r#"{{"type": "Feature", "properties": {{"Name": "{name}", "role": null}}, "geometry": {{"type": "Point", "coordinates": [{lon}, {lat}, 900]}}}}"#
        )
    };
    let layer = |points: [&str; 3]| {
        let points = points.join(",\n");
        let text = format!("{{\"type\": \"FeatureCollection\", \"features\": [\n{points}]}}");
        read("stations.geojson", text)
    };
    let (a, b) = (point("A", 179.999, 60.0), point("B", -179.999, 60.0));
    layer([&a, &b, &a]).fails("line 4, `name`: \"A\" is a duplicate of line 2");
    let found = layer([&a, &b, &point("C", 179.999, 60.27)]);
    let table = "Name;Latitude;Longitude\nA;60;179,999\nB;60;-179,999\nC;60,27;179,999";
    assert_eq!(*stations(table), *found);

    // The geodesics on WGS 84 are 111.600 m and 30,081.93 m.
    let [a, b, c] = found.positions()[..] else {
        panic!("three stations")
    };
    assert!((a.distance(b) - 111.6).abs() < 0.01 && (a.distance(c) - 30_081.93).abs() < 0.2);
    let (lat, lon) = degrees(found.origin.unwrap(), c);
    assert!((lat - 60.27).abs() < 1e-7 && (lon - 179.999).abs() < 1e-7);
}

#[test]
fn bare_positions_keep_their_ids_where_they_fit() {
    let fleet = "id,x_m,y_m,role\n1,0,0\n2,900,0\n3,50,0,retired";
    let folder = folder(&[("fleet.csv", fleet), ("edges.txt", "1 2")]);
    let path = |name| folder.path().join(name);
    let found = Survey::of_positions(&path("fleet.csv"), Some(&path("edges.txt")), None, 100.0);
    let (scenario, warnings) = found.map(|it| (it.scenario, it.warnings)).unwrap();
    assert!(matches!(&warnings[..], [one] if one.ends_with("3 on line 4 is station 0")));
    assert_eq!(scenario.roles(), [Role::Retired, Role::Rover, Role::Rover]);
    let names = scenario.names(|_| true);
    assert_eq!(names, [(0, Some("3")), (1, None), (2, None)]);
    assert_eq!(scenario.mesh().hearers(), [vec![], vec![2], vec![1]]);
    assert_eq!(scenario.class_warnings(), [""; 0]);

    scenario.save(path("saved")).unwrap();
    let saved = Survey::of_folder(&path("saved"), None).unwrap();
    assert_eq!(saved.warnings, [""; 0]);
}

#[test]
fn a_move_beyond_the_ground_is_reported() {
    let ground = [("ground.csv", "x_m,y_m,width_m\n0,0,100\n400,0,100")];
    let moves = [500, 2_000].map(|y_m| format!("run,station,x_m,y_m\n1,2,400,{y_m}"));
    let [near, far] = moves.map(|it| read_beside(&ground, "moves.csv", it));
    assert_eq!((near.warnings().len(), far.warnings().len()), (0, 1));
    far.warns("in run 1, station 2 is beyond the ground");
}

#[test]
fn what_is_left_unread_is_reported() {
    let found = read_beside(&[("faults.csv.bak", "")], "links.csv", "a,b,weight\n0,1,3");
    assert!(matches!(found.warnings(), [one] if one.ends_with("columns not read: \"weight\"")));
}

#[test]
fn stations_on_one_spot_are_reported() {
    stations("id,lat,lon\n0,0,0\n1,0,0\n2,0,0").warns("3 of 3 stations share one position");
    let apart = stations("id,lat,lon\n0,46,7\n1,46,7.001\n2,46.001,7");
    assert!(!apart.has_warning("share one position"));
}

#[test]
fn a_name_stays_text_on_the_map() {
    let svg = Map::of(&stations(STATIONS.replace("Cy", "<script>&"))).svg();
    assert!(svg.contains("station 2: &lt;script&gt;&amp;") && !svg.contains("<script"));
}

#[test]
fn a_name_puts_nothing_on_the_map_that_xml_cannot_hold() {
    let svg = Map::of(&stations(STATIONS.replace("Cy", "C\u{ffff}y"))).svg();
    assert!(svg.contains("C\u{fffd}y") && !svg.contains('\u{ffff}'));
}

#[test]
fn hex_and_ip_ids_are_names() {
    for ids in [
        ["!a1b2c3d4", "!20481024", "77000001"],
        ["192.0.2.1", "192.0.2.2", "192.0.2.3"],
        ["0e12", "0e34", "1e10"],
    ] {
        for heading in ["id", "name"] {
            let [a, b, c] = ids;
            let stations = format!("{heading},x_m,y_m\n{a},0,0\n{b},100,0\n{c},200,0");
            let inputs = format!("run,station,add\n0,{b},1\n0,{c},1");
            let scenario = read_beside(&[("stations.csv", &stations)], "inputs.csv", inputs);
            let names = scenario.stations.iter().map(|it| it.name.as_deref());
            assert!(names.eq(ids.map(Some)));
            assert!(scenario.inputs.iter().map(|it| it.station).eq([1, 2]));
        }
    }
}

#[test]
fn degrees_win_over_a_map_s_metres() {
    let both = "X,Y,id,lat,lon\n890556,8399738,0,60,8\n890556,8399961,1,60.001,8\n890556,8400183,2,60.002,8";
    let places = stations(both).positions();
    assert!((places[0].distance(places[1]) - 111.4).abs() < 0.1);
}

#[test]
fn a_stated_origin_lets_files_mix_metres_and_degrees() {
    let settings = format!("{SETTINGS}[origin]\nlat = 60\nlon = 8");
    let post =
        br#"{"type": "Feature", "geometry": {"type": "MultiPoint", "coordinates": [[8, 60.001]]}}"#;
    let scenario = read_beside(&[("scenario.toml", &settings)], "posts.geojson", post);
    assert!((scenario.posts[0].place.y_m - 111.4).abs() < 0.1);
    assert_eq!(scenario.stations[2].place.x_m, 400.0);
}

#[test]
fn a_dead_link_does_not_join_a_mesh() {
    let graph = r#"{"metric": "ETX", "links": [{"source": 0, "target": 1, "cost": 1},
        {"source": 1, "target": 2, "cost": 1}, {"source": 2, "target": 1, "cost": 4096}]}"#;
    let scenario = read("links.json", graph);
    let losses = scenario.links.iter().flatten().map(|it| it.loss);
    assert!(losses.eq([0.0, 63.0 / 64.0]));
    assert_eq!(Measures::of(&scenario).stranded, [2]);
    read("links.json", graph.replace("ETX", "TQ")).fails("may hide dead links");
}

#[test]
fn a_ground_reads_alike_in_every_format() {
    let text = "line,x_m,y_m,width_m\n0,0,0,80\n0,500.5,0,80\n1,200,0,50\n1,200,300,50";
    let clean = read("ground.csv", text);
    let ground = clean.ground.clone().unwrap();
    assert_eq!(ground.lines.len(), 2);
    assert_eq!([ground.length_m(), ground.widest_m()], [800.5, 80.0]);
    assert_eq!(clean.site().unwrap().ground, ground);
    assert_eq!(clean.class.schedule, ScheduleKind::Apertures);
    let untidy = "Branch;X (m);Y (m);Width (m)\nmain;0;0;80\nmain;500,5;0;80\nside;200;0;50\nside;200;300;50";
    assert_eq!(*read("ground.csv", untidy), *clean);
    let geojson = r#"{"features": [
        {"properties": {"width_m": 80}, "geometry": {"type": "LineString", "coordinates": [[0, 0], [500.5, 0]]}},
        {"properties": {"Width_M": 50}, "geometry": {"type": "MultiLineString", "coordinates": [[[200, 0], [200, 300]]]}}]}"#;
    assert_eq!(*read("ground.geojson", geojson), *clean);

    let line = br#"{"type": "Feature", "properties": {"width_m": 80}, "geometry": {"type": "LineString", "coordinates": [[8, 60], [8, 60.004]]}}"#;
    let stations = "id,lat,lon\n0,60,8\n1,60.001,8\n2,60.002,8";
    let found = read_beside(&[("stations.csv", stations)], "ground.geojson", line);
    assert!((found.ground().length_m() - 445.6).abs() < 0.1);
    read("ground.geojson", line).fails("look like degrees");
}

#[test]
fn two_rovers_that_are_parked_together_are_no_sign_of_kilometres() {
    let parked = stations("id,x_m,y_m\n0,0,0\n1,0.2,0\n2,100,0");
    assert_eq!(parked.stations[1].place.x_m, 0.2);
}

#[test]
fn a_row_that_is_commented_out_is_skipped_or_refused() {
    let clean = read("links.csv", "a,b\n0,1\n1,2").links.clone();
    for rows in [
        "0,1\n# 2,0\n1,2",
        "0,1\n# up, down, 2\n1,2",
        "#0,1\n##2,0\n#1,2",
    ] {
        assert_eq!(read("links.csv", format!("a,b\n{rows}")).links, clean);
    }
    let rovers = "name,x_m,y_m\nAda,0,0\n# Di,9,9\nBo,200,0\nCy,400,0";
    assert_eq!(stations(rovers).stations.len(), 3);
    let warning = "line 3 starts with #";
    stations(rovers).warns(warning);
    assert!(!stations(rovers.replace("Di,9,9", "Di stays at home")).has_warning(warning));
    read("links.csv", "a,b\n0,1\n1,2\n#2,0").fails("may begin a comment");
}

#[test]
fn a_sound_row_that_starts_with_a_hash_is_read() {
    for (heading, usual, odd) in [
        ("notes,name", "ok,", "# of samples is low,Bo"),
        ("notes,name", "2027-01-05,", "########,Bo"),
        ("notes,name", "7,", "#N/A,Bo"),
        ("battery,name", "7,", "#N/A,Bo"),
        ("name", "", "\"# 3\""),
        ("name", "", "\"#Bo\""),
        ("name", "", "#1"),
    ] {
        let sheet = format!("{heading},x_m,y_m\n{usual}Base,0,0\n\n{odd},200,0\n{usual}Cy,400,0");
        for sheet in [sheet.replace('\n', "\r\n"), sheet] {
            assert_eq!(stations(&sheet).stations.len(), 3, "{sheet}");
            stations(sheet).warns("line 4 starts with #, and is read");
        }
    }
    for rows in ["R1,0,0\n#R2,200,0", "1,0,0\n#2,200,0"] {
        let sheet = format!("name,x_m,y_m\n{rows}\nCy,400,0");
        stations(&sheet).fails("may begin a comment");
    }
}

#[test]
fn the_ranges_of_many_posts_do_not_blot_out_the_map() {
    let posts = String::from_iter((0..50).map(|id| format!("{id},{},0\n", 5 * id)));
    let svg = Map::of(&read("posts.csv", format!("id,x_m,y_m\n{posts}"))).svg();
    let opacities = svg.split("fill-opacity=\"").skip(1);
    let opacities = Vec::from_iter(opacities.map(|it| it.split('"').next().unwrap()));
    let clear: f64 = (opacities.iter())
        .map(|it| 1.0 - it.parse::<f64>().unwrap())
        .product();
    assert!(opacities.len() >= 50 && clear > 0.5, "{clear}");
}

#[test]
fn the_soundings_of_a_retired_relay_are_dropped() {
    let fleet = "id,x_m,y_m,role,fence\n0,0,0,rover,\n1,50,0,relay,listener\n2,99,0,relay,guard\n3,9,9,retired,guard\n";
    let settings = crate::SETTINGS.replace("stations = 3", "stations = 4");
    let beside = [("stations.csv", fleet), ("scenario.toml", &settings)];
    let read = |rows| read_beside(&beside, "soundings.csv", format!("a,b,margin_db\n{rows}"));
    assert_eq!(*read("1,2,30\n1,3,20\n3,2,10\n"), *read("1,2,30\n"));
    read("0,2,30\n").fails("between two stations of the fence");
}

#[test]
fn a_relay_that_has_moved_loses_its_soundings() {
    let fleet = "id,x_m,y_m,role,fence\n0,0,0,rover,\n1,50,0,relay,listener\n2,99,0,relay,guard\n3,9,9,relay,guard\n";
    let settings = crate::SETTINGS.replace("stations = 3", "stations = 4");
    let beside = [("stations.csv", fleet), ("scenario.toml", &settings)];
    let read = |rows| read_beside(&beside, "soundings.csv", format!("a,b,margin_db\n{rows}"));
    let mut scenario = (*read("1,2,30\n1,3,20\n3,2,10\n")).clone();
    let before = scenario.stations.clone();
    scenario.stations[2].place.x_m += 1.0;
    scenario.stations[3].place.x_m += 60.0;
    assert_eq!(scenario.forget_moved_soundings(&before, |_| false), [0; 0]);
    assert_eq!(scenario.forget_moved_soundings(&before, |_| true), [3]);
    assert_eq!(scenario.soundings, read("1,2,30\n").soundings);
}
