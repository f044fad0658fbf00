use core::fmt;

use serde::{Deserialize, Serialize};

use super::lengths::room::{TERM_BITS, entry_room};
use crate::algorithms::sealed_widths;
use crate::fence::timetable::{Layout, Shape};
use crate::{Algorithm, Census, Role, Stated};

/// Who transmits when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ScheduleKind {
    /// One speaker a slot in the whole mesh, under cover. Hides the shape.
    #[default]
    OneSpeaker,
    /// Every station speaks with one fixed probability, so distant ones speak at once and a run is
    /// shorter than on `OneSpeaker`. It is never the default, since any post tells two meshes apart
    /// (`journal/a-rival-worth-beating.md`). Choose it as an audit's control, or with nothing to hide.
    Aloha,
    /// Keyed stretches of the ground open in turn, under cover. Hides the shape from posts that
    /// share stations too, and needs a [`Site`](crate::Site).
    Apertures,
    /// Relays carry the run, and a rover speaks only where a listener has invited it, under their covers.
    /// Needs a fence.
    Cells,
}

/// Its name in a scenario.
impl fmt::Display for ScheduleKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// A radio's timing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadioRate {
    /// The rate at which a frame's bytes are sent.
    pub bits_per_s: u64,
    /// What a slot costs beyond its frame: preamble, turnaround and guard time.
    pub overhead_us: u64,
    /// A frame may carry only what was heard at least this many slots before.
    #[serde(default = "one_slot")]
    pub turnaround_slots: u64,
    /// The longest frame that the radio can send, in bytes.
    #[serde(default = "reference_frame_len")]
    pub max_frame_len: usize,
}

fn one_slot() -> u64 {
    1
}

fn reference_frame_len() -> usize {
    RadioRate::REFERENCE.max_frame_len
}

fn usual_save_ms() -> u64 {
    500
}

impl RadioRate {
    /// 802.11 OFDM at its lowest rate.
    pub const REFERENCE: RadioRate = RadioRate {
        bits_per_s: 6_000_000,
        overhead_us: 60,
        turnaround_slots: 1,
        max_frame_len: 4_095,
    };

    /// The length of a slot that holds `frame_len` bytes.
    pub fn slot_ns(&self, frame_len: usize) -> u64 {
        self.overhead_us * 1_000 + (frame_len as u64 * 8_000_000_000).div_ceil(self.bits_per_s)
    }
}

/// What a class says of its fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceShape {
    /// What its timetable follows from.
    pub shape: Shape,
    /// Those of its stations that are parked rovers.
    pub parked: usize,
    /// The ids of relays that have retired, for which a run has no room.
    pub retired: usize,
}

impl FenceShape {
    /// How many retired ids follow a relay's, with no rover between. Roles do not say what those were, so
    /// whoever knows gives a retired rover as a rover. Its theft then changes no run.
    pub fn retired_among(roles: &[Role]) -> usize {
        let rows = roles.split(|&it| it == Role::Rover).skip(1);
        let ids = rows.flat_map(|row| row.iter().skip_while(|&&it| it != Role::Relay));
        ids.filter(|&&it| it == Role::Retired).count()
    }
}

/// All that is public about a fleet. [`Timing`](crate::Timing) follows from it alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Class {
    /// The roster's size, relays included.
    pub stations: usize,
    /// The most hops between two rovers.
    pub max_diameter: usize,
    /// The fewest neighbours of a rover.
    pub min_degree: usize,
    /// The most neighbours of a rover.
    pub max_degree: usize,
    /// The fewest links whose loss splits the mesh.
    pub min_cut: usize,
    /// A run's length in laps, with no fence. Without it a run is long enough for the slowest meshes
    /// within the other bounds, which is far more than a canyon needs. Too few laps abort runs, and
    /// the number tells a rival how fast the mesh is, so set it only for a mesh that has been
    /// measured (`journal/one-speaker-for-its-whole-class.md`).
    pub laps: Option<u64>,
    /// The time from one run's start to the next that was asked for. A longer run gets a multiple.
    pub period_s: u64,
    /// The radio's timing.
    pub radio: RadioRate,
    /// Who transmits when.
    pub schedule: ScheduleKind,
    /// The width of one station's input: [`Algorithm::input_bits`](crate::Algorithm).
    pub input_bits: usize,
    /// The room for orders in each run, whether or not there are any.
    pub order_bytes: usize,
    /// The most bits of one entry, with what it says of the snapshot.
    #[serde(default)]
    pub entry_bits: usize,
    /// The room for the algorithms' state in each run.
    #[serde(default)]
    pub state_bytes: usize,
    /// The time that a station gets for each of the two syncs of a save.
    #[serde(default = "usual_save_ms")]
    pub save_ms: u64,
    /// The fence's figures, on cells.
    #[serde(default)]
    pub fence: Option<FenceShape>,
    /// What a roster has fixed. It is saved apart, since a class's bytes cannot grow.
    #[serde(skip)]
    pub stated: Option<Stated>,
    /// The bytes of records that each rover has in a fence's window for reports, or 0 for no window. It is saved
    /// apart too.
    #[serde(skip)]
    pub reports: usize,
}

impl Class {
    /// A class with these bounds that runs the census, with the default for every other key.
    pub fn new(stations: usize, max_diameter: usize, min_degree: usize, max_degree: usize) -> Self {
        Class {
            stations,
            max_diameter,
            min_degree,
            max_degree,
            min_cut: min_degree.clamp(1, 4),
            laps: None,
            period_s: 600,
            radio: RadioRate::REFERENCE,
            schedule: ScheduleKind::default(),
            input_bits: Census.input_bits(),
            order_bytes: 0,
            entry_bits: entry_room(&Census.fields()),
            state_bytes: 0,
            save_ms: usual_save_ms(),
            fence: None,
            stated: None,
            reports: 0,
        }
    }

    /// Makes it the class of a fleet with these `roles` that plays on a fence.
    pub fn set_fence(&mut self, layout: &Layout, roles: &[Role]) {
        let stations = layout.fence().stations.iter();
        let parked = stations.filter(|it| roles.get(usize::from(it.id)) == Some(&Role::Rover));
        // The operator knows which retired ids were rovers.
        let stated = self.fence.map_or(usize::MAX, |it| it.retired);
        self.schedule = ScheduleKind::Cells;
        self.fence = Some(FenceShape {
            shape: layout.shape(),
            parked: parked.count(),
            retired: FenceShape::retired_among(roles).min(stated),
        });
    }

    /// Makes room for what `algorithm` puts into a run.
    pub fn fit(&mut self, algorithm: &dyn Algorithm) {
        // Orders alone have no input, and no run is sized for none.
        self.input_bits = algorithm.input_bits().max(1);
        self.entry_bits = entry_room(&algorithm.fields());
        self.order_bytes = algorithm.needs().order_bytes;
        self.state_bytes = algorithm.state_bytes(self.rovers());
        self.widen_for_sealing(algorithm);
    }

    /// On a fence every memo travels at its full width.
    pub(super) fn widen_for_sealing(&mut self, algorithm: &dyn Algorithm) {
        if self.fence.is_some() {
            let widths = sealed_widths(&algorithm.fields(), &algorithm.needs());
            let bits = widths.iter().sum::<u32>() as usize;
            self.input_bits = self.input_bits.max(bits.saturating_sub(TERM_BITS));
        }
    }

    /// The rovers, whether or not they are retired.
    pub fn rovers(&self) -> usize {
        let relays = self.fence.map_or(0, |it| {
            it.shape.stations.saturating_sub(it.parked) + it.retired
        });
        self.stations.saturating_sub(relays)
    }
}
