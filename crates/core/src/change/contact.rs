//! When a station searches for a later epoch's beacon, and whether it has others to tell of one.

use crate::{Fleet, Node, Run, RunReport, Stall, StationId, Time};

/// A search keeps the receiver on for a whole period, and a rover may be out of reach for weeks. So after the
/// first few it makes 18 in 101 runs, five or six apart. As 101 is prime, they cannot keep missing a fleet that rests.
const FIRST_SEARCHES: u64 = 6;
const SEARCHES: u64 = 18;
const RUNS_FOR_SEARCHES: u64 = 101;

/// One beacon may hold too few pieces, and its fleet may rest. So a search that finds one goes on for a while.
const PERIODS_TO_SEARCH_ON: Run = 7;

#[derive(Default)]
pub(super) struct Contact {
    /// The last run whose deadline the station has passed.
    pub last_ended: Option<Run>,
    /// Whether it is a fixed station, and played that run with no proposal, and with others beyond its reach.
    pub is_in_stalled_part: bool,
    /// The runs in a row in which it might have been left behind, since it last heard of fewer stations.
    runs_apart: u64,
    /// The fixed stations that its last run heard of, or with no fence the rovers.
    pub company: usize,
    searches_until: Option<Run>,
    /// Whether it took no part in that run.
    was_away: bool,
}

impl Contact {
    /// Notes the deadline that the `node` of station `id` has just passed.
    pub fn end_run(&mut self, fleet: &Fleet, id: StationId, node: &Node) {
        let run = node.keys().run();
        let (before, played) = (self.last_ended.replace(run), run - run % fleet.rest());
        let report = node.last_report().filter(|it| it.run == played);
        // That run may be from before its epoch, or an earlier start may have played it.
        if before.is_some_and(|it| (played..=run).contains(&it))
            || played < fleet.link().start.run
            || report.is_none() && node.heard_run() >= Some(played)
        {
            return;
        }
        let near = report.and_then(|it| Near::of(fleet, id, it));
        let stall = report.map_or(Some(Stall::NoRollCall), |it| it.stall);
        // Those that have just left may have found a later epoch, and now send its beacon.
        let company = report.and_then(|it| company_in(fleet, it)).unwrap_or(0);
        if company < core::mem::replace(&mut self.company, company) {
            self.runs_apart = 0;
        }
        // Scattered failures seldom take a quarter of those in a fixed station's reach. No other knows who is near.
        let is_apart =
            stall.is_some() && near.is_none_or(|it| 4 * it.unheard >= it.heard + it.unheard);
        // One that was away may have woken too late for this search, so it keeps the first of the others.
        self.was_away = report.is_none();
        self.runs_apart = (self.runs_apart + 1) * u64::from(is_apart && !self.was_away);
        self.is_in_stalled_part = near.is_some_and(|it| company > it.heard)
            && stall.is_some_and(|it| it != Stall::TooFewVotes);
    }

    /// A start between two runs passes no deadline, though an earlier one may have missed the last run.
    pub fn note_start(&mut self, fleet: &Fleet, node: &Node) {
        if let (None, Some(run)) = (self.last_ended, node.time().and_then(Time::run)) {
            let played = run - run % fleet.rest();
            self.was_away = played >= fleet.link().start.run && node.held_run() < Some(played);
        }
    }

    pub fn note_beacon(&mut self) {
        self.searches_until = self.last_ended.map(|run| run + PERIODS_TO_SEARCH_ON);
    }

    pub fn searches(&self) -> bool {
        let is_turn = |it| it < FIRST_SEARCHES || it * SEARCHES % RUNS_FOR_SEARCHES < SEARCHES;
        self.was_away
            || self.last_ended < self.searches_until
            || self.runs_apart.checked_sub(1).is_some_and(is_turn)
    }
}

fn company_in(fleet: &Fleet, report: &RunReport) -> Option<usize> {
    match fleet.fence() {
        Some(it) => (it.fence().stations.len()).checked_sub(report.relays_down.as_ref()?.len()),
        None => report.rovers_heard,
    }
}

/// The fixed stations in the reach of one, as a run has found them.
#[derive(Clone, Copy)]
struct Near {
    heard: usize,
    unheard: usize,
}

impl Near {
    fn of(fleet: &Fleet, id: StationId, report: &RunReport) -> Option<Self> {
        let (fence, down) = (fleet.fence()?.fence(), report.relays_down.as_ref()?);
        let place = fence.stations[usize::from(fleet.index_of(id)?)].place();
        let near =
            (fence.stations.iter()).filter(|it| it.place().distance(place) <= fence.design.reach_m);
        let unheard = near.clone().filter(|it| down.contains(&it.id)).count();
        Some(Near {
            heard: near.count() - unheard,
            unheard,
        })
    }
}
