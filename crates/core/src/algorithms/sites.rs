//! Work sites: the shipped example of an algorithm with a state.

use alloc::borrow::ToOwned;
use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use serde_json::{Value, json};

use crate::{Field, FieldKind, MAX_STATIONS, Member, Stateful, StationId};

pub(super) const FORM: &str = "sites[:RUNS]";

const DEFAULT_GRACE: u16 = 6;

/// Gives each site to at most one rover. A rover asks for a site by setting `site` to its number,
/// and gives it up by setting another, or 0. The lowest id gets a free site.
pub(super) struct Sites {
    name: String,
    /// The runs with members that a rover may miss in a row and keep its site.
    grace: u16,
}

impl Sites {
    /// None if `name` is not of this [`FORM`], and the reason if it is so wrongly.
    pub fn parse(name: &str) -> Option<Result<Self, String>> {
        let grace = super::parameter(name, "sites", DEFAULT_GRACE, 0..=u16::MAX)?;
        let name = name.to_owned();
        Some(grace.map(|grace| Sites { name, grace }))
    }
}

impl Stateful for Sites {
    /// For each site that is taken, its holder and the runs in a row that it has missed.
    type State = BTreeMap<u32, (StationId, u32)>;

    fn name(&self) -> String {
        self.name.clone()
    }

    fn fields(&self) -> Vec<Field> {
        vec![Field::new("site", FieldKind::Reading, 16)]
    }

    /// A rover holds one site at most. Its id may be any on the roster, which has relays too.
    fn max_state_len(&self, rovers: usize) -> usize {
        let len = |most: usize| (most | 1).ilog2() as usize / 7 + 1;
        len(rovers) + rovers * (len(u16::MAX.into()) + len(MAX_STATIONS) + len(self.grace.into()))
    }

    fn longest_result(&self, rovers: usize) -> Option<Value> {
        Some(super::fullest_map(&self.fields()[0], rovers))
    }

    fn step(&self, members: &[Member<'_>], taken: &mut Self::State) -> Value {
        taken.retain(|&site, (holder, missed)| {
            match members.binary_search_by_key(holder, |member| member.station) {
                Ok(index) if members[index].input[0] != site => return false,
                Ok(_) => *missed = 0,
                Err(_) => *missed += u32::from(!members.is_empty()),
            }
            *missed <= self.grace.into()
        });
        for member in members.iter().filter(|member| member.input[0] != 0) {
            taken.entry(member.input[0]).or_insert((member.station, 0));
        }
        let holders = taken.iter().map(|(site, (holder, _))| (site, holder));
        json!(holders.collect::<BTreeMap<_, _>>())
    }
}
