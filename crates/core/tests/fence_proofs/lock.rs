//! Every history of the acceptors' lock, on small fleets. Any frame may be lost, so a station that
//! dies or is cut off is one that is not heard again.

use std::collections::{BTreeSet, HashSet};

use quiet_mesh_core::fence::transport::{Lock, Offer};

const ROVERS: usize = 3;
const QUORUM: usize = 2;

const SECOND_DRAFT: Offer = Offer {
    merit: 9,
    digest: 63,
    backers: 0,
};

/// One broken rule.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    RoverTakesAnotherName,
    RestartedRoverEnters,
    /// The same as a copy that is taken for its original.
    RestartedAcceptorLocks,
    FramesOpenUnderAnyName,
    DraftsNeedNoQuorum,
}

/// The lists that roots have named, and the stations that may draft.
struct Model {
    lists: &'static [&'static [usize]],
    drafters: &'static [usize],
    restarts: u8,
    has_retry: bool,
    start: State,
    flaw: Flaw,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// For each rover, a bit for each name that it has entered under, and whether it still may enter.
    entered: [u8; ROVERS],
    is_spent: [bool; ROVERS],
    /// For each station: its name and its lock, and whether it can no longer become an acceptor.
    acceptors: [Option<(u8, Lock)>; 5],
    is_barred: [bool; 5],
    restarts: u8,
    /// A bit for each draft that some station has taken for the proposal.
    chosen: u64,
}

impl Model {
    fn next(&self, state: &State, mut reach: impl FnMut(State)) {
        let mut step = |change: &dyn Fn(&mut State)| {
            let mut next = state.clone();
            change(&mut next);
            let chosen = next
                .acceptors
                .iter()
                .filter_map(|it| it.as_ref()?.1.chosen());
            next.chosen |= chosen.fold(0, |all, it| all | 1 << it);
            reach(next);
        };
        let (flaw, may_restart) = (self.flaw, state.restarts < self.restarts);
        for rover in 0..ROVERS {
            for name in (0..self.lists.len()).filter(|_| !state.is_spent[rover]) {
                step(&|it| {
                    it.entered[rover] |= 1 << name;
                    it.is_spent[rover] = flaw != Flaw::RoverTakesAnotherName;
                });
            }
            if may_restart {
                step(&|it| {
                    (it.is_spent[rover], it.restarts) =
                        (flaw != Flaw::RestartedRoverEnters, it.restarts + 1)
                });
            }
        }
        for station in 0..5 {
            let Some((name, lock)) = state.acceptors[station] else {
                for (name, list) in (0..).zip(self.lists).filter(|_| !state.is_barred[station]) {
                    let Some(place) = list.iter().position(|&it| it == station) else {
                        continue;
                    };
                    let mut lock = Lock::new(place, list.len());
                    step(&|it| it.acceptors[station] = Some((name, lock)));
                    let entries = state
                        .entered
                        .iter()
                        .filter(|&it| it >> name & 1 == 1)
                        .count();
                    if self.drafters.contains(&station)
                        && (entries >= QUORUM || flaw == Flaw::DraftsNeedNoQuorum)
                    {
                        let digest = 5 * u64::from(state.restarts) + station as u64;
                        lock.offer(Offer {
                            merit: station as u16,
                            digest,
                            backers: 0,
                        });
                        step(&|it| it.acceptors[station] = Some((name, lock)));
                    }
                }
                continue;
            };
            if may_restart {
                step(&|it| {
                    (it.acceptors[station], it.restarts) = (None, it.restarts + 1);
                    it.is_barred[station] = flaw != Flaw::RestartedAcceptorLocks;
                });
            }
            let mut change = |change: &dyn Fn(&mut Lock)| {
                let mut lock = lock;
                change(&mut lock);
                step(&|it| it.acceptors[station] = Some((name, lock)));
            };
            change(&Lock::lock);
            // A retry begins, in which the first drafter has a second draft.
            if self.has_retry {
                change(&Lock::forget_offers);
                if station == self.drafters[0] && lock.locked().is_none() {
                    change(&|it| it.offer(SECOND_DRAFT));
                }
            }
            let opens = |it: &&(u8, Lock)| it.0 == name || flaw == Flaw::FramesOpenUnderAnyName;
            for (_, other) in state.acceptors.iter().flatten().filter(opens) {
                if let Some(offer) = other.best() {
                    // Backers only decide when it locks, and here it may at any time.
                    let backers = 0;
                    change(&|it| it.offer(Offer { backers, ..offer }));
                }
                if let Some(locked) = other.locked() {
                    change(&|it| it.hear_locked(locked));
                }
            }
        }
    }

    /// The states, and each set of proposals that one run can have. It stops at a run with two.
    fn explore(&self) -> (usize, BTreeSet<u64>) {
        let (mut seen, mut chosen) = (HashSet::from([self.start.clone()]), BTreeSet::new());
        let mut left = vec![self.start.clone()];
        while let Some(state) = left.pop() {
            chosen.insert(state.chosen);
            if state.chosen.count_ones() > 1 {
                break;
            }
            self.next(&state, |it| {
                left.extend(seen.insert(it.clone()).then_some(it))
            });
        }
        (seen.len(), chosen)
    }
}

/// Two roots have named lists that share a station.
fn two_lists(flaw: Flaw) -> Model {
    Model {
        lists: &[&[0, 1, 2], &[4, 3, 2]],
        drafters: &[0, 2, 4],
        restarts: 1,
        has_retry: false,
        start: State::default(),
        flaw,
    }
}

/// Every rover has entered under one name.
fn three_acceptors(flaw: Flaw) -> Model {
    let start = State {
        entered: [1; ROVERS],
        is_spent: [true; ROVERS],
        ..State::default()
    };
    Model {
        lists: &[&[0, 1, 2]],
        drafters: &[0, 1, 2],
        restarts: 2,
        has_retry: false,
        start,
        flaw,
    }
}

/// Two of a longer list have locked drafts of their own. Without that, five have too many histories.
fn split(lists: &'static [&'static [usize]]) -> Model {
    let mut model = Model {
        lists,
        drafters: &[0, 1],
        restarts: 1,
        ..three_acceptors(Flaw::None)
    };
    for station in 0..2 {
        let mut lock = Lock::new(station, lists[0].len());
        lock.offer(Offer {
            merit: station as u16,
            digest: station as u64,
            backers: 0,
        });
        lock.lock();
        model.start.acceptors[station] = Some((0, lock));
    }
    model
}

#[test]
fn no_history_has_two_proposals_and_every_draft_is_the_proposal_of_some() {
    let [four, five] = [split(&[&[0, 1, 2, 3]]), split(&[&[0, 1, 2, 3, 4]])];
    for model in [
        two_lists(Flaw::None),
        three_acceptors(Flaw::None),
        four,
        five,
    ] {
        let (states, chosen) = model.explore();
        println!("{:?}: {states} states", model.lists);
        assert!(chosen.iter().all(|it| it.count_ones() <= 1), "{chosen:?}");
        assert!(model.drafters.iter().all(|it| chosen.contains(&(1 << it))));
    }
}

#[test]
fn nor_has_one_with_a_retry_which_may_choose_a_second_draft() {
    let model = Model {
        has_retry: true,
        restarts: 1,
        ..three_acceptors(Flaw::None)
    };
    let (_, chosen) = model.explore();
    assert!(chosen.iter().all(|it| it.count_ones() <= 1), "{chosen:?}");
    assert!(chosen.contains(&(1 << SECOND_DRAFT.digest)));
}

#[test]
fn each_broken_rule_gives_two_proposals() {
    let controls = [
        two_lists(Flaw::RoverTakesAnotherName),
        two_lists(Flaw::RestartedRoverEnters),
        two_lists(Flaw::DraftsNeedNoQuorum),
        Model {
            lists: &[&[0, 1, 2], &[3, 4, 2]],
            drafters: &[0, 1],
            ..two_lists(Flaw::FramesOpenUnderAnyName)
        },
        three_acceptors(Flaw::RestartedAcceptorLocks),
    ];
    for model in controls {
        let (_, chosen) = model.explore();
        assert!(
            chosen.iter().any(|it| it.count_ones() > 1),
            "{:?}",
            model.flaw
        );
    }
}
