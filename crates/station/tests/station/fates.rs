//! What a station tells of an input that had no key, and of runs that it heard of late.

use std::io::{Read, Write};

use quiet_mesh_client::Fate;

use crate::fixture::*;

/// Adds to station 0's tally with no key, and returns the key that the station issues.
fn add_unkeyed(site: &Site, amount: u8) -> String {
    let mut stream = site.connect(0);
    let request =
        format!("POST /v1/inputs HTTP/1.1\r\nContent-Length: 9\r\n\r\n{{\"add\":{amount}}}");
    stream.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let key = response
        .lines()
        .find_map(|it| it.strip_prefix("Fate-Key: "));
    key.expect(&response).to_owned()
}

#[test]
fn issued_keys_tell_the_inputs_that_a_rollback_kept_from_the_one_it_lost() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    let before = add_unkeyed(&site, 1);
    site.folder(0).back_up(&site.path("backup")).unwrap();
    let doomed = add_unkeyed(&site, 2);
    site.stop(0);
    site.folder(0).roll_back(&site.path("backup")).unwrap();
    site.start_stations([0]);
    let after = add_unkeyed(&site, 4);
    site.play_through(2);

    assert_eq!(site.census(1, 2), (4, 5));
    let fate = |key| site.client(0).fate(1, key).unwrap();
    assert_eq!(fate(Some(&before)), Fate::Counted { run: 2 });
    assert_eq!(fate(Some(&doomed)), Fate::Lost { run: 2 });
    assert_eq!(fate(Some(&after)), Fate::Counted { run: 2 });
    // Any one answer would be false for one of the three.
    assert_eq!(fate(None), Fate::Unknown { run: 2 });
}

#[test]
fn an_input_from_well_before_a_restart_needs_no_key() {
    let mut site = Site::start(&rovers(4));
    site.play_through(0);
    site.control().set_cuts(&[vec![0]]).unwrap();
    site.start_stations([0]);
    site.play_through(1);
    add_unkeyed(&site, 1);
    site.play_through(3);
    site.start_stations([0]);
    site.control().set_cuts(&[]).unwrap();
    site.play_through(5);
    assert_eq!(
        site.client(0).fate(2, None).unwrap(),
        Fate::Counted { run: 5 }
    );
}

#[test]
fn a_client_is_told_of_an_exclusion_that_its_station_learned() {
    let mut site = Site::start(&rovers(5));
    site.add(0, 5, "a");
    site.stop(0);
    site.play_through(0);
    site.start_stations([0]);
    site.play_through(1);
    let fate = site.client(0).wait_for_fate(0, Some("a"), 1, LONG).unwrap();
    let both = Fate::Waiting {
        excluded_from: vec![0, 1],
        recovering: false,
    };
    assert_eq!(fate, both);
}
