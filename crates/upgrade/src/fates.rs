//! What the outcomes of formats 4 to 9 prove of an input.
//!
//! An entry held the inputs whose first run was at most its run, unless a recovery in between came
//! back without them. The first commit with the rover as a member made that final.

use std::collections::BTreeMap;

use anyhow::Result;
use quiet_mesh_core::{Decision, Run};

use crate::head::Head;
use crate::keys::Takings;
use crate::ledger::{Number, Season};
use crate::outcome::{Outcome, Recovery};
use crate::records::{LEARNED, OUTCOME, Records};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// This run counted it.
    Counted(Run),
    /// The ledger holds it, and no run is known to have counted it.
    Pending,
    /// This run showed that none will count it.
    Lost(Run),
    /// The ledger lacks it, and no run has shown yet whether the row does.
    Missing,
    Unknown,
}

/// One input.
#[derive(Clone, Copy)]
pub(crate) struct Subject {
    pub number: Number,
    pub first_run: Run,
    /// None if its key may have expired.
    pub is_correction: Option<bool>,
}

pub(crate) struct Evidence<'a> {
    pub head: &'a Head,
    pub takings: &'a Takings,
    /// The snapshot's.
    season: Season,
    pub runs: BTreeMap<Run, Known>,
}

/// What the store has of one run.
#[derive(Default)]
pub(crate) struct Known {
    pub outcome: Option<Outcome>,
    /// If it committed or learned the run: whether that had the rover as a member.
    is_member: Option<bool>,
    /// Whether the result shows that no season began with it.
    has_tallies: bool,
}

impl<'a> Evidence<'a> {
    pub fn read(
        records: &Records,
        (head, season): (&'a Head, Season),
        takings: &'a Takings,
    ) -> Result<Self> {
        let mut runs = BTreeMap::<Run, Known>::new();
        let note = |known: &mut Known, decision: &Decision| {
            let is_member = !decision.excluded.contains(&head.station);
            known.has_tallies = is_member || decision.result["season_sum"].as_u64() > Some(0);
            known.is_member = Some(is_member);
        };
        for found in records.of_kind(LEARNED) {
            let (run, value) = found?;
            note(runs.entry(run).or_default(), &value.json()?);
        }
        for found in records.of_kind(OUTCOME) {
            let (run, value) = found?;
            let (known, mut outcome) = (runs.entry(run).or_default(), value.json::<Outcome>()?);
            outcome.format = value.format;
            if let Some(decision) = outcome.decision.take() {
                note(known, &decision);
                outcome.is_commit = true;
            }
            known.outcome = Some(outcome);
        }
        Ok(Evidence {
            head,
            takings,
            season,
            runs,
        })
    }

    pub fn verdict(&self, subject: Subject) -> Verdict {
        let first_run = subject.first_run;
        let mut held = self.takings.is_stored(subject.number).then_some(true);
        let (mut has_copy, mut knows_season, mut was_added) = (false, true, false);
        let outcomes = self.runs.range(first_run.saturating_sub(1)..);
        for (run, outcome) in outcomes.filter_map(|(&run, it)| Some((run, it.outcome.as_ref()?))) {
            // The copies' inputs differ, and the mesh keeps those of only one.
            has_copy |= outcome.clone_heard && run >= first_run;
            let mut closed_through = outcome.closed_through;
            if let Some(recovery) = &outcome.recovery {
                // Format 8 added a returning rover's inputs to the other's row, which may not have had
                // them yet when the rover left it again.
                held = self.after(recovery, subject, held);
                held = held.filter(|_| !was_added || recovery.absence.is_none());
                was_added |= Some(first_run) <= recovery.replaced_through && outcome.format < 9;
                knows_season &= first_run >= recovery.seasons_from;
                let vouched = recovery.vouched.iter();
                closed_through = (vouched.filter_map(|it| it.holdings.closed_through(first_run)))
                    .next()
                    .or(closed_through);
            }
            held = held.filter(|_| !outcome.doubtful_runs.contains(&first_run));
            if outcome.void_corrections.contains(&first_run) && held == Some(true) {
                held = (subject
                    .is_among(&outcome.void_inputs)
                    .or(subject.is_correction))
                .map(|is_void| !is_void);
                if held == Some(false) && !has_copy {
                    return Verdict::Lost(run);
                }
            }
            // No result of the new season has it, so the old season's last one must be named.
            if let Some(last) = closed_through.filter(|&it| it >= first_run)
                && held == Some(true)
                && !has_copy
                && knows_season
            {
                return self.counted_by(last, subject);
            }
            // An entry from before a restart may follow a loss that only the next recovery will show.
            let is_final = !outcome.recovering || run == first_run && held == Some(true);
            if outcome.counted.is_some() && is_final && run >= first_run {
                return match held.filter(|_| !has_copy) {
                    Some(true) if knows_season => self.counted_by(run, subject),
                    Some(false) => Verdict::Lost(run),
                    _ => Verdict::Unknown,
                };
            }
        }
        match has_copy || !knows_season {
            true => Verdict::Unknown,
            false => self.by_ledger(subject, held),
        }
    }

    /// The verdict on an input that no outcome settles, and that the outcomes say is `held`.
    fn by_ledger(&self, subject: Subject, mut held: Option<bool>) -> Verdict {
        let (first_run, mut ledger) = (subject.first_run, &self.head.ledger);
        if let Some(vouched) = &self.head.vouched {
            ledger = vouched;
            if Some(first_run) <= vouched.last_run() {
                held = (vouched.holdings.holds(first_run, subject.number)).or(held.filter(|_| {
                    // The store's own last entry is one that the own entry goes on from.
                    Some(first_run) <= self.head.ledger.anchor.run
                        && vouched.unbroken_from <= first_run
                }));
                held = held.map(|it| it && subject.is_among(&vouched.void) != Some(true));
            } else if held.is_none() {
                held = Some(false);
            }
        }
        match (held, ledger.holdings.closed_through(first_run)) {
            (Some(true), Some(last)) => self.counted_by(last, subject),
            (Some(true), None) => self.unless_doubted(Verdict::Pending, Run::MAX, subject),
            (Some(false), _) => Verdict::Missing,
            (None, _) if Some(first_run) > ledger.last_run() => Verdict::Missing,
            (None, _) => Verdict::Unknown,
        }
    }

    /// Whether the rover holds the input after `recovery`, if that can be told.
    fn after(&self, recovery: &Recovery, subject: Subject, before: Option<bool>) -> Option<bool> {
        let Subject {
            first_run, number, ..
        } = subject;
        let (lineage, is_stored) = (&self.head.lineage, self.takings.is_stored(number));
        let vouched = recovery.vouched.as_ref();
        let listed = vouched.and_then(|it| it.holdings.holds(first_run, number));
        let is_own = is_stored
            || listed == Some(true)
            || lineage.sessions.iter().any(|it| it.id == number.session);
        let is_after = |run: Option<Run>| run < Some(first_run);
        match &recovery.absence {
            _ if !is_own && !is_after(recovery.replaced_through) => return None,
            Some(it) if (it.first..=it.last).contains(&first_run) => return Some(false),
            _ if recovery.since_run.map_or(0, |it| it + 1) < first_run => return before,
            // No entry that survived holds it, so only the store can.
            _ if is_after(recovery.restored_through) => return Some(is_stored),
            _ if recovery.may_be_a_copys && is_stored => return None,
            _ => {}
        }
        if let Some(vouched) = vouched {
            if subject.is_among(&vouched.void) == Some(true) {
                return Some(false);
            }
            // An own entry may be old too, and no row shows that it has all of its last run.
            let is_last = recovery.restored_through == Some(first_run) && is_after(vouched.row_run);
            if listed.is_some() || is_last {
                return listed;
            }
        }
        match recovery.unbroken_from {
            None => before,
            // Replaced hardware may have gone on taking inputs in another's term.
            Some(term) if term <= first_run && !is_stored => {
                (lineage.hardware == 0).then_some(true)
            }
            Some(_) => before.filter(|_| !recovery.disk_was_old),
        }
    }

    /// The verdict on an input that the rover held up to `run`, which had it as a member.
    fn counted_by(&self, run: Run, subject: Subject) -> Verdict {
        self.unless_doubted(Verdict::Counted(run), run, subject)
    }

    /// Format 5 did not note the last run of a season to count the rover. And as it entered the next, it
    /// kept only as much of a correction as the new tally could bear.
    fn unless_doubted(&self, verdict: Verdict, last: Run, subject: Subject) -> Verdict {
        let first_run = subject.first_run;
        let is_commit = |it: &(&Run, &Known)| it.1.outcome.as_ref().is_some_and(|it| it.is_commit);
        // It had entered any season that began by then, before it took the input.
        let settled = self
            .runs
            .range(..first_run.saturating_sub(1))
            .rfind(is_commit);
        let unsettled = settled.map_or(0, |it| it.0 + 1);
        let Some(start) = self.season_start(unsettled, last) else {
            return verdict;
        };
        let entered = self.runs.range(start..).find(is_commit);
        if (entered.and_then(|it| it.1.outcome.as_ref())).is_none_or(|it| it.format > 5) {
            return verdict;
        }
        let is_member = |run: Run| self.runs.get(&run).and_then(|it| it.is_member);
        let mut earlier = first_run..start;
        let verdict = match earlier.clone().find(|&it| is_member(it) != Some(false)) {
            None => verdict,
            Some(_) => match earlier.find(|&it| is_member(it) == Some(true)) {
                Some(run) => return self.counted_by(run, subject),
                None => Verdict::Unknown,
            },
        };
        match subject.is_correction == Some(false) || self.is_covered(subject, start) {
            true => verdict,
            false => Verdict::Unknown,
        }
    }

    /// The runs that may have been the last of their seasons to count the rover.
    pub fn last_rows(&self) -> impl Iterator<Item = Run> {
        let counting = (self.runs.iter()).filter_map(|(&run, it)| it.is_member?.then_some(run));
        let next = counting.clone().skip(1).chain([Run::MAX]);
        (counting.zip(next))
            .filter_map(|(run, next)| self.season_start(run + 1, next).and(Some(run)))
    }

    /// The last of the runs `first..=last` with which a season may have begun. The snapshot knows the latest.
    pub fn season_start(&self, first: Run, last: Run) -> Option<Run> {
        let latest = self.season.from.filter(|&it| it >= first)?;
        if latest <= last {
            return Some(latest);
        }
        let may_be_first = |run: &Run| self.runs.get(run).is_none_or(|it| !it.has_tallies);
        (first..=last)
            .rfind(may_be_first)
            .filter(|_| self.season.number > 1)
    }

    /// Whether the correction's own session had added enough for it, in the season from run `start` on.
    fn is_covered(&self, subject: Subject, start: Run) -> bool {
        let keyed = &self.takings.keyed;
        let keyed = &keyed[..keyed.partition_point(|it| it.number <= subject.number)];
        let Some(own) = keyed.last().filter(|it| it.number == subject.number) else {
            return false;
        };
        let of_season = (keyed.iter().rev())
            .take_while(|it| it.number.session == own.number.session && it.first_run >= start);
        let amounts = of_season.filter(|it| it.field == own.field);
        own.first_run >= start && amounts.filter_map(|it| it.change.amount()).sum::<i64>() >= 0
    }
}

impl Subject {
    /// Whether it is one of the `listed`, which are all or none of each first run.
    fn is_among(self, listed: &[(Run, Number)]) -> Option<bool> {
        let is_known = listed.iter().any(|it| it.0 == self.first_run);
        is_known.then(|| listed.contains(&(self.first_run, self.number)))
    }
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::Change;
    use serde_json::json;

    use super::*;
    use crate::keys::Keyed;

    /// The verdict on the last of a session's `inputs`, by outcomes of format 5. The rover was a member
    /// of the runs with `true`, and committed or learned each. Its snapshot is of `season`.
    fn verdict(season: (u32, Run), runs: &[(Run, bool, u8)], inputs: &[(Run, i64)]) -> Verdict {
        let mut records = Records::default();
        for &(run, is_member, kind) in runs {
            let excluded = Vec::from_iter((!is_member).then_some(0));
            let sum = u8::from(run != season.1);
            let decision = json!({ "excluded": excluded, "result": { "season_sum": sum } });
            let outcome = json!({ "decision": decision, "counted": is_member.then_some([0]) });
            records.put(
                5,
                (kind, run),
                if kind == OUTCOME { &outcome } else { &decision },
            );
        }
        let session = (9u64, inputs.len(), 0..0, None::<u64>);
        records.put(5, crate::records::INDEX, &(session, 0, (0, 0, 0), 0));
        let mut takings = Takings::read(&records, &[]).unwrap();
        takings.keyed.extend(
            (0..)
                .zip(inputs)
                .map(|(serial, &(first_run, amount))| Keyed {
                    key: [0; 16],
                    field: [0; 16],
                    change: Change::by(amount).unwrap(),
                    first_run,
                    number: Number { session: 9, serial },
                }),
        );
        let (head, (number, from)) = (Head::default(), (season.0, Some(season.1)));
        let evidence = Evidence::read(&records, (&head, Season { number, from }), &takings);
        let last = takings.keyed[inputs.len() - 1];
        evidence.unwrap().verdict(Subject {
            number: last.number,
            first_run: last.first_run,
            is_correction: Some(matches!(last.change, Change::Subtract(_))),
        })
    }

    #[test]
    fn an_input_of_a_missed_run_is_placed_in_its_season_by_a_learned_result_or_is_unknown() {
        // Run 2 began the latest season, or may have begun an earlier one.
        for (season, entered) in [((1, 2), 2), ((2, 8), 3), ((1, 2), 4)] {
            let own = [(entered, false, OUTCOME), (entered + 1, true, OUTCOME)];
            let verdict = |learned: &[_]| verdict(season, &[learned, &own].concat(), &[(1, 5)]);
            assert_eq!(verdict(&[(1, true, LEARNED)]), Verdict::Counted(1));
            assert_eq!(
                verdict(&[(1, false, LEARNED)]),
                Verdict::Counted(entered + 1)
            );
            assert_eq!(verdict(&[]), Verdict::Unknown);
        }
    }

    #[test]
    fn a_correction_is_unknown_only_if_a_new_season_may_have_cut_it_short() {
        let runs = [(0, true, OUTCOME), (1, false, OUTCOME), (2, true, OUTCOME)];
        assert_eq!(
            verdict((1, 1), &runs, &[(0, 100), (1, -30)]),
            Verdict::Unknown
        );
        assert_eq!(
            verdict((1, 1), &runs, &[(2, 20), (2, -30)]),
            Verdict::Unknown
        );
        assert_eq!(
            verdict((1, 1), &runs, &[(2, 50), (2, -30)]),
            Verdict::Counted(2)
        );
        for later in [(1, 9), (2, 9)] {
            assert_eq!(
                verdict(later, &runs, &[(0, 100), (1, -30)]),
                Verdict::Counted(2)
            );
        }
    }
}
