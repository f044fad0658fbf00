//! What goes over the serial line: postcard and a CRC, framed with COBS.
//!
//! The modem has the GPS receiver and keeps the slots, so it asks and the station answers. An answer
//! names its question, so a damaged message costs one block or one frame. The timing is repeated, so
//! its loss costs a second.

use crc::{CRC_32_ISCSI, Crc};
use quiet_mesh_core::{Plan, Run, Slot, Time};
use quiet_mesh_radio::{Planning, PublicFleet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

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
}

/// A message to the modem.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToModem {
    /// The lengths of the fleet's frames, slots, blocks and runs, and when to ask for plans. It is
    /// repeated every second, and the modem counts by the last that it got.
    Timing(Box<PublicFleet>, Planning),
    /// The plan of a run's block, or silence.
    Plan(Run, u64, Option<Plan>),
    /// The frame of a slot, or a request for random filler.
    Frame(Slot, Option<Vec<u8>>),
    /// Asks for [`FromModem::Clock`] at once.
    WantClock,
    /// Keeps the receiver on until the next run.
    Search,
}

/// A message's bytes, with a zero on each side, so that noise before it cannot spoil it.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let bytes = postcard::to_stdvec_crc32(message, CRC.digest()).expect("plain data");
    [&[0][..], &cobs::encode_vec(&bytes), &[0]].concat()
}

/// Takes the first sound message out of `input`, and drops any damaged ones before it.
pub fn decode<M: DeserializeOwned>(input: &mut Vec<u8>) -> Option<M> {
    loop {
        let end = input.iter().position(|&byte| byte == 0)?;
        let bytes = cobs::decode_vec(&input[..end]).unwrap_or_default();
        input.drain(..=end);
        if let Ok(message) = postcard::from_bytes_crc32(&bytes, CRC.digest()) {
            return Some(message);
        }
    }
}
