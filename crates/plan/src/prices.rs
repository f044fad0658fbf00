//! What each choice of a fence's design costs in relays, air and energy.

use quiet_mesh_core::fence::Design;
use quiet_mesh_scenario::placer::{Aim, Region};
use quiet_mesh_scenario::{RelaySettings, Scenario};
use rayon::prelude::*;
use serde::Serialize;

use crate::duty::Metered;
use crate::{PlanQuestions, RunCost};

/// A new fence that differs from the planned one in one choice.
#[derive(Serialize)]
pub struct Price {
    pub choice: String,
    pub relays: usize,
    pub air_seconds: f64,
    /// A relay's mean for a season, if its radio's draw is known.
    pub relay_watt_hours: Option<f64>,
}

/// The fleet without each choice that the scenario has made, with Europe's limits, and with the fence that
/// spends relays to save air and energy. Each takes a search.
pub(crate) fn choices(scenario: &Scenario, asked: &PlanQuestions) -> Vec<(String, Scenario)> {
    if !scenario.has_fence() {
        return Vec::new();
    }
    let with = |change: &dyn Fn(&mut RelaySettings)| {
        let mut changed = scenario.clone();
        change(&mut changed.relays);
        changed
    };
    let order = |it: &Scenario| (it.design(), it.aim());
    let (own, dense) = (order(scenario), (Design::default(), Aim::default()));
    let (deaf, sturdy) = (with(&|it| it.deaf_db = None), with(&|it| it.bears = None));
    let longer = with(&|it| (it.relay_range_m, it.region, it.mast_m) = Default::default());
    let european = with(&|it| it.region = it.region.or(Some(Region::Europe)));
    let mut choices = vec![
        ("--rule muffled".into(), with(&|it| it.rule = None)),
        (format!("--k {}", dense.0.k), with(&|it| it.k = None)),
        (format!("--bears {}", sturdy.aim().down_share), sturdy),
        ("the usual colours".into(), with(&|it| it.colours = None)),
        (format!("--deaf-posts {}", deaf.design().deaf_db), deaf),
        ("--region europe".into(), european),
        ("--fence new".into(), with(&|it| it.thin = None)),
    ];
    if longer.relay_range_m() > own.0.reach_m {
        let choice = format!("a reach of {:.0} m", longer.relay_range_m());
        choices.insert(0, (choice, longer));
    }
    let (colours, bears) = (*dense.1.colours.start(), dense.1.down_share);
    let reach_m = dense.0.reach_m / dense.0.range_m * scenario.range_m;
    if *own.1.colours.start() > colours && own.0.reach_m > reach_m {
        let choice = format!("--colours {colours} --reach {reach_m} --bears {bears}");
        let stated = (Some(colours), Some(reach_m), Some(bears));
        let dense = with(&|it| (it.colours, it.relay_range_m, it.bears) = stated);
        choices.push((choice, dense));
    }
    choices.retain(|it| order(&it.1) != own);
    let laid = |(choice, mut fleet): (String, Scenario)| {
        fleet.lay_fence().ok()?;
        fleet.class.fit(&*asked.algorithm);
        Some((choice, fleet))
    };
    choices.into_par_iter().filter_map(laid).collect()
}

/// Energy is stretched from what was metered on the planned fleet, phase by phase.
pub(crate) fn prices(
    choices: Vec<(String, Scenario)>,
    own: (&Scenario, Option<&Metered>),
    asked: &PlanQuestions,
) -> Vec<Price> {
    let price = |(choice, fleet): (String, Scenario)| {
        let cost = RunCost::of(&fleet, asked, own).ok()?;
        Some(Price {
            choice,
            relays: fleet.fence()?.stations.len(),
            air_seconds: cost.air_seconds,
            relay_watt_hours: cost.relay.and_then(|it| it.season_watt_hours),
        })
    };
    choices.into_par_iter().filter_map(price).collect()
}
