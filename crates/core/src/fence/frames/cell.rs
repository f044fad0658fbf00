//! The frames between a listener, its callers and its rovers.

use alloc::vec::Vec;

use super::ask::Ask;
use super::blob_share::BlobShare;
use super::crossings::Gathered;
use super::format::{Format, HALF, STEP, WORD};
use super::frame::{Frame, emit_optional, frame_without_fields, parse_optional};
use super::naming::{Holdings, Name};
use super::sign::Sign;
use crate::fence::{Index, Step};
use crate::wire::bits::{BitReader, BitWriter, Malformed, width_of};

/// The most rovers that one echo names.
pub(crate) const ECHOED: usize = 5;

/// Something for each half that a listener has borrowed, with that half. It has two neighbours.
pub type Borrowed<T> = [Option<(u8, T)>; 2];
const BORROWED: u32 = 2;

fn emit_borrowed<T: Copy>(all: Borrowed<T>, bits: &mut BitWriter, more: fn(T, &mut BitWriter)) {
    for it in all {
        emit_optional(it.map(|it| it.0.into()), HALF, bits);
        it.inspect(|it| more(it.1, bits));
    }
}

fn parse_borrowed<T>(
    format: &Format,
    bits: &mut BitReader,
    more: fn(&mut BitReader) -> Result<T, Malformed>,
) -> Result<Borrowed<T>, Malformed> {
    let mut next = || {
        let half = parse_optional(2 * format.colours, HALF, bits)?;
        half.map(|it| Ok((it as u8, more(bits)?))).transpose()
    };
    Ok([next()?, next()?])
}

/// A listener's frame in the call requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CallRequests {
    /// That of the listener's start, and so of the cell's draws.
    pub salt: u64,
    /// In the order of their places in the law, from 1.
    pub calls: Vec<Call>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Call {
    pub caller: Index,
    pub step: Step,
    pub borrowed: Borrowed<Step>,
}

impl Frame for CallRequests {
    fn bits(format: &Format) -> u32 {
        WORD + (format.callers as u32 - 1) * (Index::BITS + STEP + BORROWED * (HALF + STEP))
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        bits.put(self.salt, WORD);
        for call in &self.calls {
            emit_optional(Some(call.caller.into()), Index::BITS, bits);
            bits.put(call.step.0.into(), STEP);
            emit_borrowed(call.borrowed, bits, |it, bits| bits.put(it.0.into(), STEP));
        }
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let (salt, mut calls) = (bits.take(WORD)?, Vec::new());
        while calls.len() + 1 < format.callers
            && let Some(caller) = parse_optional(format.stations, Index::BITS, bits)?
        {
            let step = |bits: &mut BitReader| Ok(Step(bits.take(STEP)? as u8));
            calls.push(Call {
                caller: caller as Index,
                step: step(bits)?,
                borrowed: parse_borrowed(format, bits, step)?,
            });
        }
        Ok(CallRequests { salt, calls })
    }
}

frame_without_fields! {
    /// A caller's promise to call for the listener whose slot it is.
    Acknowledgement
}

/// A listener's invitation to the contests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Invitation {
    /// That of the listener's start.
    pub salt: u64,
    /// That of the acceptors, and what they hold.
    pub name: Name,
    pub holdings: Holdings,
    /// Its contests go on in these too.
    pub borrowed: Borrowed<()>,
}

impl Frame for Invitation {
    fn bits(_: &Format) -> u32 {
        2 * WORD + Holdings::BITS + BORROWED * HALF
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        bits.put(self.salt, WORD);
        bits.put(self.name.0, WORD);
        self.holdings.emit(bits);
        emit_borrowed(self.borrowed, bits, |(), _| ());
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        Ok(Invitation {
            salt: bits.take(WORD)?,
            name: Name(bits.take(WORD)?),
            holdings: Holdings::parse(bits)?,
            borrowed: parse_borrowed(format, bits, |_| Ok(()))?,
        })
    }
}

/// The halves of a colour's slots in which a rover can be heard: two for each of its cells, and any that those have
/// borrowed. From [`Self::MANY`] on they count alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Halves(u8);

impl Halves {
    const BITS: u32 = 2;
    const FEWEST: u8 = 2;
    pub const MANY: Halves = Halves(Self::FEWEST + (1 << Self::BITS) - 1);

    pub fn new(count: usize) -> Halves {
        Halves(count.clamp(Self::FEWEST.into(), Self::MANY.0.into()) as u8)
    }

    pub fn count(self) -> u8 {
        self.0
    }

    fn emit(self, bits: &mut BitWriter) {
        bits.put((self.0 - Self::FEWEST).into(), Self::BITS);
    }

    fn parse(bits: &mut BitReader) -> Result<Halves, Malformed> {
        Ok(Halves(Self::FEWEST + bits.take(Self::BITS)? as u8))
    }
}

/// A rover's frame in a contest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    /// How much it wants the cell's blobs, for all but an announcement.
    pub urgency: u8,
    /// Whether it has an announcement that the root lacks.
    pub announces: bool,
    /// Whether it holds the root's announcement.
    pub is_holder: bool,
    pub halves: Halves,
    pub row: Vec<u8>,
    /// It is cut to what the row leaves of the frame, or left out.
    pub ask: Option<Ask>,
}

/// Every slot of the contests pays for each byte, so a row that fills the frame states no length.
impl Frame for Entry {
    fn bits(format: &Format) -> u32 {
        let longest = format.longest_row;
        let row = 1 + 8 * longest as u32 + width_of(longest as u64).saturating_sub(8);
        format.urgency_bits() + 2 + Halves::BITS + row
    }

    fn emit(&self, format: &Format, bits: &mut BitWriter) {
        bits.put(self.urgency.into(), format.urgency_bits());
        bits.put(self.announces.into(), 1);
        bits.put(self.is_holder.into(), 1);
        self.halves.emit(bits);
        let is_short = self.row.len() != format.longest_row;
        bits.put(is_short.into(), 1);
        if is_short {
            bits.put(self.row.len() as u64, width_of(format.longest_row as u64));
        }
        self.row.iter().for_each(|&it| bits.put(it.into(), 8));
        self.ask.inspect(|it| it.emit(bits));
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let urgency = bits.take(format.urgency_bits())? as u8;
        let (announces, is_holder) = (bits.take_flag()?, bits.take_flag()?);
        let (halves, longest) = (Halves::parse(bits)?, format.longest_row as u64);
        let len = match bits.take_optional(|bits| bits.take(width_of(longest)))? {
            Some(len) if len >= longest => return Err(Malformed::OutOfRange),
            len => len.unwrap_or(longest) as usize,
        };
        let mut row = Vec::new();
        bits.take_unaligned(len, &mut row)?;
        Ok(Entry {
            urgency,
            announces,
            is_holder,
            halves,
            row,
            ask: Ask::parse(bits)?,
        })
    }
}

frame_without_fields! {
    /// A rover's request to be polled.
    Knock
}

/// What a listener tells its cell after each contest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Echo {
    /// The [head](Ask::head) of the oldest ask that it knows of, or zeros.
    pub oldest_ask: [u8; 3],
    /// Whether rovers that have a reservation elsewhere may seek one here too.
    pub has_room: bool,
    /// Those of the rover with the fewest that it has lately heard. Others give way to such rovers.
    pub fewest_halves: Halves,
    /// The reservation that has each turn of the blobs, over and over.
    pub granted: Vec<usize>,
    /// The rover that has each turn of the poll that follows, over and over.
    pub polled: Vec<Sign>,
    /// At most [`ECHOED`].
    pub admitted: Vec<Admission>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Admission {
    /// All who come after the reservations are gone share the next number, which has no blobs.
    pub reservation: usize,
    pub rover: Sign,
}

impl Frame for Echo {
    fn bits(format: &Format) -> u32 {
        let reservation = format.reservation_bits();
        3 * u8::BITS
            + 1
            + Halves::BITS
            + format.grants() as u32 * reservation
            + width_of(format.polled as u64)
            + format.polled as u32 * Sign::BITS
            + ECHOED as u32 * (reservation + Sign::BITS)
    }

    fn emit(&self, format: &Format, bits: &mut BitWriter) {
        (self.oldest_ask.iter()).for_each(|&it| bits.put(it.into(), u8::BITS));
        bits.put(self.has_room.into(), 1);
        self.fewest_halves.emit(bits);
        for turn in 0..format.grants() {
            emit_optional(
                self.granted.get(turn).copied(),
                format.reservation_bits(),
                bits,
            );
        }
        bits.put(self.polled.len() as u64, width_of(format.polled as u64));
        self.polled.iter().for_each(|it| it.emit(bits));
        for admission in &self.admitted {
            emit_optional(Some(admission.reservation), format.reservation_bits(), bits);
            admission.rover.emit(bits);
        }
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let (reservations, width) = (format.reservations, format.reservation_bits());
        let [a, b, c, ..] = bits.take(3 * u8::BITS)?.to_le_bytes();
        let mut echo = Echo {
            oldest_ask: [a, b, c],
            has_room: bits.take_flag()?,
            fewest_halves: Halves::parse(bits)?,
            granted: Vec::new(),
            polled: Vec::new(),
            admitted: Vec::new(),
        };
        for _ in 0..format.grants() {
            (echo.granted).extend(parse_optional(reservations, width, bits)?);
        }
        let polled = bits.take(width_of(format.polled as u64))? as usize;
        if polled > format.polled {
            return Err(Malformed::OutOfRange);
        }
        for _ in 0..polled {
            echo.polled.push(Sign::parse(bits)?);
        }
        while echo.admitted.len() < ECHOED
            && let Some(reservation) = parse_optional(reservations + 1, width, bits)?
        {
            let rover = Sign::parse(bits)?;
            echo.admitted.push(Admission { reservation, rover });
        }
        Ok(echo)
    }
}

/// A rover's frame in the blobs, which is padded to the length of those that take its sum on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CellBlob {
    pub blob: BlobShare,
}

impl Frame for CellBlob {
    fn bits(format: &Format) -> u32 {
        Gathered::bits(format)
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        self.blob.emit(bits);
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let blob = BlobShare::parse(format, bits)?;
        Ok(CellBlob { blob })
    }
}
