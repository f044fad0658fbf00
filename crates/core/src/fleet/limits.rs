//! The limits of a class.

use super::lengths::reports::REPORT_BYTES;
use crate::algorithms::MAX_ORDER_BYTES;
use crate::fence::timetable::Timetable;
use crate::{Class, MAX_FIELDS, MAX_STATIONS, ScheduleKind, Timing};

/// The longest period whose nanoseconds a calendar can add up: a century.
const MOST_PERIOD_S: u64 = 36_500 * 86_400;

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
    #[error("states choices that make no run of this class")]
    Choices,
    #[error("has a period of {period_s} s for life, and a run takes {run_ms} ms")]
    Outgrown { period_s: u64, run_ms: u64 },
}

impl Class {
    /// Checks that every key is within its limits, that the radio can send the frames, and that what is
    /// stated makes a run which fits its period.
    pub fn validate(&self) -> Result<(), ClassError> {
        self.checked().map(drop)
    }

    pub(super) fn checked(&self) -> Result<(Timing, Option<Timetable>), ClassError> {
        let period_s = self.stated.map_or(1, |it| it.period_s);
        let (sync_ms, choices) = (self.save_ms, self.stated.and_then(|it| it.choices));
        let save_ms = choices.map_or(sync_ms, |it| it.save_ms);
        let (roster, degree) = (MAX_STATIONS as u64, self.max_degree as u64);
        let (orders, widest) = (MAX_ORDER_BYTES.into(), 32 * MAX_FIELDS as u64);
        let relays = self.fence.map_or(0, |fence| fence.shape.stations as u64);
        let has_cells = self.schedule == ScheduleKind::Cells;
        let [fewest, most] = REPORT_BYTES.map(|it| it as u64);
        let fewest = fewest.min(fewest * self.reports as u64);
        let limits = [
            ("stations", self.stations as u64, 1, roster),
            ("max_diameter", self.max_diameter as u64, 1, roster),
            ("max_degree", self.max_degree as u64, 1, roster),
            ("min_degree", self.min_degree as u64, 0, degree),
            ("min_cut", self.min_cut as u64, 1, degree),
            ("laps", self.laps.unwrap_or(64), 64, 1_000_000),
            ("order_bytes", self.order_bytes as u64, 0, orders),
            ("reports", self.reports as u64, fewest, most),
            ("period_s", self.period_s, 1, 31 * 86_400),
            ("bits_per_s", self.radio.bits_per_s, 100, 10_000_000_000),
            ("overhead_us", self.radio.overhead_us, 0, 1_000_000),
            ("turnaround_slots", self.radio.turnaround_slots, 1, 64),
            ("save_ms", self.save_ms, 1, 600_000),
            ("relays", relays, has_cells.into(), roster),
            ("input_bits", self.input_bits as u64, 1, widest),
            ("timetable.period_s", period_s, 1, MOST_PERIOD_S),
            (
                "timetable.save_ms",
                save_ms,
                sync_ms.div_ceil(2),
                sync_ms.saturating_mul(2),
            ),
        ];
        for (key, value, least, most) in limits {
            if !(least..=most).contains(&value) {
                let fault = KeyFault::Range { value, least, most };
                return Err(ClassError { key, fault });
            }
        }
        let refusal = |key, fault| ClassError { key, fault };
        let (timing, timetable) = (self.expand()).ok_or(refusal("timetable", KeyFault::Choices))?;
        let (needed, most) = (timing.frame_len, self.radio.max_frame_len);
        if needed > most {
            return Err(refusal("radio", KeyFault::Frame { needed, most }));
        }
        if timing.run_ns() > timing.period_ns {
            let run_ms = timing.run_ns().div_ceil(1_000_000);
            return Err(refusal(
                "timetable",
                KeyFault::Outgrown { period_s, run_ms },
            ));
        }
        Ok((timing, timetable))
    }
}
