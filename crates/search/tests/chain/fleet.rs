//! A fleet that follows the core's rules, and a judge's notes on it.
//!
//! A run is one step: some rovers enter, a quorum endorses the proposal, and any rovers save it. It counts as
//! committed if a quorum has saved it, whether or not a rover learns that.

use std::sync::Arc;

use quiet_mesh_core::Run;
use quiet_mesh_core::chain::{Disk, Entrant, Entrants, Epoch, Header, Mark, may_enter};

use crate::story::{Broken::*, Set, Story, members, set_of, subsets};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Breach {
    TwoResults,
    RunUndone,
    SeasonFell,
    NonceUsedTwice,
    RunLost,
    NoConvergence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Snapshot {
    pub header: Header,
    /// The judge's: whether it builds on every committed run of its era.
    is_sound: bool,
    is_committed: bool,
}

/// What a machine knows of its last vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Memory {
    /// Its mark is that of its snapshot.
    Whole,
    /// With whether it lost the rest in this tick.
    OnlyMark(Mark, bool),
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Machine {
    /// The epochs in its folder, by their places in the story.
    pub held: Set,
    pub snapshot: Option<Snapshot>,
    pub backup: Option<Snapshot>,
    pub memory: Memory,
    pub endorsed: Option<Run>,
    pub is_on: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Proposal {
    pub epoch: usize,
    pub header: Header,
    is_sound: bool,
    /// Whether it builds on a run that has not committed.
    pub follows: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fleet {
    pub now: i128,
    pub epochs: Arc<Vec<Epoch>>,
    pub machines: Vec<Machine>,
    /// The last committed run of each era.
    pub commits: [Option<Header>; 3],
    pub breach: Option<Breach>,
}

impl Fleet {
    pub fn new(story: &Story) -> Self {
        let crates = story.set(story.bounds.calm.unwrap_or(""));
        let machine = |it: usize| Machine {
            held: story.rosters[0] >> it & 1,
            snapshot: None,
            backup: None,
            memory: Memory::Whole,
            endorsed: None,
            is_on: crates >> it & 1 == 0,
        };
        Fleet {
            now: 0,
            epochs: vec![story.first_epoch()].into(),
            machines: (0..story.machines.len()).map(machine).collect(),
            commits: [None; 3],
            breach: None,
        }
    }

    pub fn last_commit(&self) -> Option<&Header> {
        self.commits.iter().flatten().last()
    }

    pub fn on(&self) -> Set {
        set_of((0..self.machines.len()).filter(|&it| self.machines[it].is_on))
    }

    pub fn judge(&mut self, holds: bool, breach: Breach) {
        self.breach = self.breach.or((!holds).then_some(breach));
    }

    /// New hardware comes with the epoch in its folder.
    pub fn add(&mut self, story: &Story, epoch: Epoch) {
        let index = self.epochs.len();
        Arc::make_mut(&mut self.epochs).push(epoch);
        for machine in members(story.rosters[index]) {
            if self.machines[machine].held == 0 {
                self.machines[machine].held = 1 << index;
            }
        }
        self.judge(self.are_nonces_fresh(story), Breach::NonceUsedTwice);
    }

    /// Whether each key's nonce, and so each draw, belongs to one moment. The beacon's key outlives epochs.
    fn are_nonces_fresh(&self, story: &Story) -> bool {
        let mut uses = Vec::new();
        for (index, now) in (0..self.epochs.len()).flat_map(|it| (0..16).map(move |now| (it, now)))
        {
            if let Some(run) = self.run_at(index, now) {
                let beacon = if story.breaks(BeaconNonceIsTheRun) {
                    run
                } else {
                    now as Run
                };
                uses.extend([(Some(index), run, now), (None, beacon, now)]);
            }
        }
        uses.sort_unstable();
        uses.dedup();
        uses.windows(2)
            .all(|it| (it[0].0, it[0].1) != (it[1].0, it[1].1))
    }

    fn folder(&self, machine: usize) -> impl Iterator<Item = &Epoch> + Clone {
        members(self.machines[machine].held).map(|it| &self.epochs[it])
    }

    pub fn wants(&self, story: &Story, machine: usize, epoch: usize) -> bool {
        let held = self.machines[machine].held;
        let is_superseded = story.breaks(LaterEpochSupersedes) && held >> epoch > 0;
        held != 0
            && held >> epoch & 1 == 0
            && !is_superseded
            && is_wanted(&self.epochs[epoch], self.folder(machine), self.now)
    }

    /// By air, by hand, catching up and mending are all this.
    pub fn give(&mut self, story: &Story, machine: usize, epoch: usize) {
        if self.wants(story, machine, epoch) {
            if story.breaks(LaterEpochSupersedes) {
                self.machines[machine].held = set_of(self.in_force(machine).into_iter());
            }
            self.machines[machine].held |= 1 << epoch;
        }
    }

    fn in_force(&self, machine: usize) -> Option<usize> {
        self.epochs
            .element_offset(in_force(self.folder(machine), self.now)?)
    }

    pub fn run_at(&self, epoch: usize, now: i128) -> Option<Run> {
        let start = self.epochs[epoch].start;
        (start.after(now, 0) == now).then(|| start.next_run(now))
    }

    /// The machines that can take part in a run of `epoch` now.
    pub fn players(&self, story: &Story, epoch: usize) -> Set {
        let Some(run) = self.run_at(epoch, self.now) else {
            return 0;
        };
        set_of(members(story.rosters[epoch]).filter(|&it| {
            let Machine {
                is_on, endorsed, ..
            } = self.machines[it];
            is_on
                && self.in_force(it) == Some(epoch)
                && (may_enter(run, endorsed) || story.breaks(EndorsementsAreForgotten))
        }))
    }

    /// The proposals of these `entrants`. There are several only if two snapshots have one name.
    pub fn proposals(
        &self,
        story: &Story,
        index: usize,
        entrants: Set,
        show_commits: bool,
    ) -> Vec<Proposal> {
        let (mut epoch, era) = (&self.epochs[index], story.era(index));
        let read = |mut snapshot: Header| {
            match story.bounds.broken {
                Some(ErasAreEqual) => snapshot.epoch = snapshot.epoch.max(epoch.floor.epoch),
                Some(SeasonsFall) => snapshot.season = 0,
                Some(SecondChangeAtOnce) if !show_commits => snapshot.joining = None,
                _ => {}
            }
            snapshot
        };
        let entrant = |machine: usize| {
            let Machine {
                snapshot, memory, ..
            } = self.machines[machine];
            let disk = match memory {
                Memory::Whole => Disk::Sound,
                Memory::OnlyMark(mark, is_new) => {
                    let run = epoch.start.next_run(self.now);
                    let up_from = if is_new { run } else { 0 };
                    match mark.may_have_entered(epoch, run, up_from)
                        && !story.breaks(EntriesAreForgotten)
                    {
                        true => Disk::Unmarked,
                        false => mark.without_snapshot(epoch),
                    }
                }
                Memory::Nothing if story.breaks(UnmarkedRoversCount) => Disk::Sound,
                Memory::Nothing => Disk::Unmarked,
            };
            Entrant {
                id: story.id(machine),
                snapshot: snapshot.map(|it| epoch.version(&read(it.header))),
                has_committed: snapshot.is_some_and(|it| {
                    it.is_committed && show_commits || story.breaks(VotersMoveUnproven)
                }),
                disk: if story.breaks(BehindRoversCount) {
                    Disk::Sound
                } else {
                    disk
                },
            }
        };
        let entries = Vec::from_iter(members(entrants).map(entrant));
        let newest = entries.iter().map(|it| it.snapshot).max().flatten();
        let holders = members(entrants)
            .zip(&entries)
            .filter(|it| it.1.snapshot == newest);
        let mut bases = Vec::from_iter(
            holders.map(|it| self.machines[it.0].snapshot.map(|it| (read(it.header), it))),
        );
        bases.dedup();
        let own_floor;
        if story.breaks(NoSnapshotMeansOwnVoters) && newest.is_none() {
            own_floor = Epoch {
                floor: epoch.electorate(),
                ..epoch.clone()
            };
            epoch = &own_floor;
        }
        let proposal = |base: Option<(Header, Snapshot)>| {
            let mut header = epoch.draft(
                self.run_at(index, self.now)?,
                base.as_ref().map(|it| &it.0),
                Entrants {
                    fixed: &[],
                    rovers: &entries,
                },
            )?;
            let own = epoch.electorate();
            let has_quorum = epoch.margin(own, story.ids(entrants)) >= 0;
            if story.breaks(VotersMoveAtOnce) || story.breaks(VotersMoveAtABareQuorum) && has_quorum
            {
                header.joining = header.joining.or((header.voters != own).then_some(own));
            }
            let is_sound = |it: Snapshot| it.is_sound && story.era(it.header.epoch as usize) == era;
            Some(Proposal {
                epoch: index,
                header,
                is_sound: self.commits[era].is_none() || base.is_some_and(|it| is_sound(it.1)),
                follows: base.is_some_and(|it| !it.1.is_committed),
            })
        };
        bases.into_iter().filter_map(proposal).collect()
    }

    /// Whether the promises' assumption holds, that a rover of `epoch` has the last committed run.
    pub fn has_a_sound_snapshot(&self, story: &Story, epoch: usize) -> bool {
        let mut snapshots =
            members(story.rosters[epoch]).filter_map(|it| self.machines[it].snapshot);
        let era = story.era(epoch);
        self.commits[era].is_none()
            || snapshots.any(|it| it.is_sound && story.era(it.header.epoch as usize) == era)
    }

    pub fn is_quorum(&self, story: &Story, proposal: &Proposal, rovers: Set) -> bool {
        let joining = proposal
            .header
            .joining
            .filter(|_| !story.breaks(NewVotersNeedNotVote));
        Header {
            joining,
            ..proposal.header
        }
        .is_quorum(&self.epochs[proposal.epoch], story.ids(rovers))
    }

    /// Whether two of the `proposals` of one run could both be endorsed.
    pub fn can_endorse_two(&self, story: &Story, proposals: &[Proposal], players: Set) -> bool {
        let endorses = |rovers| proposals.iter().any(|it| self.is_quorum(story, it, rovers));
        subsets(players).any(|it| endorses(it) && endorses(players & !it))
    }

    /// Returns whether it commits.
    pub fn play(
        &mut self,
        story: &Story,
        proposal: &Proposal,
        endorsers: Set,
        savers: Set,
    ) -> bool {
        let (
            Proposal {
                header, is_sound, ..
            },
            era,
        ) = (*proposal, story.era(proposal.epoch));
        let is_committed = self.is_quorum(story, proposal, savers);
        if is_committed {
            let last = self.commits[era].replace(header);
            self.judge(
                last.is_none_or(|it| it.run != header.run),
                Breach::TwoResults,
            );
            self.judge(
                is_sound && last.is_none_or(|it| it.run < header.run),
                Breach::RunUndone,
            );
            self.judge(
                last.is_none_or(|it| it.season <= header.season),
                Breach::SeasonFell,
            );
            let snapshots = (self.machines.iter_mut())
                .flat_map(|it| it.snapshot.iter_mut().chain(&mut it.backup));
            (snapshots.filter(|it| story.era(it.header.epoch as usize) == era))
                .for_each(|it| it.is_sound = false);
        }
        for machine in members(endorsers | savers) {
            self.machines[machine].endorsed = Some(header.run);
        }
        for machine in members(savers) {
            self.machines[machine].snapshot = Some(Snapshot {
                header,
                is_sound,
                is_committed,
            });
            self.machines[machine].memory = Memory::Whole;
        }
        is_committed
    }

    /// Plays the run of each epoch with no fault. Returns the rovers that commit in the highest.
    pub fn play_calmly(&mut self, story: &Story) -> Set {
        let mut committers = 0;
        for epoch in 0..self.epochs.len() {
            let players = self.players(story, epoch);
            if let Some(proposal) = self.proposals(story, epoch, players, true).first()
                && self.play(story, proposal, players, players)
            {
                committers = players;
            }
        }
        committers
    }

    /// Goes on to the next tick, and forgets what can no longer matter.
    pub fn tick(&mut self, story: &Story) {
        self.now += 1;
        let lowest_run = self.lowest_run_after(self.now);
        // An epoch that is yet to be made on a false word may have lower numbers still.
        let may_fall = (self.epochs.len()..story.rosters.len()).any(|it| story.is_marked(it, '?'));
        for machine in 0..self.machines.len() {
            let is_kept = |&it: &usize| is_wanted(&self.epochs[it], self.folder(machine), self.now);
            self.machines[machine].held =
                set_of(members(self.machines[machine].held).filter(is_kept));
            self.machines[machine]
                .endorsed
                .take_if(|it| *it < lowest_run && !may_fall);
            if let Memory::OnlyMark(_, is_new) = &mut self.machines[machine].memory {
                *is_new = false;
            }
        }
    }

    /// No epoch has a run before this one from `now` on.
    pub fn lowest_run_after(&self, now: i128) -> Run {
        self.epochs
            .iter()
            .map(|it| it.start.next_run(now))
            .min()
            .unwrap()
    }

    /// Each station that is on hears the beacon of every epoch that another plays.
    pub fn hear_beacons(&mut self, story: &Story) {
        let on = self.on();
        let played = |it: usize| {
            self.in_force(it)
                .filter(|&epoch| story.rosters[epoch] >> it & 1 == 1)
        };
        for epoch in members(set_of(members(on).filter_map(played))) {
            for machine in members(on) {
                let period = |it: usize| self.epochs[it].start.period_ns;
                let is_in_step = self.in_force(machine).map(period) == Some(period(epoch));
                if is_in_step || !story.breaks(BeaconKeepsTheEpochsCalendar) {
                    self.give(story, machine, epoch);
                }
            }
        }
    }

    /// Whether every rover of the last epoch comes to commit in it, with the vote theirs alone, once the
    /// faults end and one of them has been given that epoch.
    pub fn converges(mut self, story: &Story) -> bool {
        let last = self.epochs.len() - 1;
        self.machines.iter_mut().for_each(|it| it.is_on = true);
        self.give(story, members(story.rosters[last]).next().unwrap(), last);
        (0..32).any(|_| {
            self.hear_beacons(story);
            let committers = self.play_calmly(story);
            self.tick(story);
            let has_vote = |it: &Header| it.voters == self.epochs[last].electorate();
            committers == story.rosters[last] && self.last_commit().is_some_and(has_vote)
        })
    }
}

/// The highest of the epochs `held` that has started. One that goes by hand begins so, and a committed one begins
/// at fewer moments, so this allows every order in which stations can change over.
pub fn in_force<'a>(held: impl IntoIterator<Item = &'a Epoch>, now: i128) -> Option<&'a Epoch> {
    let started = held.into_iter().filter(|it| it.start.ns <= now);
    started.max_by_key(|it| it.number)
}

/// Whether a station that has `held` these would ever play `epoch`.
fn is_wanted<'a>(epoch: &Epoch, held: impl IntoIterator<Item = &'a Epoch>, now: i128) -> bool {
    in_force(held, epoch.start.ns.max(now)).is_none_or(|it| it.number <= epoch.number)
}
