//! The votes at one relay, from the poll to the decision.

use super::super::gather::Gather;
use super::context::Context;
use super::route::Route;
use crate::fence::frames::{Count, Decision};

/// The invariant: it tells of a decision only if it knows of one.
#[derive(Clone)]
pub(super) struct Tally {
    votes: Gather,
    /// The least distance from which it has heard a frame of the count, with votes or without.
    foremost: u16,
    knows: Knowledge,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Knowledge {
    Undecided,
    /// It has counted a quorum, but word of that must start elsewhere.
    Decided,
    Telling,
}

impl Tally {
    pub fn new(context: &Context) -> Tally {
        Tally {
            votes: Gather::of_votes(context.format()),
            foremost: u16::MAX,
            knows: Knowledge::Undecided,
        }
    }

    pub fn votes(&self) -> &Gather {
        &self.votes
    }

    pub fn knows(&self) -> Knowledge {
        self.knows
    }

    /// Takes one from the relay's own cell, or that of the rover that is parked as this station.
    pub fn add_vote(&mut self, rover: u16) {
        self.votes.add(rover, &[]);
    }

    /// Begins the count's second play.
    pub fn recall(&mut self, route: Route) {
        self.votes.recall(route.distance);
    }

    pub fn count(&self, route: Route, offset: usize) -> Count {
        Count {
            distance: route.front(offset),
            votes: self.votes.list(route.turn(offset), route.row_room()),
        }
    }

    pub fn note_sent(&mut self, route: Route, offset: usize) {
        self.votes.note_sent(route.turn(offset), route.row_room());
    }

    pub fn hear_count(&mut self, count: Count) {
        self.foremost = self.foremost.min(count.distance);
        self.votes.hear(count.distance, &count.votes);
    }

    /// Ends the count.
    pub fn conclude(&mut self, route: Route, is_quorum: bool) {
        assert!(
            self.knows == Knowledge::Undecided,
            "no word of a quorum comes before this"
        );
        if is_quorum {
            self.knows = match self.is_where_votes_end(route) {
                true => Knowledge::Telling,
                false => Knowledge::Decided,
            };
        }
    }

    pub fn decision(&self) -> Option<Decision> {
        (self.knows == Knowledge::Telling).then_some(Decision)
    }

    pub fn hear_decision(&mut self, _: Decision) {
        self.knows = Knowledge::Telling;
    }

    /// Whether it stands near the root, or at a break on the way there. Word of a quorum starts only from
    /// such places. Any relay's keys open it, so a start where the quorum formed would show the fleet's middle.
    pub fn is_where_votes_end(&self, route: Route) -> bool {
        let reach = route.reach();
        route.distance <= reach || route.distance.saturating_sub(self.foremost) < reach / 4
    }
}
