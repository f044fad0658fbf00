//! The sealed bundles of orders at the end of a proposal, or of an abort's report.
//!
//! Those of earlier runs stay in the room that would be padding, so they reach a shift that shares no run with
//! their sender's. The oldest go first, so a withdrawal outlasts its order. Urgent ones have half the room to themselves, and
//! so their withdrawals travel as urgent too.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::len_of;
use crate::{Run, StationId};

/// Follows a sealed bundle to the acceptors, and ties it to its sender's row. A copy of that rover has another.
pub(super) type Mark = [u8; 4];

pub(super) fn mark_of(row: &[u8]) -> Mark {
    (super::hash(&row) as u32).to_le_bytes()
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Enclosed {
    /// In which it was sealed.
    pub(super) epoch: u32,
    pub(super) run: Run,
    pub(super) role: Role,
    pub(super) bytes: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Role {
    Carried,
    /// The next such bundle of this alias replaces it.
    Repeats(StationId),
    /// It is urgent, but from no member. So it is in no result, and is not kept.
    Heard,
    /// It is carried, and has an urgent order or the withdrawal of one.
    Urgent,
}

impl Enclosed {
    /// An urgent one that has reached an acceptor with its mark.
    pub fn heard(epoch: u32, run: Run, marked: &[u8]) -> Enclosed {
        Enclosed {
            epoch,
            run,
            role: Role::Heard,
            bytes: marked[..marked.len().saturating_sub(size_of::<Mark>())].to_vec(),
        }
    }

    /// Adds `bundles` to `bytes`, until one would take them beyond `len`.
    pub fn append(bytes: &mut Vec<u8>, len: usize, bundles: impl Iterator<Item = Enclosed>) {
        for it in bundles.map(Some) {
            if bytes.len() + len_of(&it) > len {
                return;
            }
            bytes.extend(postcard::to_allocvec(&it).expect("plain data"));
        }
    }

    /// Adds as many of the `earlier`, which are newest first, as fit in `len`. The latest urgent ones have half that room.
    pub fn keep(bytes: &mut Vec<u8>, len: usize, earlier: impl Iterator<Item = Enclosed>) {
        let mut earlier = Vec::from_iter(earlier);
        let mut left = Some(len.saturating_sub(bytes.len()) / 2);
        let urgent = earlier.extract_if(.., |it| {
            if it.role == Role::Urgent {
                left = left.and_then(|left| left.checked_sub(len_of(&Some(&*it))));
            }
            it.role == Role::Urgent && left.is_some()
        });
        Enclosed::append(bytes, len, urgent);
        Enclosed::append(bytes, len, earlier.into_iter());
    }

    /// Those before any padding, oldest first.
    pub fn read(mut bytes: &[u8]) -> Vec<Enclosed> {
        let mut bundles: Vec<Enclosed> = Vec::new();
        while let Ok((Some(it), rest)) = postcard::take_from_bytes(bytes) {
            bundles.push(it);
            bytes = rest;
        }
        bundles.sort_by_key(|it| it.run);
        bundles
    }
}
