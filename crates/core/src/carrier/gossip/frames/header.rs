//! The start of every frame: its kind, its sender, and how the sender stands in the run.

use crate::snapshot::Digest;
use crate::wire::bits::{BitReader, BitWriter, Malformed};
use crate::wire::mix::mix;
use crate::{Run, Slot, StationId};

const KIND_BITS: u32 = 2;
const SIGN_BITS: u32 = 24;
const HINT_BITS: u32 = 24;
const RANK_BITS: u32 = 20;

/// How central a station is. It steers the vote, and no decision rests on it.
pub(crate) type Rank = u32;
pub(crate) const MAX_RANK: Rank = (1 << RANK_BITS) - 1;

/// Tells one sender's frames from another's. It is new at each start, so that no two starts of a
/// station send the same frame. It steers the gossip, and no decision rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CallSign(pub u32);

impl CallSign {
    pub fn new(id: StationId, salt: u64) -> Self {
        // Turned, or salts that count up would cancel against the ids.
        CallSign((mix(salt.rotate_left(32), id.into()) >> (u64::BITS - SIGN_BITS)) as u32)
    }

    /// Seeds the choices inside the frame that this sender sends in `slot`.
    pub fn frame_seed(self, run: Run, slot: Slot) -> u64 {
        mix(mix(run, slot), self.0.into())
    }
}

/// The low bits of a digest. They steer the gossip, and no decision rests on them.
pub(crate) fn hint(digest: Digest) -> u32 {
    digest as u32 & ((1 << HINT_BITS) - 1)
}

/// How the sender's table stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Report {
    /// Whether this is the table of the proposal that the sender follows.
    pub settled: bool,
    pub len: usize,
    pub hint: u32,
    /// The best rank that the sender knows, until it follows a nomination.
    pub best: Option<Rank>,
}

/// A proposed proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Name {
    pub digest: Digest,
    /// The size and the hint of the table that it was drafted from.
    pub table: (usize, u32),
}

/// How far a proposal has come. A quorum of backers moves it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Stage {
    /// Its backers endorse no other in this run.
    Proposed,
    /// It is the run's one proposal. Its backers have saved it.
    Endorsed,
    Decided,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Nomination {
    pub name: Name,
    pub stage: Stage,
    /// The most backers that anyone is known to have counted. It steers, and decides nothing.
    pub support: usize,
    /// The best rank that its proposer knew.
    pub rank: Rank,
    /// Whether the sender holds its table.
    pub held: bool,
}

/// How the sender of a frame about something else than the table stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    Undecided(Report),
    /// It holds the decided proposal.
    Decided(Name),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Header {
    /// A list of entries and a sample follow.
    Entries(Report),
    /// Two sets follow: some of the latest stations to back the proposal at its stage, and then all.
    Votes(Nomination),
    /// A set follows: the stations that have no entry in the table.
    Absent(Nomination),
    /// A message of [`crate::carrier::gossip::catch_up`] follows.
    CatchUp(Progress),
}

impl Header {
    pub fn write(self, bits: &mut BitWriter<'_>, sender: CallSign, id_bits: u32) {
        let kind = match self {
            Header::Entries(_) => 0,
            Header::Votes(_) => 1,
            Header::Absent(_) => 2,
            Header::CatchUp(_) => 3,
        };
        bits.put(kind, KIND_BITS);
        bits.put(sender.0.into(), SIGN_BITS);
        match self {
            Header::Entries(report) => report.write(bits, id_bits),
            Header::Votes(nomination) | Header::Absent(nomination) => {
                nomination.write(bits, id_bits)
            }
            Header::CatchUp(Progress::Undecided(report)) => {
                bits.put(0, 1);
                report.write(bits, id_bits);
            }
            Header::CatchUp(Progress::Decided(name)) => {
                bits.put(1, 1);
                name.write(bits, id_bits);
            }
        }
    }

    pub fn read(bits: &mut BitReader<'_>, id_bits: u32) -> Result<(CallSign, Self), Malformed> {
        let kind = bits.take(KIND_BITS)?;
        let sender = CallSign(bits.take(SIGN_BITS)? as u32);
        let header = match kind {
            0 => Header::Entries(Report::read(bits, id_bits)?),
            1 => Header::Votes(Nomination::read(bits, id_bits)?),
            2 => Header::Absent(Nomination::read(bits, id_bits)?),
            _ => Header::CatchUp(match bits.take_flag()? {
                false => Progress::Undecided(Report::read(bits, id_bits)?),
                true => Progress::Decided(Name::read(bits, id_bits)?),
            }),
        };
        Ok((sender, header))
    }
}

impl Report {
    fn write(self, bits: &mut BitWriter<'_>, id_bits: u32) {
        bits.put(self.settled.into(), 1);
        bits.put(self.len as u64, id_bits);
        bits.put(self.hint.into(), HINT_BITS);
        bits.put(self.best.is_some().into(), 1);
        if let Some(best) = self.best {
            bits.put(best.into(), RANK_BITS);
        }
    }

    fn read(bits: &mut BitReader<'_>, id_bits: u32) -> Result<Self, Malformed> {
        Ok(Report {
            settled: bits.take_flag()?,
            len: bits.take(id_bits)? as usize,
            hint: bits.take(HINT_BITS)? as u32,
            best: bits.take_optional(|it| Ok(it.take(RANK_BITS)? as Rank))?,
        })
    }
}

impl Name {
    fn write(self, bits: &mut BitWriter<'_>, id_bits: u32) {
        bits.put(self.digest, Digest::BITS);
        bits.put(self.table.0 as u64, id_bits);
        bits.put(self.table.1.into(), HINT_BITS);
    }

    fn read(bits: &mut BitReader<'_>, id_bits: u32) -> Result<Self, Malformed> {
        Ok(Name {
            digest: bits.take(Digest::BITS)?,
            table: (bits.take(id_bits)? as usize, bits.take(HINT_BITS)? as u32),
        })
    }
}

impl Nomination {
    /// A proposal that the sender holds, with nothing said of its backers or its rank.
    pub fn new(name: Name, stage: Stage) -> Self {
        Nomination {
            name,
            stage,
            support: 0,
            rank: 0,
            held: true,
        }
    }

    /// Only a proposal that may have rivals needs its support and its rank.
    fn write(self, bits: &mut BitWriter<'_>, id_bits: u32) {
        self.name.write(bits, id_bits);
        bits.put_unary(self.stage as u64);
        bits.put(self.held.into(), 1);
        if self.stage == Stage::Proposed {
            bits.put(self.support as u64, id_bits);
            bits.put(self.rank.into(), RANK_BITS);
        }
    }

    fn read(bits: &mut BitReader<'_>, id_bits: u32) -> Result<Self, Malformed> {
        let name = Name::read(bits, id_bits)?;
        let stages = [Stage::Proposed, Stage::Endorsed, Stage::Decided];
        let stage = stages
            .get(bits.take_unary()? as usize)
            .unwrap_or(&stages[0]);
        let mut nomination = Nomination::new(name, *stage);
        nomination.held = bits.take_flag()?;
        if nomination.stage == Stage::Proposed {
            nomination.support = bits.take(id_bits)? as usize;
            nomination.rank = bits.take(RANK_BITS)? as Rank;
        }
        Ok(nomination)
    }
}
