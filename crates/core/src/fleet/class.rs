use serde::{Deserialize, Serialize};

use crate::book::Entry;
use crate::{FenceShape, Timing};

/// A station's place on the roster, from 0.
pub type StationId = u16;

/// The largest roster.
pub const MAX_STATIONS: usize = 20_000;

/// What a roster place is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Enters an input, relays and votes.
    Rover,
    /// Held by a rover of an earlier epoch, so that the other ids keep their meaning.
    Retired,
    /// Stands at a public place in the fence, covers, and passes frames on. It has no input and
    /// no vote.
    Relay,
}

/// A position on the ground.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// Metres east.
    pub x_m: f64,
    /// Metres north.
    pub y_m: f64,
}

impl Place {
    /// The distance to `other` in metres.
    pub fn distance(self, other: Place) -> f64 {
        libm::hypot(self.x_m - other.x_m, self.y_m - other.y_m)
    }
}

/// Who transmits when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ScheduleKind {
    /// One speaker a slot in the whole mesh, under cover. Hides the shape.
    #[default]
    OneSpeaker,
    /// Every station speaks with one fixed probability. Fast, and shows the shape.
    Aloha,
    /// Keyed stretches of the ground open in turn, under cover. Hides the shape from posts that
    /// share stations too, and needs a [`Site`](crate::Site).
    Apertures,
    /// Relays carry the table in turns, and a rover speaks only where their covers hide it exactly.
    /// Needs a fence.
    Cells,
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

/// All that is public about a fleet. [`Timing`] follows from it alone.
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
    /// A run's length in laps, for an operator who has measured what the mesh needs. Without it a
    /// run is long enough for the slowest meshes within the other bounds.
    pub laps: Option<u64>,
    /// The time from one run's start to the next.
    pub period_s: u64,
    /// The radio's timing.
    pub radio: RadioRate,
    /// Who transmits when.
    pub schedule: ScheduleKind,
    /// The width of one station's input: [`Algorithm::input_bits`](crate::Algorithm).
    pub input_bits: usize,
    /// The room for orders in each run, whether or not there are any.
    pub order_bytes: usize,
    /// The most bits of one entry, with what it says of the book.
    #[serde(default)]
    pub entry_bits: usize,
    /// The room for the algorithms' state in each run.
    #[serde(default)]
    pub state_bytes: usize,
    /// The time that a station gets for each save.
    #[serde(default = "usual_save_ms")]
    pub save_ms: u64,
    /// The fence's figures, on cells.
    #[serde(default)]
    pub fence: Option<FenceShape>,
}

/// A class that no fleet can have.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{key}` {fault}")]
pub struct ClassError {
    /// The key at fault.
    pub key: &'static str,
    fault: KeyFault,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
enum KeyFault {
    #[error("is {value}, but must be from {least} to {most}")]
    Range { value: u64, least: u64, most: u64 },
    #[error("sends frames of at most {most} bytes, but this class needs {needed}")]
    Frame { needed: usize, most: usize },
}

impl Class {
    /// A class with these bounds that runs the census, with the default for every other key.
    pub fn new(stations: usize, max_diameter: usize, min_degree: usize, max_degree: usize) -> Self {
        use crate::Algorithm;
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
            input_bits: crate::Census.input_bits(),
            order_bytes: 0,
            entry_bits: Entry::max_bits(&crate::Census.fields()),
            state_bytes: 0,
            save_ms: usual_save_ms(),
            fence: None,
        }
    }

    /// Makes room for what `algorithm` puts into a run.
    pub fn fit(&mut self, algorithm: &dyn crate::Algorithm) {
        self.input_bits = algorithm.input_bits();
        self.entry_bits = Entry::max_bits(&algorithm.fields());
        self.order_bytes = algorithm.needs().order_bytes;
        let relays = self.fence.map_or(0, |fence| fence.relays);
        self.state_bytes = algorithm.state_bytes(self.stations.saturating_sub(relays));
    }

    /// Checks that every key is within its limits, and that the radio can send the frames.
    pub fn validate(&self) -> Result<(), ClassError> {
        let roster = MAX_STATIONS as u64;
        let limits = [
            ("stations", self.stations as u64, 1, roster),
            ("max_diameter", self.max_diameter as u64, 1, roster),
            ("max_degree", self.max_degree as u64, 1, roster),
            (
                "min_degree",
                self.min_degree as u64,
                0,
                self.max_degree as u64,
            ),
            ("min_cut", self.min_cut as u64, 1, self.max_degree as u64),
            ("laps", self.laps.unwrap_or(64), 64, 1_000_000),
            (
                "order_bytes",
                self.order_bytes as u64,
                0,
                crate::algorithms::MAX_ORDER_BYTES.into(),
            ),
            ("period_s", self.period_s, 1, 31 * 86_400),
            ("bits_per_s", self.radio.bits_per_s, 100, 10_000_000_000),
            ("overhead_us", self.radio.overhead_us, 0, 1_000_000),
            ("turnaround_slots", self.radio.turnaround_slots, 1, 64),
            ("save_ms", self.save_ms, 1, 600_000),
            (
                "relays",
                self.fence.map_or(0, |fence| fence.relays as u64),
                (self.schedule == ScheduleKind::Cells).into(),
                roster,
            ),
            (
                "input_bits",
                self.input_bits as u64,
                1,
                32 * crate::MAX_FIELDS as u64,
            ),
        ];
        for (key, value, least, most) in limits {
            if !(least..=most).contains(&value) {
                let fault = KeyFault::Range { value, least, most };
                return Err(ClassError { key, fault });
            }
        }
        let (needed, most) = (Timing::of(self).frame_len, self.radio.max_frame_len);
        let (key, fault) = ("radio", KeyFault::Frame { needed, most });
        (needed <= most)
            .then_some(())
            .ok_or(ClassError { key, fault })
    }
}
