//! The shipped algorithms, and the choice of several by name.

use quiet_mesh_core::{Algorithm, Catalog, Field, FieldKind, Member};
use serde_json::{Value, json};

const UNSET: u32 = Field::UNSET;

fn names(list: &str) -> Vec<String> {
    list.split_whitespace().map(str::to_owned).collect()
}

/// The result over stations 10, 11 and so on, with one row of `inputs` each.
fn evaluate<const WIDTH: usize>(catalog: &Catalog, list: &str, inputs: &[[u32; WIDTH]]) -> Value {
    let algorithm = catalog.resolve(&names(list)).unwrap();
    assert_eq!(algorithm.fields().len(), WIDTH);
    let members = (10..)
        .zip(inputs)
        .map(|(station, input)| Member { station, input });
    algorithm.evaluate(&members.collect::<Vec<_>>())
}

fn of(name: &str, values: &[u32]) -> Value {
    evaluate(&Catalog::default(), name, values.as_chunks::<1>().0)[name].take()
}

fn refusal(catalog: &Catalog, list: &str) -> String {
    catalog.resolve(&names(list)).err().expect(list).to_string()
}

#[test]
fn extremes_skip_unset_readings_and_name_the_lowest_station() {
    let values = [UNSET, 7, 3, 9, 3, 9];
    assert_eq!(of("min", &values), json!({ "station": 12, "value": 3 }));
    assert_eq!(of("max", &values), json!({ "station": 13, "value": 9 }));
    assert_eq!(of("min", &[5, 0]), json!({ "station": 11, "value": 0 }));
    assert_eq!(of("max:tally", &[5, u32::MAX])["value"], u32::MAX);
}

#[test]
fn top_lists_the_greatest_first() {
    let top = json!([{ "station": 11, "value": 9 }, { "station": 13, "value": 9 }]);
    assert_eq!(of("top:2", &[4, 9, 0, 9, 9]), top);
    assert_eq!(of("top:5:depth", &[UNSET, 9, UNSET, 9]), top);
}

#[test]
fn the_mean_is_over_the_readings_and_never_overflows() {
    assert_eq!(
        of("mean", &[1, UNSET, 2]),
        json!({ "count": 2, "sum": 3, "mean": 1.5 })
    );
    let most = f64::from(u32::MAX);
    assert_eq!(of("mean:tally", &[u32::MAX; 10_000])["mean"], most);
}

#[test]
fn a_quantile_is_the_nearest_rank() {
    let values: Vec<u32> = (1..=1000).rev().chain([UNSET]).collect();
    assert_eq!(
        of("quantiles:0,0.1,7,50,99.9,99.901,100", &values),
        json!({ "count": 1000, "p0": 1, "p0.1": 1, "p7": 70, "p50": 500, "p99.9": 999, "p99.901": 1000, "p100": 1000 })
    );
    assert_eq!(
        of("quantiles", &[30, 10, 20]),
        json!({ "count": 3, "p25": 10, "p50": 20, "p75": 30 })
    );
}

#[test]
fn a_bin_starts_at_its_edge() {
    assert_eq!(
        of("histogram:10,20", &[0, 9, 10, 19, 19, 20, UNSET]),
        json!({ "edges": [10, 20], "counts": [2, 3, 1] })
    );
}

#[test]
fn a_vote_has_abstainers_and_a_tie_has_no_winner() {
    assert_eq!(
        of("vote", &[0, UNSET, UNSET, UNSET, 4, 0]),
        json!({ "count": 3, "winner": 0, "votes": { "0": 2, "4": 1 } })
    );
    assert_eq!(of("vote", &[1, 2])["winner"], Value::Null);
}

#[test]
fn no_members_give_empty_results() {
    let list = "census min max mean quantiles:50 histogram:5 top vote";
    assert_eq!(
        evaluate::<5>(&Catalog::default(), list, &[]),
        json!({
            "coordinator": null, "count": 0, "sum": 0, "season_sum": 0, "follows": null,
            "min": null, "max": null, "top": [],
            "mean": { "count": 0, "sum": 0, "mean": null },
            "quantiles:50": { "count": 0, "p50": null },
            "histogram:5": { "edges": [5], "counts": [0, 0] },
            "vote": { "count": 0, "winner": null, "votes": {} },
        })
    );
}

#[test]
fn algorithms_share_fields_by_name_in_any_order() {
    let catalog = Catalog::default();
    let inputs = [[5, UNSET, 0], [8, 40, 0], [2, 90, 0]];
    assert_eq!(
        evaluate(&catalog, "top:1 min:priority census", &inputs),
        json!({
            "coordinator": 12, "count": 3, "sum": 15, "season_sum": 15, "follows": null,
            "min:priority": { "station": 11, "value": 40 },
            "top:1": [{ "station": 11, "value": 8 }],
        })
    );
    let [a, b] =
        ["vote census max", "census max vote"].map(|it| catalog.resolve(&names(it)).unwrap());
    assert_eq!((a.name(), a.fields()), (b.name(), b.fields()));
}

struct Named(&'static str, Field);

impl Algorithm for Named {
    fn name(&self) -> String {
        self.0.to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        vec![self.1.clone()]
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        members.iter().map(|member| member.input[0]).collect()
    }
}

#[test]
fn a_users_algorithm_gets_a_shared_field_as_it_declared_it() {
    let catalog =
        Catalog::default().with(Named("mine", Field::new("depth", FieldKind::Reading, 12)));
    let result = evaluate(&catalog, "mine min:depth", &[[UNSET], [6]]);
    assert_eq!(result["mine"], json!([0, 6]));
    assert_eq!(result["min:depth"]["value"], 6);
    let algorithm = catalog.resolve(&names("mine min:depth")).unwrap();
    assert_eq!(algorithm.fields(), [Field::optional("depth", 12)]);
}

#[test]
fn a_bad_choice_says_what_is_wrong() {
    let tally = |bits| Field::new("depth", FieldKind::Tally, bits);
    let catalog = Catalog::default()
        .with(Named("mine", tally(8)))
        .with(Named("wide", tally(33)))
        .with(Named("mean", tally(8)))
        .with(Named("sum", tally(8)))
        .with(Named("heir", Field::new("term", FieldKind::Memo, 32)));
    for (list, expected) in [
        ("", "no algorithm"),
        ("median", "is unknown: this program has census, min[:FIELD]"),
        ("minimum", ", mine, "),
        ("min max min", "\"min\" is listed twice"),
        ("top:0", "from 1 to 20000"),
        ("top:3:a:b", "must be top[:K][:FIELD]"),
        ("top:-1", "must be top[:K][:FIELD]"),
        ("min:", "must be min[:FIELD]"),
        ("max:3", "takes no number"),
        ("quantiles:101", "from 0 to 100"),
        ("quantiles:50,", "from 0 to 100"),
        ("quantiles:0.0001", "at most 3 decimals"),
        ("histogram:5,5", "rising order"),
        ("histogram:4294967296", "32-bit"),
        (
            "mine min:depth",
            "field \"depth\" of algorithm \"mine\" is a Tally",
        ),
        ("census heir", "is a memo"),
        ("wide", "1 to 32 bits"),
        ("mean", "name that is taken"),
        ("sum", "name that is taken"),
        (
            "census sites orders max:a max:b max:c max:d max:e max:f max:g max:h max:i max:j max:k max:l",
            "have 17",
        ),
        ("orders orders:9", "is a memo"),
        ("orders:0", "takes a number from 1 to 1024"),
        ("sites:x", "takes a number"),
    ] {
        let refusal = refusal(&catalog, list);
        assert!(refusal.contains(expected), "{list}: {refusal}");
    }
}

#[test]
fn a_run_has_room_for_every_memo_but_those_that_few_rovers_fill() {
    let catalog = Catalog::default().with(Named("mine", Field::new("last", FieldKind::Memo, 32)));
    let bits = |list| catalog.resolve(&names(list)).unwrap().input_bits();
    assert_eq!([bits("census"), bits("census orders")], [39, 39]);
    assert_eq!([bits("mine"), bits("census mine")], [32, 71]);
}
