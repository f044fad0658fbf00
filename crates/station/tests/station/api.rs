use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use quiet_mesh_client::{Client, Problem, RunStatus, SOCKET, Submission};
use quiet_mesh_radio::control::Clock;

use crate::fixture::*;

#[test]
fn a_bad_request_is_told_its_fault_and_changes_nothing() {
    let site = Site::start(&rovers(3));
    let long_key = format!(r#"{{"add":1,"key":"{}"}}"#, "k".repeat(257));
    let (long_body, early) = (" ".repeat(1 << 20), r#"{"add":5,"key":"a","replaces":0}"#);
    let bodies = [
        ("", 400, "must be JSON"),
        ("[null, 5]", 400, "must be JSON"),
        ("{}", 400, "`add` or `set`"),
        (r#"{"add":1,"set":1}"#, 400, "`add` or `set`"),
        (r#"{"add":1,"add":2}"#, 400, "duplicate field `add`"),
        (r#"{"add":1} {"add":2}"#, 400, "trailing"),
        (r#"{"add":-1}"#, 400, "`add`"),
        (r#"{"add":-1,"key":"a"}"#, 422, "holds only 0"),
        (early, 422, "no input is lost"),
        (r#"{"add":1.5}"#, 400, "`add`"),
        (r#"{"add":4294967296}"#, 400, "`add`"),
        (r#"{"add":1,"kye":"a"}"#, 400, "`kye`"),
        (&long_key, 400, "`key`"),
        (r#"{"add":1,"field":"term"}"#, 422, "`tally`, `priority`"),
        (r#"{"set":1}"#, 422, "takes `add`"),
        (r#"{"set":128,"field":"priority"}"#, 422, "at most 127"),
        (&long_body, 413, "8192 bytes"),
    ];
    let lines = [
        ("GET /v1/inputs", 405, "takes POST"),
        ("GET /v2/status", 404, "/openapi.json"),
        ("GET /v1/runs/-1", 400, "`run`"),
        ("GET /v1/runs/1?wait=nan", 400, "`wait`"),
        ("GET /v1/runs/1?wait=86401", 400, "`wait`"),
        ("GET /v1/runs/1?wiat=1", 400, "`wiat`"),
        ("GET /v1/fate", 400, "`first_run`"),
    ];
    let bodies = bodies.map(|(body, code, words)| ("POST /v1/inputs", body, code, words));
    let lines = lines.map(|(line, code, words)| (line, "", code, words));
    for (line, body, code, words) in bodies.into_iter().chain(lines) {
        let (got, answer) = site.http(0, line, body);
        let problem: Problem = serde_json::from_str(&answer).unwrap();
        assert!(
            got == code && problem.message.contains(words),
            "{line}: {got} {answer}"
        );
        assert!(!problem.retry);
    }
    let input = site.status(0).input;
    assert!(input.iter().all(|field| field.value == Some(0)));
}

#[test]
fn a_request_may_come_in_pieces_with_its_key_in_a_header() {
    let site = Site::start(&rovers(3));
    let mut stream = site.connect(0);
    let head = "POST /v1/inputs HTTP/1.1\r\nidempotency-key: a\r\nExpect: 100-continue\r\n\
                content-length: 12\r\n\r\n";
    head.bytes()
        .for_each(|byte| stream.write_all(&[byte]).unwrap());
    let mut interim = [0; 25];
    stream.read_exact(&mut interim).unwrap();
    assert!(interim.starts_with(b"HTTP/1.1 100"));
    stream.write_all("\u{feff}{\"add\":5}".as_bytes()).unwrap();
    stream.shutdown(std::net::Shutdown::Write).unwrap();
    assert_eq!(response(stream).0, 200);
    assert!(site.offer(0, 5, Some("a")).unwrap().repeat);
}

#[test]
fn endless_and_idle_requests_are_cut_off_while_runs_go_on() {
    let mut site = Site::start(&rovers(3));
    let mut idle = site.connect(0);
    idle.write_all(b"GET /v1/sta").unwrap();
    let post = |rest| format!("POST /v1/inputs HTTP/1.1\r\n{rest}");
    for (start, code) in [
        ("GET /".to_owned(), 431),
        ("GET / HTTP/1.1\r\nCookie: ".to_owned(), 431),
        (post("Content-Length: 99999999999999999999\r\n\r\n"), 400),
        (post("Content-Length: 9999999999\r\n\r\n"), 413),
        (post("Transfer-Encoding: chunked\r\n\r\nffffffff\r\n"), 413),
    ] {
        let mut stream = site.connect(0);
        stream.write_all(start.as_bytes()).unwrap();
        let taken = (0..).take_while(|_| stream.write_all(&[b'a'; 4096]).is_ok());
        assert!(taken.take(1000).count() < 1000);
        assert_eq!(response(stream).0, code);
    }
    site.play_through(0);
    assert_eq!(site.census(0, 0), (3, 0));
    assert_eq!(idle.read(&mut [0]).unwrap(), 0);
}

#[test]
fn idle_and_slow_connections_make_way_for_an_input() {
    for start in ["", "GET /v1/sta"] {
        let site = Site::start(&rovers(3));
        let connect = |_| {
            let mut stream = site.connect(0);
            stream.write_all(start.as_bytes()).unwrap();
            stream.set_nonblocking(true).unwrap();
            stream
        };
        let mut streams = Vec::from_iter((0..600).map(connect));
        site.add(0, 5, "a");
        assert_eq!(streams[0].read(&mut [0]).unwrap(), 0);
        // Had the input waited for them to time out, this one would be closed too.
        assert!(streams[599].read(&mut [0]).is_err(), "it is still open");
    }
}

#[test]
fn a_client_may_open_many_connections_before_it_uses_any() {
    let site = Site::start(&rovers(3));
    let mut streams = Vec::from_iter((0..300).map(|_| site.connect(0)));
    for stream in &mut streams {
        stream
            .write_all(b"GET /v1/status HTTP/1.1\r\n\r\n")
            .unwrap();
    }
    assert!(streams.into_iter().all(|stream| response(stream).0 == 200));
}

#[test]
fn a_key_is_the_same_quoted_or_bare() {
    let site = Site::start(&rovers(3));
    let submit = |key: &str| {
        let mut stream = site.connect(0);
        let head = format!("POST /v1/inputs HTTP/1.1\r\nIdempotency-Key: {key}\r\n");
        write!(stream, "{head}Content-Length: 9\r\n\r\n{{\"add\":5}}").unwrap();
        response(stream).0
    };
    let codes = [r#""a\"b""#, r#"a"b"#, r#""a\"b";x=1"#, r#""a"#].map(submit);
    assert_eq!(codes, [200, 200, 200, 400]);
    site.add(0, 5, r#"a"b"#);
    assert_eq!(site.status(0).input[0].value, Some(5));
}

#[test]
fn waiting_clients_cannot_lock_the_others_out() {
    let mut site = Site::start(&rovers(3));
    let client = site.client(0);
    let brief = Duration::from_millis(1);
    assert_eq!(
        client.wait_for_run(0, brief).unwrap().status,
        RunStatus::Pending
    );
    let oldest = client.begin_run(0, LONG).unwrap();
    // A round trip, so that the oldest is waiting before the rest come.
    client.status().unwrap();
    let waiting = Vec::from_iter((0..128).map(|_| client.begin_run(0, LONG).unwrap()));
    assert_eq!(problem(oldest.finish()), "busy");
    assert_eq!(site.add(0, 5, "a"), 0);
    site.play_through(0);
    for pending in waiting {
        assert_eq!(pending.finish().unwrap().result.unwrap()["sum"], 5);
    }
}

#[test]
fn many_clients_at_once_are_each_counted_once_while_runs_go_on() {
    let mut site = Site::start(&rovers(3));
    site.control().release().unwrap();
    let client = site.client(0);
    let mut last_run = 0;
    for round in 0..10 {
        let offer = |it: u32| Submission::add(it / 2).key(format!("{round} {}", it / 2));
        let offers: Vec<_> = (0..40)
            .map(|it| client.begin_submit(&offer(it)).unwrap())
            .collect();
        let acks: Vec<_> = offers.into_iter().map(|it| it.finish().unwrap()).collect();
        assert_eq!(acks.iter().filter(|ack| ack.repeat).count(), 20);
        last_run = acks.iter().map(|ack| ack.first_run).max().unwrap();
    }
    site.client(1).wait_for_run(last_run, LONG).unwrap();
    assert_eq!(site.census(1, last_run), (3, 10 * 190));
}

#[test]
fn a_wrong_method_is_told_the_right_one() {
    let site = Site::start(&rovers(3));
    let (mut stream, mut answer) = (site.connect(0), String::new());
    write!(stream, "PUT /v1/inputs HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_string(&mut answer).unwrap();
    assert!(answer.contains("\r\nAllow: POST\r\n"), "{answer}");
}

#[test]
fn a_correction_counts_once_and_a_cleared_reading_no_more_even_after_a_wipe() {
    let mut roster = rovers(4);
    roster.algorithms.push("max".into());
    let mut site = Site::start(&roster);
    let offer = |site: &Site, id, it: &Submission| site.client(id).submit(it);
    site.add(0, 40, "work");
    site.add(0, 4_294_967_000, "glitch");
    offer(&site, 0, &Submission::set("reading", 900)).unwrap();
    offer(&site, 1, &Submission::set("reading", 10)).unwrap();
    site.play_through(0);
    let correction = Submission::subtract(4_294_967_000).key("fix");
    let repeats = [(); 2].map(|()| offer(&site, 0, &correction).unwrap().repeat);
    assert_eq!(repeats, [false, true]);
    site.add(0, 300, "more work");
    offer(&site, 0, &Submission::clear("reading")).unwrap();
    site.play_through(1);
    site.restart_wiped(0);
    // An empty disk cannot tell whether this fits.
    let early = Submission::subtract(1).key("early");
    assert_eq!(problem(offer(&site, 0, &early)), "busy");
    site.play_through(4);
    for run in [1, 4] {
        let result = site.report(1, run).result.unwrap();
        let values = [
            &result["sum"],
            &result["season_sum"],
            &result["max"]["value"],
        ];
        assert_eq!(values, [340, 340, 10], "{result}");
    }
}

#[test]
fn a_shared_socket_lies_apart_from_the_keys_and_serves_one_station() {
    let mut site = Site::provision(&rovers(3));
    let (shared, mut daemon) = (site.path("api"), site.open(&site.folder(0)).unwrap());
    daemon.share_api(&shared).unwrap();
    site.stations.insert(0, Running::start(daemon));
    assert_eq!(Client::new(&shared).status().unwrap().station, 0);
    let mode = |folder: &Path| folder.join(SOCKET).metadata().unwrap().mode() & 0o777;
    assert_eq!([mode(&shared), mode(site.folder(0).path())], [0o660, 0o600]);
    assert_eq!(shared.read_dir().unwrap().count(), 3);
    let date = shared.join(quiet_mesh_client::LastSeen::FILE);
    assert_eq!(date.metadata().unwrap().mode() & 0o777, 0o640);
    let lock = shared.join(quiet_mesh_client::API_LOCK).metadata().unwrap();
    assert_eq!((lock.len(), lock.mode() & 0o777), (0, 0o600));
    let mut other = site.open(&site.folder(1)).unwrap();
    assert!(other.share_api(&shared).is_err());

    let file = "identity/epoch-0/station.json";
    std::fs::remove_file(site.file(0, file)).unwrap();
    await_alarm(&Client::new(&shared), &format!("{file} is missing"));

    // A socket that is removed is made again, and one that cannot be is an alarm until it can.
    std::fs::remove_dir_all(&shared).unwrap();
    wait_until(|| Client::new(&shared).status().is_ok());
    assert_eq!(mode(&shared), 0o660);
    let (private, in_the_way) = (site.file(0, SOCKET), site.path("link"));
    std::os::unix::fs::symlink("nowhere", &in_the_way).unwrap();
    std::fs::rename(&in_the_way, &private).unwrap();
    await_alarm(&Client::new(&shared), "clients cannot connect");
    std::fs::remove_file(&private).unwrap();
    wait_until(|| site.client(0).status().is_ok());
}

#[test]
fn a_rover_that_has_not_heard_its_fleet_is_told_to_stay_awake_while_it_searches() {
    let mut site = Site::provision(&rovers(3));
    site.start_air(Clock::Real);
    site.start_stations([0]);
    site.play_through(0);
    site.client(0).wait_for_run(0, LONG).unwrap();
    let next = site.status(0).next_run.unwrap();
    assert_eq!(next.starts_at, None);
    assert!(next.own_start().is_some());
}

#[test]
fn the_status_tells_when_the_next_run_starts_even_after_a_restart() {
    let mut site = Site::provision(&rovers(3));
    site.start_air(Clock::Real);
    site.start_stations(0..3);
    site.play_through(0);
    let started = site.client(0).wait_for_run(0, LONG).unwrap().started_at;
    site.start_stations([0]);
    let next = site.status(0).next_run.unwrap();
    let period = Duration::from_nanos(site.timing().period_ns);
    assert_eq!(
        (next.run, next.starts_at),
        (1, Some(started.unwrap() + period))
    );

    // It does not guess at the first run of an epoch with another timing.
    site.roster.class.save_ms += 100;
    site.roster.class.stated = None;
    let out = crate::epochs::provision_next(&mut site, 3, 2, &[]);
    crate::epochs::install(&site, 0, quiet_mesh_station::Folder::of(&out, 0)).unwrap();
    assert_eq!(site.status(0).next_run.unwrap().starts_at, next.starts_at);
    site.play_to(1, 0);
    let next = eventually(|| site.status(0).next_run.filter(|it| it.run == 2));
    assert_eq!(next.starts_at, None);
}
