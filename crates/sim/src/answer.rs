use quiet_mesh_core::{Decision, Outcome};

/// A station's answer about a run.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum RunAnswer {
    Outcome(Outcome),
    Pending,
    NoRecord,
    /// It aborted or has no record, and has since heard what was decided.
    Learned(Option<Outcome>, Decision),
    /// It did not answer, for this reason.
    Silent(String),
}

impl RunAnswer {
    /// The answer about a run that is over.
    pub fn of(outcome: Option<Outcome>, learned: Option<Decision>) -> Self {
        match learned {
            Some(decision) => RunAnswer::Learned(outcome, decision),
            None => outcome.map_or(RunAnswer::NoRecord, RunAnswer::Outcome),
        }
    }

    /// The station's own outcome.
    pub fn outcome(&self) -> Option<&Outcome> {
        match self {
            RunAnswer::Outcome(outcome) => Some(outcome),
            RunAnswer::Learned(outcome, _) => outcome.as_ref(),
            RunAnswer::Pending | RunAnswer::NoRecord | RunAnswer::Silent(_) => None,
        }
    }
}
