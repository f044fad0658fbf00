//! Base camp's answers. They travel in the place of its own rover's report, at two bits a rover.

use alloc::string::String;
use alloc::vec::Vec;

use ed25519_dalek::{Signature, Signer, VerifyingKey};
use serde::{Deserialize, Serialize};

use super::sealed::{CampKey, Report, Secret};
use crate::fleet::hash;
use crate::fleet::lengths::reports::{ANSWERS_A_BYTE, ANSWERS_HEAD_LEN, ROVERS_A_PAGE};
use crate::{Fleet, Run, StationId};

/// The nonce shares four bytes with the age of the last backup, in windows.
const NONCE_BITS: u32 = 24;
const NONCE_MASK: u32 = (1 << NONCE_BITS) - 1;
const NO_BACKUP: u8 = u8::MAX;

/// What base camp says of a report's batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// It has saved those records, and all before them.
    Saved,
    /// It needs more symbols.
    Lacking,
    /// It lacks records before them.
    Behind,
}

/// A verdict that only its rover can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    station: StationId,
    verdict: Verdict,
    secret: Secret,
}

/// One gateway's answers to the reports of one window. Hand it to the station only once all that they say is saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Acknowledgement {
    /// That window's.
    pub run: Run,
    /// With a report's secret, it gives the pad of that answer.
    nonce: u32,
    /// The last run whose records a backup of the gateway's history has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    backed_up: Option<Run>,
    /// A digit for each id, from 1 to 3. A rover that was not heard has 0.
    answers: String,
    /// So that no other client of the station can have a rover believe its records delivered.
    signature: Vec<u8>,
}

impl Answer {
    pub(super) fn new(report: &Report, verdict: Verdict) -> Answer {
        Answer {
            station: report.station,
            verdict,
            secret: report.secret,
        }
    }
}

impl Acknowledgement {
    /// Of two copies of one rover neither is answered, since each would misread the other's answer.
    /// The `nonce` must be drawn afresh.
    pub fn new(
        key: &CampKey,
        (run, nonce): (Run, u32),
        answers: impl IntoIterator<Item = Answer>,
    ) -> Self {
        Self::after_backup(key, (run, nonce), None, answers)
    }

    /// The same from a gateway whose history is `backed_up` through some run, so that rovers may let go of those records.
    pub fn after_backup(
        key: &CampKey,
        (run, nonce): (Run, u32),
        backed_up: Option<Run>,
        answers: impl IntoIterator<Item = Answer>,
    ) -> Self {
        let (mut digits, nonce) = (Vec::<Option<u8>>::new(), nonce & NONCE_MASK);
        for it in answers {
            let (station, digit) = (
                it.station,
                1 + (it.verdict as u8 + it.secret.pad(nonce)) % 3,
            );
            digits.resize(digits.len().max(usize::from(station) + 1), None);
            let own = &mut digits[usize::from(station)];
            *own = Some(own.map_or(digit, |_| 0));
        }
        let answers = digits.iter().map(|it| char::from(b'0' + it.unwrap_or(0)));
        let answers = answers.collect();
        let signature = key
            .signing
            .sign(&hash(&(run, nonce, backed_up, &answers)))
            .to_bytes()
            .into();
        Acknowledgement {
            run,
            nonce,
            backed_up,
            answers,
            signature,
        }
    }

    /// Whether it was made with the key of this `camp`.
    pub fn is_from(&self, camp: &[u8; 32]) -> bool {
        let check = || {
            let signature = Signature::from_slice(&self.signature)?;
            let signed = hash(&(self.run, self.nonce, self.backed_up, &self.answers));
            VerifyingKey::from_bytes(camp)?.verify_strict(&signed, &signature)
        };
        check().is_ok()
    }

    /// As it travels, from the start of a rover that has this `tag`.
    pub(super) fn pack(&self, fleet: &Fleet, tag: u16) -> Vec<u8> {
        let digit = |id| self.answers.as_bytes().get(usize::from(id));
        let digits =
            Vec::from_iter(page(fleet, self.run).map(|id| digit(id).map_or(0, |it| it & 3)));
        let byte = |digits: &[u8]| digits.iter().rfold(0, |byte, it| byte << 2 | it);
        let mut bytes = Vec::from(tag.to_le_bytes());
        bytes.extend(window(fleet, self.run));
        let age = self
            .backed_up
            .and_then(|it| u8::try_from(self.run.checked_sub(it)?.div_ceil(fleet.rest())).ok());
        bytes
            .extend((self.nonce | u32::from(age.unwrap_or(NO_BACKUP)) << NONCE_BITS).to_le_bytes());
        bytes.extend(digits.chunks(ANSWERS_A_BYTE).map(byte));
        bytes
    }
}

/// What one row says to one rover.
pub(super) struct Told {
    /// That of the gateway's rover.
    pub tag: u16,
    pub verdict: Verdict,
    /// A backup has all that this gateway had saved by this run.
    pub backed_up: Option<Run>,
}

/// What those `bytes` say of the report that `station` sent in `run` with this `secret`.
pub(super) fn unpack(
    bytes: &[u8],
    (fleet, station): (&Fleet, StationId),
    (run, secret): (Run, Secret),
) -> Option<Told> {
    let (head, answers) = bytes.split_at_checked(ANSWERS_HEAD_LEN)?;
    let (tag, head) = head.split_first_chunk()?;
    let nonce = head.strip_prefix(&window(fleet, run))?;
    let nonce = u32::from_le_bytes(nonce.try_into().ok()?);
    let (pad, age) = (secret.pad(nonce & NONCE_MASK), (nonce >> NONCE_BITS) as u8);
    let place = page(fleet, run).position(|it| it == station)?;
    let digit = answers.get(place / ANSWERS_A_BYTE)? >> (2 * (place % ANSWERS_A_BYTE)) & 3;
    let verdict = (digit.checked_sub(1)? + 3 - pad) % 3;
    let verdicts = [Verdict::Saved, Verdict::Lacking, Verdict::Behind];
    Some(Told {
        tag: u16::from_le_bytes(*tag),
        verdict: verdicts[usize::from(verdict)],
        backed_up: run
            .checked_sub(Run::from(age) * fleet.rest())
            .filter(|_| age != NO_BACKUP),
    })
}

/// Names that of `run`. Another epoch may have other rovers, and so other places.
fn window(fleet: &Fleet, run: Run) -> [u8; 4] {
    (fleet.epoch() << 16 | u32::from(run as u16)).to_le_bytes()
}

/// The windows from one answer to a rover's next.
pub(super) fn pages(fleet: &Fleet) -> usize {
    fleet.rovers().div_ceil(ROVERS_A_PAGE)
}

/// The rovers whose reports of `run` are answered.
fn page(fleet: &Fleet, run: Run) -> impl Iterator<Item = StationId> {
    let page = (run / fleet.rest() % pages(fleet) as Run) as usize;
    let rovers = (0..fleet.roles().len() as StationId).filter(|&id| fleet.is_rover(id));
    rovers.skip(page * ROVERS_A_PAGE).take(ROVERS_A_PAGE)
}
