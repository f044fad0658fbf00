//! The epochs in which each machine has belonged to the fleet.

use alloc::vec::Vec;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The epochs in which one machine has been a rover, or a voter. It may leave some out, and never has one too many.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// The first.
    pub since: u32,
    /// Those since in which it was shut out.
    pub gap: Gap,
}

/// The epochs from the first that shut a machine out until the last that let it back in, less any of the
/// last 32 in which it was a rover.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Gap {
    start: u32,
    /// Its high half has a bit for each of those 32, from the latest. With none set, this is stored as the
    /// plain range that releases up to 0.10.0 had.
    end: u64,
}

impl Gap {
    /// Whether the machine was never shut out.
    pub fn is_empty(&self) -> bool {
        self.start >= self.end as u32
    }

    fn contains(&self, epoch: u32) -> bool {
        let (end, was_in) = (self.end as u32, (self.end >> 32) as u32);
        (self.start..end).contains(&epoch) && was_in.unbounded_shr(end - 1 - epoch) & 1 == 0
    }

    /// The same, and the later epochs from `start` until `end`.
    #[must_use]
    pub fn and(self, start: u32, end: u32) -> Gap {
        if self.is_empty() {
            return Gap {
                start,
                end: end.into(),
            };
        }
        let latest = (32..64).zip((self.start..end).rev());
        let was_in = latest.filter(|&(_, epoch)| epoch < start && !self.contains(epoch));
        Gap {
            start: self.start,
            end: was_in.fold(end.into(), |bits, (bit, _)| bits | 1 << bit),
        }
    }
}

impl Membership {
    /// Whether it has that one.
    pub fn includes(&self, epoch: u32) -> bool {
        self.since <= epoch && !self.gap.contains(epoch)
    }
}

/// By id. A relay and a retired id have none. It is stored as a plain list.
///
/// Most neighbours have the same, and a microcontroller has no room for one each.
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

#[test]
fn a_gap_has_every_epoch_that_shut_the_machine_out_and_no_other_of_the_last_32() {
    use rand::prelude::*;
    let rng = &mut SmallRng::seed_from_u64(1);
    let (mut gap, mut out, mut end) = (Gap::default(), Vec::new(), 0);
    for _ in 0..30 {
        let start = end + rng.random_range(1..6);
        end = start + rng.random_range(1..6);
        gap = gap.and(start, end);
        out.extend(start..end);
        assert!(out.iter().all(|&it| gap.contains(it)));
        assert!((end.saturating_sub(32)..end + 2).all(|it| gap.contains(it) == out.contains(&it)));
    }
    let plain = postcard::to_allocvec(&Gap::default().and(200, 300));
    assert_eq!(plain, postcard::to_allocvec(&(200u32..300)));
}
