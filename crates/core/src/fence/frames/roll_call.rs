//! The frames in which fixed stations promise their covers.

use alloc::vec::Vec;

use super::format::{Format, HALF, HEARD, PASSES, STEP};
use super::frame::{Frame, emit_optional, parse_optional};
use crate::fence::{MOST_CHANGE, Step};
use crate::wire::bits::{BitReader, BitWriter, Malformed};

const HEADROOM: u32 = 5;
const CHANGE: u32 = 4;
const LEVEL: u32 = 5;

/// A raise states the quieter cover of each colour, and the louder of so many.
const LOUDER_HALVES: usize = 4;

/// The most headroom that a reply can state. It stands for enough, since a raise is promised anew.
const AMPLE: u8 = (1 << HEADROOM) - 1;

/// What a station tells one listener of its steps of power.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    /// Its own step.
    pub sent_at: Step,
    /// What it expects to promise in the raises. One that has moved, or has no cover, is not counted on.
    pub cover: Option<Step>,
    /// The steps by which it would raise that.
    pub headroom: u8,
    /// The steps by which its path to this listener has grown beyond its others.
    pub change: Option<i16>,
    /// It heard no verdict in its last run, so it may hear no call request.
    pub is_deaf: bool,
    /// It is not where it was surveyed.
    pub has_moved: bool,
}

/// A station's frame in the roll call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RollAnswer {
    pub reply: Reply,
    /// Its battery's level, or 0 for none.
    pub battery: u8,
}

impl Frame for RollAnswer {
    fn bits(_: &Format) -> u32 {
        STEP + (STEP + 1) + HEADROOM + CHANGE + 2 + LEVEL
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        let reply = self.reply;
        bits.put(reply.sent_at.0.into(), STEP);
        emit_optional(reply.cover.map(|Step(it)| it.into()), STEP + 1, bits);
        bits.put(reply.headroom.min(AMPLE).into(), HEADROOM);
        emit_optional(
            reply.change.map(|it| (it + MOST_CHANGE) as usize),
            CHANGE,
            bits,
        );
        bits.put(reply.is_deaf.into(), 1);
        bits.put(reply.has_moved.into(), 1);
        bits.put(self.battery.into(), LEVEL);
    }

    fn parse(_: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let reply = Reply {
            sent_at: Step(bits.take(STEP)? as u8),
            cover: parse_optional(1 << STEP, STEP + 1, bits)?.map(|it| Step(it as u8)),
            headroom: match bits.take(HEADROOM)? as u8 {
                AMPLE => u8::MAX,
                steps => steps,
            },
            change: parse_optional(1 << CHANGE, CHANGE, bits)?.map(|it| it as i16 - MOST_CHANGE),
            is_deaf: bits.take_flag()?,
            has_moved: bits.take_flag()?,
        };
        Ok(RollAnswer {
            reply,
            battery: bits.take(LEVEL)? as u8,
        })
    }
}

/// A listener's word on the roll call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Verdict {
    /// The steps by which it asks for its covers to rise.
    pub raise: u8,
    /// Whether it asks the other listeners of its colour to ask for that too.
    pub pleads: bool,
    /// Whether its paths are as the survey states.
    pub is_as_stated: bool,
    /// Whether its fix has it away from its place.
    pub is_away: bool,
    /// For each station of its roll, a bit for each pass in which it heard that one.
    pub passes: Vec<u8>,
    pub heard: u64,
}

impl Frame for Verdict {
    fn bits(format: &Format) -> u32 {
        STEP + 3 + (format.roll * PASSES) as u32 + HEARD
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        bits.put(self.raise.into(), STEP);
        bits.put(self.pleads.into(), 1);
        bits.put(self.is_as_stated.into(), 1);
        bits.put(self.is_away.into(), 1);
        (self.passes.iter()).for_each(|&it| bits.put(it.into(), PASSES as u32));
        bits.put(self.heard, HEARD);
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        Ok(Verdict {
            raise: bits.take(STEP)? as u8,
            pleads: bits.take_flag()?,
            is_as_stated: bits.take_flag()?,
            is_away: bits.take_flag()?,
            passes: parse_each(format.roll, PASSES as u32, bits)?,
            heard: bits.take(HEARD)?,
        })
    }
}

/// A station's frame in the first block of raises, and the first part of the later ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Raise {
    /// The steps by which it asks for its covers to rise.
    pub asked: u8,
    /// By half, the cover that it promises. What arrives may be less, and is never more.
    pub covers: Vec<Option<Step>>,
}

impl Frame for Raise {
    fn bits(format: &Format) -> u32 {
        (1 + format.colours as u32) * STEP + LOUDER_HALVES as u32 * (HALF + STEP)
    }

    fn emit(&self, format: &Format, bits: &mut BitWriter) {
        bits.put(self.asked.into(), STEP);
        let mut louder = Vec::new();
        for colour in 0..format.colours {
            let mut both = [colour, colour + format.colours].map(|it| (self.covers[it], it));
            both.sort_unstable();
            let [(least, _), (most, half)] = both;
            emit_optional(least.map(|it| it.0.min(u8::MAX - 1).into()), STEP, bits);
            louder.extend(most.filter(|_| most > least).map(|it| (it, half)));
        }
        // The loudest cover most.
        louder.sort_unstable();
        for cover in (0..LOUDER_HALVES).map(|_| louder.pop()) {
            emit_optional(cover.map(|it| it.1), HALF, bits);
            bits.put(cover.map_or(0, |(Step(it), _)| it.into()), STEP);
        }
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let asked = bits.take(STEP)? as u8;
        let least = parse_each(format.colours, STEP, bits)?.repeat(2);
        let mut covers = Vec::from_iter(least.iter().map(|it| it.checked_sub(1).map(Step)));
        for _ in 0..LOUDER_HALVES {
            let half = parse_optional(covers.len(), HALF, bits)?;
            let cover = Step(bits.take(STEP)? as u8);
            half.inspect(|&it| covers[it] = Some(cover));
        }
        Ok(Raise { asked, covers })
    }
}

fn parse_each(count: usize, width: u32, bits: &mut BitReader) -> Result<Vec<u8>, Malformed> {
    let mut numbers = vec![0; count];
    for number in &mut numbers {
        *number = bits.take(width)? as u8;
    }
    Ok(numbers)
}
