use super::Writer;
use crate::Run;
use crate::snapshot::claim::Salt;

/// How one start stands with its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Standing {
    /// It owns the row in this term and under this salt, as far as its last commit shows.
    Owner(Run, Salt),
    /// It has claimed the row from the run after `since`. An owner that changes its salt keeps its `term`,
    /// and the first start of the fleet's first hardware, before any run, has term 0.
    Claimant {
        salt: Salt,
        since: Option<Run>,
        term: Option<Run>,
    },
}

impl Standing {
    pub fn writer(self) -> Writer {
        match self {
            Standing::Owner(term, _) => Writer::Term(term),
            Standing::Claimant { salt, .. } => Writer::Claim(salt),
        }
    }

    /// The term that it owns, or will if it is ever counted. With none, the rover is recovering.
    pub fn term(self) -> Option<Run> {
        match self {
            Standing::Owner(term, _) => Some(term),
            Standing::Claimant { term, .. } => term,
        }
    }

    /// The term that a commit has shown to be its own. A copy's first start may get term 0 as well.
    pub fn granted_term(self) -> Option<Run> {
        let is_first = matches!(self, Standing::Claimant { since: None, .. });
        self.term().filter(|_| !is_first)
    }

    pub fn salt(self) -> Salt {
        let (Standing::Owner(_, salt) | Standing::Claimant { salt, .. }) = self;
        salt
    }
}
