//! A station whose last reading of the clock is long past, since the line to its radio hangs.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::thread::scope;

use quiet_mesh_client::NewOrder;
use quiet_mesh_core::Time;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::ToStation;

use crate::fixture::*;
use crate::orders::with_orders;
use crate::script::{Script, encoded, messages};

fn stall(clock: Clock) -> (Site, UnixStream) {
    let (site, script) = Script::start(&with_orders(rovers(3)));
    let time = ToStation::Time(Time::At { run: 0, slot: 0 });
    let line = script.attach(&[ToStation::Welcome(clock), time]);
    eventually(|| site.status(0).clock);
    (site, line)
}

fn tell_that_run_1_has_started(line: &mut UnixStream) {
    messages(line, 1, true).expect("the station asks for the time");
    let now = Time::At { run: 1, slot: 0 };
    let backlog = encoded(&[ToStation::Time(now), ToStation::Now(now)]);
    line.write_all(&backlog).unwrap();
}

#[test]
fn an_order_is_dated_by_a_fresh_reading() {
    let (site, mut line) = stall(Clock::Virtual);
    let client = site.client(0);
    scope(|scope| {
        let order = scope.spawn(|| client.order(&NewOrder::new("stop", None)));
        tell_that_run_1_has_started(&mut line);
        assert_eq!(order.join().unwrap().unwrap().given, Some(2));
    });
}

/// So it is for a rover that was paused while the channel played on.
#[test]
fn an_input_is_told_no_first_run_that_has_started() {
    let (site, mut line) = stall(Clock::Virtual);
    scope(|scope| {
        let first_run = scope.spawn(|| site.add(0, 1, "a"));
        tell_that_run_1_has_started(&mut line);
        assert_eq!(first_run.join().unwrap(), 2);
    });
}

#[test]
fn a_real_clock_that_stands_raises_an_alarm_and_dates_nothing() {
    let (site, _line) = stall(Clock::Real);
    let client = site.client(0);
    let order = client.order(&NewOrder::new("stop", None));
    assert_eq!(problem(order), "no-time-lock");
    assert_eq!(problem(site.offer(0, 1, Some("a"))), "no-time-lock");
    await_alarm(&client, "clock has stood");
}
