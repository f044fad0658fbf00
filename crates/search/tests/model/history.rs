//! What clients have been told so far, and whether it keeps the promises.

use std::collections::BTreeMap;

use quiet_mesh_core::{Outcome, Run, StationId};
use quiet_mesh_search::keeps_state;
use serde_json::Value;

pub const ORDER: &str = "go";

/// The one rover whose tally changes.
pub const X: StationId = 0;

/// Whom X sends its order to.
pub const ADDRESSEE: StationId = 3;

/// Something that the checker must find to be reachable, or else it proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sight {
    Commit,
    Abort,
    CommitBesideAbort,
    TwoNominations,
    RecoveryFromTheMesh,
    InputLostWithADisk,
    Delivery,
    CommitOfANewRoster,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Input {
    amount: u64,
    first_run: Run,
    /// The run in or after which X first lost its disk since.
    at_risk_from: Option<Run>,
    /// What the committed runs have done with it.
    counted: Option<bool>,
}

/// An abort, or the excluded and the result.
type Answer = Option<(Vec<StationId>, Value)>;

#[derive(Clone, Debug, Default, Hash)]
pub struct History {
    inputs: Vec<Input>,
    /// What each station told of the latest run.
    told: [Option<Answer>; 24],
    /// The proposal that any station has saved in that run.
    saved: Option<u64>,
    /// The same for one that any station has held.
    held: Option<u64>,
    /// The last run before it that any station committed, with its result.
    committed: BTreeMap<Run, Value>,
    /// The runs that the addressee has committed with the order in them, a bit for each.
    received: u8,
    pub broken: Option<&'static str>,
}

impl History {
    /// Amounts are powers of four, so that a sum shows which it holds, and any that it holds twice.
    pub fn next_amount(&self) -> u32 {
        1 << (2 * self.inputs.len())
    }

    pub fn acknowledged(&mut self, amount: u32, first_run: Run) {
        self.inputs.push(Input {
            amount: amount.into(),
            first_run,
            at_risk_from: None,
            counted: None,
        });
    }

    pub fn lost_disk(&mut self, station: StationId, run: Run) {
        for input in self.inputs.iter_mut().filter(|_| station == X) {
            input.at_risk_from.get_or_insert(run);
        }
    }

    pub fn start_run(&mut self, run: Run) {
        if let Some((_, result)) = self.told.iter().flatten().flatten().next() {
            self.committed = BTreeMap::from([(run - 1, result.clone())]);
        }
        (self.told, self.saved, self.held) = Default::default();
    }

    pub fn saved(&mut self, proposal: u64) {
        if *self.saved.get_or_insert(proposal) != proposal {
            self.breach("two proposals were saved in one run");
        }
    }

    pub fn held(&mut self, proposal: u64) {
        if *self.held.get_or_insert(proposal) != proposal {
            self.breach("two proposals were held in one run");
        }
    }

    /// X says that `run` delivered its order.
    pub fn delivered(&mut self, run: Run) {
        if self.received >> run & 1 == 0 {
            self.breach("an order was called delivered that had not arrived");
        }
    }

    pub fn breach(&mut self, what: &'static str) {
        self.broken.get_or_insert(what);
    }

    /// Takes a station's answer on the latest run.
    pub fn tell(&mut self, station: StationId, outcome: Option<&Outcome>, kept_disk: bool) {
        let before = self.told[usize::from(station)].clone();
        let Some(outcome) = outcome else {
            if before.is_some() && kept_disk {
                self.breach("an outcome was forgotten");
            }
            return;
        };
        let decision = outcome.decision.as_ref();
        let now = decision.map(|it| (it.excluded.clone(), it.result.clone()));
        if let Some(result) = decision.map(|it| &it.result) {
            if result["follows"].as_u64() < self.committed.keys().next().copied() {
                self.breach("a committed run was undone");
            } else if !keeps_state(&self.committed, result) {
                self.breach("a run started from another state than it follows");
            }
            let has_order = station == ADDRESSEE && result["orders"][0]["text"] == ORDER;
            self.received |= u8::from(has_order) << outcome.run;
        }
        if before.is_some_and(|before| before != now) {
            self.breach("an outcome changed");
        }
        if let Some((excluded, result)) = &now {
            let sum = result["sum"].as_u64().unwrap();
            let mut others = self.told.iter().flatten().flatten();
            if others.any(|it| Some(it) != now.as_ref()) {
                self.breach("two stations committed different results");
            }
            match excluded.contains(&X) {
                true if sum != 0 => self.breach("an excluded station was counted"),
                true => {}
                false => self.count(outcome.run, sum),
            }
        }
        self.told[usize::from(station)] = Some(now);
    }

    fn count(&mut self, run: Run, sum: u64) {
        self.check_tally(run, sum);
        for input in self.inputs.iter_mut().filter(|it| it.first_run <= run) {
            input.counted = Some(sum & input.amount != 0);
        }
    }

    /// Holds X's tally for `run` to every input that is owed, and to none that is not.
    pub fn check_tally(&mut self, run: Run, tally: u64) {
        let (mut owed, mut allowed) = (0, 0);
        for input in self.inputs.iter().filter(|it| it.first_run <= run) {
            let is_safe = input.at_risk_from.is_none_or(|lost_in| run <= lost_in);
            owed |= input.amount * u64::from(input.counted.unwrap_or(is_safe));
            allowed |= input.amount * u64::from(input.counted != Some(false));
        }
        if tally & owed != owed {
            self.breach("an acknowledged input was dropped");
        } else if tally & !allowed != 0 {
            self.breach("an input was counted twice, too early, or after it was left out");
        }
    }

    /// Whether the history shows `sight`, as far as answers on runs can.
    pub fn shows(&self, sight: Sight) -> bool {
        let told = |committed| (self.told.iter().flatten()).any(|it| it.is_some() == committed);
        match sight {
            Sight::Commit => told(true),
            Sight::Abort => told(false),
            Sight::CommitBesideAbort => told(true) && told(false),
            Sight::InputLostWithADisk => self.inputs.iter().any(|it| it.counted == Some(false)),
            _ => false,
        }
    }
}
