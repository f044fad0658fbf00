//! The crew's page. It has no script, and the template escapes every text.

use minijinja::Environment;
use minijinja::value::Serde;
use quiet_mesh_client::Timestamp;
use serde_json::{Value, json};

use crate::view::{Census, View};

/// The size of a curve's plot, in the units of its SVG.
const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 100.0;

pub(crate) fn render(view: &View) -> Result<String, minijinja::Error> {
    let time = |it: Timestamp| it.strftime("%Y-%m-%d %H:%M UTC").to_string();
    let end = |it: &Census| json!({"run": it.run, "time": it.started_at.map(time)});
    let census = view.season().next_back();
    let facts = json!({
        "now": time(Timestamp::now()),
        "status": view.status,
        "alarms": view.alarms(),
        "census": census,
        "last_run": view.status.as_ref().and_then(|it| it.last_run).max(view.aborted.last().copied()),
        "aborted": view.aborted.len(),
        "ends": [view.season().next().map(end), census.map(end)],
        "curves": [
            curve(view, "Samples this season", |it| it.season_sum.unwrap_or(it.sum)),
            curve(view, "Rovers counted", |it| it.count),
        ],
        "missing": view.missing(),
        "visits": view.visits(),
        "fence": view.fence,
        "batteries": view.batteries,
    });
    Environment::new().render_named_str("page.html", include_str!("page.html"), Serde(facts))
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
        let missing = json!(view.missing());
        assert_eq!([&missing[0]["since"], &missing[1]["since"]], [2, 5]);
    }

    #[test]
    fn a_census_that_aborts_have_followed_is_shown_as_old() {
        let view = &mut View::default();
        note(view, 27, &[], 5);
        assert!(!render(view).unwrap().contains("role=\"alert\""));
        for run in [28, 29] {
            view.note(&from_value(json!({"station": 0, "run": run, "status": "aborted"})).unwrap());
        }
        let page = render(view).unwrap();
        assert!(
            page.contains("2 have aborted") && page.contains("Not known. Nobody was in run 27.")
        );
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
