use anyhow::Result;
use quiet_mesh_core::ScheduleKind;
use quiet_mesh_scenario::Scenario;
use quiet_mesh_station::Roster;

/// The first epoch of the fleet that plays `scenario`.
pub fn roster_of(scenario: &Scenario) -> Result<Roster> {
    let names = scenario.stations.iter().map(|it| it.name.clone());
    let (class, algorithms) = (scenario.class.clone(), scenario.algorithms.clone());
    let mut roster = Roster::new(class, &scenario.roles(), algorithms).named(names);
    roster.origin = scenario.origin;
    match scenario.fence() {
        Some(fence) if roster.class.schedule == ScheduleKind::Cells => roster.first_fenced(fence),
        _ => Ok(roster),
    }
}
