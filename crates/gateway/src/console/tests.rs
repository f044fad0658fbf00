use jiff::tz::{TimeZone, offset};
use quiet_mesh_client::{Rows, RunReport, Timestamp};
use serde_json::{Value, from_value, json};

use super::{Console, Setting, draw, render};
use crate::history::{History, Period, Summary};
use crate::view::{Part, View};

/// Run 0 starts at 22:00 in camp, and another every hour, so run 2 is the first of a day.
fn start(run: u64) -> Timestamp {
    let first: Timestamp = "2027-01-10T22:00:00-07:00".parse().unwrap();
    first + jiff::SignedDuration::from_hours(run as i64)
}

/// Six rovers, of which rover 1 finds 10 samples before each run.
struct Camp {
    history: History,
    view: View,
    setting: Setting,
    folder: tempfile::TempDir,
}

impl Camp {
    fn new() -> Self {
        let (folder, mut view) = (tempfile::tempdir().unwrap(), View::default());
        let rover =
            |id| from_value(json!({"station": id, "role": "rover", "name": "<b>{{ 6 * 7 }}"}));
        view.roster = (0..6).map(|id| rover(id).unwrap()).collect();
        Camp {
            history: History::create(&folder.path().join("history")).unwrap(),
            view,
            setting: Setting::new(TimeZone::fixed(offset(-7))),
            folder,
        }
    }

    fn report(&self, run: u64, mut report: Value) {
        (report["station"], report["run"]) = (json!(0), json!(run));
        let report: RunReport = from_value(report).unwrap();
        self.history.add_report(&report).unwrap();
    }

    fn commit(&self, run: u64, excluded: &[u16], tally: u64) {
        let (count, follows) = (6 - excluded.len(), run.checked_sub(1));
        let result = json!({"count": count, "sum": tally, "season_sum": tally, "follows": follows, "relays_down": excluded.first().map(|_| [9])});
        self.report(run, json!({"status": "committed", "started_at": start(run), "excluded": excluded, "result": result}));
    }

    fn rows(&self, run: u64, (season, from): (u32, u64), tally: u64) {
        let rows = json!([{"station": 1, "counted": {"tally": tally}}]);
        let rows = json!({"run": run, "season": season, "season_from": from, "rows": rows});
        self.history
            .add_rows(&from_value::<Rows>(rows).unwrap())
            .unwrap();
    }

    /// The console so many seconds after the station answered, which was just after the `last_run`.
    fn console(&mut self, last_run: u64, season: u32, seconds: i64) -> Console {
        let status = json!({
            "version": "", "fleet": "", "station": 0, "role": "rover", "epoch": season, "season": season, "algorithm": "census", "rovers": 6, "quorum": 2,
            "slots_per_run": 9, "radio": "attached", "clock": {"run": last_run, "slot": 9}, "last_run": last_run, "recovering": false,
            "disk_failing": false, "input": [], "progress": quiet_mesh_client::RunProgress::default(), "alarms": [],
        });
        (self.view.status, self.view.answered_at) =
            (from_value(status).ok(), Some(start(last_run)));
        self.view.report(Part::Station, None);
        self.view.summary = Summary::load(&self.history, &self.setting.zone).unwrap();
        let now = start(last_run) + jiff::SignedDuration::from_secs(seconds);
        draw(&mut self.view, &self.setting, now)
    }

    fn page(&self, console: &Console) -> String {
        render::page(console, &self.setting, [true; 2], start(0)).unwrap()
    }

    /// The page, and what `rovers` prints.
    fn both(&self, console: &Console) -> [String; 2] {
        let lines = render::lines(console, false, str::to_owned, start(0));
        [self.page(console), lines.unwrap()]
    }

    /// Each day's first run, what was found, and whether that is exact.
    fn days(&self, needs_rows: bool) -> Vec<(u64, Option<i64>, bool)> {
        let timeline = Summary::load(&self.history, &self.setting.zone)
            .unwrap()
            .timeline;
        let spans = timeline.spans(Period::Day, [None; 2], needs_rows);
        Vec::from_iter(
            spans
                .iter()
                .map(|it| (it.runs[0].moment.run, it.found(), it.is_exact)),
        )
    }
}

#[test]
fn all_is_called_well_only_while_the_last_run_is_known_to_be_the_latest() {
    let camp = &mut Camp::new();
    camp.commit(0, &[], 10);
    let calm = camp.console(0, 0, 0);
    assert!(calm.doubt.is_none() && camp.page(&calm).contains("Nobody"));
    assert!(
        !camp.page(&calm).contains("<b>{{") && camp.page(&calm).contains("&lt;b&gt;{{ 6 * 7 }}")
    );
    let mut troubles = vec![
        (camp.console(0, 0, 600), "does not answer"),
        (camp.console(1, 0, 0), "Run 1 has no result"),
    ];
    let abort = json!({"reason": "too-few-votes", "rovers_needed": 2});
    camp.report(1, json!({"status": "aborted", "abort": abort}));
    troubles.push((camp.console(1, 0, 0), "aborted with <code>too-few-votes"));
    camp.view.is_run_overdue = true;
    troubles.push((camp.console(0, 0, 0), "has no clock"));
    camp.view.is_run_overdue = false;
    camp.console(0, 0, 0);
    camp.view.status.as_mut().unwrap().clock = None;
    troubles.push((
        draw(&mut camp.view, &camp.setting, start(0)),
        "has no clock",
    ));
    camp.view.report(Part::Station, Some("gone".into()));
    troubles.push((
        draw(&mut camp.view, &camp.setting, start(0)),
        "does not answer",
    ));
    for (console, told) in troubles {
        let page = camp.page(&console);
        assert!(
            page.contains(told) && page.contains("Not known now") && !page.contains("Nobody"),
            "{told}"
        );
        assert!(!console.census.unwrap().is_current);
    }
}

#[test]
fn a_break_shows_who_was_heard_on_this_side_until_the_next_result() {
    let camp = &mut Camp::new();
    camp.commit(0, &[], 10);
    let abort = json!({"reason": "too-few-relays", "rovers_needed": 0, "relays_heard": 10, "relays_needed": 15, "heard": [0, 2]});
    camp.report(1, json!({"status": "aborted", "abort": abort}));
    let console = camp.console(1, 0, 0);
    for text in camp.both(&console) {
        assert!(text.contains("10 relays entered") && text.contains("fence in run 1"));
    }
    assert!(camp.both(&console)[1].contains("The last result is of"));
    let heard = |it: Console| it.heard.map(|it| (it.found.rovers, it.is_current));
    assert_eq!(heard(console), Some((vec![0, 2], true)));
    assert_eq!(heard(camp.console(2, 0, 0)), Some((vec![0, 2], false)));
    camp.commit(3, &[], 10);
    assert_eq!(heard(camp.console(3, 0, 0)), None);
}

#[test]
fn rovers_that_need_the_crew_are_drawn_on_top_and_a_planned_place_is_called_that() {
    let camp = &mut Camp::new();
    camp.setting.starts = (0..6).map(|id| (id, Default::default())).collect();
    camp.commit(0, &[4], 10);
    let mut console = camp.console(0, 0, 0);
    console.rovers[5].report = from_value(json!({"run": 0, "alarms": ["disk"]})).unwrap();
    let page = camp.page(&console);
    let marks = Vec::from_iter(page.rsplit("<g class=\"mark planned "));
    assert!(marks[0].contains("Missing. The plan starts it at 0, 0 m."));
    assert!(marks[1].starts_with("low"));
}

#[test]
fn a_rover_may_have_been_back_in_a_result_that_is_not_known() {
    let camp = &mut Camp::new();
    camp.commit(0, &[2], 10);
    camp.commit(2, &[2, 3], 20);
    let console = camp.console(2, 0, 0);
    let told = |it: String| it.matches("results before run 2 are not").count();
    assert_eq!(camp.both(&console).map(told), [1, 1]);
    camp.commit(1, &[2], 20);
    let console = camp.console(2, 0, 0);
    assert_eq!(camp.both(&console).map(told), [0, 0]);
}

#[test]
fn the_first_run_of_a_season_calls_no_rover_missing() {
    let camp = &mut Camp::new();
    camp.commit(0, &[2], 10);
    camp.commit(1, &[0, 1, 2, 3, 4, 5], 0);
    camp.rows(1, (1, 1), 0);
    camp.view.rows = from_value(json!({"run": 1, "rows": []})).unwrap();
    let it = camp.console(1, 1, 0).attendance.unwrap();
    assert_eq!((it.found.counted, it.found.missing), (5, 1));
    assert_eq!((it.moment.run, it.is_current), (0, false));
}

#[test]
fn today_s_finds_are_of_both_its_seasons() {
    let camp = &mut Camp::new();
    for (run, season, tally) in [(1, (0, 0), 10), (2, (0, 0), 30), (3, (1, 3), 4)] {
        camp.commit(run, &[], tally);
        camp.rows(run, season, tally);
    }
    let rover = camp.console(3, 1, 0).rovers.remove(1);
    assert_eq!((rover.today, rover.tally), (Some(24), Some(4)));
}

#[test]
fn an_order_a_day_and_a_change_are_shown_with_what_limits_them() {
    let order = json!({"key": "k", "sent_at": start(0), "to": 9, "text": "", "fate": "delivered", "detail": "3 did not confirm"});
    let retired = json!({"station": 9, "role": "retired", "name": "Ada"});
    let days = [0, 1]
        .map(|it| json!({"day": "2027-01-10", "season": it, "found": 4, "is_exact": it == 1}));
    let census = json!({"run": 1, "is_current": false, "count": 1, "sum": 4});
    let all = json!({"orders": [order], "retired": [retired], "today": "2027-01-10", "days": days, "census": census, "change": {"epoch": 2}, "doubt": {"cause": "silent", "text": ""}});
    let [page, lines] = Camp::new().both(&from_value(all).unwrap());
    assert!(page.contains("Ada") && page.contains("<b>~8</b>"));
    assert!(lines.contains("3 did not confirm") && lines.contains("about 4, in season 0"));
    assert!(lines.contains("at the last word: to epoch 2"));
}

#[test]
fn an_absence_outlasts_its_season_and_a_run_with_no_members_and_a_total_does_not() {
    let camp = &mut Camp::new();
    let absences = |it: Console| {
        let all = it.rovers.into_iter().filter_map(|it| it.absence);
        Vec::from_iter(all.map(|it| {
            format!(
                "{} {} {}",
                it.since.run,
                it.last_counted.is_some(),
                it.cause
            )
        }))
    };
    camp.commit(0, &[], 77);
    camp.commit(1, &[2], 77);
    assert_eq!(absences(camp.console(1, 0, 0)), ["1 true one-run"]);
    let fence =
        json!({"run": 1, "relays": 4, "down": [], "cut_off": [9], "unserved": [], "weak": []});
    camp.view.fence = from_value(fence).ok();
    assert_eq!(absences(camp.console(1, 0, 0)), ["1 true fence"]);
    camp.view.fence = None;
    camp.commit(2, &[0, 1, 2, 3, 4, 5], 0);
    let night = camp.console(2, 0, 0);
    assert!(
        night
            .census
            .as_ref()
            .is_some_and(|it| it.is_current && it.found.total() == 77)
    );
    assert_eq!(absences(night)[..2], ["1 true unknown", "2 true crowd"]);
    assert_eq!(camp.console(3, 1, 0).census, None);
    let result = json!({"count": 0, "sum": 0, "follows": 2});
    let camp_after_a_theft = &mut Camp::new();
    camp_after_a_theft.commit(1, &[], 0);
    camp_after_a_theft.commit(2, &[1, 2, 3, 4, 5], 0);
    camp_after_a_theft.report(
        3,
        json!({"status": "committed", "excluded": [1, 2, 3, 4], "result": result}),
    );
    assert_eq!(
        absences(camp_after_a_theft.console(3, 0, 0))[0],
        "2 true crowd"
    );
    camp.commit(4, &[2, 3], 1);
    camp.commit(6, &[1, 2], 5);
    camp.rows(6, (1, 3), 5);
    let console = camp.console(6, 1, 0);
    assert_eq!(console.census.as_ref().unwrap().found.total(), 5);
    assert_eq!(absences(console), ["1 true unknown", "6 false unknown"]);
}

#[test]
fn a_day_is_exact_only_if_the_runs_at_its_edges_are_known_and_a_backup_fills_the_gaps() {
    let (camp, spare) = (Camp::new(), Camp::new());
    let learned = json!({"excluded": [], "result": {"count": 6, "sum": 30, "follows": 1}});
    for run in 0..80 {
        match run {
            2 => camp.report(run, json!({"status": "no-record", "learned": learned})),
            25 => spare.commit(run, &[], 10 * run + 10),
            _ => camp.commit(run, &[], 10 * run + 10),
        }
        [&camp, &spare][usize::from([25, 49].contains(&run))].rows(run, (0, 0), 10 * run + 10);
    }
    let days = |found: [i64; 5], exact: [u8; 5]| {
        Vec::from_iter((0..5).map(|it| ([0, 2, 26, 50, 74][it], Some(found[it]), exact[it] == 1)))
    };
    assert_eq!(
        camp.days(false),
        days([20, 230, 250, 240, 60], [1, 0, 0, 1, 1])
    );
    assert_eq!(
        camp.days(true),
        days([20, 230, 240, 250, 60], [1, 0, 0, 0, 1])
    );
    let backup = camp.folder.path().join("backup");
    for it in [&camp, &spare] {
        it.history.claim("ours").unwrap();
        it.history.back_up(&backup).unwrap();
    }
    assert_eq!(
        History::open(&backup)
            .unwrap()
            .restore(&spare.folder.path().join("history"), spare.folder.path())
            .unwrap()
            .runs,
        80
    );
    assert_eq!(spare.days(true), days([20, 240, 240, 240, 60], [1; 5]));
    let rival = Camp::new();
    rival.history.claim("theirs").unwrap();
    assert!(rival.history.back_up(&backup).is_err());
    // Season 1 began unseen, somewhere after run 79.
    (80..83).for_each(|run| camp.commit(run, &[], 7));
    camp.rows(82, (2, 82), 7);
    assert_eq!(
        camp.days(false)[5..],
        [(80, None, false), (82, Some(7), true)]
    );
}

#[test]
fn a_number_that_the_fleet_rests_in_is_no_run_without_a_result() {
    let camp = &mut Camp::new();
    camp.commit(3, &[], 10);
    let is_current = |camp: &mut Camp, rests| {
        camp.console(5, 0, 0);
        camp.view.status.as_mut().unwrap().rests = from_value(rests).unwrap();
        let console = draw(&mut camp.view, &camp.setting, start(5));
        console.attendance.unwrap().is_current
    };
    assert!(is_current(camp, json!([{"from": 0, "every": 3}])));
    assert!(!is_current(camp, json!([])));
}

#[test]
fn a_missing_rover_points_only_to_a_silent_relay_that_is_near_it() {
    let camp = &mut Camp::new();
    let relays = [(7, 0.0), (8, 2_000.0), (9, 4_000.0), (10, 6_000.0)];
    let relays =
        relays.map(|(station, x_m)| json!({"station": station, "place": {"x_m": x_m, "y_m": 0}}));
    camp.view.map = from_value(json!({"fence": relays})).unwrap();
    let fence =
        json!({"run": 1, "relays": 4, "down": [], "cut_off": [10], "unserved": [], "weak": []});
    camp.view.fence = from_value(fence).ok();
    camp.commit(0, &[], 0);
    let result = json!({"count": 5, "sum": 0, "relays_down": [7, 9, 10]});
    camp.report(
        1,
        json!({"status": "committed", "excluded": [2], "result": result}),
    );
    let mut rover = camp.console(1, 0, 0).rovers.remove(0);
    for (x_m, hint) in [
        (4_100, "relay 9 fell"),
        (2_100, "only this run"),
        (5_900, "behind a break"),
    ] {
        rover.position = from_value(json!({"kind": "reported", "x_m": x_m, "y_m": 0})).ok();
        let departure = &camp.view.summary.departures[&2];
        let it = super::missing::absence(&camp.view, &camp.setting, &rover, departure);
        assert!(it.why.contains(hint), "{it:?}");
        assert!(
            it.public_hint
                .1
                .starts_with("It left as relays fell silent")
        );
    }
}

#[test]
fn a_rover_that_is_off_keeps_its_day_s_finds_through_a_new_season() {
    let camp = &mut Camp::new();
    camp.commit(2, &[], 900);
    let rows = json!({"run": 2, "season": 0, "rows": [{"station": 4, "counted": {"tally": 900}}]});
    camp.history.add_rows(&from_value(rows).unwrap()).unwrap();
    camp.commit(3, &[], 0);
    camp.rows(3, (1, 3), 0);
    assert_eq!(camp.console(3, 1, 0).rovers[4].today, Some(900));
}

#[test]
fn a_reader_gets_no_sum_that_a_missing_rover_s_samples_follow_from() {
    let camp = &mut Camp::new();
    let sums = |it: Console| it.census.map(|it| (it.found.sum, it.found.season_sum));
    camp.commit(0, &[], 77);
    assert_eq!(
        sums(camp.console(0, 0, 0).without_secrets()),
        Some((Some(77), Some(77)))
    );
    let result = json!({"count": 5, "sum": 70, "season_sum": 77});
    camp.report(
        1,
        json!({"status": "committed", "excluded": [2], "result": result}),
    );
    assert_eq!(sums(camp.console(1, 0, 0)), Some((Some(70), Some(77))));
    assert_eq!(
        sums(camp.console(1, 0, 0).without_secrets()),
        Some((None, Some(77)))
    );
}
