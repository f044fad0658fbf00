//! The messages between a station and the channel.
//!
//! Each is a 32-bit little-endian length and that many bytes of postcard. A station opens with
//! [`FromStation::Hello`], and then answers each of the channel's questions once, in order. Its
//! one question is [`FromStation::AskTime`].

use std::time::Duration;

use quiet_mesh_core::{FULL_RANGE, Hardware, Place, Plan, Run, Slot, StationId, Time, Timing};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Deserializer, Serialize};

use crate::Planning;
use crate::control::Clock;

/// The version of this protocol.
pub const VERSION: u32 = 9;

/// These words are in the refusal of a station whose calendar puts the channel's run numbers in the future.
pub const NUMBERED_AHEAD: &str = ", and numbered ahead of this station's";

/// These words are in the refusal of a station that has seen a later run than the channel.
pub const AHEAD_OF_CHANNEL: &str = "neither the channel nor most of the roster has";

/// The limit on a message that carries no plan and no frame. A hello lists the blocks of a run.
pub const MAX_SMALL_MESSAGE: usize = 16 * 1024;

const LENGTH_BYTES: usize = 4;

/// What all stations on one channel have in common. None of it is secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicFleet {
    /// The sizes and times of a run.
    pub timing: Timing,
    /// Run `r` starts `r` periods and this long after the moment that the fleet counts from.
    pub shift_ns: i64,
    /// Names the last epoch that was carried by hand. Those announced since share it.
    pub fingerprint: [u8; 32],
    /// Names the fleet through all its epochs, which count runs and time from the same moment.
    pub id: [u8; 32],
}

impl PublicFleet {
    /// The limit on any message in this fleet: a frame, or a plan that speaks in every slot.
    pub fn max_message(&self) -> usize {
        MAX_SMALL_MESSAGE + self.timing.frame_len + 8 * self.timing.block_slots as usize
    }
}

/// Where the stand-in has a station that its scenario lacks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spot {
    /// Its position.
    pub place: Place,
    /// How far it is heard at full power.
    pub range_m: f64,
}

impl Spot {
    /// Whether a channel can play it.
    pub fn is_sound(&self) -> bool {
        (self.place.x_m + self.place.y_m + self.range_m).is_finite() && self.range_m > 0.0
    }
}

/// A station's request to attach.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// The station's id.
    pub station: StationId,
    /// What it was provisioned for.
    pub fleet: PublicFleet,
    /// When to ask for its plans.
    pub planning: Planning,
    /// Drawn when the process starts, to tell a reconnection from a clone.
    pub boot: u64,
    /// Whether this process has been attached before.
    pub returning: bool,
    /// The latest time that the station knows of. A channel skips to what most stations know.
    pub latest: Time,
    /// The last run that it knows to be decided. A channel skips past that on one station's word.
    pub decided: Option<Run>,
    /// A run that it saw, and how long ago that began. A real clock that is lost goes by most stations' word.
    pub began: Option<(Run, Duration)>,
    /// Where it stands, if the channel does not know.
    pub spot: Option<Spot>,
    /// Where its epoch's fence has it.
    pub place: Option<Place>,
    /// It stays last, since a hello may end before it.
    #[serde(skip_serializing_if = "is_first", deserialize_with = "or_first")]
    pub hardware: Hardware,
}

fn is_first(hardware: &Hardware) -> bool {
    *hardware == Hardware::default()
}

fn or_first<'a, D: Deserializer<'a>>(rest: D) -> Result<Hardware, D::Error> {
    Ok(Hardware::deserialize(rest).unwrap_or_default())
}

/// A message from the channel to a station.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToStation<'a> {
    /// The station may not attach, for this reason.
    Refused(&'a str),
    /// A reading of the clock.
    Time(Time),
    /// Asks for [`FromStation::Plan`].
    AskPlan {
        /// The block's run.
        run: Run,
        /// The block's number in its run.
        block: u64,
        /// The station's own position.
        place: Place,
    },
    /// Asks for [`FromStation::Frame`].
    AskFrame(Slot),
    /// Asks for [`FromStation::Done`].
    AskDone,
    /// A frame that the station received.
    Heard(Slot, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The station is attached, to a channel with this clock.
    Welcome(Clock),
    /// The clock went on without the station. A [`ToStation::Time`] follows.
    Missed,
    /// Answers [`FromStation::AskTime`].
    Now(Time),
    /// A rover on a fence gets every frame that reaches it in this block, in which it may not
    /// transmit. Its radio keeps those that its plan listens for, so nobody waits for that plan.
    Overhear {
        /// The block's run.
        run: Run,
        /// The block's number in its run.
        block: u64,
    },
    /// Asks for [`FromStation::Done`] from the radio alone, to see whether it still answers.
    Ping,
    /// A refusal, since the channel plays another epoch of the station's fleet. The station stays, to
    /// overhear that epoch's beacon as a radio that searches would, and is told when its runs start and end.
    Astray(&'a str),
    /// How many metres out the positions that follow may be. Until then they are exact. Only a
    /// station of the fence is told.
    FixError(f64),
}

/// A message from a station to the channel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromStation<'a> {
    /// The first message. The version stays first in every version, so that it can be read.
    Hello(u32, Box<Hello>),
    /// A plan, or silence.
    Plan(Option<PackedPlan>),
    /// A frame, or a request for filler.
    Frame(#[serde(borrow, with = "serde_bytes")] Option<&'a [u8]>),
    /// Every earlier message has been acted on.
    Done,
    /// Asks for [`ToStation::Now`].
    AskTime,
    /// In place of a hello, from another shard of the channel: the version, its number, and how
    /// many shards there are.
    Shard(u32, usize, usize),
    /// Comes before a [`FromStation::Done`].
    Overheard(Overheard),
    /// Comes before a frame with the [`uptime`] at which that was built.
    Built(Duration),
    /// The last message of a station that is about to attach for another epoch.
    Retuning,
    /// Whether an epoch has shut this hardware out, so that its replacement may have the endpoint.
    ShutOut(bool),
    /// The station has changed to this epoch, and has not had to attach again.
    Epoch(u32),
}

/// The clock that all processes of one machine share.
pub fn uptime() -> Duration {
    (clock_gettime(ClockId::Monotonic).try_into()).unwrap_or_default()
}

/// The sum of the plans that a radio has kept to itself, since it last reported them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overheard {
    /// Their slots.
    pub slots: u32,
    /// The length of those.
    pub planned_ns: u64,
    /// The part of it with the receiver on.
    pub listen_ns: u64,
}

/// A [`Plan`] with its masks as plain bytes, since postcard would spend a varint on each word.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedPlan {
    #[serde(with = "serde_bytes")]
    transmit: Vec<u8>,
    /// `None` for a radio that listens whenever it does not transmit.
    #[serde(with = "serde_bytes")]
    listen: Option<Vec<u8>>,
    speak: Vec<u32>,
    #[serde(with = "serde_bytes")]
    ranges: Vec<u8>,
    #[serde(with = "serde_bytes")]
    muffled: Vec<u8>,
    hearing: u16,
}

impl From<Plan> for PackedPlan {
    fn from(plan: Plan) -> Self {
        let bytes = |mask: &[u64]| {
            let words: Vec<[u8; 8]> = mask.iter().map(|word| word.to_le_bytes()).collect();
            words.into_flattened()
        };
        let sleeps = !(plan.transmit.iter().map(|word| !word)).eq(plan.listen.iter().copied());
        PackedPlan {
            transmit: bytes(&plan.transmit),
            listen: sleeps.then(|| bytes(&plan.listen)),
            speak: plan.speak,
            ranges: Vec::from_iter(plan.ranges.iter().map(|it| it.to_le_bytes())).into_flattened(),
            muffled: bytes(&plan.muffled),
            hearing: plan.hearing,
        }
    }
}

impl PackedPlan {
    /// Checks that a radio can play it in a block of `block_slots`.
    pub fn check(&self, block_slots: Slot) -> Result<(), WireError> {
        let words = block_slots.div_ceil(64);
        let fits = |mask: &Vec<u8>| mask.len() as u64 == 8 * words;
        let ranges_fit = [0, 2 * block_slots, 128 * words].contains(&(self.ranges.len() as u64));
        let muffled = Some(&self.muffled).filter(|it| !it.is_empty());
        if !fits(&self.transmit) || !self.listen.iter().chain(muffled).all(fits) || !ranges_fit {
            return Err(WireError::Invalid("a plan that is not one block long"));
        }
        let on_air = |&offset: &u32| {
            let byte = self.transmit.get(offset as usize / 8);
            Slot::from(offset) < block_slots && byte.is_some_and(|it| it >> (offset % 8) & 1 == 1)
        };
        if !self.speak.is_sorted_by(|a, b| a < b) || !self.speak.iter().all(on_air) {
            return Err(WireError::Invalid(
                "a plan that speaks out of order or with its transmitter off",
            ));
        }
        Ok(())
    }

    /// The range of its strongest transmission, or 0 if it has none.
    pub fn longest_range(&self) -> u16 {
        let ranges = self.ranges.as_chunks().0.iter();
        let is_on_air = self.transmit.iter().any(|&byte| byte != 0);
        (ranges.map(|&it| u16::from_le_bytes(it)).max())
            .unwrap_or(FULL_RANGE * u16::from(is_on_air))
    }

    /// Replaces `plan` with this one.
    pub fn unpack(&self, plan: &mut Plan) {
        let unpack = |bytes: &[u8], flip: u64, mask: &mut Vec<u64>| {
            let (words, _) = bytes.as_chunks();
            mask.clear();
            mask.extend(words.iter().map(|&word| u64::from_le_bytes(word) ^ flip));
        };
        unpack(&self.transmit, 0, &mut plan.transmit);
        match &self.listen {
            Some(listen) => unpack(listen, 0, &mut plan.listen),
            None => unpack(&self.transmit, !0, &mut plan.listen),
        }
        unpack(&self.muffled, 0, &mut plan.muffled);
        plan.hearing = self.hearing;
        plan.speak.clone_from(&self.speak);
        let (ranges, _) = self.ranges.as_chunks();
        plan.ranges.clear();
        plan.ranges
            .extend(ranges.iter().map(|&range| u16::from_le_bytes(range)));
    }
}

/// Bytes that are not this protocol.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// A length past the limit.
    #[error("a message of {length} bytes, where the limit is {limit}")]
    Oversized {
        /// The length that was announced.
        length: usize,
        /// The limit.
        limit: usize,
    },
    /// A message that does not parse.
    #[error("a malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    /// A message that parses, but breaks a rule.
    #[error("{0}")]
    Invalid(&'static str),
}

/// Appends one message to `output`.
pub fn encode(message: &impl Serialize, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend([0; LENGTH_BYTES]);
    postcard::to_io(message, &mut *output).expect("messages have known lengths");
    let length = (output.len() - start - LENGTH_BYTES) as u32;
    output[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// The version in a hello, which can be read whatever that version puts after it.
pub fn version_in(input: &[u8]) -> Option<u32> {
    let body = input.get(LENGTH_BYTES..)?.strip_prefix(&[0])?;
    postcard::take_from_bytes(body).ok().map(|(it, _)| it)
}

/// The first message of `input` and the bytes that it takes, or `None` if it is not all there.
/// A length past `limit` is refused at once, before its bytes arrive.
pub fn decode<'a, M: Deserialize<'a>>(
    input: &'a [u8],
    limit: usize,
) -> Result<Option<(M, usize)>, WireError> {
    let Some((length, rest)) = input.split_first_chunk::<LENGTH_BYTES>() else {
        return Ok(None);
    };
    let length = u32::from_le_bytes(*length) as usize;
    if length > limit {
        return Err(WireError::Oversized { length, limit });
    }
    let Some(body) = rest.get(..length) else {
        return Ok(None);
    };
    match postcard::take_from_bytes(body)? {
        (message, []) => Ok(Some((message, LENGTH_BYTES + length))),
        _ => Err(WireError::Invalid("a message with bytes left over")),
    }
}
