//! What the crew may be told of the fleet. Every finding names its run, and says whether it is current.

use quiet_mesh_client::{Run, StationId, Timestamp};
use quiet_mesh_scenario::Located;
use serde::Serialize;

use crate::view::{Census, Part, View, Visit};

/// The gateway asks every second. A station that is silent for longer may have missed a run.
const SILENT_AFTER_S: i64 = 5;

/// Nothing that is found in a run leaves here without this.
#[derive(Serialize)]
pub(crate) struct Dated<T> {
    pub run: Run,
    /// When that run started, and how long ago. A virtual clock gives neither.
    pub started_at: Option<Timestamp>,
    pub age_s: Option<i64>,
    /// Whether the station is known to have seen no later run end.
    pub is_current: bool,
    pub found: T,
}

/// Why the station may not know of the latest runs.
#[derive(Debug, PartialEq, Serialize)]
#[serde(tag = "cause", rename_all = "kebab-case")]
pub(crate) enum Blindness {
    /// It is dead or hung. The gateway may never have heard it.
    Silent {
        for_s: Option<i64>,
    },
    NoClock,
}

/// Who was in the last run that had members, of whichever season.
#[derive(Serialize)]
pub(crate) struct Attendance {
    pub counted: u64,
    /// Those that have been missing longest come first.
    pub missing: Vec<Missing>,
}

#[derive(Serialize)]
pub(crate) struct Missing {
    pub station: StationId,
    pub name: Option<String>,
    /// The first of the censuses in a row that left it out. It holds whether the run before that counted
    /// the rover: otherwise that may have left earlier.
    pub since: Dated<bool>,
}

#[derive(Serialize)]
pub(crate) struct Fence {
    pub relays: usize,
    pub heard: usize,
    /// Of those that were not heard, the ones that may only lie behind a break.
    pub cut_off: usize,
    pub visits: Vec<(Visit, Located)>,
}

#[derive(Serialize)]
pub(crate) struct Situation<'a> {
    pub blindness: Option<Blindness>,
    /// The runs that have aborted since the last with a result.
    pub aborted: usize,
    /// The last of this season.
    pub census: Option<Dated<&'a Census>>,
    pub attendance: Option<Dated<Attendance>>,
    pub fence: Option<Dated<Fence>>,
}

/// What a finding's age is worked out from.
struct Present<'a> {
    view: &'a View,
    now: Timestamp,
    /// The last run to have ended, unless the station is blind.
    last_run: Option<Run>,
}

impl<'a> Situation<'a> {
    pub fn of(view: &'a View, now: Timestamp) -> Self {
        let blindness = Blindness::of(view, now);
        let told = view.status.as_ref().and_then(|it| it.last_run);
        let noted = view.censuses.keys().last().max(view.aborted.last());
        let last_run = told.max(noted.copied()).filter(|_| blindness.is_none());
        let present = Present {
            view,
            now,
            last_run,
        };
        Situation {
            blindness,
            aborted: view.aborted.len(),
            census: (view.season().next_back()).map(|it| present.date(it.run, it)),
            attendance: present.attendance(),
            fence: present.fence(),
        }
    }
}

impl Blindness {
    fn of(view: &View, now: Timestamp) -> Option<Self> {
        let for_s = (view.answered_at).map(|it| now.as_second() - it.as_second());
        // A time that lies ahead is from before a step of this machine's clock.
        let is_recent = for_s.is_some_and(|it| it.abs() <= SILENT_AFTER_S);
        match &view.status {
            Some(status) if is_recent && view.is_up(Part::Station) == Some(true) => {
                (status.clock.is_none() || view.is_run_overdue).then_some(Blindness::NoClock)
            }
            _ => Some(Blindness::Silent { for_s }),
        }
    }
}

impl Present<'_> {
    fn date<T>(&self, run: Run, found: T) -> Dated<T> {
        let started_at = self.view.censuses.get(&run).and_then(|it| it.started_at);
        Dated {
            run,
            started_at,
            age_s: started_at.map(|it| self.now.as_second() - it.as_second()),
            is_current: self.last_run.is_some_and(|last| last <= run),
            found,
        }
    }

    fn attendance(&self) -> Option<Dated<Attendance>> {
        let censuses = &self.view.censuses;
        let last = censuses.values().next_back()?;
        let missing = last.excluded.iter().map(|&station| {
            let lacks = |it: &&Census| it.excluded.binary_search(&station).is_ok();
            let since = censuses.values().rev().take_while(lacks).last();
            let since = since.map_or(last.run, |it| it.run);
            let is_exact = since == 0 || censuses.contains_key(&(since - 1));
            Missing {
                station,
                name: self.view.name(station),
                since: self.date(since, is_exact),
            }
        });
        let mut missing = Vec::from_iter(missing);
        missing.sort_by_key(|it| it.since.run);
        let counted = last.count;
        Some(self.date(last.run, Attendance { counted, missing }))
    }

    fn fence(&self) -> Option<Dated<Fence>> {
        let report = self.view.fence.as_ref()?;
        let (relays, cut_off) = (report.upkeep.relays, report.upkeep.cut_off.len());
        let locate = |visit: Visit| {
            let place = Located::new(visit.place, report.origin);
            (visit, place)
        };
        let fence = Fence {
            relays,
            heard: relays - report.upkeep.down.len() - cut_off,
            cut_off,
            visits: self.view.visits().into_iter().map(locate).collect(),
        };
        Some(self.date(report.run, fence))
    }
}
