//! What follows from a proposal.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::entry::{Standing, bid_field};
use super::orders::{Letter, Note};
use super::rows::rovers;
use super::unread::Absences;
use super::{Page, Proposal, Snapshot};
use crate::algorithms::{
    CENSUS, RELAYS_DOWN, RunContext, TALLY_FIELD, contain, places, rearranged, shown,
};
use crate::basics::IS_SMALL;
use crate::{Decision, Field, Fleet, Member, Run, ScheduleKind, StationId};

/// Names a proposal's [`Arrears`]. They lie among its states, so they are saved with them.
const ARREARS: &str = "\0arrears";

/// Names the [`Absences`] of the earlier runs among them whose results no rover may have.
const UNREAD: &str = "\0unread";

/// In a proposal that release 0.14.0 has saved, this names runs whose steps are owed and whose rows are whole.
const UNSETTLED: &str = "\0unsettled";

/// What relays could not do to a proposal's states and dispatches, and settling it does first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Arrears {
    /// That of the states.
    pub season: u32,
    /// The dispatches lack what the runs up to this one did.
    pub forgotten: Option<Run>,
    /// The runs since, oldest first. No rover that settled them has handed in what they left.
    pub earlier: Vec<(Receipts, Owed)>,
    /// None if the proposal has no members.
    pub own: Option<Receipts>,
}

/// What a run's entries say of orders.
#[derive(Serialize, Deserialize)]
pub(super) struct Receipts {
    /// The run that it built on, and the last one before it that had members.
    pub follows: Option<Run>,
    pub after: Option<Run>,
    pub standings: Vec<(StationId, Standing)>,
    /// Whether all but the newest receipts are to be dropped, for room.
    pub is_brief: bool,
}

/// The rest of an earlier run.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Owed {
    pub run: Run,
    pub season: u32,
    /// The algorithms that had a state in its epoch.
    pub states: Vec<String>,
    pub members: Vec<StationId>,
    /// Theirs, one after another.
    pub inputs: Vec<u32>,
    pub letters: Vec<(StationId, Letter)>,
    pub notes: Vec<(StationId, Note)>,
    /// Whether a member is missing, since its row has failed its check.
    #[serde(skip)]
    pub is_garbled: bool,
}

/// What a proposal leaves.
#[derive(Clone)]
pub(crate) struct Settlement {
    pub snapshot: Snapshot,
    /// None if the algorithm fails: the rows stand, but no state changes and no order is carried.
    pub decision: Option<Decision>,
    /// Those of the runs that it builds on and that no rover may have read, oldest first.
    pub earlier: Vec<(Page, Decision)>,
}

type Carried<'a> = (&'a [(StationId, Letter)], &'a [(StationId, Note)]);

impl Proposal {
    pub(super) fn owe(&mut self, fleet: &Fleet, arrears: Arrears, unread: &[Absences]) {
        let bytes = postcard::to_allocvec(&(fleet.fields(), arrears)).expect("plain data");
        self.snapshot.states.insert(ARREARS.into(), bytes);
        let unread = postcard::to_allocvec(unread).expect("plain data");
        self.snapshot.states.insert(UNREAD.into(), unread);
    }

    /// No run that it builds on had members after this one.
    pub fn after(&self) -> Option<Run> {
        let arrears = self.snapshot.states.get(ARREARS);
        let arrears = arrears.and_then(|it| postcard::from_bytes::<(Vec<Field>, Arrears)>(it).ok());
        (arrears.and_then(|it| it.1.own)).map_or(self.follows, |it| it.after)
    }

    /// Two parts of its [`Settlement`].
    pub fn settle(&self, fleet: &Fleet) -> (Snapshot, Option<Decision>) {
        let it = self.settlement(fleet, None);
        (it.snapshot, it.decision)
    }

    /// The snapshot that a rover has `held` may let it tell more of the earlier runs. It bears on nothing else.
    pub fn settlement(&self, fleet: &Fleet, held: Option<&Snapshot>) -> Settlement {
        let (mut snapshot, mut earlier) = (self.snapshot.clone(), Vec::new());
        let unread = snapshot.states.remove(UNREAD).unwrap_or_default();
        let unread: Vec<Absences> = postcard::from_bytes(&unread).unwrap_or_default();
        let unsettled = snapshot.states.remove(UNSETTLED).unwrap_or_default();
        for &run in unsettled.as_chunks().0 {
            snapshot.step(fleet, Run::from_le_bytes(run), None, (&[], &[]), None);
        }
        let arrears = snapshot.states.remove(ARREARS);
        if let Some((fields, arrears)) =
            arrears.and_then(|it| postcard::from_bytes::<(Vec<_>, _)>(&it).ok())
        {
            earlier = snapshot.catch_up(fleet, &fields, arrears, (&unread, held));
        }
        let mut decision = snapshot.step(
            fleet,
            self.run(),
            self.follows,
            (&self.letters, &self.notes),
            None,
        );
        (decision.iter_mut()).for_each(|it| name_relays_down(fleet, it, &self.relays_down));
        let is_void = snapshot.header().is_some_and(|it| it.is_void());
        Settlement {
            snapshot,
            decision: decision.filter(|_| !is_void),
            earlier,
        }
    }
}

fn name_relays_down(fleet: &Fleet, decision: &mut Decision, ids: &[StationId]) {
    if let Value::Object(result) = &mut decision.result
        && fleet.class().schedule == ScheduleKind::Cells
    {
        result.insert(RELAYS_DOWN.into(), json!(ids));
    }
}

impl Snapshot {
    /// The inputs of the `arrears` are of these `fields`. Returns the decisions of the `unread` runs.
    fn catch_up(
        &mut self,
        fleet: &Fleet,
        fields: &[Field],
        arrears: Arrears,
        (unread, held): (&[Absences], Option<&Snapshot>),
    ) -> Vec<(Page, Decision)> {
        let (mut decisions, mut dispatched) = (Vec::new(), Vec::new());
        let has_only_census = fleet.needs().states.iter().all(|it| it == CENSUS);
        let mut are_states_exact = true;
        let (mut season, places) = (arrears.season, places(fields, fleet.fields()));
        let mut begin = |snapshot: &mut Snapshot, next, receipts: Option<&Receipts>| {
            if core::mem::replace(&mut season, next) != next {
                snapshot.states.values_mut().for_each(Vec::clear);
            }
            if let Some(it) = receipts {
                snapshot.confirm(fleet, it.after, &it.standings);
                it.is_brief
                    .then(|| snapshot.forget_dispatches_but(it.after));
            }
        };
        dispatched.extend(self.dispatches.iter().map(|it| (it.from, it.content)));
        if let Some(run) = arrears.forgotten.filter(|_| bid_field(fleet).is_some()) {
            self.forget_orders_of(run);
        }
        let steps = arrears.earlier.iter().map(|it| &it.0).chain(&arrears.own);
        self.note_idle(fleet, steps.map(|it| (it.after, it.follows)));
        for (nth, (receipts, owed)) in arrears.earlier.iter().enumerate() {
            let found = unread.iter().find(|it| it.page.run == owed.run);
            // Dispatches are replayed on later rows. Only the first step begins with those that its run had, so in
            // any other a letter is sure to fare alike only if it has never had one.
            let first =
                found.filter(|it| !IS_SMALL && nth == 0 && it.has_roster(fleet, &owed.members));
            let fares_alike = |it: &(_, Letter)| {
                !dispatched.contains(&(it.0, it.1.content()))
                    || first.is_some_and(|own| {
                        self.admits_as_then(fleet, it, own.page, &receipts.standings)
                    })
            };
            // An algorithm's own state may rest on orders or on absent rovers, and each later result on that state.
            let is_exact = are_states_exact && owed.letters.iter().all(fares_alike);
            begin(self, owed.season, Some(receipts));
            let rows = self.rows.clone();
            for (&id, input) in owed.members.iter().zip(owed.inputs.chunks(fields.len())) {
                let mut row = rows.get(id);
                (row.name.run, row.values) = (Some(owed.run), rearranged(input, &places));
                self.rows.set(id, row);
            }
            let absences = found.filter(|it| it.uncovered.is_none());
            are_states_exact = is_exact && absences.is_some() || has_only_census;
            let carried = (&owed.letters[..], &owed.notes[..]);
            let step = |on: &mut Snapshot, absences: Option<&Absences>| {
                on.step(fleet, owed.run, receipts.follows, carried, absences)
            };
            // Only some rovers can complete it, and all must be left with the same states.
            let completed = (found.zip(held).filter(|_| !IS_SMALL))
                .and_then(|(it, held)| it.completed(fleet, held));
            let recalled = completed.and_then(|it| step(&mut self.clone(), Some(&it)));
            let decision = step(self, absences).filter(|_| absences.is_some());
            if let Some((it, mut decision)) = found.zip(decision.or(recalled)).filter(|_| is_exact)
            {
                name_relays_down(fleet, &mut decision, &it.relays_down);
                decisions.push((it.page, decision));
            }
            dispatched.extend(self.dispatches.iter().map(|it| (it.from, it.content)));
            self.rows = rows;
            let added = (self.states.iter_mut()).filter(|it| !owed.states.contains(it.0));
            added.for_each(|it| it.1.clear());
        }
        begin(self, self.season(), arrears.own.as_ref());
        decisions
    }

    /// Takes the step of `run`, whose members are the rows that it wrote. With none it changes nothing.
    /// An earlier run's `absences` stand in for the other rows.
    fn step(
        &mut self,
        fleet: &Fleet,
        run: Run,
        follows: Option<Run>,
        (letters, notes): Carried,
        absences: Option<&Absences>,
    ) -> Option<Decision> {
        let letters = Vec::from_iter(letters.iter().filter(|it| self.admits(it.0, &it.1)));
        for &(author, note) in notes {
            self.take_note(fleet, author, note, run);
        }
        let mut context = RunContext {
            follows,
            orders: letters.iter().map(|(from, it)| it.shown(*from)).collect(),
            ..RunContext::default()
        };
        let decision = self.evaluate(fleet, Some(run), &mut context, absences)?;
        if self.ids().any(|id| self.rows.run(id) == Some(run)) {
            // An algorithm that a later epoch added had no part in this run.
            for (name, state) in &mut self.states {
                *state = context.states.remove(name).unwrap_or_default();
            }
        }
        for (from, letter) in letters {
            self.dispatch(*from, letter, run);
        }
        Some(decision)
    }

    /// Takes about as long as settling a proposal, for a station that has none: the time that it
    /// spends must not show whether it commits.
    pub fn rehearse(&self, fleet: &Fleet) {
        core::hint::black_box(self.evaluate(fleet, self.run(), &mut RunContext::default(), None));
    }

    /// Runs the algorithm on the rows that `run` wrote. It leaves its states in `context`.
    fn evaluate(
        &self,
        fleet: &Fleet,
        run: Option<Run>,
        context: &mut RunContext,
        absences: Option<&Absences>,
    ) -> Option<Decision> {
        let fields = fleet.fields();
        let tally = fields.iter().position(|field| field.name == TALLY_FIELD);
        let (mut members, mut excluded) = (Vec::with_capacity(fleet.rovers()), Vec::new());
        let mut inputs = Vec::with_capacity(fleet.rovers() * fields.len());
        for id in rovers(fleet).chain(self.rows.strays(fleet)) {
            let (written, value) = (self.rows.run(id), |field| self.rows.value(id, field));
            context.rovers += 1;
            if written == run {
                members.push(Member {
                    station: id,
                    input: &[],
                });
                inputs.extend(shown(fields, (0..fields.len()).map(value)));
                continue;
            }
            excluded.extend(fleet.is_rover(id).then_some(id));
            if let Some(tally) = tally.filter(|_| written >= self.season_from()) {
                context.absent_sum += u64::from(value(tally));
            }
        }
        if let Some(it) = absences {
            (context.rovers, context.absent_sum) = (it.rows, it.absent_sum);
            excluded.clone_from(&it.excluded);
        }
        (members.iter_mut().zip(inputs.chunks(fields.len()))).for_each(|(it, own)| it.input = own);
        context.states = self.states.clone();
        let result = contain(|| fleet.algorithm().evaluate_in(&members, context))?;
        Some(Decision { excluded, result }).filter(|it| !context.has_failed && it.is_storable())
    }
}
