//! The battery that each station needs. Its computer and clock usually take far more than its radio.

use quiet_mesh_core::{Role, StationId};
use quiet_mesh_scenario::Scenario;
use serde::Serialize;

use crate::{RunCost, SEASON_DAYS};

/// The share of a battery that is counted on. Base camp is told to visit a station with less left than the rest.
pub const USABLE_SHARE: f64 = 0.8;

/// What batteries are sized for.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BatteryQuestion {
    /// What a station draws all the time, besides its radio.
    pub idle_watts: f64,
    pub days: f64,
    /// A battery that is at hand.
    pub battery_wh: Option<f64>,
}

#[derive(Serialize)]
pub struct Batteries {
    #[serde(flatten)]
    pub asked: BatteryQuestion,
    /// By id. A station whose radio's draw is not known is left out.
    pub stations: Vec<Battery>,
}

/// A rover that drives has the mean of the rovers.
#[derive(Clone, Copy, Serialize)]
pub struct Battery {
    pub id: StationId,
    pub role: Role,
    /// What it uses in those days, and the battery that has that much usable.
    pub used_wh: f64,
    pub needed_wh: f64,
    /// How long the battery that is at hand lasts.
    pub lasts_days: Option<f64>,
}

impl Batteries {
    pub fn of(scenario: &Scenario, run: &RunCost, asked: BatteryQuestion) -> Self {
        let battery = |(id, station): (StationId, &quiet_mesh_scenario::Station)| {
            let radio_wh = match run.each_relay.iter().find(|it| it.id == id) {
                Some(it) => it.season_watt_hours,
                None => {
                    run.rover
                        .filter(|_| station.is_free_rover())?
                        .season_watt_hours
                }
            };
            let a_day = radio_wh? / SEASON_DAYS + 24.0 * asked.idle_watts;
            let round_up = |it: f64| (it * 1e3).ceil() / 1e3;
            Some(Battery {
                id,
                role: station.role,
                used_wh: round_up(a_day * asked.days),
                needed_wh: round_up(a_day * asked.days / USABLE_SHARE),
                lasts_days: (asked.battery_wh)
                    .map(|it| (10.0 * USABLE_SHARE * it / a_day).floor() / 10.0),
            })
        };
        let stations = (0..).zip(&scenario.stations).filter_map(battery).collect();
        Batteries { asked, stations }
    }
}
