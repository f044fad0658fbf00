//! Tries a fence before it is handed over.
//!
//! A fence is chosen by this, and must not follow from where the rovers are. So it is played with rovers
//! that are spread evenly over the floor.

use std::sync::Arc;

use anyhow::{Result, ensure};
use quiet_mesh_core::{Census, Role, StationId, Timing};
use quiet_mesh_scenario::{Colours, Scenario};
use quiet_mesh_sim::Sim;
use quiet_mesh_sim::player::setup;

/// A fence that counts a smaller share of the rovers which it invites is not handed over.
pub const ENOUGH_COUNTED: f64 = 0.8;

const RUNS: usize = 2;

/// A smaller share of the floor is not worth more colours.
const SLIVER: f64 = 0.01;

/// The share of the rovers on the served floor that the real protocol counts, while the relays `absent` are off.
/// Like the search for a fence, it takes the ground to be flat.
pub fn counted_share(scenario: &Scenario, absent: &[StationId]) -> Result<f64> {
    let mut trial = scenario.clone();
    (trial.links, trial.posts, trial.moves) = Default::default();
    (trial.soundings, trial.impairments.shadowing) = Default::default();
    // More rovers than relays would only take longer.
    let most = trial.stations.iter().filter(|it| it.is_in_fence()).count();
    let rovers = trial.stations.iter_mut().filter(|it| it.is_free_rover());
    rovers.skip(most).for_each(|it| it.role = Role::Retired);
    trial.spread_over_floor();
    for id in trial.strays() {
        trial.stations[usize::from(id)].role = Role::Retired;
    }
    let (rovers, mut counted) = (trial.rovers(), 0);
    if rovers.is_empty() {
        return Ok(1.0);
    }
    trial.class.fit(&Census);
    // Relays in their crates have no vote yet, so they count against no quorum.
    let mut setup = setup(&trial, Arc::new(Census), 0)?;
    let link = setup.fleet.link().clone();
    let up = Vec::from_iter(link.voters().filter(|id| !absent.contains(id)));
    if !link.fixed.is_empty() && !up.is_empty() {
        setup.fleet = setup.fleet.in_epoch(link.fenced(up.into_iter()));
    }
    let mut sim = Sim::new(&setup);
    absent.iter().for_each(|&id| sim.cut_power(id));
    for _ in 0..RUNS {
        let run = sim.play_run(&mut ());
        for &id in &rovers {
            let decision = sim.outcome(id, run)?.and_then(|it| it.decision);
            counted += usize::from(decision.is_some_and(|it| !it.excluded.contains(&id)));
        }
    }
    Ok(counted as f64 / (RUNS * rovers.len()) as f64)
}

/// The same, but no more than the share of the floor that is still invited. A few rovers can all miss a hole.
fn served_share(scenario: &Scenario, absent: &[StationId]) -> Result<f64> {
    Ok(counted_share(scenario, absent)?.min(1.0 - scenario.share_lost_without(absent)?))
}

/// `scenario` with the relays that its floor needs. The floor of the `old` one must be counted while they
/// are still in their crates, like those that are `absent` now.
pub fn grown_in_use(scenario: &Scenario, old: &Scenario, absent: &[StationId]) -> Result<Scenario> {
    let grown = |colours| {
        let mut grown = scenario.clone();
        grown.grow_fence(colours)?;
        let crated = old.stations.len() as StationId..grown.stations.len() as StationId;
        let off = Vec::from_iter(absent.iter().copied().chain(crated));
        let mut meanwhile = grown.clone();
        meanwhile.ground.clone_from(&old.ground);
        anyhow::Ok((served_share(&meanwhile, &off)?, grown))
    };
    let period_ns = |it: &Scenario| Timing::of(&it.class).period_ns;
    let (before, mut best) = (served_share(old, absent)?, grown(Colours::Shared)?);
    if best.0 + SLIVER < before
        && let Ok(other) = grown(Colours::Own)
        && other.0 > best.0 + SLIVER
        && period_ns(&other.1) <= period_ns(&best.1)
    {
        best = other;
    }
    let (meanwhile, grown) = best;
    let advice = "move by a shorter step, or lay a whole fence with `plan --fence new`, and give it to `provision --after` for a run by which it stands";
    ensure!(
        meanwhile >= ENOUGH_COUNTED * before,
        "until the new relays were up, runs would count {:.0}% of the old floor: {advice}",
        100.0 * meanwhile
    );
    let share = counted_share(&grown, &[])?;
    ensure!(
        share >= ENOUGH_COUNTED,
        "with every relay up, runs would count {:.0}% of the floor: {advice}",
        100.0 * share
    );
    Ok(grown)
}
