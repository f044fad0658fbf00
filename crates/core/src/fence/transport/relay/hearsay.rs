//! Which links work both ways. A relay takes a name over no other, or its rovers would enter under a
//! root that cannot hear them. Each watch finds this out afresh.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use super::context::Context;
use super::route::Route;
use crate::Discard;
use crate::fence::Index;
use crate::fence::access::RollCall;
use crate::fence::frames::{Down, Heard, Sign};
use crate::fence::timetable::Layout;

#[derive(Clone, Hash)]
pub(super) struct Hearsay {
    /// A bit for each station in its reach that it has heard.
    heard: u64,
    /// The same by number. In a crowd, several share a bit.
    pub speakers: Vec<Index>,
    /// A thief takes a name from any frame.
    pub is_credulous: bool,
    /// Itself, and the stations that have heard it.
    hearers: Vec<Index>,
    /// Those that it has heard in the watch, and those that they had.
    heard_of: Vec<Index>,
    listeners: Vec<HeardListener>,
    /// The starts that it has heard in the watch.
    watchers: BTreeMap<Index, Sign>,
    /// The stations that it has heard in a retry.
    retriers: BTreeSet<Index>,
    /// Whether this watch is all within a retry. Any other station is then asleep, and not down.
    is_in_retry: bool,
}

/// One whose verdict has arrived.
#[derive(Clone, Copy, Hash)]
pub(super) struct HeardListener {
    pub station: Index,
    pub sign: Sign,
    /// Whom it had heard.
    pub heard: u64,
}

impl Hearsay {
    pub fn new(station: Index) -> Hearsay {
        Hearsay {
            heard: 0,
            speakers: Vec::new(),
            is_credulous: false,
            hearers: vec![station],
            heard_of: Vec::new(),
            listeners: Vec::new(),
            watchers: BTreeMap::new(),
            retriers: BTreeSet::new(),
            is_in_retry: false,
        }
    }

    pub fn begin_watch(&mut self, station: Index, is_in_retry: bool) {
        *self = Hearsay {
            retriers: core::mem::take(&mut self.retriers),
            is_in_retry,
            ..Hearsay::new(station)
        };
    }

    pub fn heard(&self) -> Heard {
        Heard {
            stations: self.heard,
        }
    }

    pub fn down(&self, roll_call: &RollCall) -> Down {
        Down {
            heard: self.heard(),
            stations: roll_call.down(),
        }
    }

    pub fn listeners(&self) -> &[HeardListener] {
        &self.listeners
    }

    pub fn has_hearers(&self) -> bool {
        self.hearers.len() > 1
    }

    /// Notes that a frame has come `from` this station.
    pub fn note(&mut self, context: &Context, from: Index) {
        self.heard |= bit(&context.layout, context.station, from);
        if let Err(place) = self.speakers.binary_search(&from) {
            self.speakers.insert(place, from);
        }
    }

    pub fn note_verdict(&mut self, listener: HeardListener, has_heard_this_one: bool) {
        self.hearers
            .extend(has_heard_this_one.then_some(listener.station));
        self.listeners.push(listener);
    }

    /// Those of the watch with which it has a link both ways.
    pub fn partners(&self) -> impl Iterator<Item = (Index, Sign)> + Clone {
        let watchers = self
            .watchers
            .iter()
            .map(|(&station, &sign)| (station, sign));
        watchers.filter(|it| self.hearers.contains(&it.0))
    }

    pub fn hear_heard(&mut self, route: Route, (from, sign): (Index, Sign), heard: Heard) {
        let context = route.context;
        self.retriers.extend(route.block.is_retry.then_some(from));
        self.note(context, from);
        self.watchers.insert(from, sign);
        let links = context.layout.links(from).iter().enumerate();
        let up = links.filter(|it| heard.stations & Heard::bit(it.0) != 0);
        for it in up.map(|it| *it.1).chain([from]) {
            (self.hearers).extend((it == context.station).then_some(from));
            if let Err(place) = self.heard_of.binary_search(&it) {
                self.heard_of.insert(place, it);
            }
        }
    }

    /// Takes the word of a station that its own frames have a way to.
    pub fn hear_down(
        &self,
        context: &Context,
        from: Index,
        down: &Down,
        roll_call: &mut RollCall,
    ) -> Result<(), Discard> {
        if !self.reaches(&context.layout, from, down.heard.stations) {
            return Err(Discard::Unrelated);
        }
        // One error is taken over, so that all come to agree. More show a sender beyond a break that passes a few
        // frames, to which this whole side seems down.
        let is_heard = |it: Index| it == context.station || self.speakers.contains(&it);
        let errors = (down.stations.iter()).filter(|&&it| is_heard(it) && !roll_call.is_down(it));
        if errors.count() <= 1 {
            down.stations.iter().for_each(|&it| roll_call.hear_down(it));
        }
        Ok(())
    }

    /// Those of which the watch has had no word so far, and whether that shows a flood.
    pub fn silent(&self, roll_call: &RollCall) -> (Vec<Index>, bool) {
        let mut silent = roll_call.silent(&self.heard_of, self.speakers.len());
        silent.retain(|it| !self.is_in_retry || self.retriers.contains(it));
        let is_flood = roll_call.is_flood(&silent);
        (silent, is_flood)
    }

    /// Whether this watch has had any word of `station`.
    pub fn has_word_of(&self, station: Index) -> bool {
        self.speakers.contains(&station) || self.heard_of.contains(&station)
    }

    /// Whether it hears a listener that it or its hearers have answered in vain. That one's acceptors would jam its own.
    pub fn is_exposed(&self, layout: &Layout) -> bool {
        self.listeners.iter().any(|other| {
            let links = layout.links(other.station);
            let is_due = |(it, _): &(Index, u16)| self.hearers.contains(it) && links.contains(it);
            layout.roll(other.station).iter().any(is_due)
                && !self.reaches(layout, other.station, other.heard)
        })
    }

    /// Whether its frames have a way to `other`, which has `heard` those stations.
    fn reaches(&self, layout: &Layout, other: Index, heard: u64) -> bool {
        let is_heard = |&it: &Index| it == other || heard & bit(layout, other, it) != 0;
        self.is_credulous || self.hearers.iter().any(is_heard)
    }
}

/// That of `speaker` in what `hearer` has heard. It is 0 if they are out of reach.
fn bit(layout: &Layout, hearer: Index, speaker: Index) -> u64 {
    (layout.links(hearer).binary_search(&speaker)).map_or(0, Heard::bit)
}
