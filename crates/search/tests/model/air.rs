//! One block on the fence, with no collisions: the adversary picks who hears.
//!
//! A rover speaks with or without a reservation, so this allows all that a real fence does, and more.

use quiet_mesh_core::{Block, FULL_RANGE, Fleet, PhaseKind, Plan, StationId};
use quiet_mesh_sim::Host;

/// A set of stations, a bit for each.
pub type Group = u32;

/// Who hears whom, until it changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Air {
    #[default]
    Whole,
    /// The group and the rest do not hear each other.
    Split(Group),
    /// The group does not hear the rest.
    Deaf(Group),
}

impl Air {
    /// Plays `block` among `stations`, of which those that are `asleep` hear nothing.
    pub fn play(self, fleet: &Fleet, block: &Block, mut stations: Vec<&mut Host>, asleep: Group) {
        let plan = |it: &&mut Host| (it.id, it.node.plan(block.index).unwrap_or_default());
        let plans = Vec::from_iter(stations.iter().map(plan));
        let (mut speeches, mut frame) = (Vec::new(), vec![0; block.frame_len]);
        for (speaker, (id, plan)) in plans.iter().enumerate() {
            let offsets = turns(fleet, *id, block, plan).into_iter();
            speeches.extend(offsets.map(|it| (it, speaker)));
        }
        speeches.sort_unstable();
        for (offset, speaker) in speeches {
            let (slot, (from, plan)) = (block.first_slot + u64::from(offset), &plans[speaker]);
            stations[speaker].node.frame(slot, &mut frame);
            for (listener, (to, Plan { listen, .. })) in plans.iter().enumerate() {
                let word = listen.get(offset as usize / 64).unwrap_or(&0);
                if word >> (offset % 64) & 1 == 1
                    && self.carries(speaker, listener)
                    && asleep >> listener & 1 == 0
                    && reaches(fleet, [*from, *to], plan, offset)
                {
                    stations[listener].node.hear(slot, &frame);
                }
            }
        }
    }

    fn carries(self, speaker: usize, listener: usize) -> bool {
        let has = |group: Group, place: usize| group >> place & 1 == 1;
        match self {
            _ if speaker == listener => false,
            Air::Whole => true,
            Air::Split(group) => has(group, speaker) == has(group, listener),
            Air::Deaf(group) => has(group, speaker) || !has(group, listener),
        }
    }
}

/// With no collisions one contest is enough, and the last echo, which gives the blobs too.
pub fn is_played(fleet: &Fleet, block: &Block) -> bool {
    let contests = fleet.timetable().map_or(0, |it| it.contests() as u64);
    match block.kind {
        PhaseKind::Contest => block.in_phase == 0,
        PhaseKind::Echoes => block.in_phase + 1 == contests,
        PhaseKind::Reports | PhaseKind::Beacon => false,
        _ => true,
    }
}

/// The offsets in `block` at which station `id` speaks.
fn turns(fleet: &Fleet, id: StationId, block: &Block, plan: &Plan) -> Vec<u32> {
    let colours = fleet.fence().unwrap().shape().colours as u32;
    match (block.kind, fleet.index_of(id)) {
        (PhaseKind::Contest, None) => (0..colours).collect(),
        (kind, Some(_)) if kind.opens_cells() => Vec::new(),
        (PhaseKind::RollCall, _) => plan.speak.clone(),
        (PhaseKind::Pool | PhaseKind::Launch | PhaseKind::Blobs, _) => plan.speak.clone(),
        // Orders follow the rows.
        (PhaseKind::Gather, _) if fleet.class().order_bytes > 0 => plan.speak.clone(),
        // Two are enough for news and its answer, and the third has the next piece.
        _ => plan.speak.iter().copied().take(3).collect(),
    }
}

/// Fixed stations measure how far they reach, so among them distance counts.
fn reaches(fleet: &Fleet, ends: [StationId; 2], plan: &Plan, offset: u32) -> bool {
    let ([Some(a), Some(b)], layout) = (ends.map(|it| fleet.index_of(it)), fleet.fence().unwrap())
    else {
        return true;
    };
    let share = f64::from(plan.ranges[offset as usize]) / f64::from(FULL_RANGE);
    layout.apart_m(a, b) <= share * layout.fence().design.reach_m
}
