//! What each choice of a fence's design costs in relays.

use quiet_mesh_core::fence::Design;
use quiet_mesh_scenario::placer::Region;
use quiet_mesh_scenario::{FenceRule, RelaySettings, Scenario};
use rayon::prelude::*;
use serde::Serialize;

/// Such posts hear 15% less far than rovers.
const DEAFER_DB: f64 = 2.25;

/// The relays of a new fence that differs from the planned one in one thing.
#[derive(Serialize)]
pub struct Price {
    pub choice: String,
    pub relays: usize,
}

/// The price of each choice that the scenario has made, and of `others` too that it might make.
/// Each takes a search of its own.
pub(crate) fn prices(scenario: &Scenario, others: bool) -> Vec<Price> {
    let with = |change: &dyn Fn(&mut RelaySettings)| {
        let mut changed = scenario.clone();
        change(&mut changed.relays);
        (changed.design(), changed.aim())
    };
    let own = with(&|_| ());
    let usual = Design::default();
    let reach_m = (usual.reach_m / usual.range_m * scenario.range_m).max(own.0.reach_m);
    let mut choices = vec![
        (
            format!("a reach of {reach_m:.0} m"),
            (Design { reach_m, ..own.0 }, own.1.clone()),
        ),
        ("--rule muffled".into(), with(&|it| it.rule = None)),
        (format!("--k {}", usual.k), with(&|it| it.k = None)),
        ("the usual colours".into(), with(&|it| it.colours = None)),
    ];
    let mut deaf = vec![with(&|it| it.deaf_db = None)];
    if others {
        deaf.push(with(&|it| it.deaf_db = it.deaf_db.or(Some(DEAFER_DB))));
        let plain = with(&|it| it.rule = Some(FenceRule::Plain));
        let europe = with(&|it| it.region = it.region.or(Some(Region::Europe)));
        choices.extend([
            ("--rule plain".into(), plain),
            ("--region europe".into(), europe),
        ]);
    }
    choices.extend(
        deaf.into_iter()
            .map(|it| (format!("--deaf-posts {}", it.0.deaf_db), it)),
    );
    choices.retain(|it| it.1 != own);
    let price = |(choice, (design, aim))| {
        let relays = scenario.new_fence(design, aim).ok()?.stations.len();
        Some(Price { choice, relays })
    };
    choices.into_par_iter().filter_map(price).collect()
}
