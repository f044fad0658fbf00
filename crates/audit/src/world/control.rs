use clap::ValueEnum;
use quiet_mesh_core::fence::{Design, range_ratio};
use quiet_mesh_core::{FULL_RANGE, ScheduleKind};
use serde::{Deserialize, Serialize};

use self::Control::*;

/// A flaw that is planted to show that the audit catches it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Control {
    /// Every station speaks with one fixed probability.
    Aloha,
    /// Every cover has the same range.
    FixedCover,
    /// All apertures weigh the same, in every run.
    NoMasks,
    /// All the open apertures or cells of a slot have the same draws.
    SharedLevel,
    /// Covers end a fifth of the way short of the listeners.
    ShortCovers,
    /// Listeners take every station to be up.
    NoRollCall,
    /// So they do, and a listener that is down invites rovers, with nobody to call for it.
    DeadListener,
    /// Invitations go half as far again as the rule allows.
    WideInvitation,
    /// Rovers are heard a fifth less far than the rule expects.
    TooQuiet,
    /// Rovers share four numbers in the law of contests.
    FewLevels,
    /// A listener calls in every other round, and draws nothing.
    FixedCalls,
    /// A rover sends its frames, and no noise.
    NoNoise,
    /// A listener's calls are fixed in the blobs alone.
    FixedBlobs,
    /// A rover sends no noise in the blobs alone.
    NoBlobNoise,
    /// Or in the hail alone.
    NoHailNoise,
    /// A relay that is down takes its turns in the cells' slots, as on an epoch that shares the air.
    StaleRelay,
    /// A shared probability for each slot gives every post one rate, with several speakers.
    Mixture,
    /// Every station speaks exactly once a lap.
    Turns,
    /// One rover in twenty is slow, and goes on covering while its frames are late.
    Late,
    /// The stations near the middle post turn 1% of their frames into covers.
    Bias,
    /// A station that holds no decision at the cutoff slot goes silent.
    Quiet,
    /// A frame's first byte is the low byte of its sender's id.
    ClearByte,
    /// The top rover, and any rover whose links are being cut, skip half of their frames.
    Reacts,
}

impl Control {
    /// Whether it has any effect on a schedule.
    pub fn suits(self, schedule: ScheduleKind) -> bool {
        match self {
            FixedCover | NoMasks => schedule == ScheduleKind::Apertures,
            SharedLevel => matches!(schedule, ScheduleKind::Apertures | ScheduleKind::Cells),
            Mixture | Turns => schedule == ScheduleKind::OneSpeaker,
            Aloha | Late | Bias | Quiet | ClearByte | Reacts => true,
            _ => schedule == ScheduleKind::Cells,
        }
    }

    /// Whether it is planted in the protocol, and not in the schedule alone.
    pub fn needs_protocol(self) -> bool {
        [Mixture, Turns, Late, Bias, Quiet, ClearByte, Reacts].contains(&self)
    }

    /// Whether it can be planted in the protocol at all.
    pub fn suits_protocol(self) -> bool {
        matches!(self, Aloha | ShortCovers | TooQuiet) || self.needs_protocol()
    }

    /// What it does to the covers of a fence. No post hears a muffled cell, however flawed, so a flaw
    /// there also takes back the steps by which covers pass the listener.
    pub fn cover_share(self, design: &Design) -> f64 {
        let is_in_cells = !self.needs_protocol() && self != Aloha;
        let steps = design.muffle.saturating_sub(design.backoff) * u8::from(is_in_cells);
        let short = if self == ShortCovers { 0.8 } else { 1.0 };
        short * range_ratio(-f64::from(steps) * design.step_db)
    }

    /// How far a rover on a fence is heard.
    pub fn rover_range(self) -> u16 {
        match self {
            TooQuiet => FULL_RANGE / 5 * 4,
            _ => FULL_RANGE,
        }
    }

    /// A line for each that does, or does not.
    pub fn help(needs_protocol: bool) -> String {
        let all = Self::value_variants().iter();
        let values = all.filter(|it| it.needs_protocol() == needs_protocol);
        let line = |it: &Self| {
            let value = it.to_possible_value()?;
            let (name, help) = (value.get_name(), value.get_help()?);
            Some(format!("\n    {name:16}{help}"))
        };
        values.filter_map(line).collect()
    }
}
