//! Base camp's answers. They travel in the place of its own rover's report, at two bits a rover, under its signature.

use alloc::vec::Vec;

use ed25519_dalek::{SIGNATURE_LENGTH, Signer};
use serde::{Deserialize, Serialize};

use super::form::Form;
use super::sealed::{CampKey, Report, Secret};
use crate::fleet::hash;
use crate::fleet::lengths::reports::ANSWERS_A_BYTE;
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
    form: Form,
    /// Tells this gateway's answers from another's, whatever restarts, and does not name its rover.
    pub(super) tag: u16,
    /// A nonce, the age of the last backup, and a digit for each rover of the page, which is 0 if that was not heard.
    answers: Vec<u8>,
    /// So that neither a stolen rover nor another client of the station can have a record called delivered.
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
    /// That of the gateway at `station`. Of two copies of one rover neither is answered, since each would misread the other's answer. The `nonce` must be
    /// drawn afresh. Rovers may let go of the records up to the run through which the history is `backed_up`.
    pub fn new(
        (key, station): (&CampKey, StationId),
        (form, nonce): (Form, u32),
        backed_up: Option<Run>,
        answers: impl IntoIterator<Item = Answer>,
    ) -> Self {
        let (mut digits, nonce) = (vec![None; form.page.len()], nonce & NONCE_MASK);
        for it in answers {
            if let Ok(place) = form.page.binary_search(&it.station) {
                let digit = 1 + (it.verdict as u8 + it.secret.pad(nonce)) % 3;
                digits[place] = Some(digits[place].map_or(digit, |_| 0));
            }
        }
        let age = |it: Run| u8::try_from(form.run.checked_sub(it)?.div_ceil(form.rest.max(1))).ok();
        let age = backed_up.and_then(age).unwrap_or(NO_BACKUP);
        let mut answers = Vec::from((nonce | u32::from(age) << NONCE_BITS).to_le_bytes());
        let byte = |digits: &[Option<u8>]| {
            digits
                .iter()
                .rfold(0, |byte, it| byte << 2 | it.unwrap_or(0))
        };
        answers.extend(digits.chunks(ANSWERS_A_BYTE).map(byte));
        let tag = u16::from_le_bytes(
            hash(&("tag", key.signing.as_bytes(), station))
                .as_chunks()
                .0[0],
        );
        let signature = key
            .signing
            .sign(&form.digest(tag, &answers))
            .to_bytes()
            .into();
        Acknowledgement {
            form,
            tag,
            answers,
            signature,
        }
    }

    /// Whether it was made with the key of this `camp`.
    pub fn is_from(&self, camp: &[u8; 32]) -> bool {
        self.form
            .is_signed(camp, (self.tag, &self.answers), &self.signature)
    }

    /// As it travels. None if it is for another `fleet`'s rovers.
    pub(super) fn pack(&self, fleet: &Fleet) -> Option<Vec<u8>> {
        let Form { run, has_keys, .. } = self.form;
        let parts = [
            &self.tag.to_le_bytes()[..],
            &name(run),
            &self.signature,
            &self.answers,
        ];
        (self.form == Form::of(fleet, run, has_keys)).then(|| parts.concat())
    }
}

/// What one row says to one rover.
pub(super) struct Told {
    /// The gateway's.
    pub tag: u16,
    pub verdict: Verdict,
    /// A backup has all that this gateway had saved by this run.
    pub backed_up: Option<Run>,
}

/// What those `bytes` say of the report that `station` sent in `run` with this `secret`, if its `camp` has signed them.
pub(super) fn unpack(
    bytes: &[u8],
    (fleet, camp, station): (&Fleet, &[u8; 32], StationId),
    (run, secret): (Run, Secret),
) -> Option<Told> {
    let (tag, bytes) = bytes.split_first_chunk()?;
    let (signature, answers) = bytes
        .strip_prefix(&name(run))?
        .split_at_checked(SIGNATURE_LENGTH)?;
    let form = Form::of(fleet, run, true);
    let place = form.page.binary_search(&station).ok()?;
    let answers = answers.get(..size_of::<u32>() + form.page.len().div_ceil(ANSWERS_A_BYTE))?;
    let tag = u16::from_le_bytes(*tag);
    form.is_signed(camp, (tag, answers), signature)
        .then_some(())?;
    let (nonce, digits) = answers.split_first_chunk()?;
    let nonce = u32::from_le_bytes(*nonce);
    let (pad, age) = (secret.pad(nonce & NONCE_MASK), (nonce >> NONCE_BITS) as u8);
    let digit = digits[place / ANSWERS_A_BYTE] >> (2 * (place % ANSWERS_A_BYTE)) & 3;
    let verdict = (digit.checked_sub(1)? + 3 - pad) % 3;
    let verdicts = [Verdict::Saved, Verdict::Lacking, Verdict::Behind];
    Some(Told {
        tag,
        verdict: verdicts[usize::from(verdict)],
        backed_up: run
            .checked_sub(Run::from(age) * fleet.rest())
            .filter(|_| age != NO_BACKUP),
    })
}

/// That of the window in `run`.
fn name(run: Run) -> [u8; 4] {
    (run as u32).to_le_bytes()
}
