//! What each phase's frames hold, bit by bit.

use alloc::vec::Vec;

use super::Codec;
use super::ages::{Ask, Page};
use super::items::{self, Item};
use super::library::Label;
use super::naming::{Name, Standing};
use super::seats::{Echo, Request, Sign, Want};
use super::spread::Proposal;
use crate::StationId;
use crate::book::{Edition, Entry};
use crate::fleet::lengths::frames::{
    ATTEMPT_BITS, GENERATION_BITS, ID_BITS, LOAD_HEADER_BITS, NEARNESS_BITS, PIECE_BITS,
    PIECE_HEADER_LEN, SIGN_BITS,
};
use crate::wire::bits::{BitReader, BitWriter, width_of};
use crate::wire::blob::{Combination, GENERATION, Gap, Share};
use crate::wire::mix::mix;

/// How much nearer a sender counts as if it has another root: further than any that has the same.
pub(super) const OF_ANOTHER_ROOT: i8 = i8::MIN;

pub(super) struct RollCall {
    pub standing: Standing,
    /// That of the sender's start, and so of its draws.
    pub salt: u64,
    /// The slot's page of the decisions that the sender can pass on.
    pub holds: Page,
    pub has_notice: bool,
    /// For each relay near the sender, whether it is known to be up.
    pub up: Vec<bool>,
}

pub(super) enum Load {
    Items(Vec<Item>),
    Share(Label, Share),
}

impl Codec<'_> {
    fn id_bits(&self) -> u32 {
        width_of(self.stations as u64)
    }

    /// That of the item which tells of [a gap](super::lookout).
    pub fn gap_key(&self) -> usize {
        self.keys - 1
    }

    pub fn sign(&self, id: StationId, salt: u64) -> Sign {
        let salt = (mix(salt, 0) >> (u64::BITS - SIGN_BITS + self.id_bits())) as u32;
        Sign { id, salt }
    }

    pub fn put_sign(&self, bits: &mut BitWriter, sign: Sign) {
        bits.put(sign.id.into(), self.id_bits());
        bits.put(sign.salt.into(), SIGN_BITS - self.id_bits());
    }

    pub fn take_sign(&self, bits: &mut BitReader) -> Option<Sign> {
        let id = bits.take(self.id_bits()) as StationId;
        let salt = bits.take(SIGN_BITS - self.id_bits()) as u32;
        (usize::from(id) < self.stations).then_some(Sign { id, salt })
    }

    pub fn put_request(&self, bits: &mut BitWriter, request: &Request) {
        bits.put(request.want.map_or(0, |it| it as u64), 2);
        bits.put(request.missed.into(), Ask::BITS);
        request.entry.write(self.fields, self.run, bits);
    }

    pub fn take_request(&self, bits: &mut BitReader) -> Option<Request> {
        Some(Request {
            want: [
                None,
                Some(Want::Idle),
                Some(Want::Orders),
                Some(Want::Urgent),
            ][bits.take(2) as usize],
            missed: bits.take(Ask::BITS) as Ask,
            entry: Entry::read(self.fields, self.run, bits)?,
        })
    }

    pub fn put_echo(&self, bits: &mut BitWriter, echo: &Echo) {
        let put_seat = |bits: &mut BitWriter, seat: Option<usize>| {
            bits.put(seat.map_or(0, |seat| seat as u64 + 1), self.seat_bits);
        };
        put_seat(bits, echo.parcels);
        for &(sign, seat) in &echo.seated {
            put_seat(bits, Some(seat));
            self.put_sign(bits, sign);
        }
    }

    pub fn take_echo(&self, bits: &mut BitReader) -> Echo {
        let take_seat = |bits: &mut BitReader| (bits.take(self.seat_bits) as usize).checked_sub(1);
        let parcels = take_seat(bits);
        let seated = core::iter::from_fn(|| {
            let seat = take_seat(bits)?;
            Some((self.take_sign(bits)?, seat))
        });
        let seated = seated.collect();
        Echo { parcels, seated }
    }

    /// The first of `items` that fit in a frame.
    pub fn fitting(&self, items: impl Iterator<Item = Item>) -> Vec<Item> {
        let room = 8 * (PIECE_HEADER_LEN + self.piece_len) - LOAD_HEADER_BITS as usize;
        items::fitting(self, items, room)
    }

    pub fn put_load(&self, bits: &mut BitWriter, standing: Standing, load: &Load) {
        bits.put(standing.root(), ID_BITS);
        bits.put(standing.hops.into(), NEARNESS_BITS);
        bits.put(matches!(load, Load::Share(..)).into(), 1);
        match load {
            Load::Share(label, share) => {
                let (kind, number, from) = match *label {
                    Label::Book(it) => (0, it.run as u32, it.is_current.into()),
                    Label::Decision(run) => (1, run as u32, 0),
                    Label::Orders { bid, from } => (2, bid, from),
                };
                bits.put(kind, 2);
                bits.put(number.into(), u32::BITS);
                bits.put(from.into(), ID_BITS);
                put_share(bits, share);
            }
            Load::Items(items) => items::write(self, items, bits),
        }
    }

    /// The load, and how much nearer to the root than this station its sender is.
    pub fn take_load(&self, bits: &mut BitReader, own: Standing) -> Option<(i8, Load)> {
        let has_own_root = bits.take(ID_BITS) == own.root();
        let nearer = (own.hops as u8).wrapping_sub(bits.take(NEARNESS_BITS) as u8);
        let nearer = (nearer << (8 - NEARNESS_BITS)) as i8 >> (8 - NEARNESS_BITS);
        let nearer = if has_own_root {
            nearer
        } else {
            OF_ANOTHER_ROOT
        };
        if bits.take_flag() {
            let (kind, number, from) = (bits.take(2), bits.take(u32::BITS), bits.take(ID_BITS));
            let label = match kind {
                0 => Label::Book(Edition {
                    is_current: from != 0,
                    run: number,
                }),
                1 => Label::Decision(number),
                _ => Label::Orders {
                    bid: number as u32,
                    from: from as StationId,
                },
            };
            return Some((nearer, Load::Share(label, self.take_share(bits)?)));
        }
        Some((nearer, Load::Items(items::read(self, bits)?)))
    }

    pub fn put_spread(&self, bits: &mut BitWriter, of: Proposal, gap: Option<Gap>, share: &Share) {
        bits.put(of.digest, u64::BITS);
        bits.put(of.is_motion.into(), 1);
        bits.put(of.attempt.into(), ATTEMPT_BITS);
        bits.put(gap.map_or(0, |it| it.generation as u64), GENERATION_BITS);
        bits.put(gap.map_or(0, |it| it.test.into()), GENERATION as u32);
        put_share(bits, share);
    }

    pub fn take_spread(&self, bits: &mut BitReader) -> Option<(Proposal, Option<Gap>, Share)> {
        let proposal = Proposal {
            digest: bits.take(u64::BITS),
            is_motion: bits.take_flag(),
            attempt: bits.take(ATTEMPT_BITS) as u8,
        };
        let gap = Gap {
            generation: bits.take(GENERATION_BITS) as usize,
            test: bits.take(GENERATION as u32) as u32,
        };
        Some((
            proposal,
            Some(gap).filter(|it| it.test != 0),
            self.take_share(bits)?,
        ))
    }

    fn take_share(&self, bits: &mut BitReader) -> Option<Share> {
        Some(Share {
            is_whole: true,
            count: bits.take(PIECE_BITS) as usize + 1,
            generation: bits.take(GENERATION_BITS) as usize,
            combination: Combination {
                pieces: bits.take(GENERATION as u32) as u32,
                bytes: bits.take_bytes(self.piece_len)?.to_vec(),
            },
        })
    }
}

fn put_share(bits: &mut BitWriter, share: &Share) {
    bits.put(share.count as u64 - 1, PIECE_BITS);
    bits.put(share.generation as u64, GENERATION_BITS);
    bits.put(share.combination.pieces.into(), GENERATION as u32);
    bits.put_bytes(&share.combination.bytes);
}

impl Standing {
    fn root(&self) -> u64 {
        self.name.map_or(0, |it| it.root_rank.into())
    }

    pub fn write(&self, bits: &mut BitWriter) {
        bits.put(self.name.is_some().into(), 1);
        bits.put(self.is_greeting.into(), 1);
        bits.put(self.name.map_or(0, Name::to_bits), u64::BITS);
        bits.put(self.hops.into(), ID_BITS);
    }

    pub fn read(bits: &mut BitReader) -> Self {
        let (is_named, is_greeting) = (bits.take_flag(), bits.take_flag());
        Standing {
            name: Some(Name::of_bits(bits.take(u64::BITS))).filter(|_| is_named),
            hops: bits.take(ID_BITS) as u16,
            is_greeting,
        }
    }
}

impl RollCall {
    pub fn write(&self, bits: &mut BitWriter) {
        self.standing.write(bits);
        bits.put(self.salt, u64::BITS);
        bits.put(self.holds.into(), Page::BITS);
        bits.put(self.has_notice.into(), 1);
        self.up.iter().for_each(|&it| bits.put(it.into(), 1));
    }

    pub fn read(bits: &mut BitReader, reported: usize) -> Self {
        RollCall {
            standing: Standing::read(bits),
            salt: bits.take(u64::BITS),
            holds: bits.take(Page::BITS) as Page,
            has_notice: bits.take_flag(),
            up: (0..reported).map(|_| bits.take_flag()).collect(),
        }
    }
}
