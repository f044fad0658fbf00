//! The crew's page. It has no script, and the template escapes every text.

use minijinja::Environment;
use minijinja::value::Serde;
use quiet_mesh_client::Timestamp;
use serde_json::{Value, json};

use crate::situation::Situation;
use crate::view::{Census, View};

/// The size of a curve's plot, in the units of its SVG.
const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 100.0;

/// How a station's alarm goes on to name a command for what this page shows.
const POINTER: &str = ": `quiet-mesh status` says which";

pub(crate) fn render(view: &View) -> Result<String, minijinja::Error> {
    render_at(view, Timestamp::now())
}

fn render_at(view: &View, now: Timestamp) -> Result<String, minijinja::Error> {
    let end = |it: &Census| json!({"run": it.run, "started_at": it.started_at});
    let of_station = |text| view.status.iter().any(|it| it.alarms.contains(text));
    let alarms = view.alarms();
    let alarm = |text| json!({"of_station": of_station(text), "text": text.split(POINTER).next()});
    let facts = json!({
        "now": now,
        "status": view.status,
        "alarms": Vec::from_iter(alarms.iter().map(alarm)),
        "situation": Situation::of(view, now),
        "ends": [view.season().next().map(end), view.season().next_back().map(end)],
        "curves": [
            curve(view, "Samples this season", |it| it.season_sum.unwrap_or(it.sum)),
            curve(view, "Rovers counted", |it| it.count),
        ],
        "batteries": view.batteries,
    });
    let mut templates = Environment::new();
    templates.add_filter("time", |text: &str| {
        let time = text.parse::<Timestamp>().ok()?;
        Some(time.strftime("%Y-%m-%d %H:%M UTC").to_string())
    });
    templates.add_filter("span", span);
    templates.render_named_str("page.html", include_str!("page.html"), Serde(facts))
}

fn span(seconds: i64) -> String {
    match seconds.max(0) {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7_200 => format!("{} min", seconds / 60),
        seconds @ ..172_800 => format!("{} h", seconds / 3_600),
        seconds => format!("{} days", seconds / 86_400),
    }
}

/// A line through the season's censuses, which is broken where a run gave none.
fn curve(view: &View, title: &str, value: fn(&Census) -> u64) -> Value {
    let [first, last] =
        [view.season().next(), view.season().next_back()].map(|it| it.map_or(0, |it| it.run));
    let top = view.season().map(value).max().unwrap_or(0).max(1);
    let mut before = None;
    let path = String::from_iter(view.season().map(|it| {
        let x = WIDTH * (it.run - first) as f64 / (last - first).max(1) as f64;
        let y = HEIGHT * (1.0 - value(it) as f64 / top as f64);
        match before.replace(it.run).is_some_and(|run| run + 1 == it.run) {
            true => format!("L{x:.1} {y:.1}"),
            // A step of no length makes a dot of a census that stands alone.
            false => format!("M{x:.1} {y:.1}h0"),
        }
    }));
    json!({"title": title, "top": top, "path": path})
}

#[cfg(test)]
mod tests {
    use serde_json::from_value;

    use super::*;
    use crate::metrics;
    use crate::view::Part;

    fn note(view: &mut View, run: u64, excluded: &[u16], sum: u64) {
        let result = json!({"count": 3 - excluded.len(), "sum": sum, "season_sum": sum});
        let report = json!({"station": 0, "run": run, "status": "committed", "excluded": excluded, "result": result});
        view.note(&from_value(report).unwrap());
    }

    #[test]
    fn a_run_with_no_members_is_a_gap_and_no_sum_of_0() {
        let view = &mut View::default();
        note(view, 0, &[0, 1, 2], 0);
        assert!(!metrics::render(view, 0).unwrap().contains("census"));
        assert!(render(view).unwrap().contains("No census yet"));
        note(view, 1, &[], 20);
        note(view, 2, &[2], 30);
        note(view, 3, &[0, 1, 2], 0);
        assert!(
            metrics::render(view, 0)
                .unwrap()
                .contains("\nquiet_mesh_census_sum_samples 30\n")
        );
        note(view, 5, &[1, 2], 40);
        assert!(
            render(view)
                .unwrap()
                .contains(r#"d="M0.0 50.0h0L250.0 25.0M1000.0 0.0h0""#)
        );
        let page = text(view, 0);
        assert!(page.ends_with(" 2 run 2 1 run 5 or earlier"), "{page}");
    }

    const START_S: i64 = 1_800_000_000;

    /// The station has just answered, with a clock, after this run of this season.
    fn answer(view: &mut View, last_run: u64, season: u32) {
        let status = json!({
            "station": 0, "role": "rover", "epoch": season, "season": season, "algorithm": "census",
            "rovers": 3, "quorum": 2, "slots_per_run": 9, "radio": "attached", "clock": {"run": last_run, "slot": 9},
            "last_run": last_run, "recovering": false, "disk_failing": false, "input": [],
            "progress": quiet_mesh_client::RunProgress::default(), "alarms": [],
        });
        view.status = Some(from_value(status).unwrap());
        view.answered_at = Timestamp::from_second(START_S).ok();
        view.report(Part::Station, None);
    }

    fn abort(view: &mut View, run: u64) {
        view.note(&from_value(json!({"station": 0, "run": run, "status": "aborted"})).unwrap());
    }

    fn hear_fence(view: &mut View, run: u64, down: Value, origin: Value) {
        let fence = json!({
            "run": run, "origin": origin, "relays": 4, "down": down, "cut_off": [], "unserved": [], "weak": [],
        });
        view.fence = Some(from_value(fence).unwrap());
    }

    /// The words of the page, so many seconds after the station's last answer.
    fn text(view: &View, seconds: i64) -> String {
        let page = render_at(view, Timestamp::from_second(START_S + seconds).unwrap()).unwrap();
        let body = page.split_once("</style>").unwrap().1;
        let parts = body.split('<').map(|it| it.rsplit('>').next().unwrap());
        Vec::from_iter(parts.flat_map(str::split_whitespace)).join(" ")
    }

    #[test]
    fn all_is_called_well_only_while_the_last_run_is_known_to_be_the_latest() {
        type Trouble = fn(&mut View);
        let troubles: [(Trouble, i64, &str); 6] = [
            (|_| (), 600, "has not answered for 10 min"),
            (
                |view| view.report(Part::Station, Some("gone".into())),
                1,
                "has not answered for 1 s",
            ),
            (
                |view| view.status.as_mut().unwrap().clock = None,
                0,
                "has no clock",
            ),
            (
                |view| {
                    let at = |seconds| Timestamp::from_second(START_S + seconds).unwrap();
                    let mut status = view.status.clone().unwrap();
                    status.time = Some(at(0));
                    status.next_run = from_value(json!({"run": 28, "starts_at": at(-25)})).unwrap();
                    view.note_answer(&status, at(0));
                },
                0,
                "has no clock",
            ),
            (
                |view| (28..30).for_each(|run| abort(view, run)),
                0,
                "2 have aborted",
            ),
            (
                |view| answer(view, 28, 0),
                0,
                "No run since has given a census",
            ),
        ];
        let calm = ["Nobody", "None needs a visit"];
        for (strike, seconds, told) in troubles {
            let view = &mut View::default();
            note(view, 27, &[], 5);
            view.censuses.get_mut(&27).unwrap().started_at =
                Timestamp::from_second(START_S - 30).ok();
            hear_fence(view, 27, json!([]), Value::Null);
            answer(view, 27, 0);
            let page = text(view, 0);
            assert!(calm.iter().all(|it| page.contains(it)), "{page}");
            assert!(page.contains("run 27, 30 s ago"), "{page}");
            strike(view);
            let page = text(view, seconds);
            assert!(!calm.iter().any(|it| page.contains(it)), "{page}");
            assert!(
                page.contains(told) && page.contains("Not known now"),
                "{page}"
            );
        }
    }

    #[test]
    fn a_new_season_ends_the_total_and_no_absence() {
        let rows = |run, season, from: Option<u64>| {
            from_value(json!({"run": run, "season": season, "season_from": from, "rows": []})).ok()
        };
        let view = &mut View::default();
        (0..8).for_each(|run| note(view, run, &[2][..usize::from(run >= 2)], 77));
        view.rows = rows(7, 0, None);
        answer(view, 7, 0);
        assert!(text(view, 0).contains("77 samples this season"));

        abort(view, 8);
        answer(view, 8, 1);
        let aborted = text(view, 0);
        note(view, 9, &[0, 1, 2], 0);
        view.rows = rows(9, 1, Some(9));
        answer(view, 9, 1);
        for page in [aborted, text(view, 0)] {
            assert!(
                !page.contains("77") && page.contains("No census yet"),
                "{page}"
            );
            assert!(
                page.contains("Not known now. These were missing in run 7"),
                "{page}"
            );
            assert!(page.contains(" 2 run 2"), "{page}");
        }
        note(view, 10, &[2], 1);
        answer(view, 10, 1);
        let page = text(view, 0);
        assert!(
            page.contains(" 2 run 2") && !page.contains("Not known now"),
            "{page}"
        );
    }

    #[test]
    fn a_relay_s_place_is_as_the_fleet_was_planned_and_no_alarm_points_elsewhere_for_it() {
        let view = &mut View::default();
        answer(view, 0, 0);
        let alarm = "relays are down: `quiet-mesh status` says which to mend first";
        view.status.as_mut().unwrap().alarms.push(alarm.into());
        let down = json!([{"station": 3, "place": {"x_m": 0.0, "y_m": 1110.0}, "rejoins": 0, "serves_floor": false}]);
        let degrees = json!({"lat": 36.0, "lon": -112.0});
        for (origin, place) in [
            (Value::Null, "0, 1110 m"),
            (degrees, "36.01000, -112.00000"),
        ] {
            hear_fence(view, 0, down.clone(), origin);
            let page = text(view, 0);
            assert!(
                page.contains(place) && page.contains("relays are down"),
                "{page}"
            );
            assert!(!page.contains("quiet-mesh status"), "{page}");
        }
        assert!(text(view, 60).contains("When the station last answered: relays are down"));
    }

    #[test]
    fn names_and_alarms_stay_text() {
        let (view, text) = (&mut View::default(), "<script>{{ 6 * 7 }}");
        let entry = json!({"station": 0, "name": text, "role": "rover"});
        view.roster.push(from_value(entry).unwrap());
        view.report(crate::Part::Broker, Some(text.into()));
        note(view, 0, &[0], 1);
        let page = render(view).unwrap();
        assert_eq!(page.matches("&lt;script&gt;{{ 6 * 7 }}").count(), 2);
    }
}
