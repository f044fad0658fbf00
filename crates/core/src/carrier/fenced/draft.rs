//! What a root makes of all that it has gathered.

use alloc::vec::Vec;

use super::gather::{Gather, entries};
use super::items::spare_key;
use super::library::{Label, Library};
use super::spread::Text;
use crate::book::{Motion, Papers};
use crate::{Fleet, Run, RunReport};

pub(super) fn draft(
    fleet: &Fleet,
    run: Run,
    own: usize,
    gather: &Gather,
    library: &Library,
) -> Text {
    let map = fleet.fence().expect("cells need a fence");
    let is_up = |relay| relay == own || gather.has(fleet.class().stations + relay);
    let relays = map.fence().relays.iter().enumerate();
    let mut relays_down = Vec::from_iter(relays.filter(|it| !is_up(it.0)).map(|it| it.1.id));
    let spares = map.spares().at_work().map(|it| it.0);
    relays_down.extend(spares.filter(|&id| !gather.has(spare_key(fleet, id))));
    relays_down.sort_unstable();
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
    // A long fence has the time for its own list, which may be longer than a few rovers' rows.
    let list_len = relays_down.len().min(fleet.class().stations / 8);
    let motion = Motion::draft(fleet, run, papers, fleet.class().motion_room() + list_len);
    let (stall, awaited) = match motion {
        Ok(motion) => return Text::Motion(motion.to_bytes(fleet), papers.entries.len()),
        Err(why) => why.into_stall(),
    };
    Text::Report(RunReport {
        run,
        stall: Some(stall),
        rovers_heard: Some(papers.entries.len()),
        rovers_needed: papers.base.rovers_needed(fleet, papers.entries),
        relays_down: Some(relays_down),
        awaited,
    })
}
