use jiff::Timestamp;
use quiet_mesh_core::{
    Discards, FieldKind, Place, Resend, Role, Run, Slot, StationId, Time, Upkeep,
};
use serde::{Deserialize, Serialize};

/// A station's state. It names no neighbour and holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The version of its program.
    pub version: String,
    /// The clock of its computer.
    pub time: Option<Timestamp>,
    /// How far that is ahead of GPS time, once it has seen a run start on a real radio.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_error_s: Option<i64>,
    /// The next run to start, if it has a time lock.
    pub next_run: Option<NextRun>,
    /// Names its fleet through all epochs.
    pub fleet: String,
    /// Its place on the roster.
    pub station: StationId,
    /// What its operator calls it.
    pub name: Option<String>,
    /// What it is for.
    pub role: Role,
    /// Whether it is off the air, though its radio has a clock. An alarm says why.
    #[serde(default)]
    pub silent: bool,
    /// The roster epoch.
    pub epoch: u32,
    /// The epoch that is installed to follow it.
    pub next_epoch: Option<NextEpoch>,
    /// The last run that it has seen commit since it started, and who had the vote in it.
    #[serde(default)]
    pub last_commit: Option<quiet_mesh_core::chain::Header>,
    /// The season, from 0.
    pub season: u32,
    /// What the fleet computes.
    pub algorithm: String,
    /// The rovers on the roster.
    pub rovers: usize,
    /// The votes that decide a run.
    pub quorum: usize,
    /// The stations that cast them: the fence's, or else the rovers.
    #[serde(default)]
    pub voters: usize,
    /// A fixed station's own part in that.
    #[serde(default)]
    pub voting: Option<Voting>,
    /// On a fence, whether the station heard in its last run that no voter which entered was behind.
    #[serde(default)]
    pub voters_sound: bool,
    /// Every run's deadline.
    pub slots_per_run: Slot,
    /// Whether the radio is on the air.
    pub radio: RadioState,
    /// The radio's clock, if the station is in step with it. Without it, it takes no input.
    pub clock: Option<StationClock>,
    /// Whether that is the stand-in's virtual clock, which keeps no pace.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub virtual_clock: bool,
    /// What an input that is first sent now must carry whenever it is sent again. None with no clock.
    #[serde(default)]
    pub resend: Option<Resend>,
    /// Whether the log has lost keys within the last day, so that an input with no date may be refused as `undated`.
    #[serde(default)]
    pub forgot_keys: bool,
    /// When such keys were sent. A rover that has yet to recover has one too, since it may turn out to lack some.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lapse: Option<quiet_mesh_core::Lapse>,
    /// The latest run whose deadline the station has seen pass.
    pub last_run: Option<Run>,
    /// The numbers that it knows no run to have had.
    #[serde(default)]
    pub skipped: quiet_mesh_core::Numbering,
    /// When it knows the fleet to have rested. The numbers between those runs were none either.
    #[serde(default)]
    pub rests: Vec<quiet_mesh_core::Rest>,
    /// Whether the station has yet to commit a run that shows it to own its row.
    pub recovering: bool,
    /// Whether the last write failed, or the store can take no more.
    pub disk_failing: bool,
    /// The frames that it has received and made no use of since its start, by cause.
    #[serde(default)]
    pub discarded_frames: Discards,
    /// The input with every acknowledged change. While recovering it may be behind.
    pub input: Vec<FieldValue>,
    /// How many [dropped inputs](crate::Client::dropped) wait for someone to settle them.
    #[serde(default)]
    pub dropped: u64,
    /// Its battery's level in percent, if its folder gives one.
    pub battery: Option<u8>,
    /// A rover's part in the fleet's reports, if it has any.
    #[serde(default)]
    pub reports: Option<crate::Reporting>,
    /// The run under way.
    pub progress: RunProgress,
    /// What the operator should act on.
    pub alarms: Vec<String>,
}

/// How a fixed station stands as a voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Voting {
    /// It counts toward a quorum.
    Votes,
    /// It has lost what it saved, or runs from a copy, and has saved no proposal since.
    Behind,
    /// Its store or `identity/own-entry` takes no write.
    CannotSave,
    /// Its epoch gives it no vote.
    NoVote,
}

/// A run that has not started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextRun {
    /// Its number.
    pub run: Run,
    /// By [`Status::time`]. None on a virtual clock, until the station has seen a run of its epoch, and
    /// while it listens for a fleet that may have another timing.
    pub starts_at: Option<Timestamp>,
    /// While it so listens, when the run starts by its own timing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_at: Option<Timestamp>,
}

impl NextRun {
    /// When the station itself will start it.
    pub fn own_start(self) -> Option<Timestamp> {
        self.starts_at.or(self.expected_at)
    }
}

/// How the fence stands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FenceReport {
    /// The last run in which word of the fence reached the station.
    pub run: Run,
    /// Where x and y are 0, if the fleet was planned in degrees.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<quiet_mesh_core::Origin>,
    /// What follows from the relays that it did not hear of.
    #[serde(flatten)]
    pub upkeep: Upkeep,
}

/// Where a fleet's fixed stations stand. All of it is public.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FleetMap {
    /// Where x and y are 0, if the fleet was planned in degrees.
    pub origin: Option<quiet_mesh_core::Origin>,
    /// The relays, and the rovers that are parked in a relay's place.
    pub fence: Vec<FixedStation>,
}

/// A station of the fence.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FixedStation {
    /// Its id.
    pub station: StationId,
    /// Where it was surveyed.
    pub place: Place,
}

/// A battery under this percentage needs a visit.
pub const LOW_BATTERY: u8 = 20;

/// Each level is due in one run of so many.
const BATTERY_TURNS: Run = 8;

/// The last word of one relay's battery.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Battery {
    /// The relay.
    pub station: StationId,
    /// Where it stands.
    pub place: Place,
    /// The level, rounded down to a step of 5.
    pub percent: u8,
    /// The run that carried it.
    pub run: Run,
}

impl Battery {
    /// Whether `run` was a second or later turn of a level that was `told_in` a run. If that run heard of the station and
    /// brought none, the station has no gauge any more.
    pub fn was_due_again_in(
        told_in: Run,
        run: Run,
        numbering: &quiet_mesh_core::Numbering,
    ) -> bool {
        let runs = numbering.count(told_in..run).0;
        runs > BATTERY_TURNS && runs.is_multiple_of(BATTERY_TURNS)
    }

    /// Whether it is under [`LOW_BATTERY`].
    pub fn is_low(&self) -> bool {
        self.percent < LOW_BATTERY
    }
}

/// One station of the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    /// Its id.
    pub station: StationId,
    /// What its operator calls it.
    pub name: Option<String>,
    /// What it is for.
    pub role: Role,
}

/// A roster epoch that has not begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextEpoch {
    /// Its number.
    pub epoch: u32,
    /// Its first run.
    pub first_run: Run,
    /// If it was announced, the stations that stay and are not known to have it yet.
    pub lacking: Option<Vec<StationId>>,
}

/// Whether a radio is on the air. [`Status::alarms`] says why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RadioState {
    /// It has the time.
    Attached,
    /// The air is out of reach.
    Down,
    /// The channel turned the station away.
    Refused,
}

/// A reading of the radio's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StationClock {
    /// The latest run to have started, if any has.
    pub run: Option<Run>,
    /// The slot about to be played. Between runs it stays at the deadline.
    pub slot: Slot,
}

/// One field of a station's input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldValue {
    /// What clients call it.
    pub field: String,
    /// Whether clients add to it or set it.
    pub kind: FieldKind,
    /// Its value, unless it is a reading that has never been set.
    pub value: Option<u32>,
    /// The largest value that it holds.
    pub max: u32,
    /// The [revision](crate::Total::revision) of a total that counts on from that value.
    #[serde(default, skip_serializing_if = "crate::total::is_zero")]
    pub revision: u32,
}

/// How far the run under way has come at one station. None of it is an outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunProgress {
    /// The entries known.
    pub entries: usize,
    /// Whether the station has voted.
    pub voted: bool,
    /// The votes known for the leading table.
    pub votes: usize,
}

impl From<Time> for StationClock {
    fn from(time: Time) -> Self {
        let (run, slot) = match time {
            Time::BeforeFirstRun => (None, 0),
            Time::At { run, slot } => (Some(run), slot),
        };
        StationClock { run, slot }
    }
}

impl From<StationClock> for Time {
    fn from(StationClock { run, slot }: StationClock) -> Self {
        run.map_or(Time::BeforeFirstRun, |run| Time::At { run, slot })
    }
}

impl Status {
    /// Which numbers it knows to have been runs.
    pub fn numbering(&self) -> quiet_mesh_core::Numbering {
        let mut numbering = self.skipped.clone();
        numbering.rests.clone_from(&self.rests);
        numbering
    }

    /// The last run to have ended, where [`Self::last_run`] may be a number that the fleet rested in.
    pub fn last_played(&self) -> Option<Run> {
        self.last_run.map(|it| self.numbering().last_up_to(it))
    }
}
