//! What a fence serves, how it bears failures, and what its crew has to do.

use anyhow::Result;
use quiet_mesh_core::fence::{Design, Fence};
use quiet_mesh_core::{Place, Role, StationId};
use quiet_mesh_scenario::placer::{Trial, Verdict};
use quiet_mesh_scenario::{FenceDuty, FenceRule, Located, Scenario, Station, Stop};
use serde::Serialize;

use crate::Price;
use crate::splits::one_for_each_neighbourhood;

/// The shares of relays down at which a fence is judged.
const DOWN_SHARES: [f64; 3] = [0.01, 0.05, 0.14];

/// A fence as it stands.
#[derive(Serialize)]
pub struct FenceSummary {
    pub rule: FenceRule,
    pub design: Design,
    /// Parked rovers are not among them.
    pub relays: usize,
    pub parked_rovers: usize,
    pub listeners: usize,
    pub colours: u8,
    pub relay_range_m: f64,
    pub survey_error_m: f64,
    pub tolerance_m: f64,
    /// Whether a crew has measured the paths between its relays.
    pub is_sounded: bool,
    /// Why it cannot hide the rovers, so that `provision` refuses it.
    pub flaw: Option<String>,
    /// The length of the crew's walk.
    pub walk_m: f64,
    /// With all relays up. It is absent if there is no floor.
    pub served_share: Option<f64>,
    /// A place in each stretch of floor that is not served.
    pub unserved: Vec<Located>,
    pub with_relays_down: Vec<Resilience>,
    pub prices: Vec<Price>,
}

/// How a fence bears a share of its relays being down.
#[derive(Clone, Copy, Serialize)]
pub struct Resilience {
    pub down_share: f64,
    #[serde(flatten)]
    pub verdict: Verdict,
}

impl FenceSummary {
    pub(crate) fn of(scenario: &Scenario, fence: &Fence) -> Self {
        let (terrain, has_floor) = (scenario.terrain(), scenario.has_floor());
        let unserved = terrain.unserved(fence);
        let corners = unserved.outlines().flatten();
        let places = one_for_each_neighbourhood(corners, |&it| it, scenario.range_m);
        let walk = scenario.walking_order();
        let leg_m = |[from, to]: &[(_, Stop); 2]| from.1.place.distance(to.1.place);
        let down_shares = DOWN_SHARES.into_iter().filter(|_| has_floor);
        let relays = scenario.ids_of(Role::Relay).len();
        let resilience = |down_share| Resilience {
            down_share,
            verdict: terrain.try_fence(fence, &Trial::of_standing(fence, down_share)),
        };
        FenceSummary {
            rule: scenario.relays.rule.unwrap_or_default(),
            design: fence.design,
            relays,
            parked_rovers: fence.stations.len() - relays,
            listeners: fence.stations.iter().filter_map(|it| it.colour).count(),
            colours: fence.colours(),
            relay_range_m: fence.design.reach_m,
            survey_error_m: fence.design.survey_m,
            tolerance_m: scenario.tolerance_m(),
            is_sounded: scenario.soundings != Default::default(),
            flaw: scenario.flaws(fence).first().map(|it| it.to_string()),
            walk_m: walk.array_windows().map(leg_m).sum(),
            served_share: has_floor
                .then(|| (1.0 - unserved.area_m2() / scenario.floor_m2().max(1.0)).max(0.0)),
            unserved: places.into_iter().map(|it| scenario.locate(it)).collect(),
            with_relays_down: down_shares.map(resilience).collect(),
            prices: Vec::new(),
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
    /// The relays that a survey calls `new`, with the ids that they get.
    pub enrolled: Vec<Errand>,
    /// The relays that no survey has listed at their present places.
    pub unsurveyed: Vec<StationId>,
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

impl Errand {
    /// For the station `id` of a scenario.
    fn of(scenario: &Scenario, id: usize, to: Place) -> Self {
        let (duty, to) = (scenario.stations[id].duty, scenario.locate(to));
        let id = Some(id as StationId);
        Errand { id, duty, to }
    }
}

impl CrewWork {
    /// What turns the fence of the roster `before` into that of `after`.
    pub fn between(before: &[Station], after: &Scenario) -> Self {
        let mut work = CrewWork {
            is_planned: true,
            ..CrewWork::default()
        };
        for (id, station) in after.stations.iter().enumerate() {
            let errand = Errand::of(after, id, station.place);
            match before.get(id) {
                None => work.additions.push(errand),
                Some(old) if old.place != station.place => work.moves.push(errand),
                Some(old) if old.role != station.role => work.retired.push(id as StationId),
                Some(_) => {}
            }
        }
        work
    }

    /// What mends a fence as `built`. Relays that are beyond the tolerance go back to their places in
    /// `planned`, the farthest first, and only until it serves about as it would with all of them back.
    /// One that is over a range away always does, since its id may have been mistaken.
    pub fn to_mend(planned: &[Station], built: &Scenario) -> Result<Self> {
        let off_m = |&id: &usize| planned[id].place.distance(built.stations[id].place);
        let mut astray =
            Vec::from_iter((0..planned.len()).filter(|id| off_m(id) > built.tolerance_m()));
        astray.sort_by(|a, b| off_m(b).total_cmp(&off_m(a)));
        let sent_back = |count: usize| {
            let mut mended = built.clone();
            for &id in &astray[..count] {
                mended.stations[id].place = planned[id].place;
            }
            mended
        };
        let shortfall = |count| (sent_back(count).fence()).map_or(1.0, |it| built.shortfall(&it));
        let least = shortfall(astray.len());
        let count =
            Vec::from_iter(0..astray.len()).partition_point(|&it| shortfall(it) > 1.1 * least);
        let count = count.max(astray.partition_point(|it| off_m(it) > built.range_m));
        let (mut mended, mut work) = (sent_back(count), CrewWork::default());
        let back = |&id: &usize| Errand::of(built, id, planned[id].place);
        work.moves = astray[..count].iter().map(back).collect();
        let enrol = |id: usize| Errand::of(built, id, built.stations[id].place);
        work.enrolled = (planned.len()..built.stations.len()).map(enrol).collect();
        // The next survey names no colours, so the fence is judged again as that will have it.
        for _ in 0..3 {
            let missing = mended.missing_relays()?;
            if missing.is_empty() {
                break;
            }
            for it in missing {
                let (duty, to) = (Some(it.duty()), built.locate(it.place));
                mended.stations.push(Station {
                    duty,
                    ..Station::new(it.place, Role::Relay)
                });
                work.additions.push(Errand { id: None, duty, to });
            }
        }
        Ok(work)
    }
}
