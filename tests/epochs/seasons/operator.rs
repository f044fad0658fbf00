//! The epochs of a season.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;

use super::STAYING;
use super::clients::ORE;
use super::field::Field;
use crate::fleet::ROVERS;

pub const MOST_NOTICE: u64 = 10;

/// An epoch that has not been taken back.
#[derive(Clone, Default)]
struct Epoch {
    folder: String,
    retired: BTreeSet<usize>,
    /// The folders of the new hardware that is not in the field yet, by id.
    spares: BTreeMap<usize, String>,
    period_s: u64,
    counts_ore: bool,
}

#[derive(Default)]
pub struct Operator {
    /// From the last epoch that was seen to commit.
    line: Vec<Epoch>,
    made: usize,
    /// Since that one: whether a station may need a folder, or else an announcement, by hand.
    has_gone_by_hand: bool,
    has_changed_timing: bool,
    /// The folders of all hardware that was ever made, and is not in the field.
    pub elsewhere: Vec<String>,
    /// No season but the first begins before the first of these runs.
    pub new_seasons: BTreeSet<u64>,
}

impl Operator {
    pub fn new(field: &Field) -> Self {
        let first = Epoch {
            folder: "fleet".into(),
            period_s: field.fleet.scenario().class.period_s,
            ..Epoch::default()
        };
        Operator {
            line: vec![first],
            ..Operator::default()
        }
    }

    fn last(&self) -> &Epoch {
        self.line.last().unwrap()
    }

    pub fn retired(&self) -> &BTreeSet<usize> {
        &self.last().retired
    }

    pub fn announcement(&self) -> String {
        format!("{}/announcement", self.last().folder)
    }

    pub fn has_seen_commit(&mut self) {
        self.line = vec![self.last().clone()];
    }

    pub fn take_back(&mut self, field: &Field, rng: &mut StdRng) {
        if self.line.len() > 1 {
            let kept = rng.random_range(1..self.line.len());
            (self.line.drain(kept..)).for_each(|it| field.fleet.erase(&it.folder));
            self.change(field, rng);
        }
    }

    /// Makes an epoch that changes anything, and hands it to any stations.
    pub fn change(&mut self, field: &Field, rng: &mut StdRng) {
        let (mut next, mut options, mut new) = (self.last().clone(), String::new(), Vec::new());
        for id in STAYING..field.ids().end {
            let is_changed = rng.random_bool(if id < ROVERS { 0.4 } else { 0.03 });
            let change = match next.retired.contains(&id) {
                _ if !is_changed => continue,
                true => "reinstate",
                false if id >= ROVERS || rng.random() => "replace",
                false => "retire",
            };
            options += &format!(" --{change} {id}");
            next.spares.remove(&id);
            if change == "retire" {
                next.retired.insert(id);
            } else {
                next.retired.remove(&id);
                new.push(id);
            }
        }
        let first_run = field.run + rng.random_range(2..MOST_NOTICE);
        match rng.random_range(0..10) {
            0 => next.period_s = *[300, 600, 1200].choose(rng).unwrap(),
            1 => next.counts_ore = true,
            2 => {
                options += " --new-season";
                self.new_seasons.insert(first_run);
            }
            _ => {}
        }
        let is_by_hand = rng.random_bool(0.15);
        if !is_by_hand {
            options += " --over-the-air";
        }
        if !self.make(field, next, first_run, &options) {
            return;
        }
        self.has_gone_by_hand |= is_by_hand;
        self.set_spares_aside(field, new);
        let anyone = rng.random_range(field.ids());
        let share = if is_by_hand || rng.random() {
            0.85
        } else {
            0.0
        };
        let force = if rng.random_bool(0.7) {
            "--catch-up"
        } else {
            ""
        };
        for id in field
            .ids()
            .filter(|&id| id == anyone || rng.random_bool(share))
        {
            // It may be shut out, or have begun a later epoch of its own.
            field.attempt(&self.rekey(id, force));
        }
    }

    fn rekey(&self, id: usize, options: &str) -> String {
        format!(
            "rekey fleet/station-{id} --from {} {options}",
            self.last().folder
        )
    }

    /// `provision` refuses only a first run that a change of period makes ambiguous.
    fn make(&mut self, field: &Field, mut next: Epoch, first_run: u64, options: &str) -> bool {
        self.made += 1;
        next.folder = format!("epoch-{}", self.made);
        let Epoch {
            folder,
            period_s,
            counts_ore,
            ..
        } = self.last().clone();
        self.has_changed_timing |= (period_s, counts_ore) != (next.period_s, next.counts_ore);
        field.fleet.change_scenario(|it| {
            it.class.period_s = next.period_s;
            it.algorithms.truncate(2);
            it.algorithms
                .extend(next.counts_ore.then(|| format!("max:{ORE}")));
        });
        let has_committed = if self.line.len() == 1 {
            "--has-committed"
        } else {
            ""
        };
        let output = field.attempt(&format!(
            "provision mesh --out {} --after {folder} --first-run {first_run} {options} {has_committed}",
            next.folder
        ));
        let is_ambiguous = String::from_utf8_lossy(&output.stderr).contains("changes the period");
        assert!(output.status.success() || is_ambiguous, "{output:?}");
        self.line.extend(output.status.success().then_some(next));
        output.status.success()
    }

    fn set_spares_aside(&mut self, field: &Field, ids: Vec<usize>) {
        for id in ids {
            let spare = format!("spare-{}-{id}", self.made);
            (field.fleet).rename(&format!("{}/station-{id}", self.last().folder), &spare);
            self.elsewhere.push(spare.clone());
            self.line.last_mut().unwrap().spares.insert(id, spare);
        }
        // An epoch by hand has folders for the earlier spares too.
        for (id, spare) in &self.last().spares {
            let from = format!("{}/station-{id}", self.last().folder);
            if field.fleet.dir().join(&from).exists() {
                field.must(&format!("rekey {spare} --from {from}"));
                field.fleet.erase(&from);
            }
        }
    }

    pub fn field_spares(&mut self, field: &mut Field) {
        for (id, spare) in std::mem::take(&mut self.line.last_mut().unwrap().spares) {
            field.note(format_args!("field {spare}"));
            let (own, old) = (format!("fleet/station-{id}"), format!("old-{spare}"));
            field.fleet.stations.remove(&id);
            field.fleet.rename(&own, &old);
            field.fleet.rename(&spare, &own);
            self.elsewhere.retain(|it| *it != spare);
            self.elsewhere.push(old);
        }
    }

    /// Takes an epoch to every station, if the air cannot mend those that have missed one. Returns
    /// the run from which all are together.
    pub fn visit_all(&mut self, field: &Field) -> Option<u64> {
        let is_by_hand = std::mem::take(&mut self.has_gone_by_hand);
        if !std::mem::take(&mut self.has_changed_timing) && !is_by_hand {
            return None;
        }
        let way = if is_by_hand { "" } else { "--over-the-air" };
        let visit = |operator: &Self| {
            let active = field.ids().filter(|id| !operator.retired().contains(id));
            active.for_each(|id| field.must(&operator.rekey(id, "--catch-up")));
        };
        let first_run = field.run + 2;
        if !self.make(field, self.last().clone(), first_run, way) {
            // The change of period comes first, in the place of the epochs that lead to it.
            let waiting = field.fleet.roster(&self.last().folder).first_run;
            assert!(self.make(field, self.last().clone(), waiting, ""));
        }
        visit(self);
        Some(first_run)
    }

    /// Has one rover pass on an epoch that changes nothing. Returns its first run, unless none can.
    pub fn announce_calmly(&mut self, field: &Field) -> Option<u64> {
        let (next, first_run) = (self.last().clone(), field.run + MOST_NOTICE + 2);
        if !self.make(field, next.clone(), first_run, "--over-the-air") {
            self.has_seen_commit();
            assert!(self.make(field, next, first_run, "--over-the-air"));
        }
        // One that is silent, or has yet to hear the fleet's epoch, sends the operator to another.
        let takes_it = |id| {
            let output = field.attempt(&self.rekey(id, ""));
            let is_behind = String::from_utf8_lossy(&output.stderr).contains("reach no other");
            let is_taken = output.status.success();
            assert!(is_taken || is_behind, "{output:?}\n{}", field.statuses());
            is_taken
        };
        (0..STAYING).any(takes_it).then_some(first_run)
    }
}
