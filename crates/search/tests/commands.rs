//! Every history of four relays that are given two changes in a row and a theft, checked with stateright.
//!
//! The core says which command a station keeps, which one a proposal names, and who is a quorum. A step is a whole
//! run: any relays enter, any hear the proposal, and any of those hear that it has committed.

use quiet_mesh_core::chain::{Candidate, Disk, Entrant, Entrants, Epoch, Header, Named};
use quiet_mesh_core::change::{Ancestors, Holdings, Pending, Source, Standing, Successor};
use quiet_mesh_core::{Role, Run, Serial, StationId, serial_of};
use stateright::{Checker, HasDiscoveries, Model, Property};

const RELAYS: usize = 4;
const ALL: Set = (1 << RELAYS) - 1;

/// The epochs, by their numbers. The theft and the first change are rivals, and the second follows the first.
const THEFT: u32 = 1;
const FIRST: u32 = 2;
const SECOND: u32 = 3;

/// The relay that the theft shuts out, and that the first change does if it is a [replacement](Story::replaces).
const STOLEN: usize = 3;

/// Relays, a bit each.
type Set = u8;

fn each(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..RELAYS).filter(move |it| set >> it & 1 == 1)
}

fn subsets(set: Set) -> impl Iterator<Item = Set> {
    (0..=set).filter(move |it| it & !set == 0)
}

fn serial(epoch: u32) -> Serial {
    serial_of(epoch, epoch.into())
}

fn has_keys(relay: usize, epoch: u32, replaces: bool) -> bool {
    relay != STOLEN || epoch == 0 || (epoch != THEFT && !replaces)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Breach {
    RivalsBegin,
    RunUndone,
    /// The stolen relay's vote has helped its theft to begin, which may leave that with no quorum.
    ThiefVotes,
    /// A run of the first epoch commits after the theft has, and does not begin that.
    ThiefStays,
    /// Calm runs begin an ordinary change ahead of the theft, though none had been named.
    TheftWaits,
    /// A calm run aborts while changes begin one after the other.
    RunLost,
    /// A bare quorum of the first epoch commits nothing, though it does not need a thief whose theft has been named.
    Stall,
}

/// A rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Broken {
    NamesAreForgotten,
    KeylessVote,
    TheftIsOrdinary,
    NamesNeedNoHolders,
    NothingIsDeferred,
    TheftIsDeferred,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Relay {
    epoch: u32,
    pending: Option<u32>,
    /// The last proposal that it has heard, and whether that builds on every commit.
    snapshot: Option<(Header, bool)>,
    has_committed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Fleet {
    run: Run,
    relays: [Relay; RELAYS],
    /// The epochs that a commit has begun, a bit each.
    begun: u8,
    has_commit: bool,
    breach: Option<Breach>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// A relay gets an announcement, or the beacon of an epoch that has begun.
    Offer(usize, u32),
    Beacon(usize, u32),
    Play {
        entrants: Set,
        proposer: usize,
        hearers: Set,
        knowers: Set,
    },
}

struct Story {
    runs: Run,
    broken: Option<Broken>,
    /// Whether the first change shuts the same relay out, as hardware that is worn.
    replaces: bool,
    epochs: [Epoch; 4],
}

impl Story {
    fn new(runs: Run, broken: Option<Broken>, replaces: bool) -> Story {
        let roles = [&[Role::Relay; RELAYS][..], &[Role::Rover]].concat();
        let first = Epoch::first(0, &roles, 1).fenced(0..RELAYS as StationId);
        let epochs = [0, THEFT, FIRST, SECOND].map(|number| {
            let mut epoch = Epoch {
                number,
                ..first.clone()
            };
            epoch
                .fixed
                .retain(|it| has_keys(it.0.into(), number, replaces));
            epoch
        });
        Story {
            runs,
            broken,
            replaces,
            epochs,
        }
    }

    fn successor(&self, epoch: u32) -> Successor {
        let ancestors = Ancestors::default().and(serial(0));
        Successor {
            serial: serial(epoch),
            not_before: 0,
            last_run: None,
            ancestors: if epoch == SECOND {
                ancestors.and(serial(FIRST))
            } else {
                ancestors
            },
            is_theft: epoch == THEFT && self.broken != Some(Broken::TheftIsOrdinary),
            is_forced: false,
            is_unfenced: false,
            season: 0,
            rest: 1,
        }
    }

    /// Returns whether the relay has taken it.
    fn give(&self, relay: &mut Relay, id: usize, epoch: u32, source: Source) -> bool {
        let header = relay
            .snapshot
            .map(|it| it.0)
            .filter(|it| it.epoch == relay.epoch);
        let holdings = Holdings {
            in_force: serial(relay.epoch),
            is_newcomer: false,
            is_unproven: false,
            pending: relay.pending.map(|it| Pending {
                epoch: self.successor(it),
                standing: Standing::Offered,
                has_keys: has_keys(id, it, self.replaces),
            }),
            named: header.and_then(|it| Some(it.command?.serial)),
        };
        match holdings.admit(&self.successor(epoch), source) {
            Ok(Standing::Offered) => relay.pending = Some(epoch),
            Ok(Standing::Committed) => (relay.epoch, relay.pending) = (epoch, None),
            Err(_) => return false,
        }
        true
    }

    fn players(&self, fleet: &Fleet, epoch: u32) -> Set {
        let plays =
            |&id: &usize| fleet.relays[id].epoch == epoch && has_keys(id, epoch, self.replaces);
        each(ALL).filter(plays).map(|it| 1 << it).sum()
    }

    fn draft(&self, fleet: &Fleet, entrants: Set, proposer: usize) -> Option<(Header, bool)> {
        let (own, relay) = (fleet.relays[proposer], |id: usize| &fleet.relays[id]);
        let epoch = &self.epochs[own.epoch as usize];
        let entrant = |id| Entrant {
            id: id as StationId,
            snapshot: relay(id).snapshot.map(|it| epoch.version(&it.0)),
            has_committed: relay(id).has_committed,
            disk: Disk::Sound,
        };
        let fixed = &Vec::from_iter(each(entrants).map(entrant));
        let newest = each(entrants).filter_map(|it| relay(it).snapshot).max();
        let (base, rovers) = (newest.map(|it| it.0), &[]);
        let mut header = epoch.draft(fleet.run, base.as_ref(), Entrants { fixed, rovers })?;
        header
            .command
            .take_if(|_| self.broken == Some(Broken::NamesAreForgotten));
        let offered = own.pending.map(|it| Candidate {
            named: Named {
                serial: serial(it),
                since: fleet.run,
                ends_fence: false,
                is_deferred: false,
            },
            is_in_time: true,
            may_be_deferred: match self.broken {
                Some(Broken::NothingIsDeferred) => false,
                Some(Broken::TheftIsDeferred) => true,
                _ => (self.successor(it).deferred_through((0, 1))).is_some(),
            },
        });
        let holds = |id: StationId| {
            let held = relay(id.into())
                .pending
                .filter(|&it| has_keys(id.into(), it, self.replaces));
            held.is_some() && held == own.pending || self.broken == Some(Broken::NamesNeedNoHolders)
        };
        let mut header = epoch.name_command(header, base.as_ref(), fixed, offered, holds);
        // No disk is lost here, so that only multiplies the states.
        header.idle_from = None;
        Some((header, newest.map_or(!fleet.has_commit, |it| it.1)))
    }

    /// Returns whether the run commits.
    fn play(
        &self,
        fleet: &mut Fleet,
        proposal: Option<(Header, bool)>,
        hearers: Set,
        knowers: Set,
    ) -> bool {
        fleet.run += 1;
        let Some((header, is_sound)) = proposal else {
            return false;
        };
        let begins =
            (header.begins()).and_then(|named| (1..=SECOND).find(|&it| serial(it) == named.serial));
        let may_vote = |&id: &usize| {
            let is_keyless = |epoch| {
                !has_keys(id, epoch, self.replaces) && self.broken != Some(Broken::KeylessVote)
            };
            begins.is_none_or(|it| fleet.relays[id].pending == Some(it) && !is_keyless(it))
        };
        let (epoch, voters) = (
            &self.epochs[header.epoch as usize],
            each(hearers).filter(may_vote),
        );
        let is_quorum =
            |ids: Vec<usize>| header.is_quorum(epoch, ids.iter().map(|&it| it as StationId));
        let commits = is_quorum(voters.clone().collect());
        let needs_thief =
            begins == Some(THEFT) && !is_quorum(voters.filter(|&it| it != STOLEN).collect());
        // Forgotten names would show here first, and are to show what else they break.
        let keeps_thief = fleet.begun >> THEFT & 1 == 1
            && (header.epoch, begins) == (0, None)
            && self.broken != Some(Broken::NamesAreForgotten);
        if commits {
            (fleet.begun, fleet.has_commit) = (fleet.begun | begins.map_or(0, |it| 1 << it), true);
            let rivals = 1 << THEFT | 1 << FIRST;
            let breaches = [
                (fleet.begun & rivals == rivals, Breach::RivalsBegin),
                (!is_sound, Breach::RunUndone),
                (needs_thief, Breach::ThiefVotes),
                (keeps_thief, Breach::ThiefStays),
            ];
            fleet.breach = fleet
                .breach
                .or(breaches.iter().find(|it| it.0).map(|it| it.1));
            (fleet.relays.iter_mut().flat_map(|it| &mut it.snapshot)).for_each(|it| it.1 = false);
        }
        for id in each(hearers) {
            let (relay, knows) = (&mut fleet.relays[id], commits && knowers >> id & 1 == 1);
            (relay.snapshot, relay.has_committed) =
                (Some((header, is_sound)), knows && header.joining.is_some());
            if let Some(epoch) = begins.filter(|&it| knows && relay.pending == Some(it)) {
                (relay.epoch, relay.pending) = (epoch, None);
            }
        }
        commits
    }

    /// Gives the relays that are `on` every beacon and `commands`, and plays a run of theirs with no fault.
    fn play_calmly(&self, fleet: &mut Fleet, on: Set, commands: &[u32]) -> bool {
        let begun = Vec::from_iter((1..=SECOND).filter(|it| fleet.begun >> it & 1 == 1));
        for id in each(on) {
            (begun.iter())
                .for_each(|&it| _ = self.give(&mut fleet.relays[id], id, it, Source::Beacon));
            (commands.iter())
                .for_each(|&it| _ = self.give(&mut fleet.relays[id], id, it, Source::Offer));
        }
        let players = on & self.players(fleet, begun.last().copied().unwrap_or(0));
        let proposal = each(players)
            .next()
            .and_then(|it| self.draft(fleet, players, it));
        self.play(fleet, proposal, players, players)
    }

    /// Plays calm runs from here, in several ways.
    fn lack_of_progress(&self, fleet: &Fleet) -> Option<Breach> {
        let names = |epoch| {
            let mut headers = fleet.relays.iter().filter_map(|it| it.snapshot?.0.command);
            headers.any(|it| it.serial == serial(epoch))
        };
        let mut calm = fleet.clone();
        let commits = [(); 3].map(|()| self.play_calmly(&mut calm, ALL, &[THEFT, FIRST, SECOND]));
        let is_unnamed = fleet.begun == 0 && !names(FIRST);
        let stalls = |on: Set| {
            let mut calm = fleet.clone();
            let needs_thief = names(THEFT) && on >> STOLEN & 1 == 1;
            !needs_thief && !(0..3).any(|_| self.play_calmly(&mut calm, on, &[THEFT, FIRST]))
        };
        let breaches = [
            (is_unnamed && calm.begun != 1 << THEFT, Breach::TheftWaits),
            // Relays that hold a rival learn of a name only from the first.
            (
                commits[1..] != [true; 2] || is_unnamed && !names(THEFT) && !commits[0],
                Breach::RunLost,
            ),
            (
                fleet.begun == 0 && each(ALL).any(|off| stalls(ALL & !(1 << off))),
                Breach::Stall,
            ),
        ];
        breaches.iter().find(|it| it.0).map(|it| it.1)
    }

    fn breach(&self, fleet: &Fleet) -> Option<Breach> {
        fleet.breach.or_else(|| self.lack_of_progress(fleet))
    }

    fn search(self) -> Result<(), Breach> {
        let checker = self
            .checker()
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join();
        println!("{} states", checker.unique_state_count());
        let Some(path) = checker.discovery("no breach") else {
            assert!(
                ["two changes begin", "the theft begins"]
                    .iter()
                    .all(|it| checker.discovery(it).is_some())
            );
            return Ok(());
        };
        let breach = checker
            .model()
            .breach(path.last_state())
            .expect("it has one");
        println!("{breach:?} by {:?}", path.into_actions());
        Err(breach)
    }
}

impl Model for Story {
    type State = Fleet;
    type Action = Step;

    fn init_states(&self) -> Vec<Fleet> {
        let relay = Relay {
            epoch: 0,
            pending: None,
            snapshot: None,
            has_committed: false,
        };
        vec![Fleet {
            run: 0,
            relays: [relay; RELAYS],
            begun: 0,
            has_commit: false,
            breach: None,
        }]
    }

    fn actions(&self, fleet: &Fleet, steps: &mut Vec<Step>) {
        if fleet.run == self.runs {
            return;
        }
        for (id, epoch) in each(ALL).flat_map(|id| (1..=SECOND).map(move |it| (id, it))) {
            steps.push(Step::Offer(id, epoch));
            steps.extend((fleet.begun >> epoch & 1 == 1).then_some(Step::Beacon(id, epoch)));
        }
        for players in (0..=SECOND).map(|it| self.players(fleet, it)) {
            for entrants in subsets(players).filter(|it| it.count_ones() >= 3) {
                for (proposer, hearers) in
                    each(entrants).flat_map(|it| subsets(players).map(move |set| (it, set)))
                {
                    let knowers = subsets(hearers * Set::from(hearers.count_ones() >= 3));
                    steps.extend(knowers.map(|knowers| Step::Play {
                        entrants,
                        proposer,
                        hearers,
                        knowers,
                    }));
                }
            }
        }
    }

    fn next_state(&self, last: &Fleet, step: Step) -> Option<Fleet> {
        let mut fleet = last.clone();
        match step {
            Step::Offer(id, epoch) => self
                .give(&mut fleet.relays[id], id, epoch, Source::Offer)
                .then_some(())?,
            Step::Beacon(id, epoch) => self
                .give(&mut fleet.relays[id], id, epoch, Source::Beacon)
                .then_some(())?,
            Step::Play {
                entrants,
                proposer,
                hearers,
                knowers,
            } => {
                self.play(
                    &mut fleet,
                    Some(self.draft(last, entrants, proposer)?),
                    hearers,
                    knowers,
                );
            }
        }
        // All but the stolen relay are alike.
        fleet.relays[..STOLEN].sort_unstable();
        Some(fleet)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no breach", |story: &Story, it: &Fleet| {
                story.breach(it).is_none()
            }),
            Property::sometimes("two changes begin", |_, it: &Fleet| {
                it.begun >> SECOND & 1 == 1
            }),
            Property::sometimes("the theft begins", |_, it: &Fleet| {
                it.begun >> THEFT & 1 == 1
            }),
        ]
    }
}

#[test]
fn changes_in_a_row_lose_no_run_and_a_theft_waits_for_none() {
    for replaces in [false, true] {
        assert_eq!(Story::new(3, None, replaces).search(), Ok(()));
    }
}

#[test]
fn each_rule_of_commands_is_needed() {
    for (rule, breach) in [
        (Broken::NamesAreForgotten, Breach::RivalsBegin),
        (Broken::KeylessVote, Breach::ThiefVotes),
        (Broken::TheftIsOrdinary, Breach::TheftWaits),
        (Broken::NamesNeedNoHolders, Breach::Stall),
        (Broken::NothingIsDeferred, Breach::Stall),
        (Broken::TheftIsDeferred, Breach::ThiefStays),
    ] {
        let story = Story::new(3, Some(rule), rule == Broken::NothingIsDeferred);
        assert_eq!(story.search(), Err(breach), "{rule:?}");
    }
}

#[test]
#[ignore = "deep"]
fn deep_changes_in_a_row_over_four_runs() {
    for replaces in [false, true] {
        assert_eq!(Story::new(4, None, replaces).search(), Ok(()));
    }
}
