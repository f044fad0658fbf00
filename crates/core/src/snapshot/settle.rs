//! What follows from a proposal.

use alloc::vec::Vec;

use serde_json::{Value, json};

use super::rows::rovers;
use super::{Proposal, Snapshot};
use crate::algorithms::{RELAYS_DOWN, RunContext, TALLY_FIELD, contain, shown};
use crate::{Decision, Fleet, Member, Run, ScheduleKind};

/// Names the list of the runs whose steps a proposal's states lack. It lies among them, so it is saved with them.
const UNSETTLED: &str = "\0unsettled";

impl Proposal {
    /// Has the steps of these earlier `runs` taken first. Their members' rows must be as they left them.
    pub(super) fn owe_steps(&mut self, runs: &[Run]) {
        if !runs.is_empty() {
            let runs = runs.iter().flat_map(|it| it.to_le_bytes());
            self.snapshot
                .states
                .insert(UNSETTLED.into(), runs.collect());
        }
    }

    /// The snapshot that the proposal leaves, and its decision. If the algorithm fails there is none: the
    /// rows stand, but no state changes and no order is carried.
    pub fn settle(&self, fleet: &Fleet) -> (Snapshot, Option<Decision>) {
        let (mut snapshot, run) = (self.snapshot.clone(), self.run());
        let unsettled = snapshot.states.remove(UNSETTLED).unwrap_or_default();
        for &run in unsettled.as_chunks().0 {
            let mut context = RunContext::default();
            if (snapshot.evaluate(fleet, Some(Run::from_le_bytes(run)), &mut context)).is_some() {
                snapshot.states = context.states;
            }
        }
        for &(author, note) in &self.notes {
            snapshot.take_note(fleet, author, note, run);
        }
        let shown = self.letters.iter().map(|(from, it)| {
            let (id, to, text, given, last_run) = (it.id, it.to, &it.text, it.given.run, it.last_run);
            let mut order = json!({"id": id, "from": from, "to": to, "text": text, "given": given, "last_run": last_run});
            if it.given.place > 0 {
                order["place"] = it.given.place.into();
            }
            order
        });
        let mut context = RunContext {
            follows: self.follows,
            orders: shown.collect(),
            ..RunContext::default()
        };
        let Some(mut decision) = snapshot.evaluate(fleet, Some(run), &mut context) else {
            return (snapshot, None);
        };
        if let Value::Object(result) = &mut decision.result
            && fleet.class().schedule == ScheduleKind::Cells
        {
            result.insert(RELAYS_DOWN.into(), json!(self.relays_down));
        }
        // An algorithm that a later epoch added had no part in this run.
        for (name, state) in &mut snapshot.states {
            *state = context.states.remove(name).unwrap_or_default();
        }
        for (from, letter) in &self.letters {
            snapshot.dispatch(*from, letter, run);
        }
        (snapshot, Some(decision))
    }
}

impl Snapshot {
    /// Takes about as long as settling a proposal, for a station that has none: the time that it
    /// spends must not show whether it commits.
    pub fn rehearse(&self, fleet: &Fleet) {
        core::hint::black_box(self.evaluate(fleet, self.run(), &mut RunContext::default()));
    }

    /// Runs the algorithm on the rows that `run` wrote. It leaves its states in `context`.
    fn evaluate(
        &self,
        fleet: &Fleet,
        run: Option<Run>,
        context: &mut RunContext,
    ) -> Option<Decision> {
        let fields = fleet.fields();
        let tally = fields.iter().position(|field| field.name == TALLY_FIELD);
        let (mut members, mut excluded) = (Vec::new(), Vec::new());
        let mut inputs = Vec::with_capacity(fleet.rovers() * fields.len());
        for id in rovers(fleet).chain(self.rows.strays(fleet)) {
            let row = self.row(id);
            context.rovers += 1;
            if row.name.run == run {
                members.push(id);
                inputs.extend(shown(fields, row.values));
                continue;
            }
            excluded.extend(fleet.is_rover(id).then_some(id));
            if let Some(tally) = tally.filter(|_| row.name.run >= self.season_from()) {
                context.absent_sum += u64::from(row.values[tally]);
            }
        }
        let members = members.into_iter().zip(inputs.chunks(fields.len()));
        let members = Vec::from_iter(members.map(|(station, input)| Member { station, input }));
        context.states = self.states.clone();
        let result = contain(|| fleet.algorithm().evaluate_in(&members, context))?;
        Some(Decision { excluded, result }).filter(|it| !context.has_failed && it.is_storable())
    }
}
