//! What a fence serves, how it bears failures, and what its crew has to do.

use anyhow::Result;
use quiet_mesh_core::{FenceMap, Role, StationId};
use quiet_mesh_scenario::{FenceDuty, FenceLayout, Located, Resilience, Scenario, Station};
use serde::Serialize;

use crate::splits::one_for_each_neighbourhood;

/// The shares of relays down at which a fence is judged.
const DOWN_SHARES: [f64; 2] = [0.01, 0.05];
const DRAWS: usize = 10_000;

/// A fence as it stands.
#[derive(Serialize)]
pub struct FenceSummary {
    pub layout: Option<FenceLayout>,
    /// Spares are among them, and parked rovers are not.
    pub relays: usize,
    pub spares: usize,
    /// The guards and listeners that have too few spares to keep rovers hidden when they lose power.
    pub lacking_spares: usize,
    pub parked_rovers: usize,
    pub listeners: usize,
    pub relay_range_m: f64,
    pub fix_error_m: f64,
    pub survey_error_m: f64,
    pub tolerance_m: f64,
    /// The length of the crew's walk.
    pub walk_m: f64,
    /// With all relays up. It is 1 only if that is proved, and absent if there is no floor.
    pub served_share: Option<f64>,
    /// A place in each stretch of floor that is not served.
    pub unserved: Vec<Located>,
    pub with_relays_down: [Resilience; 2],
}

impl FenceSummary {
    pub(crate) fn of(scenario: &Scenario, map: &FenceMap) -> Self {
        let (fence, unserved) = (map.fence(), scenario.unserved(map));
        let unserved_m2: f64 = unserved.iter().map(|it| it.area_m2).sum();
        let unserved = one_for_each_neighbourhood(unserved, |it| it.place, scenario.range_m);
        let walk = scenario.walking_order();
        let relays = scenario.ids_of(Role::Relay).len();
        FenceSummary {
            layout: scenario.relays.layout,
            relays,
            spares: map.spares().ids().len(),
            lacking_spares: map.spares().relays_lacking(),
            parked_rovers: fence.relays.len() + map.spares().ids().len() - relays,
            listeners: fence.relays.iter().filter(|it| it.listens()).count(),
            relay_range_m: fence.relay_range_m,
            fix_error_m: fence.fix_error_m,
            survey_error_m: fence.survey_error_m,
            tolerance_m: scenario.tolerance_m(),
            walk_m: walk
                .windows(2)
                .map(|it| it[0].1.place.distance(it[1].1.place))
                .sum(),
            served_share: (scenario.has_floor())
                .then(|| (1.0 - unserved_m2 / scenario.floor_m2()).max(0.0)),
            unserved: unserved
                .iter()
                .map(|it| scenario.locate(it.place))
                .collect(),
            with_relays_down: DOWN_SHARES.map(|it| scenario.resilience(map, it, DRAWS)),
        }
    }
}

/// What the crew has to do.
#[derive(Debug, Default, Serialize)]
pub struct CrewWork {
    /// Stations that the fleet owns, and where they go.
    pub moves: Vec<Errand>,
    pub additions: Vec<Errand>,
    /// Relays that are no longer needed.
    pub retired: Vec<StationId>,
    /// The relays that a survey calls `new`, and the spares that it lacks, with the ids that they get.
    pub enrolled: Vec<Errand>,
    /// Whether the scenario as planned has the work done already. A fence as built does not.
    pub is_planned: bool,
}

/// A place at which a relay is to be put.
#[derive(Debug, Serialize)]
pub struct Errand {
    /// A relay that is not on the roster yet has none.
    pub id: Option<StationId>,
    pub duty: Option<FenceDuty>,
    pub to: Located,
}

impl CrewWork {
    /// What turns the fence of the roster `before` into that of `after`.
    pub fn between(before: &[Station], after: &Scenario) -> Self {
        let mut work = CrewWork {
            is_planned: true,
            ..CrewWork::default()
        };
        for (id, station) in (0..).zip(&after.stations) {
            let errand = Errand {
                id: Some(id),
                duty: station.duty,
                to: after.locate(station.place),
            };
            match before.get(usize::from(id)) {
                None => work.additions.push(errand),
                Some(old) if old.place != station.place => work.moves.push(errand),
                Some(old) if old.role != station.role => work.retired.push(id),
                Some(_) => {}
            }
        }
        work
    }

    /// Gives a fence as `built` its spares, and adds what that takes.
    pub fn with_spares(mut self, built: &mut Scenario) -> Result<Self> {
        let before = built.stations.clone();
        built.staff_spares()?;
        let work = CrewWork::between(&before, built);
        self.moves.extend(work.moves);
        self.enrolled.extend(work.additions);
        self.retired.extend(work.retired);
        Ok(self)
    }

    /// What mends a fence as `built`. A relay goes back to its place in `planned` only if it is
    /// beyond the tolerance, and has lost a link of its row or is near floor that is not served.
    pub fn to_mend(planned: &[Station], built: &Scenario) -> Result<Self> {
        let (range_m, tolerance_m) = (built.relay_range_m(), built.tolerance_m());
        let fence = built
            .fence()
            .map(quiet_mesh_core::FenceCells::new)
            .transpose()?;
        let unserved = fence.map_or(Vec::new(), |it| built.gated_out(&it));
        let pairs = || {
            planned
                .iter()
                .zip(&built.stations)
                .filter(|it| it.0.is_in_fence() && !it.0.is_spare())
        };
        let (mut mended, mut work) = (built.clone(), CrewWork::default());
        for (id, (meant, stands)) in (0..).zip(planned.iter().zip(&built.stations)) {
            let lost_link = |(other_meant, other): (&Station, &Station)| {
                meant.place.distance(other_meant.place) <= range_m - 2.0 * tolerance_m
                    && stands.place.distance(other.place) > range_m
            };
            if !meant.is_spare()
                && meant.place.distance(stands.place) > tolerance_m
                && (pairs().any(lost_link)
                    || unserved
                        .iter()
                        .any(|it| it.place.distance(meant.place) < range_m))
            {
                mended.stations[usize::from(id)].place = meant.place;
                work.moves.push(Errand {
                    id: Some(id),
                    duty: stands.duty,
                    to: built.locate(meant.place),
                });
            }
        }
        let enrolled = (0..).zip(&built.stations).skip(planned.len());
        work.enrolled.extend(enrolled.map(|(id, it)| Errand {
            id: Some(id),
            duty: it.duty,
            to: built.locate(it.place),
        }));
        let missing = mended.missing_relays()?.into_iter();
        work.additions.extend(missing.map(|it| Errand {
            id: None,
            duty: Some(it.duty),
            to: built.locate(it.place),
        }));
        Ok(work)
    }
}
