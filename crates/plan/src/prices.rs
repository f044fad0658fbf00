//! What each choice of a fence's design costs in relays.

use quiet_mesh_core::fence::Design;
use quiet_mesh_scenario::placer::Region;
use quiet_mesh_scenario::{RelaySettings, Scenario};
use rayon::prelude::*;
use serde::Serialize;

/// The relays of a new fence that differs from the planned one in one thing.
#[derive(Serialize)]
pub struct Price {
    pub choice: String,
    pub relays: usize,
}

/// The price of each choice that the scenario has made, and of Europe's limits. Each takes a search.
pub(crate) fn prices(scenario: &Scenario) -> Vec<Price> {
    let with = |change: &dyn Fn(&mut RelaySettings)| {
        let mut changed = scenario.clone();
        change(&mut changed.relays);
        (changed.design(), changed.aim())
    };
    let (own, deaf) = (with(&|_| ()), with(&|it| it.deaf_db = None));
    let sturdy = with(&|it| it.bears = None);
    let usual = Design::default();
    let reach_m = (usual.reach_m / usual.range_m * scenario.range_m).max(own.0.reach_m);
    let longer = (Design { reach_m, ..own.0 }, own.1.clone());
    let european = with(&|it| it.region = it.region.or(Some(Region::Europe)));
    let mut choices = vec![
        (format!("a reach of {reach_m:.0} m"), longer),
        ("--rule muffled".into(), with(&|it| it.rule = None)),
        (format!("--k {}", usual.k), with(&|it| it.k = None)),
        (format!("--bears {}", sturdy.1.down_share), sturdy),
        ("the usual colours".into(), with(&|it| it.colours = None)),
        (format!("--deaf-posts {}", deaf.0.deaf_db), deaf),
        ("--region europe".into(), european),
    ];
    choices.retain(|it| it.1 != own);
    let price = |(choice, (design, aim))| {
        let relays = scenario.new_fence(design, aim).ok()?.stations.len();
        Some(Price { choice, relays })
    };
    choices.into_par_iter().filter_map(price).collect()
}
