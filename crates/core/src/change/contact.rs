//! Whether a station is in touch with its fleet, and when it searches for a later epoch's beacon.

use crate::{Fleet, Run, RunReport, StationId};

/// A search keeps the receiver on for a whole period, and a rover may be out of reach for weeks. So it makes
/// 18 in 101 runs, five or six apart. As 101 is prime, they cannot keep missing a fleet that rests.
const SEARCHES: u64 = 18;
const RUNS_FOR_SEARCHES: u64 = 101;

/// One beacon may hold too few pieces, and its fleet may rest. So a search that finds one goes on for a while.
const PERIODS_TO_SEARCH_ON: Run = 7;

#[derive(Default)]
pub(super) struct Contact {
    /// The runs in a row in which the station has not heard most of its fleet.
    pub runs_lost: u64,
    /// The last that it played so.
    pub last_lost: Option<Run>,
    last_ended: Option<Run>,
    /// The runs in a row in which it was lost or beside a break, since it last heard of fewer stations.
    runs_apart: u64,
    /// The relays that its last run heard of, or with no fence the rovers.
    company: usize,
    searches_until: Option<Run>,
}

impl Contact {
    /// What goes on into the next epoch. A station that was lost is so until it hears otherwise.
    pub fn carried_over(&self) -> Self {
        Contact {
            runs_lost: self.runs_lost,
            last_lost: self.last_lost,
            ..Contact::default()
        }
    }

    /// Notes the deadline of `run` at station `id`, with its last `report`. Returns whether that run had most
    /// of the fleet, or None if it does not count.
    pub fn end_run(
        &mut self,
        fleet: &Fleet,
        id: StationId,
        run: Run,
        report: Option<&RunReport>,
    ) -> Option<bool> {
        let before = self.last_ended.replace(run);
        // The first deadline that it sees may be of a run from before its start, or before its epoch.
        if before == Some(run) || before.is_none() && report.is_none() || !fleet.plays(run) {
            return None;
        }
        let has_fleet = report.is_some_and(|it| has_most_of(fleet, id, it));
        let is_apart = !has_fleet || report.is_some_and(|it| is_beside_a_break(fleet, id, it));
        self.runs_lost = (self.runs_lost + 1) * u64::from(!has_fleet);
        if let Some(lost) = report.filter(|_| !has_fleet) {
            self.last_lost = Some(lost.run);
        }
        // Those that have just left may have found a later epoch, and now send its beacon.
        let company = report.and_then(|it| company_in(fleet, it)).unwrap_or(0);
        if company < core::mem::replace(&mut self.company, company) {
            self.runs_apart = 0;
        }
        self.runs_apart = (self.runs_apart + 1) * u64::from(is_apart);
        Some(has_fleet)
    }

    pub fn note_beacon(&mut self) {
        self.searches_until = self.last_ended.map(|run| run + PERIODS_TO_SEARCH_ON);
    }

    pub fn searches(&self) -> bool {
        let is_turn = |it| it * SEARCHES % RUNS_FOR_SEARCHES < SEARCHES;
        self.last_ended < self.searches_until || self.runs_apart.checked_sub(1).is_some_and(is_turn)
    }
}

/// Whether a run shows that most rovers or most relays are in this epoch. The others may be needed
/// for a quorum. A fixed station goes by the relays alone, since posts hear when one catches up.
pub(super) fn has_most_of(fleet: &Fleet, id: StationId, report: &RunReport) -> bool {
    let has_rovers = (report.rovers_heard).is_some_and(|it| 2 * it > fleet.rovers());
    let has_relays = (report.relays_down.as_ref())
        .zip(company_in(fleet, report))
        .is_some_and(|(down, up)| up > down.len());
    let is_free = fleet.index_of(id).is_none();
    has_relays || is_free && (report.stall.is_none() || has_rovers)
}

/// Whether so many `stations` are four fifths of the fence. The rest could commit only if most rovers were there.
pub(super) fn is_whole_fence(fleet: &Fleet, stations: usize) -> bool {
    (fleet.fence()).is_some_and(|it| 5 * stations >= 4 * it.fence().stations.len())
}

/// Whether a run like this one could confirm an epoch.
pub(super) fn could_confirm(fleet: &Fleet, id: StationId, report: &RunReport) -> bool {
    match fleet.fence() {
        Some(_) => {
            report.stall.is_none()
                || company_in(fleet, report).is_some_and(|it| is_whole_fence(fleet, it))
        }
        None => has_most_of(fleet, id, report),
    }
}

pub(super) fn company_in(fleet: &Fleet, report: &RunReport) -> Option<usize> {
    match fleet.fence() {
        Some(it) => (it.fence().stations.len()).checked_sub(report.relays_down.as_ref()?.len()),
        None => report.rovers_heard,
    }
}

/// Whether a quarter of the relays in a fixed station's reach are unheard, which scattered failures seldom
/// make. With no fence no station knows who is near, so it goes by a tenth of all rovers.
fn is_beside_a_break(fleet: &Fleet, id: StationId, report: &RunReport) -> bool {
    let Some(fence) = fleet.fence().map(|it| it.fence()) else {
        return (report.rovers_heard).is_some_and(|it| 10 * it <= 9 * fleet.rovers());
    };
    let (Some(own), Some(down)) = (fleet.index_of(id), &report.relays_down) else {
        return false;
    };
    let place = fence.stations[usize::from(own)].place();
    let near =
        (fence.stations.iter()).filter(|it| it.place().distance(place) <= fence.design.reach_m);
    4 * near.clone().filter(|it| down.contains(&it.id)).count() >= near.count()
}

#[cfg(test)]
mod tests {
    use alloc::sync::Arc;
    use alloc::vec::Vec;

    use super::*;
    use crate::fence::timetable::Layout;
    use crate::fence::{Design, Fence, Station};
    use crate::{Census, Class, Place, Role, Stall};

    /// Rovers 0 to 2 roam. Rover 3 is parked at the west end of a row, and relays 4 to 42 follow, 150 m apart.
    fn fleet() -> Arc<Fleet> {
        let station = |id: StationId| {
            let (x_m, y_m) = (150.0 * f64::from(id), 0.0);
            Station::new(id, Place { x_m, y_m }, None)
        };
        let fence = Fence::new(Design::default(), (3..43).map(station).collect());
        let roles = [vec![Role::Rover; 4], vec![Role::Relay; 39]].concat();
        let layout = Arc::new(Layout::new(fence, 1));
        Fleet::fenced(Class::new(43, 1, 1, 4), 0, roles, Arc::new(Census), layout).unwrap()
    }

    fn report(stall: Option<Stall>, rovers: usize, down: core::ops::Range<StationId>) -> RunReport {
        RunReport {
            stall,
            rovers_heard: Some(rovers),
            rovers_needed: 3,
            relays_down: Some(down.collect()),
            ..RunReport::new(0)
        }
    }

    #[test]
    fn a_fixed_station_judges_by_the_relays_alone() {
        let judged = |report| [0, 3, 4].map(|id| has_most_of(&fleet(), id, &report));
        assert_eq!(judged(report(None, 4, 5..43)), [true, false, false]);
        assert_eq!(
            judged(report(Some(Stall::TooFewRovers), 0, 0..0)),
            [true; 3]
        );
    }

    #[test]
    fn on_the_larger_side_only_the_relays_beside_a_break_search() {
        let (fleet, report) = (fleet(), report(None, 4, 30..43));
        let searches = |id| {
            let mut contact = Contact::default();
            let mut after = |run| {
                contact.end_run(&fleet, id, run, Some(&report)).is_some() && contact.searches()
            };
            Vec::from_iter((0..20).filter(|&run| after(run)))
        };
        assert_eq!(
            [0, 4, 29].map(searches),
            [vec![], vec![], vec![0, 6, 12, 17]]
        );
    }
}
