//! How often the search reached each thing that it is meant to reach.

use std::collections::BTreeMap;

use serde::Serialize;

/// Counts by name.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Coverage(pub BTreeMap<&'static str, u64>);

impl Coverage {
    pub(crate) fn add(&mut self, what: &'static str, times: u64) {
        if times > 0 {
            *self.0.entry(what).or_default() += times;
        }
    }

    pub(crate) fn count_if(&mut self, what: &'static str, happened: bool) {
        self.add(what, happened.into());
    }

    pub(crate) fn merge(&mut self, other: &Coverage) {
        for (what, &times) in &other.0 {
            self.add(what, times);
        }
    }
}
