//! What a scenario is played on.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use quiet_mesh_core::{
    Ack, Fate, Fleet, FleetUse, Input, Place, Receipt, Run, StationId, Time, Timing,
};
use serde_json::{Map, Value};

use crate::RunAnswer;

/// A fleet and its air, with the clock standing before the first run.
pub trait Backend {
    /// A copy of one station's store.
    type Backup;

    /// Lets the clock go as far as `hold`. Returns once it has reached `until`, or after a moment.
    fn play(&mut self, until: Time, hold: Time) -> Result<Tick>;

    /// The epoch that each station is in, where an operator can have changed it.
    fn epochs(&mut self, stations: &[StationId]) -> Vec<Option<Arc<Epoch>>> {
        vec![None; stations.len()]
    }

    /// Reads the clock.
    fn now(&mut self) -> Result<Time>;

    /// Whether the clock can stand in the middle of a run at no cost to the run.
    fn can_stand(&self) -> bool;

    /// Offers each input to its station. No station is named twice.
    fn submit(&mut self, inputs: &[(StationId, &Input)]) -> Result<Vec<InputReply>>;

    /// Asks each station for a run's outcome.
    fn ask(&mut self, run: Run, stations: &[StationId]) -> Result<Vec<RunAnswer>>;

    /// Asks after acknowledged inputs, by station and receipt.
    fn fates(&mut self, inputs: &[(StationId, Receipt)]) -> Result<Vec<Option<Fate>>>;

    /// Kills a station that is up or paused.
    fn kill(&mut self, station: StationId) -> Result<()>;

    /// Silences the radio of a dead station from the next block on, whatever it has pledged.
    fn cut_power(&mut self, station: StationId) -> Result<()>;

    /// Starts a dead station.
    fn restart(&mut self, station: StationId) -> Result<()>;

    /// Stops a station or lets it go on.
    fn set_paused(&mut self, station: StationId, paused: bool) -> Result<()>;

    /// Copies a station's store, whether it runs or not.
    fn back_up(&mut self, station: StationId) -> Result<Self::Backup>;

    /// Replaces a dead station's store with a backup, or with nothing. Its log's second copy may stay.
    fn restore(
        &mut self,
        station: StationId,
        backup: Option<Self::Backup>,
        keeps_log: bool,
    ) -> Result<()>;

    /// Replaces the cuts. Each parts its stations from the rest.
    fn set_cuts(&mut self, cuts: &[Vec<StationId>]) -> Result<()>;

    /// Moves stations.
    fn move_stations(&mut self, moves: &[(StationId, Place)]) -> Result<()>;

    /// Kills whatever plays the air and starts it again.
    fn restart_channel(&mut self) -> Result<()>;

    /// Gives stations a moment to hear of a deadline, if the clock has not waited for them. Returns
    /// whether it did.
    fn await_stragglers(&mut self) -> bool {
        false
    }

    /// What the run that has just ended cost, as keys for `summary.json`.
    fn measure_run(&mut self) -> Map<String, Value>;

    /// Stops the clock, and any clients of the backend's own.
    fn halt(&mut self) -> Result<()>;

    /// Ends the play, and completes the tap.
    fn finish(&mut self) -> Result<PlayTotals>;
}

/// One epoch, as a station's folder has it.
pub struct Epoch {
    pub fleet: Arc<Fleet>,
    pub first_run: Run,
    pub algorithms: Vec<String>,
    pub plain_fields: Vec<String>,
    /// The epoch in which each station's hardware joined, unless that was the first.
    pub joined: BTreeMap<StationId, u32>,
}

/// Where [`Backend::play`] got to.
pub struct Tick {
    pub now: Time,
    pub reached: bool,
    /// The fleet's timing, which a new epoch may have changed.
    pub timing: Timing,
    /// The stations that died unbidden, and how.
    pub exits: Vec<(StationId, String)>,
    /// What the user should know at once.
    pub warnings: Vec<String>,
}

/// A station's answer to an input.
pub enum InputReply {
    Taken(Ack),
    /// It cannot take the input yet, or did not answer.
    Later,
    Refused(String),
}

/// What a backend measured.
#[derive(Default)]
pub struct PlayTotals {
    /// Summed over the stations that were on the air.
    pub radios: FleetUse,
    /// The stations that ended of their own accord.
    pub failed: Vec<StationId>,
    /// Further keys for `summary.json`.
    pub extra: Map<String, Value>,
}
