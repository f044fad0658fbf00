//! Takes a relay off the air when it hears no other.
//!
//! Alone it serves no rover. And if the cause is an epoch that it has missed, its turns may fall in
//! the new cells' slots, where a post in a hole hears them only when no rover speaks.

use quiet_mesh_core::{Block, PhaseKind, Plan, Run};

/// One such run may be a brief cut, whose cost should not double.
const RUNS_UNANSWERED: Run = 2;

#[derive(Default)]
pub(super) struct Solitude {
    /// The last run that the relay has planned.
    run: Option<Run>,
    /// From this run on it has planned every one, and heard no relay.
    since: Run,
    pub is_alone: bool,
}

impl Solitude {
    /// Takes the first plan of `run`. Plans are made ahead, so only the runs through `ended` count.
    /// `heard_in` is the last run in which a relay was heard, if the node says.
    pub fn start_run(&mut self, run: Run, ended: Option<Run>, heard_in: Option<Run>) {
        if self.run.replace(run) != run.checked_sub(1) {
            self.since = run;
        }
        self.since = self.since.max(heard_in.map_or(0, |run| run + 1));
        self.is_alone = ended.is_some_and(|ended| ended + 1 >= self.since + RUNS_UNANSWERED);
    }

    /// Leaves a relay that is alone its first frame of the run, by which two such find each other.
    pub fn restrain(&self, block: &Block, plan: &mut Plan) {
        if !self.is_alone {
            return;
        }
        plan.speak
            .truncate(usize::from(block.kind == PhaseKind::Naming));
        plan.transmit.fill(0);
        plan.ranges.clear();
        for &offset in &plan.speak {
            plan.transmit[offset as usize / 64] |= 1 << (offset % 64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The runs of `planned` in which it is alone, if it plans each with `lead` others yet to end.
    fn alone_in(planned: &[Run], heard: &[Run], lead: Run) -> Vec<Run> {
        let mut solitude = Solitude::default();
        let is_alone = |&run: &Run| {
            let ended = run.checked_sub(1 + lead);
            let heard_in = heard.iter().copied().filter(|&it| Some(it) <= ended).max();
            solitude.start_run(run, ended, heard_in);
            solitude.is_alone
        };
        planned.iter().copied().filter(is_alone).collect()
    }

    #[test]
    fn a_relay_is_alone_only_after_two_runs_that_it_played_unanswered() {
        let all = Vec::from_iter(0..9);
        assert_eq!(alone_in(&all, &[0, 2, 6, 7], 0), [5, 6]);
        assert_eq!(alone_in(&[0, 1, 7, 8], &[0, 7], 0), [0; 0], "a pause");
        assert_eq!(alone_in(&all, &all, 3), [0; 0], "a short period");
    }
}
