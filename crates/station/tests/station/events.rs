//! The stream of events.

use std::io::{BufRead, BufReader, Lines, Write};
use std::os::unix::net::UnixStream;

use serde_json::{Value, json};

use crate::fixture::*;
use crate::orders::with_orders;

pub struct Stream {
    lines: Lines<BufReader<UnixStream>>,
    pub last_id: String,
}

impl Stream {
    fn open(site: &Site, from: &str) -> Self {
        Stream::of(site, 1, from)
    }

    pub fn of(site: &Site, id: u16, from: &str) -> Self {
        let mut socket = site.connect(id);
        write!(
            socket,
            "GET /v1/events?from=0 HTTP/1.0\r\nLast-Event-ID: {from}\r\n\r\n"
        )
        .unwrap();
        Stream {
            lines: BufReader::new(socket).lines(),
            last_id: from.to_owned(),
        }
    }

    fn field(&mut self, name: &str) -> String {
        let value =
            |line: std::io::Result<String>| Some(line.unwrap().strip_prefix(name)?.to_owned());
        self.lines.find_map(value).unwrap()
    }

    fn next(&mut self) -> (String, Value) {
        let name = self.field("event: ");
        self.last_id = self.field("id: ");
        (name, serde_json::from_str(&self.field("data: ")).unwrap())
    }

    /// Each run's number and each order's text, up to the report of run `last`.
    pub fn through(&mut self, last: u64) -> Vec<Value> {
        let mut told = Vec::new();
        while told.last() != Some(&json!(last)) {
            match self.next() {
                (name, report) if name == "run" => told.push(report["run"].clone()),
                (name, order) if name == "order" => told.push(order["text"].clone()),
                _ => {}
            }
        }
        told
    }
}

#[test]
fn a_stream_resumes_with_nothing_missed_or_repeated_and_tells_of_alarms() {
    let mut site = Site::start(&with_orders(rovers(7)));
    let mut stream = Stream::open(&site, "0");
    assert_eq!(stream.next(), ("alarms".into(), json!([])));
    site.play_through(0);
    assert_eq!(stream.through(0), [0]);

    // The station misses run 1, and learns of it later.
    site.stop(1);
    site.order(0, "all", None);
    site.order(0, "other", Some(2));
    site.play_through(1);
    site.start_stations([1]);
    let mut told = Vec::new();
    for run in 2..6 {
        stream = Stream::open(&site, &stream.last_id);
        site.play_through(run);
        told.extend(stream.through(run));
    }
    let order = told.iter().position(|it| it == "all").unwrap();
    told.remove(order);
    assert_eq!(told[order], 1);
    told.sort_by_key(Value::as_u64);
    assert_eq!(told, [1, 2, 3, 4, 5]);

    site.air = None;
    while !stream.next().1.to_string().contains("the radio is down") {}
}

#[test]
fn a_run_that_is_learned_after_a_long_night_is_streamed_with_its_orders() {
    let mut site = Site::start(&with_orders(rovers(5)));
    site.order(0, "flood", None);
    // Station 1 saves the proposal of run 0 and misses its end. No run has a quorum for the next 70.
    let mut slots = (0..).step_by(site.timing().block_slots as usize);
    let client = site.client(1);
    let has_written = |count| {
        let line = format!("writes_total{{station=\"1\"}} {count}\n");
        client.metrics().unwrap().contains(&line)
    };
    while has_written(0) || has_written(1) {
        site.play_to(0, slots.next().unwrap());
    }
    site.control().set_cuts(&[vec![1]]).unwrap();
    site.play_through(0);
    site.control().set_cuts(&[vec![1], vec![2, 3]]).unwrap();
    site.play_through(70);
    let mut stream = Stream::open(&site, "0");
    assert_eq!(stream.through(70), Vec::from_iter(0..=70));

    site.control().set_cuts(&[]).unwrap();
    site.play_through(72);
    let told = Stream::open(&site, &stream.last_id).through(72);
    assert_eq!(told, [json!("flood"), json!(0), json!(71), json!(72)]);
}

#[test]
fn clients_that_have_hung_up_take_no_place_from_those_that_wait() {
    let mut site = Site::start(&rovers(3));
    let (mut stream, client) = (Stream::open(&site, "0"), site.client(1));
    stream.next();
    let waiting = client.begin_run(0, LONG).unwrap();
    for _ in 0..150 {
        let (mut other, abandoned) = (Stream::open(&site, "0"), client.begin_run(0, LONG));
        other.next();
        drop((other, abandoned));
        client.status().unwrap();
    }
    site.play_through(0);
    assert_eq!(stream.through(0), [0]);
    assert!(waiting.finish().unwrap().outcome().is_some());
}

#[test]
fn an_event_does_not_age_an_order_by_a_clock_that_is_not_proven() {
    let mut site = Site::start(&with_orders(rovers(4)));
    site.order(0, "go", Some(3));
    site.play_through(1);
    site.stop(3);
    let _air = crate::wrong_clock::wrong_air(&mut site, 500, None);
    let mut stream = Stream::of(&site, 3, "0");
    let (_, order) = std::iter::repeat_with(|| stream.next())
        .find(|it| it.0 == "order")
        .unwrap();
    assert!(
        order["stale"] == true && order["age"].as_u64() <= Some(2),
        "{order}"
    );
}
