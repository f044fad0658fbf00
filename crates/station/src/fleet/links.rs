//! Gives a roster its place in the chain of epochs: a number, a season, a period and its voters.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::chain::{Electorate, Header};
use quiet_mesh_core::change::RUNS_OF_GRACE;
use quiet_mesh_core::{Class, MAX_EPOCH, Numbering, Run, Stated, Timing};

use super::given::Given;
use super::roster::Roster;

const NS_IN_A_SECOND: u64 = 1_000_000_000;

/// A fleet plays at least one of so many runs.
const LONGEST_REST: u64 = 32;

/// Rivals share a name once in so many times. It is less than a change takes, so the clock catches up.
const SPREAD_MS: u64 = 1 << 20;

const TURN_AWAITED_MS: u32 = 2_000;

/// A station that missed a change of the rest knows only that it began within these, so they are fewer.
const RUNS_OF_GRACE_FOR_A_REST: Run = 8;

impl Roster {
    /// Makes this change due with `first_run`, after so many `runs` to spread. Unless it is a theft or a forced
    /// vote, it lapses if it is much later, since the operator will have made other plans by then.
    pub fn schedule(&mut self, first_run: Run, runs: Run, parent: &Roster) {
        let pace = Run::from(parent.rest.max(1));
        let grace = match self.rest == parent.rest {
            true => RUNS_OF_GRACE * pace + 2 * runs,
            false => RUNS_OF_GRACE_FOR_A_REST * pace,
        };
        self.not_before = first_run;
        self.last_run = (!self.is_theft && !self.is_forced).then_some(first_run + grace);
        self.note_rest(parent);
    }

    /// Goes on with the rests of `parent`, and bounds the number with which its own begins.
    fn note_rest(&mut self, parent: &Roster) {
        let [old, new] = [parent.rest, self.rest].map(|it| Run::from(it.max(1)));
        let mut numbering = Numbering::resting(&parent.rests());
        if old != new {
            let latest = self.last_run.map_or(self.not_before, |it| it + old);
            numbering.bound_change((old, new), self.not_before..=latest);
        }
        self.rests = numbering.rests;
    }

    /// Takes a number that no epoch is known to have had, and names `parent`.
    pub(super) fn take_number(&mut self, parent: &Roster, given: &Given) -> Result<()> {
        self.epoch = parent.epoch.max(given.epoch) + 1;
        ensure!(self.epoch <= MAX_EPOCH, "no epoch is left");
        let (now_ms, latest_ms) = (own_millisecond(), parent.issued_ms.max(given.issued_ms));
        // The time is all that tells two rivals of one number apart. If it is behind, chance must do that.
        self.issued_ms = match now_ms > latest_ms {
            true => now_ms,
            false => latest_ms + 1 + getrandom::u64()? % SPREAD_MS,
        };
        (self.ancestors, self.last_run, self.is_theft) = (parent.as_parent(), None, false);
        self.has_unknown_past = parent.has_unknown_past;
        Ok(())
    }

    /// The seconds from one run's number to the next. They are the same in every epoch.
    pub fn period_s(&self) -> u64 {
        self.class.period_ns() / NS_IN_A_SECOND
    }

    /// Keeps the period of `parent`. A class that asks for a multiple of it rests.
    pub(super) fn keep_period(&mut self, parent: &Roster) -> Result<()> {
        let (fixed_s, asked_s) = (parent.period_s(), self.class.period_s);
        if asked_s != parent.class.period_s {
            let rest = asked_s / fixed_s;
            ensure!(
                asked_s.is_multiple_of(fixed_s) && (1..=LONGEST_REST).contains(&rest),
                "a fleet keeps its period of {fixed_s} s for life, so `period_s` cannot be {asked_s}. With a multiple, of up to {} s, it rests between runs",
                fixed_s * LONGEST_REST
            );
            self.rest = if rest > 1 { rest as u8 } else { 0 };
        }
        self.note_rest(parent);
        let wanted_s = Timing::of(&self.class).deadline_seconds();
        (self.class.period_s, self.class.stated) = (parent.class.period_s, parent.class.stated);
        if self.class != parent.class {
            self.class.stated = Some(Stated::period(fixed_s));
        }
        self.class.state();
        ensure!(
            self.class.validate().is_ok() && is_as_good(&self.class, &parent.class),
            "a run would take {wanted_s:.1} s, and this fleet keeps its period of {fixed_s} s for life: add less, or provision a new fleet"
        );
        Ok(())
    }

    /// Takes the voters of `parent`, or those of a run that has `committed` since. It fails unless this roster
    /// keeps a quorum of all that may have the vote.
    pub(super) fn keep_voters(&mut self, parent: &Roster, committed: Option<Header>) -> Result<()> {
        if parent.fence.is_some() && self.fence.is_none() {
            self.floor = Electorate {
                is_fixed: true,
                ..self.link().electorate()
            };
            return Ok(());
        }
        let committed = committed.filter(|it| it.epoch <= parent.epoch);
        let (mut link, mut earlier) = (self.link(), parent.ledger.voters.clone());
        earlier.extend(parent.link().voters_without_crates());
        earlier.push(parent.link().electorate());
        self.ledger.voters = link.take_voters(parent.link().oldest_voters(), earlier, committed.as_ref()).context(
            "the new epoch might never commit. Change fewer at a time, or first give the vote to the relays that stay with `fleet voters`, and show that the last change has committed with --via FOLDER. If the others are gone for good, say `fleet force` on a fence, or go by hand with --without-old-quorum",
        )?;
        self.floor = link.floor;
        Ok(())
    }
}

/// The time, as no other command on this computer reads it. Commands that wait for one run all wake together.
fn own_millisecond() -> u64 {
    const MILLISECOND: Duration = Duration::from_millis(1);
    // It serves as a lock that needs no file which all users share. One that is never let go must bar no theft.
    let name = SocketAddr::from_abstract_name("quiet-mesh/millisecond").expect("it is short");
    let bind = || (UnixDatagram::bind_addr(&name).inspect_err(|_| sleep(MILLISECOND))).ok();
    let _turn = (0..TURN_AWAITED_MS).find_map(|_| bind());
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    sleep(MILLISECOND);
    now.as_millis() as u64
}

/// Whether a run has been fitted to its period at no more cost than the `parent`'s was, in saves or in hiding.
fn is_as_good(class: &Class, parent: &Class) -> bool {
    let grants_blobs = |it: &Class| {
        let has_no_callers = it.fence.is_some_and(|it| it.shape.callers == 1);
        has_no_callers && it.choices().fence.is_some_and(|it| !it.shares_blobs)
    };
    let was_cut_ms = Some(parent.choices().save_ms).filter(|&it| it < parent.save_ms);
    let least_ms = was_cut_ms.map_or(u64::MAX, |it| it - it / 6);
    class.choices().save_ms >= least_ms.min(class.least_save_ms())
        && (grants_blobs(parent) || !grants_blobs(class))
}

#[test]
fn rivals_that_are_made_at_once_have_different_names() {
    let roles = [quiet_mesh_core::Role::Rover; 4];
    let parent = Roster::new(Class::new(4, 3, 1, 2), &roles, vec!["census".into()]);
    let name = || {
        let mut rival = parent.clone();
        rival.take_number(&parent, &Given::default()).unwrap();
        rival.serial()
    };
    let names = std::thread::scope(|scope| {
        let commands = [(); 8].map(|()| scope.spawn(|| [(); 4].map(|()| name())));
        commands.map(|it| it.join().unwrap()).concat()
    });
    assert_eq!(std::collections::BTreeSet::from_iter(names).len(), 32);
}
