//! What must hold of a season once its fleet is whole again.

use std::collections::{BTreeMap, BTreeSet};

use quiet_mesh_client::{OrderStatus, RunReport};
use quiet_mesh_core::Fate;
use serde_json::{Value, json};

use super::clients::ORE;
use super::{STAYING, Season};
use crate::fleet::ROVERS;

impl Season {
    pub fn judge(&self) {
        let reports = (0..ROVERS).flat_map(|id| self.field.client(id).runs(0).unwrap());
        let reports = Vec::from_iter(reports);
        let results = (reports.iter()).filter_map(|it| Some((it.run, it.result.clone()?)));
        assert_eq!(breach(results, &self.operator.new_seasons), None);
        self.judge_inputs(&reports);
        self.judge_orders(&reports);
        self.judge_shut_out();
    }

    /// Each input is counted, and the tallies hold just those of the present season.
    fn judge_inputs(&self, reports: &[RunReport]) {
        let counted = self
            .clients
            .inputs
            .iter()
            .map(|it| match it.delivery.fate() {
                Some(&Fate::Counted { run }) => (run, (it.rover, it.field), it.amount),
                _ => panic!("it is not counted: {it:?}"),
            });
        let counted = Vec::from_iter(counted);
        let held = |(rover, field): (usize, &str)| {
            let report = self.field.client(rover).run(self.field.run).unwrap();
            let values = report.counted.expect("it is a member");
            values.get(field).copied().flatten().unwrap_or(0)
        };
        let tallies = (0..STAYING).flat_map(|id| [(id, "tally"), (id, ORE)]);
        let held = Vec::from_iter(tallies.map(|it| (it, held(it))));
        let season = self.field.client(0).status().unwrap().season;
        let mut starts = match self.operator.new_seasons.first() {
            None => 0..1,
            Some(&first) if season > 0 => first..self.field.run,
            // A season that was taken back may have begun.
            Some(_) => 0..self.field.run,
        };
        let has_no_members = |run| {
            let mut results = reports
                .iter()
                .filter(|it| it.run == run)
                .flat_map(|it| &it.result);
            results.all(|it| it["count"] == 0)
        };
        let is_start = |run| (run == 0 || has_no_members(run)) && are_exact(&counted, &held, run);
        assert!(starts.any(is_start), "{held:?} do not hold {counted:?}");
        let sum = held.iter().filter(|it| it.0.1 == "tally").map(|it| it.1);
        assert_eq!(self.field.result(0)["season_sum"], sum.sum::<u32>());
    }

    fn judge_orders(&self, reports: &[RunReport]) {
        for order in &self.clients.orders {
            let carried = reports.iter().flat_map(RunReport::orders);
            let runs = Vec::from_iter(carried.filter(|it| it.id == order.id).map(|it| it.run));
            let is_right = match (order.status, order.withdrawn) {
                (OrderStatus::Delivered { run, .. }, _) => runs.contains(&run),
                (_, Some(last)) => runs.iter().all(|&it| it <= last),
                // A withdrawal that got no answer may have been saved.
                (status, None) => status == OrderStatus::Withdrawn,
            };
            assert!(is_right, "{order:?} is in runs {runs:?}");
        }
    }

    fn judge_shut_out(&self) {
        let (field, operator) = (&self.field, &self.operator);
        let retired = operator
            .retired()
            .iter()
            .map(|id| format!("fleet/station-{id}"));
        for hardware in retired.chain(operator.elsewhere.clone()) {
            let line = format!(
                "rekey {hardware} --from {} --catch-up",
                operator.announcement()
            );
            let refusal = String::from_utf8(field.attempt(&line).stderr).unwrap();
            let reasons = ["retired or replaced", "not signed with the operator key"];
            assert!(
                reasons.iter().any(|it| refusal.contains(it)),
                "{line}: {refusal}"
            );
        }
        for &id in operator.retired() {
            let report = field.client(id).run(field.run).unwrap();
            assert!(report.decision().is_none(), "retired rover {id} reads it");
        }
    }
}

/// Whether each tally `held` is the sum of the amounts that were `counted` in it from `first_run` on.
fn are_exact<T: PartialEq>(counted: &[(u64, T, u32)], held: &[(T, u32)], first_run: u64) -> bool {
    held.iter().all(|(tally, value)| {
        let own = counted
            .iter()
            .filter(|it| it.0 >= first_run && it.1 == *tally);
        own.map(|it| it.2).sum::<u32>() == *value
    })
}

/// A run that has two results, or a smaller sum than the one before it. The sum may fall once for each
/// of the first runs of `new_seasons`, from that run on.
fn breach(results: impl Iterator<Item = (u64, Value)>, new_seasons: &BTreeSet<u64>) -> Option<u64> {
    let mut by_run = BTreeMap::new();
    for (run, result) in results {
        if (by_run.insert(run, result.clone())).is_some_and(|it| it != result) {
            return Some(run);
        }
    }
    let sums = Vec::from_iter(
        by_run
            .iter()
            .map(|(&run, it)| (run, it["season_sum"].as_u64())),
    );
    let mut falls = sums
        .windows(2)
        .filter(|it| it[1].1 < it[0].1)
        .map(|it| it[1].0);
    let mut starts = new_seasons.iter();
    falls.find(|run| starts.next().is_none_or(|it| it > run))
}

#[test]
fn the_judge_of_a_season_sees_two_results_an_undone_run_and_an_input_that_is_lost_or_doubled() {
    let result = |run, sum: u64| (run, json!({"season_sum": sum}));
    let judged = |results: [_; 2], start| breach(results.into_iter(), &BTreeSet::from([start]));
    assert_eq!(judged([result(1, 5), result(2, 6)], 9), None);
    assert_eq!(judged([result(1, 5), result(1, 6)], 1), Some(1));
    assert_eq!(judged([result(1, 6), result(2, 5)], 3), Some(2));
    assert_eq!(judged([result(1, 6), result(2, 5)], 2), None);
    let is_exact = |held| are_exact(&[(1, 'a', 5), (3, 'a', 7), (3, 'b', 9)], &[('a', held)], 2);
    assert_eq!([0, 7, 12, 14].map(is_exact), [false, true, false, false]);
}
