//! A report's bytes, sealed to base camp's key with HPKE (RFC 9180) under a fresh key of the rover's.
//!
//! The rover's own key is the pre-shared one, so no other can speak in its name. Its id and that ciphertext are
//! masked for one run, so only base camp sees whose it is, and nobody can send it again in another.

use alloc::vec::Vec;
use core::convert::Infallible;

use ed25519_dalek::{SigningKey, VerifyingKey};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::rand_core::{TryCryptoRng, TryRng, utils};
use hpke::{Deserializable, Kem, OpModeR, OpModeS, PskBundle, Serializable};
use raptorq::ObjectTransmissionInformation;
use zeroize::Zeroizing;

use super::{Alarms, Condition, Form, Position, Record};
use crate::fleet::hash;
use crate::fleet::lengths::reports::HEAD_LEN;
use crate::wire::bits::{BitReader, BitWriter};
use crate::{Run, StationId};

const INFO: &[u8] = b"quiet-mesh report 2";
const PAD: &[u8] = b"answer";
const MASK: &[u8] = b"mask";

/// A sealed report begins with the public half of its fresh key.
const FRESH_LEN: usize = 32;

/// The widths of the fields of a report's head, in the order of [`Report::fields`].
const WIDTHS: [u32; 13] = [16, 2, 32, 32, 20, 7, 8, 13, 48, 48, 19, 1, 16];

/// What a position's numbers count.
const A_DEGREE: f64 = 1e7;
const A_METRE: f64 = 1e2;

/// The point before a rover's first record.
pub(super) const ORIGIN: u64 = 0;

/// Opens every report, and signs the answers. Only a gateway at base camp has it.
pub struct CampKey {
    pub(super) signing: SigningKey,
    /// The same key on the Montgomery form of its curve, so that an announcement carries only one.
    opening: <X25519 as Kem>::PrivateKey,
}

/// What one rover shares with base camp. The default is that of every rover in a fleet from before there were any.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct ReportKey(pub Zeroizing<[u8; 32]>);

/// A report that is sealed, but not yet for any run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Sealed {
    bytes: Vec<u8>,
    mask_key: [u8; 32],
    pub secret: Secret,
}

impl ReportKey {
    fn bundle(&self) -> PskBundle<'_> {
        PskBundle::new(&*self.0, INFO).expect("neither is empty")
    }
}

impl Sealed {
    /// As it travels in the window of `run`.
    pub fn in_run(&self, run: Run) -> Vec<u8> {
        masked(&self.bytes, &self.mask_key, run)
    }
}

/// Masks all that follows the fresh key, or takes that off.
fn masked(sealed: &[u8], key: &[u8; 32], run: Run) -> Vec<u8> {
    let (mut mask, mut hasher) = (vec![0; sealed.len()], blake3::Hasher::new_keyed(key));
    (hasher.update(&run.to_le_bytes()).finalize_xof()).fill(&mut mask[FRESH_LEN..]);
    core::iter::zip(sealed, mask).map(|(a, b)| a ^ b).collect()
}

/// One rover's, in one window.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// That rover.
    pub station: StationId,
    /// How it is.
    pub condition: Condition,
    pub(super) batch: Batch,
    /// Whether the rover keeps no record before that.
    pub(super) is_oldest: bool,
    /// One symbol of the batch, after its number.
    pub(super) symbol: (u16, Vec<u8>),
    /// What hides its answer.
    pub(super) secret: Secret,
}

/// The records between two points. There may be none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct Batch {
    pub after: u64,
    pub upto: u64,
    pub len: usize,
}

/// What a report's two ends share. It hides the answer from all others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct Secret(u128);

impl Secret {
    /// From 0 to 2. Under one pad, two gateways' answers would show where they differ, and so who has records.
    pub fn pad(self, nonce: u32) -> u8 {
        (u64::from_le_bytes(hash(&(self.0, nonce)).as_chunks().0[0]) % 3) as u8
    }

    /// An earlier build has saved a pad in its place.
    pub fn is_whole(self) -> bool {
        self.0 >= 3
    }
}

impl Record {
    /// Its point, if it follows the point `after`.
    pub(super) fn point(&self, after: u64) -> u64 {
        point(after, self.id())
    }
}

pub(super) fn point(after: u64, id: [u8; 16]) -> u64 {
    u64::from_le_bytes(hash(&(after, id)).as_chunks().0[0]) >> 16
}

impl Batch {
    /// Its code, and its length when padded to symbols of `symbol_len` bytes.
    pub fn code(self, symbol_len: usize) -> (ObjectTransmissionInformation, usize) {
        let len = self.len.next_multiple_of(symbol_len);
        let code = ObjectTransmissionInformation::new(len as u64, symbol_len as u16, 1, 1, 1);
        (code, len)
    }
}

impl CampKey {
    /// None unless there are 32 `bytes`.
    pub fn from_bytes(bytes: &[u8]) -> Option<CampKey> {
        let signing = SigningKey::from_bytes(bytes.try_into().ok()?);
        let opening = Deserializable::from_bytes(&signing.to_scalar_bytes()).ok()?;
        Some(CampKey { signing, opening })
    }

    /// What every rover holds.
    pub fn public(&self) -> [u8; 32] {
        self.signing.verifying_key().to_bytes()
    }

    /// That of the rover with this id.
    pub fn key_of(&self, station: StationId) -> ReportKey {
        let mut hasher = blake3::Hasher::new_derive_key("quiet-mesh rover's report key");
        hasher
            .update(self.signing.as_bytes())
            .update(&station.to_le_bytes());
        ReportKey(Zeroizing::new(hasher.finalize().into()))
    }

    /// The report that was `sealed` to it in the window with this `form`, by the rover that it names.
    pub fn open(&self, sealed: &[u8], form: &Form) -> Option<Report> {
        let fresh = Deserializable::from_bytes(sealed.get(..FRESH_LEN)?).ok()?;
        let setup = hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, X25519>;
        let (mut mask_key, mut secret) = ([0; 32], [0; 16]);
        let outer = setup(&OpModeR::Base, &self.opening, &fresh, INFO).ok()?;
        outer.export(MASK, &mut mask_key).ok()?;
        let sealed = masked(sealed, &mask_key, form.run);
        let (id, text) = sealed[FRESH_LEN..].split_at_checked(size_of::<StationId>())?;
        let station = BitReader::new(id).take(WIDTHS[0]).ok()? as StationId;
        let key = match form.has_keys {
            true => self.key_of(station),
            false => ReportKey::default(),
        };
        let mut context = setup(&OpModeR::Psk(key.bundle()), &self.opening, &fresh, INFO).ok()?;
        let text = context.open(text, id).ok()?;
        context.export(PAD, &mut secret).ok()?;
        Report::parse(
            &[id, &text[..]].concat(),
            Secret(u128::from_le_bytes(secret)),
        )
    }
}

impl Report {
    /// None if `camp` is no public key. The `seed` must be fresh and secret.
    pub(super) fn seal(
        &self,
        (camp, own): (&[u8; 32], &ReportKey),
        seed: [u8; 32],
    ) -> Option<Sealed> {
        let mut head = [0; HEAD_LEN];
        let mut bits = BitWriter::new(&mut head);
        for (value, width) in self.fields().into_iter().zip(WIDTHS) {
            bits.put(value.min((1 << width) - 1), width);
        }
        let camp = VerifyingKey::from_bytes(camp).ok()?.to_montgomery();
        let camp = Deserializable::from_bytes(camp.as_bytes()).ok()?;
        // Both have the same fresh key, which travels once.
        let setup = |mode| {
            let random = &mut Seeded(blake3::Hasher::new_keyed(&seed).finalize_xof());
            hpke::setup_sender_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519>(
                &mode, &camp, INFO, random,
            )
            .ok()
        };
        let ((fresh, outer), (_, mut context)) =
            (setup(OpModeS::Base)?, setup(OpModeS::Psk(own.bundle()))?);
        let (id, head) = head.split_at(size_of::<StationId>());
        let text = context
            .seal(&[head, &self.symbol.1[..]].concat(), id)
            .ok()?;
        let (mut mask_key, mut secret) = ([0; 32], [0; 16]);
        outer.export(MASK, &mut mask_key).ok()?;
        context.export(PAD, &mut secret).ok()?;
        Some(Sealed {
            bytes: [&fresh.to_bytes()[..], id, &text].concat(),
            mask_key,
            secret: Secret(u128::from_le_bytes(secret)),
        })
    }

    fn fields(&self) -> [u64; 13] {
        let (condition, batch) = (self.condition, self.batch);
        let (frame, numbers) = match condition.position {
            None => (0, [0.0; 2]),
            Some(Position::Degrees { lat, lon }) => (1, [lat, lon].map(|it| it * A_DEGREE)),
            Some(Position::Metres { x_m, y_m }) => (2, [x_m, y_m].map(|it| it * A_METRE)),
        };
        let [first, second] = numbers.map(|it| (libm::round(it) as i32).cast_unsigned().into());
        [
            self.station.into(),
            frame,
            first,
            second,
            condition.position_age_s.into(),
            condition.battery.map_or(u64::MAX, u64::from),
            condition.alarms.0.into(),
            condition.waiting.into(),
            batch.after,
            batch.upto,
            batch.len as u64,
            self.is_oldest.into(),
            self.symbol.0.into(),
        ]
    }

    fn parse(text: &[u8], secret: Secret) -> Option<Report> {
        let (head, symbol) = text.split_at_checked(HEAD_LEN)?;
        let mut bits = BitReader::new(head);
        let fields = WIDTHS.map(|width| bits.take(width).expect("the head holds them"));
        let [station, frame, first, second, age_s, battery, rest @ ..] = fields;
        let [alarms, waiting, after, upto, len, is_oldest, number] = rest;
        let in_units = |unit: f64| [first, second].map(|it| f64::from(it as i32) / unit);
        let ([lat, lon], [x_m, y_m]) = (in_units(A_DEGREE), in_units(A_METRE));
        let positions = [
            Position::Degrees { lat, lon },
            Position::Metres { x_m, y_m },
        ];
        let [least, most] = super::REPORT_BYTES;
        (least..=most).contains(&symbol.len()).then(|| Report {
            station: station as StationId,
            condition: Condition {
                position: positions.get((frame as usize).wrapping_sub(1)).copied(),
                position_age_s: age_s as u32,
                battery: Some(battery as u8).filter(|&it| it <= 100),
                alarms: Alarms(alarms as u8),
                waiting: waiting as u16,
            },
            batch: Batch {
                after,
                upto,
                len: len as usize,
            },
            is_oldest: is_oldest == 1,
            symbol: (number as u16, symbol.to_vec()),
            secret,
        })
    }
}

/// The core has no randomness of its own.
struct Seeded(blake3::OutputReader);

impl TryCryptoRng for Seeded {}

impl TryRng for Seeded {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}
