//! The frames in which fixed stations tell each other who is down, and who the acceptors are.

use alloc::vec::Vec;

use super::format::{ACCEPTORS, DISTANCE, Format, HEARD, KEY};
use super::frame::{Frame, emit_optional, parse_optional};
use super::roll_call::Raise;
use super::sign::Sign;
use crate::fence::Index;
use crate::wire::bits::{BitReader, BitWriter, Malformed, width_of};

const TAG: u32 = 16;
const PLACE: u32 = 4;

/// The most stations that one frame lists as down.
const MOST_DOWN: usize = 24;

/// Stands for one list of acceptors. It begins with its root's rank, and the least is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(pub u64);

impl Name {
    pub(super) const TAG_BITS: u32 = 6;

    /// Tells two lists apart, but for one pair in 64. Only progress rests on that.
    pub(crate) fn tag(self) -> u8 {
        self.0 as u8 % (1 << Self::TAG_BITS)
    }
}

/// What a station or the acceptors hold. Each is 0 for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Holdings {
    /// The key of a snapshot.
    pub snapshot: u64,
    /// The tag of an announcement.
    pub announcement: u16,
}

impl Holdings {
    pub(super) const BITS: u32 = KEY + TAG;

    /// Stands for a snapshot that no likely proposer has named yet. None is newer.
    pub const UNNAMED: u64 = (1 << KEY) - 1;

    /// Whether `tag` is that of an announcement, and of theirs.
    pub fn has_announcement(self, tag: u16) -> bool {
        tag != 0 && self.announcement == tag
    }

    pub(super) fn emit(self, bits: &mut BitWriter) {
        bits.put(self.snapshot, KEY);
        bits.put(self.announcement.into(), TAG);
    }

    pub(super) fn parse(bits: &mut BitReader) -> Result<Holdings, Malformed> {
        Ok(Holdings {
            snapshot: bits.take(KEY)?,
            announcement: bits.take(TAG)? as u16,
        })
    }
}

/// A station's frame in the first block of a watch: a bit for each station in its reach that it has heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Heard {
    pub stations: u64,
}

impl Heard {
    /// Stands for the station at this `place` among the sender's links. In a crowd, several share it.
    pub fn bit(place: usize) -> u64 {
        1 << (place % HEARD as usize)
    }
}

impl Frame for Heard {
    fn bits(_: &Format) -> u32 {
        HEARD
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        bits.put(self.stations, HEARD);
    }

    fn parse(_: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        Ok(Heard {
            stations: bits.take(HEARD)?,
        })
    }
}

/// Its frame in the second block. This has no list of acceptors, so a watch cannot change those.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Down {
    pub heard: Heard,
    /// Those that it knows to be down. Only the first few are sent.
    pub stations: Vec<Index>,
}

impl Down {
    pub(super) fn most(format: &Format) -> usize {
        (format.stations / 2).min(MOST_DOWN)
    }

    fn width(format: &Format) -> u32 {
        width_of(format.stations as u64)
    }
}

impl Frame for Down {
    fn bits(format: &Format) -> u32 {
        Heard::bits(format) + Down::most(format) as u32 * Down::width(format)
    }

    fn emit(&self, format: &Format, bits: &mut BitWriter) {
        self.heard.emit(format, bits);
        for place in 0..Down::most(format) {
            let station = self.stations.get(place).map(|&it| it.into());
            emit_optional(station, Down::width(format), bits);
        }
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let (heard, mut stations) = (Heard::parse(format, bits)?, Vec::new());
        for _ in 0..Down::most(format) {
            let station = parse_optional(format.stations, Down::width(format), bits)?;
            stations.extend(station.map(|it| it as Index));
        }
        Ok(Down { heard, stations })
    }
}

/// A list of acceptors, as one relay knows it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NamedList {
    /// From that relay to the lead, by links that were heard, in tens of metres.
    pub distance: u16,
    /// The place of the acceptor that the rows go to. That is the root, unless it has died since its summons.
    pub lead: usize,
    /// Whether the root's summons has gone out, so that voters may have entered under it.
    pub is_summoned: bool,
    pub holdings: Holdings,
    /// A root with a bad antenna comes after all others, since its name might not reach everyone in time.
    pub is_weak: bool,
    /// Whether the root has had the last run's text.
    pub has_senior: bool,
    /// Each is one start of a station, so neither a later start nor a copy can act for it. The root is first.
    pub acceptors: Vec<Sign>,
}

/// A station's frame in the naming.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Naming {
    pub down: Down,
    /// The best that it has met. None is sent as an empty one.
    pub list: Option<NamedList>,
}

impl Frame for Naming {
    fn bits(format: &Format) -> u32 {
        Down::bits(format)
            + DISTANCE
            + Holdings::BITS
            + 2 * PLACE
            + 3
            + ACCEPTORS as u32 * Sign::BITS
    }

    fn emit(&self, format: &Format, bits: &mut BitWriter) {
        self.down.emit(format, bits);
        let empty = NamedList::default();
        let list = self.list.as_ref().unwrap_or(&empty);
        bits.put(list.distance.into(), DISTANCE);
        list.holdings.emit(bits);
        bits.put(list.acceptors.len() as u64, PLACE);
        bits.put(list.lead as u64, PLACE);
        bits.put(list.is_summoned.into(), 1);
        bits.put(list.has_senior.into(), 1);
        bits.put(list.is_weak.into(), 1);
        list.acceptors.iter().for_each(|it| it.emit(bits));
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let down = Down::parse(format, bits)?;
        let (distance, holdings) = (bits.take(DISTANCE)? as u16, Holdings::parse(bits)?);
        let (len, lead) = (bits.take(PLACE)? as usize, bits.take(PLACE)? as usize);
        let is_summoned = bits.take_flag()?;
        let (has_senior, is_weak) = (bits.take_flag()?, bits.take_flag()?);
        if len > ACCEPTORS || lead >= len.max(1) {
            return Err(Malformed::OutOfRange);
        }
        let mut acceptors = Vec::with_capacity(len);
        for _ in 0..len {
            let sign = Sign::parse(bits)?;
            sign.number(format.stations).ok_or(Malformed::OutOfRange)?;
            acceptors.push(sign);
        }
        let list = (len > 0).then_some(NamedList {
            distance,
            lead,
            is_summoned,
            holdings,
            is_weak,
            has_senior,
            acceptors,
        });
        Ok(Naming { down, list })
    }
}

/// A station's frame in the raises after the first block. They give the naming a start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RaiseAndNaming {
    pub raise: Raise,
    pub naming: Naming,
}

impl Frame for RaiseAndNaming {
    fn bits(format: &Format) -> u32 {
        Raise::bits(format) + Naming::bits(format)
    }

    fn emit(&self, format: &Format, bits: &mut BitWriter) {
        self.raise.emit(format, bits);
        self.naming.emit(format, bits);
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        Ok(RaiseAndNaming {
            raise: Raise::parse(format, bits)?,
            naming: Naming::parse(format, bits)?,
        })
    }
}
