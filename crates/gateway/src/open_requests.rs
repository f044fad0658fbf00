//! The open requests in memory. Thousands may wait for a run, so nothing that is done often goes through them all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use crate::request::{Kind, Request};

/// It reads as a map by place. Invariant: each set has the places of just those requests that belong in it.
#[derive(Default)]
pub(crate) struct OpenRequests {
    by_place: BTreeMap<u64, Request>,
    sets: BTreeMap<Set, BTreeSet<u64>>,
    /// Each field's readings.
    readings: BTreeMap<String, BTreeSet<u64>>,
    /// The places that have changed since they were last [taken](Self::take_changed).
    changed: BTreeSet<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Set {
    /// Those of a kind that are not over.
    UnderWay(Kind),
    /// Those that are over.
    Over(Kind),
    /// Those that are not over, and whose fate is `queued`.
    Queued,
}

static NONE: BTreeSet<u64> = BTreeSet::new();

fn sets_of(request: &Request) -> Vec<Set> {
    match (request.is_over, request.news["fate"] == "queued") {
        (true, _) => vec![Set::Over(request.kind)],
        (false, true) => vec![Set::UnderWay(request.kind), Set::Queued],
        (false, false) => vec![Set::UnderWay(request.kind)],
    }
}

impl OpenRequests {
    pub fn insert(&mut self, request: Request) {
        self.remove(request.place);
        for set in sets_of(&request) {
            self.sets.entry(set).or_default().insert(request.place);
        }
        if let Some(field) = request.reading() {
            let places = self.readings.entry(field.to_owned()).or_default();
            places.insert(request.place);
        }
        self.by_place.insert(request.place, request);
    }

    pub fn remove(&mut self, place: u64) -> Option<Request> {
        self.changed.insert(place);
        let request = self.by_place.remove(&place)?;
        (self.sets.values_mut()).for_each(|it| _ = it.remove(&place));
        if let Some(field) = request.reading()
            && let Some(places) = self.readings.get_mut(field)
            && places.remove(&place)
            && places.is_empty()
        {
            self.readings.remove(field);
        }
        Some(request)
    }

    /// Only the one who answers their senders takes them.
    pub fn take_changed(&mut self) -> BTreeSet<u64> {
        std::mem::take(&mut self.changed)
    }

    pub fn places(&self, set: Set) -> &BTreeSet<u64> {
        self.sets.get(&set).unwrap_or(&NONE)
    }

    /// The readings of a `field` after this `place`, in order.
    pub fn readings_after(&self, field: &str, place: u64) -> impl Iterator<Item = &Request> {
        let places = self.readings.get(field).unwrap_or(&NONE);
        places.range(place + 1..).map(|it| &self.by_place[it])
    }

    pub fn last_reading(&self, field: &str) -> Option<&Request> {
        Some(&self.by_place[self.readings.get(field)?.last()?])
    }

    /// That of each field, the latest first.
    pub fn last_readings(&self) -> impl Iterator<Item = &Request> {
        let places = BTreeSet::from_iter(self.readings.values().filter_map(BTreeSet::last));
        places.into_iter().rev().map(|it| &self.by_place[it])
    }
}

impl Deref for OpenRequests {
    type Target = BTreeMap<u64, Request>;

    fn deref(&self) -> &Self::Target {
        &self.by_place
    }
}

/// Chooses which requests to ask after while the station's state stays.
///
/// What changes many fates changes the oldest, as an outcome does, or the newest, as an old disk does. The others
/// take turns, since another client may withdraw an order.
#[derive(Default)]
pub(crate) struct Sampler {
    /// The place at which each kind's turns go on.
    next: BTreeMap<Kind, u64>,
}

/// A sample has so many of the oldest of each kind, as many of the newest, and twice as many whose turn it is.
const AT_EACH_END: usize = 16;

impl Sampler {
    pub fn draw(&mut self, open: &OpenRequests) -> BTreeSet<u64> {
        let mut sample = BTreeSet::new();
        for kind in Kind::ALL {
            let mut places = open.places(Set::UnderWay(kind)).iter().copied();
            sample.extend(places.by_ref().take(AT_EACH_END));
            sample.extend(places.by_ref().rev().take(AT_EACH_END));
            let Some((first, last)) = places.clone().next().zip(places.next_back()) else {
                continue;
            };
            let next = self.next.entry(kind).or_default();
            let from = Some(*next).filter(|it| (first..=last).contains(it));
            let (from, places) = (from.unwrap_or(first), open.places(Set::UnderWay(kind)));
            let in_turn = places.range(from..=last).chain(places.range(first..from));
            for &place in in_turn.take(2 * AT_EACH_END) {
                sample.insert(place);
                *next = place + 1;
            }
        }
        sample
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_with(messages: impl IntoIterator<Item = (Kind, String)>) -> OpenRequests {
        let mut open = OpenRequests::default();
        for (place, (kind, message)) in (0..).zip(messages) {
            let mut request = Request::parse(kind, message.as_bytes()).unwrap();
            request.place = place;
            open.insert(request);
        }
        open
    }

    fn addition(key: u64) -> (Kind, String) {
        (Kind::Input, format!(r#"{{"add": 1, "key": "{key}"}}"#))
    }

    #[test]
    fn a_sample_is_small_has_both_ends_and_every_kind_and_comes_round_to_all() {
        let order = (Kind::Order, r#"{"text": "stop", "key": "a"}"#.to_owned());
        let messages = (0..500).map(addition).chain([order]);
        let open = open_with(messages.chain((501..1000).map(addition)));
        let (mut sampler, mut asked) = (Sampler::default(), BTreeSet::new());
        for _ in 0..1000 / (2 * AT_EACH_END) {
            let sample = sampler.draw(&open);
            assert_eq!(sample.len(), 4 * AT_EACH_END + 1);
            assert!([0, 500, 999].iter().all(|it| sample.contains(it)));
            asked.extend(sample);
        }
        assert_eq!(asked.len(), 1000);
        for count in 0..=4 * AT_EACH_END {
            let few = open_with((0..count as u64).map(addition));
            assert_eq!(sampler.draw(&few).len(), count);
        }
    }

    #[test]
    fn the_sets_follow_each_change_of_a_request() {
        let reading = |key| format!(r#"{{"set": 1, "field": "priority", "key": "{key}"}}"#);
        let mut open = open_with(["a", "b"].map(|it| (Kind::Input, reading(it))));
        assert_eq!(open.take_changed(), [0, 1].into());
        let mut last = open[&1].clone();
        last.refuse_again("overflow");
        open.insert(last);
        assert_eq!(open.take_changed(), [1].into());
        let sets = [
            Set::Queued,
            Set::UnderWay(Kind::Input),
            Set::Over(Kind::Input),
        ];
        assert_eq!(
            sets.map(|it| Vec::from_iter(open.places(it))),
            [[&0], [&0], [&1]]
        );
        for (place, key) in [(1, "b"), (0, "a")] {
            assert_eq!(open.last_reading("priority").unwrap().key, key);
            open.remove(place);
        }
        assert_eq!(open.last_readings().count(), 0);
        assert!(sets.iter().all(|&it| open.places(it).is_empty()));
    }
}
