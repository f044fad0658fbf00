//! Faults that are not in the scenario.

use anyhow::Result;
use quiet_mesh_core::{Role, Run, StationId};
use quiet_mesh_scenario::{Fault, FaultKind};

use super::{Backend, Cue, Player};
use serde::{Deserialize, Serialize};

/// What an operator asks to be done to a running fleet.
#[derive(Serialize, Deserialize)]
pub enum FaultRequest {
    /// Start a fault.
    Strike {
        /// What befalls the stations.
        kind: FaultKind,
        /// Their ids.
        stations: Vec<StationId>,
        /// How many runs it lasts, if not until it is healed.
        runs: Option<f64>,
    },
    /// End every fault that was asked for.
    Heal,
    /// Kill the channel and start it again.
    Channel,
}

/// What was done, or why not.
pub type FaultAnswer = Result<String, String>;

/// Where such requests come from.
pub trait FaultSource {
    /// The next request, if one is waiting.
    fn next(&mut self) -> Option<FaultRequest>;

    /// Answers the latest request.
    fn answer(&mut self, answer: &FaultAnswer);
}

impl<S: Backend> Player<'_, S> {
    pub(super) fn add_chaos(&mut self, run: Run) {
        let Some(chaos) = &mut self.chaos else {
            return;
        };
        for role in [Role::Rover, Role::Relay] {
            let roster = (0..).zip(self.experiment.setup.fleet.roles());
            let ids = Vec::from_iter(roster.filter(|it| *it.1 == role).map(|(id, _)| id));
            for fault in chaos.faults(run, &ids) {
                self.script.add_surprise(fault);
            }
        }
        if let Some(at) = chaos.channel_kill(run) {
            self.script.add_running(at, Cue::RestartChannel);
        }
    }

    pub(super) fn restart_channel(&mut self) -> Result<()> {
        self.air_lost = true;
        self.observer.note("killing and restarting the channel");
        self.backend.restart_channel()
    }

    pub(super) fn serve_requests(&mut self) -> Result<()> {
        while let Some(request) = self.requests.as_mut().and_then(|it| it.next()) {
            let answer = self.carry_out(&request)?;
            self.history.flush()?;
            if let Ok(done) = &answer {
                self.observer.note(done);
            }
            self.requests.iter_mut().for_each(|it| it.answer(&answer));
        }
        Ok(())
    }

    fn carry_out(&mut self, request: &FaultRequest) -> Result<FaultAnswer> {
        let (kind, stations, runs) = match request {
            FaultRequest::Strike {
                kind,
                stations,
                runs,
            } => (*kind, stations.clone(), *runs),
            FaultRequest::Heal => return self.heal_injected(),
            FaultRequest::Channel => {
                self.restart_channel()?;
                return Ok(Ok("the channel is back".to_owned()));
            }
        };
        let roster = self.conditions.len();
        if let Some(id) = stations.iter().find(|&&id| usize::from(id) >= roster) {
            let last = roster - 1;
            return Ok(Err(format!(
                "there is no station {id}: the ids go from 0 to {last}"
            )));
        }
        // An older store has to be made first.
        let delay = f64::from(kind.is_rollback());
        let now = self.read_clock()?;
        let at = self.script.runs_until(now) + delay;
        let count = stations.len();
        let fault = self.script.add_surprise(Fault {
            at,
            until: runs.map(|runs| at + runs),
            kind,
            stations,
        });
        self.injected.push(fault);
        if kind.is_rollback() {
            self.back_up(fault)?;
        } else {
            self.script.drop_strike(fault);
            self.strike(fault)?;
        }
        let kind = kind.name();
        let end = runs.map_or("healed".to_owned(), |runs| format!("{:.2}", at + runs));
        Ok(Ok(format!(
            "{kind} from run {at:.2} until {end}; stations struck: {count}"
        )))
    }

    fn heal_injected(&mut self) -> Result<FaultAnswer> {
        let mut healed = 0;
        for fault in std::mem::take(&mut self.injected) {
            if self.script.call_off(fault) {
                self.heal(fault)?;
                healed += 1;
            }
        }
        Ok(Ok(format!("faults healed: {healed}")))
    }
}
