//! What kinds of input a tally is made of. A maximum and a sum do not commute, so a total must know of the
//! additions and corrections before it, and a correction of the totals.
//!
//! The row has each tally's [`Makeup`], and so a log that is lost does not take it along. The log also has
//! a *revision*, which names the additions and corrections in the tally. It is 0 exactly while the season has
//! had none, and no two sets of them have the same, but for a chance of 1 in 2³².

use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use super::Log;
use crate::algorithms::{Values, by_field};
use crate::snapshot::count;
use crate::snapshot::rows::{Name, makeup_at, makeup_of};
use crate::wire::mix::mix;
use crate::{Change, Field, FieldKind, InputNumber};

/// The inputs that a tally has had in its season.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Makeup {
    /// Totals alone, or nothing.
    #[default]
    Totals,
    /// Additions alone.
    Additions,
    /// Additions and corrections.
    Corrected,
    /// Totals, and additions or corrections. So it is called too if nothing tells.
    Mixed,
}

/// The revision of each field.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revisions(#[serde(with = "by_field")] pub Values);

/// They follow from the inputs' numbers, which bear on no entry, vote or result.
impl Hash for Revisions {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Makeup {
    /// That of `field`, in the `word` of an entry or a row.
    pub(super) fn of(word: u32, field: usize) -> Self {
        use Makeup::*;
        [Totals, Additions, Corrected, Mixed][makeup_of(word, field) as usize]
    }

    /// Whether a total may have raised a tally of this `value`.
    pub(super) fn has_total(self, value: u32) -> bool {
        self == Makeup::Mixed || self == Makeup::Totals && value > 0
    }
}

impl Log {
    /// What its entries say of its tallies.
    pub(super) fn makeup_word(&self) -> u32 {
        let shifted = |(field, &it): (usize, &Makeup)| makeup_at(it as u32, field);
        self.makeups.iter().enumerate().map(shifted).sum()
    }

    /// The same for another log's `row` of `season`, which does not say. Unless that log has left a trace, it
    /// may have had anything.
    pub(super) fn traced_makeup_word(&self, row: Name, season: u32) -> u32 {
        let traced = |(at, field): (usize, &Field)| {
            let makeup = self.traced_makeup(row, &field.name, season);
            makeup_at(makeup.unwrap_or(Makeup::Mixed) as u32, at)
        };
        self.fields.iter().enumerate().map(traced).sum()
    }

    /// Notes that the input with `number` has made this `change` to `field`, which held `before`.
    pub fn note_change(&mut self, field: usize, before: u32, change: Change, number: InputNumber) {
        let makeup = &mut self.makeups[field];
        *makeup = match change {
            Change::Set(_) | Change::Clear | Change::Add(0) | Change::Subtract(0) => return,
            Change::Total { .. } if *makeup == Makeup::Totals => return,
            Change::Total { .. } => return *makeup = Makeup::Mixed,
            _ if makeup.has_total(before) => Makeup::Mixed,
            Change::Add(_) if *makeup != Makeup::Corrected => Makeup::Additions,
            _ => Makeup::Corrected,
        };
        let input = mix(number.session, number.serial);
        self.revisions.0[field] = revision(mix(self.revisions.0[field].into(), input));
    }

    /// Notes that the tally in `field` goes on from the row with this `name`, of whose makeup nothing tells.
    pub fn doubt_makeup(&mut self, field: usize, name: Name) {
        let row = mix(count(name.run), name.term);
        self.makeups[field] = Makeup::Mixed;
        self.revisions.0[field] = revision(mix(self.revisions.0[field].into(), row));
    }

    /// Begins afresh from the row with this `name` and `word`. Nothing says which additions another log has put in it.
    pub(super) fn take_makeups(&mut self, name: Name, word: u32) {
        for (field, it) in self.fields.iter().enumerate() {
            let makeup = match it.kind {
                FieldKind::Tally => Makeup::of(word, field),
                _ => Makeup::Totals,
            };
            self.makeups[field] = makeup;
            self.revisions.0[field] = match makeup {
                Makeup::Totals => 0,
                _ => revision(mix(count(name.run), name.term)),
            };
        }
    }
}

fn revision(digest: u64) -> u32 {
    (digest as u32).max(1)
}
