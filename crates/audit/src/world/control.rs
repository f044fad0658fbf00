use clap::ValueEnum;
use quiet_mesh_core::{PATH_LOSS_EXPONENT, ScheduleKind};
use serde::{Deserialize, Serialize};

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
    /// Rovers take every guard to be up.
    NoRollCall,
    /// Rovers speak to a listener that did not answer the roll call.
    DeadListener,
    /// Fixes are up to three times as far out as the gate allows for.
    WideFixes,
    /// Rovers speak one power step lower than the gate says.
    TooQuiet,
    /// The law of contests is sized for a camp of 40, and not for the roster.
    FewLevels,
    /// In the votes the listener takes the first half of every poll, and tosses no coin.
    FixedPoll,
    /// A rover votes in the second half of its poll alone.
    HalfVote,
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
    /// A station that holds no decision at the guard slot goes silent.
    Quiet,
    /// A frame's first byte is the low byte of its sender's id.
    ClearByte,
    /// The top rover, and any rover whose links are being cut, skip half of their frames.
    Reacts,
}

impl Control {
    /// Whether it has any effect on a schedule.
    pub fn suits(self, schedule: ScheduleKind) -> bool {
        use Control::*;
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
        use Control::*;
        matches!(
            self,
            Mixture | Turns | Late | Bias | Quiet | ClearByte | Reacts
        )
    }

    /// A line for each that does, or does not.
    pub fn help(needs_protocol: bool) -> String {
        let all = Self::value_variants().iter();
        let values = all.filter(|it| it.needs_protocol() == needs_protocol);
        let line = |it: &Self| {
            let value = it.to_possible_value()?;
            Some(format!(
                "\n    {:16}{}",
                value.get_name(),
                value.get_help()?
            ))
        };
        values.filter_map(line).collect()
    }
}

/// The range of [`Control::TooQuiet`].
pub(crate) fn a_step_lower(range: u16, step_db: f64) -> u16 {
    let step = 10f64.powf(-step_db / (10.0 * PATH_LOSS_EXPONENT));
    (f64::from(range) * step).ceil() as u16 + u16::from(range > 0)
}
