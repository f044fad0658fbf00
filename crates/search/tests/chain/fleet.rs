//! A fleet that follows the core's rules, and a judge's notes on it.
//!
//! A run is one step: some rovers enter, a quorum endorses the motion, and any rovers save it. It counts as
//! committed if a quorum has saved it, whether or not a rover learns that.

use std::sync::Arc;

use quiet_mesh_core::Run;
use quiet_mesh_core::chain::{Disk, Entrant, Epoch, Heading, in_force, is_wanted, may_enter};

use crate::story::{Broken::*, Set, Story, members, set_of, subsets};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Breach {
    TwoResults,
    RunUndone,
    SeasonFell,
    NonceUsedTwice,
    ThiefStillIn,
    RunLost,
    NoConvergence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Book {
    pub heading: Heading,
    /// The judge's: whether it builds on every committed run of its era.
    is_sound: bool,
    is_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Machine {
    /// The epochs in its folder, by their places in the story.
    pub held: Set,
    pub book: Option<Book>,
    pub backup: Option<Book>,
    pub disk: Disk,
    pub endorsed: Option<Run>,
    /// The same, whatever becomes of its store. It stands for the mark beside the identity.
    pub reached: Option<Run>,
    pub is_on: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Motion {
    pub epoch: usize,
    pub heading: Heading,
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
    pub commits: [Option<Heading>; 3],
    pub breach: Option<Breach>,
}

impl Fleet {
    pub fn new(story: &Story) -> Self {
        let crates = story.set(story.bounds.calm.unwrap_or(""));
        let machine = |it: usize| Machine {
            held: story.rosters[0] >> it & 1,
            book: None,
            backup: None,
            disk: Disk::Sound,
            endorsed: None,
            reached: None,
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

    pub fn last_commit(&self) -> Option<&Heading> {
        self.commits.iter().flatten().last()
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

    /// Whether each key's nonce, and so each draw, belongs to one moment. The notice's key outlives epochs.
    fn are_nonces_fresh(&self, story: &Story) -> bool {
        let mut uses = Vec::new();
        for (index, now) in (0..self.epochs.len()).flat_map(|it| (0..16).map(move |now| (it, now)))
        {
            if let Some(run) = self.run_at(index, now) {
                let notice = if story.breaks(NoticeNonceIsTheRun) {
                    run
                } else {
                    now as Run
                };
                uses.extend([(Some(index), run, now), (None, notice, now)]);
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
                self.machines[machine].held = set_of(self.in_force(story, machine).into_iter());
            }
            self.machines[machine].held |= 1 << epoch;
        }
    }

    pub fn in_force(&self, story: &Story, machine: usize) -> Option<usize> {
        let epoch = match story.breaks(LatestStartWins) {
            true => (self.folder(machine).filter(|it| it.start.ns <= self.now))
                .max_by_key(|it| it.start.ns),
            false => in_force(self.folder(machine), self.now),
        };
        self.epochs.element_offset(epoch?)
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
                && self.in_force(story, it) == Some(epoch)
                && (may_enter(run, endorsed) || story.breaks(EndorsementsAreForgotten))
        }))
    }

    /// The motions of these `entrants`. There are several only if two books have one name.
    pub fn motions(
        &self,
        story: &Story,
        index: usize,
        entrants: Set,
        show_commits: bool,
    ) -> Vec<Motion> {
        let (mut epoch, era) = (&self.epochs[index], story.era(index));
        let read = |mut book: Heading| {
            match story.bounds.broken {
                Some(ErasAreEqual) => book.epoch = book.epoch.max(epoch.floor.epoch),
                Some(AnyEpochsLastRunIsNewest) => book.epoch = epoch.number,
                Some(SeasonsFall) => book.season = 0,
                Some(SecondChangeAtOnce) if !show_commits => book.joining = None,
                _ => {}
            }
            book
        };
        let entrant = |machine: usize| {
            let Machine {
                book,
                mut disk,
                reached,
                ..
            } = self.machines[machine];
            let vouches = reached < Some(epoch.start.run)
                || story.breaks(LateRoversVouch)
                || story.breaks(AnyEpochsLastRunIsNewest);
            if disk != Disk::Sound && self.now == epoch.start.ns && !vouches {
                disk = Disk::Copied;
            }
            Entrant {
                id: story.id(machine),
                book: book.map(|it| epoch.edition(&read(it.heading))),
                has_committed: book.is_some_and(|it| {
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
        let newest = entries.iter().map(|it| it.book).max().flatten();
        let holders = members(entrants)
            .zip(&entries)
            .filter(|it| it.1.book == newest);
        let mut bases = Vec::from_iter(
            holders.map(|it| self.machines[it.0].book.map(|it| (read(it.heading), it))),
        );
        bases.dedup();
        let own_floor;
        if story.breaks(NoBookMeansOwnVoters) && newest.is_none() {
            own_floor = Epoch {
                floor: epoch.electorate(),
                ..epoch.clone()
            };
            epoch = &own_floor;
        }
        let motion = |base: Option<(Heading, Book)>| {
            let mut heading = epoch.draft(
                self.run_at(index, self.now)?,
                base.as_ref().map(|it| &it.0),
                &entries,
            )?;
            let own = epoch.electorate();
            let has_quorum = epoch.margin(own, story.ids(entrants)) >= 0;
            if story.breaks(VotersMoveAtOnce) || story.breaks(VotersMoveAtABareQuorum) && has_quorum
            {
                heading.joining = heading.joining.or((heading.voters != own).then_some(own));
            }
            let is_sound = |it: Book| it.is_sound && story.era(it.heading.epoch as usize) == era;
            Some(Motion {
                epoch: index,
                heading,
                is_sound: self.commits[era].is_none() || base.is_some_and(|it| is_sound(it.1)),
                follows: base.is_some_and(|it| !it.1.is_committed),
            })
        };
        bases.into_iter().filter_map(motion).collect()
    }

    /// Whether the promises' assumption holds, that a rover of `epoch` has the last committed run.
    pub fn has_a_sound_book(&self, story: &Story, epoch: usize) -> bool {
        let mut books = members(story.rosters[epoch]).filter_map(|it| self.machines[it].book);
        let era = story.era(epoch);
        self.commits[era].is_none()
            || books.any(|it| it.is_sound && story.era(it.heading.epoch as usize) == era)
    }

    pub fn is_quorum(&self, story: &Story, motion: &Motion, rovers: Set) -> bool {
        let joining = motion
            .heading
            .joining
            .filter(|_| !story.breaks(NewVotersNeedNotVote));
        Heading {
            joining,
            ..motion.heading
        }
        .is_quorum(&self.epochs[motion.epoch], story.ids(rovers))
    }

    /// Whether two of the `motions` of one run could both be endorsed.
    pub fn can_endorse_two(&self, story: &Story, motions: &[Motion], players: Set) -> bool {
        let endorses = |rovers| motions.iter().any(|it| self.is_quorum(story, it, rovers));
        subsets(players).any(|it| endorses(it) && endorses(players & !it))
    }

    /// Returns whether it commits.
    pub fn play(&mut self, story: &Story, motion: &Motion, endorsers: Set, savers: Set) -> bool {
        let (
            Motion {
                heading, is_sound, ..
            },
            era,
        ) = (*motion, story.era(motion.epoch));
        let is_committed = self.is_quorum(story, motion, savers);
        if is_committed {
            let last = self.commits[era].replace(heading);
            self.judge(
                last.is_none_or(|it| it.run != heading.run),
                Breach::TwoResults,
            );
            self.judge(
                is_sound && last.is_none_or(|it| it.run < heading.run),
                Breach::RunUndone,
            );
            self.judge(
                last.is_none_or(|it| it.season <= heading.season),
                Breach::SeasonFell,
            );
            let books =
                (self.machines.iter_mut()).flat_map(|it| it.book.iter_mut().chain(&mut it.backup));
            (books.filter(|it| story.era(it.heading.epoch as usize) == era))
                .for_each(|it| it.is_sound = false);
        }
        for machine in members(endorsers | savers) {
            self.machines[machine].endorsed = Some(heading.run);
            let reached = &mut self.machines[machine].reached;
            *reached = (story.bounds.lost_stores > 0)
                .then_some(heading.run)
                .max(*reached);
        }
        for machine in members(savers) {
            self.machines[machine].book = Some(Book {
                heading,
                is_sound,
                is_committed,
            });
            self.machines[machine].disk = Disk::Sound;
        }
        is_committed
    }

    /// Plays the run of each epoch with no fault. Returns the rovers that commit in the highest.
    pub fn play_calmly(&mut self, story: &Story) -> Set {
        let mut committers = 0;
        for epoch in 0..self.epochs.len() {
            let players = self.players(story, epoch);
            if let Some(motion) = self.motions(story, epoch, players, true).first()
                && self.play(story, motion, players, players)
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
            let is_kept = |&it: &usize| {
                is_wanted(&self.epochs[it], self.folder(machine), self.now)
                    || story.breaks(LatestStartWins)
            };
            self.machines[machine].held =
                set_of(members(self.machines[machine].held).filter(is_kept));
            self.machines[machine]
                .endorsed
                .take_if(|it| *it < lowest_run && !may_fall);
            (self.machines[machine].reached).take_if(|it| *it < lowest_run && !may_fall);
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

    /// Each station that is on hears the notice of every epoch that another plays.
    pub fn hear_notices(&mut self, story: &Story) {
        let on = set_of((0..self.machines.len()).filter(|&it| self.machines[it].is_on));
        let played = |it: usize| {
            self.in_force(story, it)
                .filter(|&epoch| story.rosters[epoch] >> it & 1 == 1)
        };
        for epoch in members(set_of(members(on).filter_map(played))) {
            for machine in members(on) {
                let period = |it: usize| self.epochs[it].start.period_ns;
                let is_in_step = self.in_force(story, machine).map(period) == Some(period(epoch));
                if is_in_step || !story.breaks(NoticeKeepsTheEpochsCalendar) {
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
            self.hear_notices(story);
            let committers = self.play_calmly(story);
            self.tick(story);
            let has_vote = |it: &Heading| it.voters == self.epochs[last].electorate();
            committers == story.rosters[last] && self.last_commit().is_some_and(has_vote)
        })
    }
}
