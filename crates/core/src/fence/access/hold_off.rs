//! How long a fixed station keeps off the air after a start or a pause. Nothing here can read its store.

use crate::fence::LinkEstimates;
use crate::fence::timetable::Stage;
use crate::{Fleet, Run, Slot, StationId, Time};

/// The end of any pledge that an earlier start of station `id` may have given by `time`. Rovers
/// count on that one's draws, so this start must neither replace it nor speak in its slots.
pub(crate) fn end_of_earlier_pledge((fleet, id): (&Fleet, StationId), time: Time) -> Time {
    let end = || {
        let (Time::At { run, slot }, timing) = (time, fleet.timing()) else {
            return None;
        };
        fleet.index_of(id)?;
        let begun = 0..=timing.block_at(slot)?.index;
        let last = begun
            .filter_map(|it| timing.pledge(it).next_back())
            .next_back()?;
        let slot = timing.block(last).end_slot();
        Some(Time::At { run, slot })
    };
    end().unwrap_or(time)
}

/// It sits out a `run` whose beacon it has missed, if it last saw the air before the end of the decision before. Its
/// keys may be old. It does so whether or not a change is under way, or its silence would show that.
///
/// With no reading from `before`, it goes by its `link_estimates`, which only the end of a run dates.
pub(crate) fn in_doubt_until(
    (fleet, id): (&Fleet, StationId),
    (run, slot): (Run, Slot),
    before: Option<Time>,
    link_estimates: Option<&LinkEstimates>,
) -> Option<Time> {
    let last_seen = before.or_else(|| link_estimates?.stored_at);
    let decided = || {
        let timetable = fleet.timetable().filter(|_| slot > 0)?;
        fleet.index_of(id)?;
        let slot = timetable.blocks()[timetable.last(Stage::Decision) + 1].first_slot;
        (run.checked_sub(fleet.rest())).map(|run| Time::At { run, slot })
    };
    let slot = fleet.timing().cutoff_slot;
    (last_seen < decided()).then_some(Time::At { run, slot })
}
