//! Which rovers one window's answers are for, and what base camp signs of them.

use alloc::vec::Vec;

use ed25519_dalek::{SIGNATURE_LENGTH, Signature, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::fleet::hash;
use crate::fleet::lengths::reports::{ANSWERS_A_BYTE, ANSWERS_HEAD_LEN};
use crate::{Fleet, Run, StationId, TAG_LEN};

/// After so many windows the pages skip a turn, so that a rover which is on at one hour of each day meets its own.
const WINDOWS_IN_STEP: Run = 61;

/// What a gateway must know of the fleet to read one window, and to answer it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Form {
    /// That window's.
    pub run: Run,
    /// Whether every rover has a [key of its own](super::ReportKey).
    pub has_keys: bool,
    pub(super) rest: Run,
    /// The rovers that are answered. A large fleet's take turns.
    pub(super) page: Vec<StationId>,
}

impl Form {
    /// That of the window in `run`.
    pub fn of(fleet: &Fleet, run: Run, has_keys: bool) -> Form {
        let (pages, window) = (pages(fleet), run / fleet.rest());
        let page = ((window + window / WINDOWS_IN_STEP) % pages as Run) as usize;
        let rovers = (0..fleet.roles().len() as StationId).filter(|&id| fleet.is_rover(id));
        let len = fleet.rovers().div_ceil(pages);
        Form {
            run,
            has_keys,
            rest: fleet.rest(),
            page: rovers.skip(page * len).take(len).collect(),
        }
    }

    /// What base camp signs. A rover whose fleet has other rovers or rests by now would misread the `answers`.
    pub(super) fn digest(&self, tag: u16, answers: &[u8]) -> [u8; 32] {
        hash(&("answers", self.run, self.rest, &self.page, tag, answers))
    }

    pub(super) fn is_signed(
        &self,
        camp: &[u8; 32],
        (tag, answers): (u16, &[u8]),
        signature: &[u8],
    ) -> bool {
        let check = || {
            let signature = Signature::from_slice(signature)?;
            VerifyingKey::from_bytes(camp)?.verify_strict(&self.digest(tag, answers), &signature)
        };
        check().is_ok()
    }
}

/// The windows from one answer to a rover's next.
pub(super) fn pages(fleet: &Fleet) -> usize {
    let room = fleet.class().report_row_len() - 1 - ANSWERS_HEAD_LEN - SIGNATURE_LENGTH - TAG_LEN;
    fleet.rovers().div_ceil(room * ANSWERS_A_BYTE)
}
