//! What a member of the committee makes of all that it has gathered.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::gather::{Gather, entries};
use super::library::{Label, Library};
use super::spread::Text;
use crate::book::{Motion, Papers, WhyNot};
use crate::{FenceMap, Fleet, Run, StationId};

/// Why a run on the fence did not commit at a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stall {
    /// It heard no relay answer the roll call.
    NoRollCall,
    /// Neither a motion nor a report reached it.
    NoWordFromRoot,
    /// The root heard of too few rovers.
    TooFewRovers,
    /// The relays have lost the book, and rovers are handing it back.
    FetchingBook,
    /// The motion is longer than a run can carry.
    MotionTooLong,
    /// It had the motion, and did not hear that a quorum had voted.
    TooFewVotes,
}

/// How far a run on the fence got, as one station heard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunReport {
    /// The run.
    pub run: Run,
    /// None if the station heard that it was decided.
    pub stall: Option<Stall>,
    /// The rovers that the root heard of, if word of that arrived.
    pub rovers_heard: Option<usize>,
    /// The rovers that a run needs.
    pub rovers_needed: usize,
    /// The relays that the root did not hear of, if word of that arrived.
    pub relays_down: Option<Vec<StationId>>,
}

pub(super) fn draft(
    fleet: &Fleet,
    run: Run,
    own: usize,
    gather: &Gather,
    library: &Library,
) -> Text {
    let map = fleet.fence().expect("cells need a fence");
    let down = gather
        .items()
        .filter_map(|it| it.0.checked_sub(fleet.class().stations));
    let relays_down = unreached(map, own, down);
    let bundles = gather.cargo().filter_map(|label| match label {
        Label::Orders { from, .. } => Some((from, library.get(label)?.unpack(&label)?)),
        _ => None,
    });
    let papers = Papers {
        entries: &entries(gather.items()),
        base: &library.book,
        bundles: &Vec::from_iter(bundles),
        relays_down: &relays_down,
    };
    // A longer motion than usual gets through wherever the fence is whole, so it is worth a try.
    let usual = Motion::usual_max_len(fleet.class());
    let motion = Motion::draft(fleet, run, papers, usual).or_else(|why| match why {
        WhyNot::TooLong => Motion::draft(fleet, run, papers, 2 * usual),
        why => Err(why),
    });
    let stall = match motion {
        Ok(motion) => return Text::Motion(motion.to_bytes(fleet)),
        Err(WhyNot::NoQuorum) => Stall::TooFewRovers,
        Err(WhyNot::NeedsBook(_)) => Stall::FetchingBook,
        Err(WhyNot::TooLong) => Stall::MotionTooLong,
    };
    Text::Report(RunReport {
        run,
        stall: Some(stall),
        rovers_heard: Some(papers.entries.len()),
        rovers_needed: fleet.quorum(),
        relays_down: Some(relays_down),
    })
}

/// The ids of the relays that are `down`, and of those that lie behind them as seen from `own`.
fn unreached(map: &FenceMap, own: usize, down: impl Iterator<Item = usize>) -> Vec<StationId> {
    let relays = &map.fence().relays;
    let (mut is_down, mut is_reached) = (vec![false; relays.len()], vec![false; relays.len()]);
    down.for_each(|relay| is_down[relay] = relay != own);
    let mut frontier = vec![own];
    while let Some(relay) = frontier.pop() {
        if !is_down[relay] && !core::mem::replace(&mut is_reached[relay], true) {
            frontier.extend(map.links(relay));
        }
    }
    let unreached = relays.iter().zip(is_reached).filter(|it| !it.1);
    let mut ids = Vec::from_iter(unreached.map(|it| it.0.id));
    ids.sort_unstable();
    ids
}
