//! The membership of each id. Most neighbours have the same, and a microcontroller has no room for one each.

use alloc::vec::Vec;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Membership;

/// By id. A relay and a retired id have none. It is stored as a plain list.
///
/// Each entry has the id at which its membership ends. The invariant: neighbours differ, so equal lists are equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Memberships(Vec<(usize, Option<Membership>)>);

impl Memberships {
    /// How many ids there are.
    pub fn ids(&self) -> usize {
        self.0.last().map_or(0, |it| it.0)
    }

    /// That of `id`, if it is a rover's.
    pub fn get(&self, id: usize) -> Option<&Membership> {
        let place = self.0.partition_point(|it| it.0 <= id);
        self.0.get(place)?.1.as_ref()
    }

    /// That of each id in turn.
    pub fn iter(&self) -> impl Iterator<Item = Option<&Membership>> + Clone {
        let starts = core::iter::once(0).chain(self.0.iter().map(|it| it.0));
        (starts.zip(&self.0)).flat_map(|(start, (end, it))| (start..*end).map(|_| it.as_ref()))
    }

    /// Changes that of `id`.
    pub fn set(&mut self, id: usize, new: Option<Membership>) {
        let each = |(at, old): (_, Option<_>)| if at == id { new.as_ref() } else { old }.cloned();
        *self = self.iter().enumerate().map(each).collect();
    }
}

impl FromIterator<Option<Membership>> for Memberships {
    fn from_iter<T: IntoIterator<Item = Option<Membership>>>(all: T) -> Self {
        let mut runs: Vec<(usize, Option<Membership>)> = Vec::new();
        for (end, membership) in (1..).zip(all) {
            runs.pop_if(|it| it.1 == membership);
            runs.push((end, membership));
        }
        Memberships(runs)
    }
}

impl Serialize for Memberships {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq((0..self.ids()).map(|id| self.get(id)))
    }
}

impl<'de> Deserialize<'de> for Memberships {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Memberships::from_iter)
    }
}

#[test]
fn they_are_stored_as_a_plain_list() {
    let since = |since| {
        (since > 0).then(|| Membership {
            since,
            ..Default::default()
        })
    };
    let mut plain = [1, 1, 0, 0, 2, 1, 1].map(since).to_vec();
    let mut short = Memberships::from_iter(plain.clone());
    plain[4] = since(1);
    short.set(4, since(1));
    assert_eq!((short.0.len(), short.get(7)), (3, None));
    assert!(short.iter().eq(plain.iter().map(Option::as_ref)));
    let bytes = postcard::to_allocvec(&plain).unwrap();
    assert_eq!(postcard::to_allocvec(&short).unwrap(), bytes);
    assert_eq!(postcard::from_bytes(&bytes), Ok(short));
}
