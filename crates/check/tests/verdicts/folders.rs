//! Histories as files.

use std::fs;

use quiet_mesh_check::*;

use crate::story::*;

#[test]
fn a_folder_needs_only_the_summary_and_the_history() {
    let folder = tempfile::tempdir().unwrap();
    let summary = r#"{"seed":1,"runs":1,"slots_per_run":9,"air_seconds":1,"transmit_share":0.5}"#;
    fs::write(folder.path().join("summary.json"), summary).unwrap();
    let check = |last: &str| {
        let ack = r#"{"type":"ack","station":3,"add":5,"first_run":0}"#;
        let history = format!("\u{feff}{ack}\r\n\r\n{last}\r\n");
        fs::write(folder.path().join("history.jsonl"), history).unwrap();
        check_folder(folder.path(), None)
    };
    let outcome = r#"{"type":"outcome","station":3,"run":0,"status":"committed","end_slot":9,"excluded":[7,9],"result":{"coordinator":41,"count":798,"sum":5}}"#;
    assert!(check(outcome).unwrap().passed);
    assert!(!check(&outcome.replace(":5}", ":6}")).unwrap().passed);
    let error = check(&outcome[..40]).unwrap_err().to_string();
    assert!(error.contains("history.jsonl, line 3"), "{error}");
}

#[test]
fn a_history_that_has_lost_lines_cannot_pass() {
    for (written, whole) in [(3, true), (4, false)] {
        let story = Story::with(|it| it.history_lines = Some(written));
        assert_eq!(story.run(&[], 0).report().passed, whole);
    }
}

#[test]
fn nor_can_one_whose_file_of_events_has_been_emptied() {
    let folder = tempfile::tempdir().unwrap();
    let mut recorder = HistoryWriter::create(folder.path()).unwrap();
    let early = RecordedEvent::Seen { station: 0, run: 0 };
    (recorder.event(ClockReading::BEFORE_FIRST_RUN, early)).unwrap();
    let mut result = census(0, 3, 0);
    result["season_sum"] = 0.into();
    (recorder.line(&Line::Outcome(commit(0, 0, &[], result)))).unwrap();
    recorder.finish(&mut summary()).unwrap();
    let passes = || check_folder(folder.path(), None).unwrap().passed;
    assert!(!passes());
    let events = folder.path().join("events.jsonl");
    fs::write(&events, "").unwrap();
    assert!(!passes(), "the early outcome went unseen");
    fs::remove_file(events).unwrap();
    assert!(passes(), "the history alone is sound");
}

#[test]
fn a_recorder_keeps_the_order_of_its_two_logs() {
    for (wipe_after_ack, sound) in [(true, true), (false, false)] {
        let folder = tempfile::tempdir().unwrap();
        let mut recorder = HistoryWriter::create(folder.path()).unwrap();
        let (kind, stations, at) = (RecordedFault::Wipe, vec![1], ClockReading::BEFORE_FIRST_RUN);
        let ack = Line::Ack(AckLine {
            station: 1,
            add: 5,
            first_run: 0,
            offer: None,
        });
        if wipe_after_ack {
            recorder.line(&ack).unwrap();
        }
        let healed = RecordedEvent::Healed {
            kind,
            stations: stations.clone(),
        };
        for event in [RecordedEvent::Fault { kind, stations }, healed] {
            recorder.event(at, event).unwrap();
        }
        if !wipe_after_ack {
            recorder.line(&ack).unwrap();
        }
        let mut result = census(0, 3, 0);
        result["season_sum"] = 0.into();
        let outcome = commit(0, 0, &[], result);
        recorder.line(&Line::Outcome(outcome)).unwrap();
        recorder.finish(&mut summary()).unwrap();
        assert_eq!(check_folder(folder.path(), None).unwrap().passed, sound);
    }
}
