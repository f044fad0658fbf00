//! What goes over the serial line: postcard and a little-endian CRC-32C, framed with COBS, at 8N1.
//!
//! The modem has the GPS pulse and keeps the slots, so it asks and the station answers. An answer
//! names its question, so a damaged message costs one block or one frame. The timing is repeated, so
//! its loss costs a second.

use crc::{CRC_32_ISCSI, Crc};
use quiet_mesh_core::{FULL_RANGE, Plan, Run, Slot, SyncWords, Time, Timing};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Planning, PublicFleet};

const CRC: Crc<u32> = Crc::<u32>::new(&CRC_32_ISCSI);

/// A message from the modem.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromModem {
    /// Asks for [`ToModem::Timing`], as the modem does until it has it.
    WantTiming,
    /// The block or the deadline that the clock has reached, or `None` without GPS time. It is
    /// repeated every second, and on [`ToModem::WantClock`].
    Clock(Option<Time>),
    /// Asks for the plan of a run's block, when [`Planning`] says, with the latitude and longitude if known.
    WantPlan(Run, u64, Option<(f64, f64)>),
    /// Asks for the frame of a slot of this block.
    WantFrame(Slot),
    /// A frame was received in a slot of this block, or within the turnaround before it.
    Heard(Slot, Vec<u8>),
    /// A frame was received during a [`ToModem::Search`].
    Overheard(Vec<u8>),
    /// A plan had no answer in time, so the modem was silent for that block.
    Missed,
    /// A second has begun, and the modem has seen so many pulses. It asks for [`ToModem::Second`].
    Pulse(u64),
}

/// A message to the modem.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToModem {
    /// The lengths of the fleet's frames, slots, blocks and runs, and when to ask for plans. It is
    /// repeated between runs, and the modem counts by the last that it got.
    Timing(Box<PublicFleet>, Planning),
    /// The plan of a run's block, with an act for each slot before its pause, or silence.
    Plan(Run, u64, Option<(SyncWords, Vec<Act>)>),
    /// The frame of a slot, or a request for random filler.
    Frame(Slot, Option<Vec<u8>>),
    /// Asks for [`FromModem::Clock`] at once.
    WantClock,
    /// Keeps the receiver on until the next run, for frames with this sync word.
    Search(u32),
    /// The pulse with this count began this GPS second. There is no answer unless gpsd is sure.
    Second(u64, u64),
}

/// What the radio does in one slot. Each takes three bytes, so no draw can make a plan late.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Act {
    /// What it does.
    pub kind: Kind,
    /// How far it sends or hears, in parts of [`FULL_RANGE`].
    #[serde(with = "postcard::fixint::le")]
    pub range: u16,
}

/// The kinds of [`Act`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// The radio is off.
    Sleep,
    /// It listens for the slot's sync word.
    Listen,
    /// It sends random bytes after the slot's word for covers.
    Cover,
    /// It sends a frame, or random filler, after the slot's sync word.
    Speak,
}

/// A block on a fence ends with a pause for the turnaround, which is left out.
pub(super) fn acts(plan: &Plan, timing: &Timing, block: u64) -> Vec<Act> {
    let pause = (timing.timetable.as_ref()).map_or(0, |_| timing.turnaround_slots - 1);
    let act = |slot: usize| {
        let has = |mask: &[u64]| (mask.get(slot / 64)).is_some_and(|it| it >> (slot % 64) & 1 == 1);
        let sent = plan.ranges.get(slot).copied().unwrap_or(FULL_RANGE);
        let (kind, range) = match (has(&plan.transmit), has(&plan.listen)) {
            (true, _) if plan.speak.binary_search(&(slot as u32)).is_ok() => (Kind::Speak, sent),
            (true, _) => (Kind::Cover, sent),
            (_, true) if has(&plan.muffled) => (Kind::Listen, plan.hearing),
            (_, true) => (Kind::Listen, FULL_RANGE),
            _ => (Kind::Sleep, 0),
        };
        Act { kind, range }
    };
    Vec::from_iter((0..timing.block(block).slots.saturating_sub(pause) as usize).map(act))
}

/// A message's bytes, with a zero on each side, so that noise before it cannot spoil it.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let bytes = postcard::to_stdvec_crc32(message, CRC.digest()).expect("plain data");
    [&[0][..], &cobs::encode_vec(&bytes), &[0]].concat()
}

/// Takes the first whole message out of `input`. It is an error if it was damaged.
pub fn decode<M: DeserializeOwned>(input: &mut Vec<u8>) -> Option<postcard::Result<M>> {
    let start = input.iter().position(|&byte| byte != 0)?;
    let end = start + input[start..].iter().position(|&byte| byte == 0)?;
    let bytes = cobs::decode_vec(&input[start..end]).unwrap_or_default();
    input.drain(..=end);
    Some(postcard::from_bytes_crc32(&bytes, CRC.digest()))
}
