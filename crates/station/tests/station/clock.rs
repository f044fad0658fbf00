//! A station on a scripted radio, whose clock does what no sound channel's would.

use std::io::{Read, Write};
use std::thread::sleep;
use std::time::Duration;

use quiet_mesh_client::RunStatus;
use quiet_mesh_core::{MAX_RUN_JUMP, Run, Time, Timing};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::ToStation;
use quiet_mesh_station::{Folder, read_history};

use crate::epochs::{install, provision_next};
use crate::fixture::*;
use crate::identity::holds_keys_of;
use crate::script::{Script, answers, encoded, messages, start_of};

#[test]
fn a_clock_that_steps_back_means_silence_even_after_a_wipe() {
    let (mut site, script) = Script::start(&rovers(3));
    (3..5).for_each(|run| drop(script.start_run(run).unwrap()));
    let attached = script.start_run(5).unwrap();
    assert_eq!(site.add(0, 1, "a"), 6);
    wait_until(|| holds_keys_of(&site.folder(0), 5) == [true; 2]);
    drop(attached);
    assert!(script.start_run(4).is_none());

    site.restart_wiped(0);
    assert!(script.start_run(4).is_none());
    assert_eq!(problem(site.offer(0, 1, None)), "no-time-lock");
    let _attached = script.start_run(6).unwrap();
    assert_eq!(site.add(0, 1, "b"), 7);
}

#[test]
fn a_clock_that_steps_forward_is_followed_unless_it_is_absurd() {
    let (mut site, script) = Script::start(&rovers(3));
    script.start_run(0).unwrap();
    script.start_run(1000).unwrap();
    let status = |site: &Site, run| site.client(0).wait_for_run(run, LONG).unwrap().status;
    assert_eq!(status(&site, 0), RunStatus::Aborted);
    assert_eq!(status(&site, 999), RunStatus::Aborted);

    assert!(script.start_run(1001 + MAX_RUN_JUMP).is_none());
    assert_eq!(site.report(0, 1000).status, RunStatus::Pending);
    assert!(script.start_run(1001).is_some());

    assert!(script.start_run(1002 + MAX_RUN_JUMP).is_none());
    site.start_stations([0]);
    assert!(script.start_run(1002).is_some());
}

#[test]
fn a_leap_of_the_clock_burns_no_key_until_the_clock_has_kept_time_from_there() {
    let (mut site, script) = Script::start(&rovers(3));
    script.start_run(5).unwrap();
    for wrong in [830_000, 830_001, 5_000, 830_002] {
        assert!(script.start_run(wrong).is_none());
    }
    let (run, slot) = (830_002, 0);
    let attached = script.attach(&[ToStation::Time(Time::At { run, slot })]);
    await_alarm(&site.client(0), "leapt to run 830002");
    drop(attached);
    site.start_stations([0]);
    assert!(script.start_run(6).is_some());

    // So a station that was switched off for months comes back by itself.
    let plays = [9_000, 9_001, 9_002].map(|run| script.start_run(run).is_some());
    assert_eq!(plays, [false, false, true]);
    assert!(script.start_run(7).is_none());
}

#[test]
#[should_panic(expected = "it sits the run out")]
fn known_issue_a_station_that_was_off_for_months_plays_its_first_run() {
    let (mut site, script) = Script::start(&rovers(3));
    script.start_run(5).unwrap();
    site.start_stations([0]);
    assert!(script.start_run(9_000).is_some(), "it sits the run out");
}

#[test]
fn an_absurd_clock_does_not_end_an_epoch() {
    let mut site = Site::provision(&rovers(3));
    let out = provision_next(&mut site, 3, 10, &[]);
    install(&site, 0, Folder::of(&out, 0)).unwrap();
    let script = Script::of(&site);
    site.start_stations([0]);
    for run in [
        830_000,
        2 * MAX_RUN_JUMP,
        2 * MAX_RUN_JUMP + 1,
        2 * MAX_RUN_JUMP + 2,
    ] {
        assert!(script.start_run(run).is_none());
    }
    assert!(script.start_run(1).is_some());
    assert_eq!(site.status(0).epoch, 0);
}

#[test]
fn runs_past_32_bits_are_kept_apart() {
    let mut roster = rovers(3);
    roster.not_before = u32::MAX.into();
    let (site, script) = Script::start(&roster);
    assert!(script.start_run(roster.not_before - 1).is_none());
    script.start_run(roster.not_before).unwrap();
    let _attached = script.start_run(roster.not_before + 2).unwrap();
    assert_eq!(site.add(0, 1, "a"), roster.not_before + 3);
    let runs = site.client(0).runs(0).unwrap();
    let runs: Vec<Run> = runs.iter().map(|report| report.run).collect();
    assert_eq!(runs, [roster.not_before, roster.not_before + 1]);
}

#[test]
fn a_clock_that_is_wrong_for_one_run_costs_that_run() {
    let (_site, script) = Script::start(&rovers(3));
    let mut messages = vec![ToStation::Welcome(Clock::Virtual)];
    messages.extend([2, 903, 4].into_iter().flat_map(start_of));
    let plays = answers(&mut script.attach(&messages), 3);
    assert_eq!(plays, Some(vec![true, false, true]));
}

#[test]
fn the_latest_run_is_flagged_unless_the_radio_confirms_the_time() {
    let (site, script) = Script::start(&rovers(3));
    let (mut radio, client) = (script.start_run(5).unwrap(), site.client(0));
    let start = |run| Time::At { run, slot: 0 };
    let mut latest = |answer: &[ToStation]| {
        std::thread::scope(|scope| {
            let report = scope.spawn(|| client.latest_run().unwrap());
            assert_eq!(messages(&mut radio, 1, true), Some(vec![true]));
            radio.write_all(&encoded(answer)).unwrap();
            let report = report.join().unwrap();
            (report.run, report.stale)
        })
    };
    assert_eq!(latest(&[ToStation::Now(start(5))]), (4, false));
    // Cut off, left behind, and woken.
    assert_eq!(latest(&[]), (4, true));
    assert_eq!(latest(&[ToStation::Now(start(9))]), (4, true));
    let woken = [
        ToStation::Now(start(9)),
        ToStation::Missed,
        ToStation::Time(start(9)),
    ];
    assert_eq!(latest(&woken), (8, false));
}

#[test]
fn a_timely_reading_is_believed_after_a_line_was_slow_since_the_start() {
    let mut roster = rovers(3);
    roster.class.period_s = 4;
    let timing = Timing::of(&roster.class);
    assert_eq!(timing.period_ns, 4_000_000_000);
    let (_site, script) = Script::start(&roster);
    let mut radio = script.attach(&[]);
    assert!(radio.read(&mut [0; 4096]).unwrap() > 0);
    // All that the radio says is 3 s late, until the start of run 2.
    sleep(Duration::from_secs(3));
    let welcome = encoded(&[ToStation::Welcome(Clock::Real)]);
    radio.write_all(&welcome).unwrap();
    let mut plays = |run| {
        radio.write_all(&encoded(&start_of(run))).unwrap();
        answers(&mut radio, 1).unwrap()[0]
    };
    assert!(plays(0));
    sleep(Duration::from_secs(4));
    assert!(plays(1));
    sleep(Duration::from_secs(1));
    assert!(plays(2), "a right clock is doubted");
    assert!(!plays(9), "a leap is believed");
}

#[test]
fn a_timely_reading_is_believed_after_a_line_became_slow_behind_the_greeting() {
    let mut roster = rovers(3);
    roster.class.period_s = 4;
    let (_site, script) = Script::start(&roster);
    let mut radio = script.attach(&[ToStation::Welcome(Clock::Real)]);
    let start = |run| Time::At { run, slot: 0 };
    let mut plays = |after_s, answer: Option<Run>, run| {
        sleep(Duration::from_secs(after_s));
        let mut said = Vec::from_iter(answer.map(|it| ToStation::Now(start(it))));
        said.extend(start_of(run));
        radio.write_all(&encoded(&said)).unwrap();
        answers(&mut radio, 1).unwrap()[0]
    };
    // All that the radio says is at least 3 s late, until the start of run 2.
    assert!(plays(1, None, 0));
    assert!(plays(4, Some(0), 1));
    assert!(plays(1, Some(1), 2), "a right clock is doubted");
    assert!(!plays(0, Some(2), 99), "a leap is believed");
}

#[test]
fn a_station_that_is_stopped_before_it_has_noted_a_deadline_notes_it_then() {
    let mut site = Site::after_run_0(&rovers(3));
    // It is then as if the stop had come first.
    wait_until(|| std::fs::remove_file(site.file(0, "state/last-run")).is_ok());
    site.stop(0);
    let history = read_history(&site.folder(0), &Default::default(), 0).unwrap();
    assert_eq!(history.runs[0].status, RunStatus::Committed);
}

#[test]
fn the_status_names_a_commit_only_from_its_deadline_on() {
    let mut site = Site::start(&rovers(3));
    let last_commit = |site: &Site| site.status(0).last_commit.map(|it| it.run);
    for run in 0..3 {
        site.play_to(run, site.timing().cutoff_slot);
        assert_eq!(last_commit(&site), run.checked_sub(1));
        site.play_through(run);
        assert_eq!(last_commit(&site), Some(run));
    }
}
