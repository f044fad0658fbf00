//! The lines of `history.jsonl` and `events.jsonl`, and `summary.json`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// A station's place on the roster.
pub(crate) type StationId = u16;

pub(crate) type Run = u64;

/// The format of `summary.json` and the two logs beside it.
pub const FORMAT_VERSION: u32 = 1;

/// `summary.json`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// [`FORMAT_VERSION`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<u32>,
    /// The lines written to `history.jsonl`, so that a record which has lost some cannot pass.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_lines: Option<u64>,
    /// The same for `events.jsonl`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event_lines: Option<u64>,
    /// The seed of the keys.
    pub seed: u64,
    /// How many runs were played, from run 0.
    pub runs: u64,
    /// Every run's deadline, until a [`RecordedEvent::Retimed`].
    pub slots_per_run: u64,
    /// One run's length on the class's radio.
    pub air_seconds: f64,
    /// The share of slots in which a station is on the air.
    pub transmit_share: f64,
    /// The roster's size, until a [`RecordedEvent::Epoch`]. Without it, the roster is inferred from the history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stations: Option<usize>,
    /// The roster places that are not rovers: relays, and those that are retired.
    #[serde(default, rename = "decoys", skip_serializing_if = "Vec::is_empty")]
    pub non_rovers: Vec<StationId>,
    /// The fixed stations that have the vote. With none, the rovers have it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub voters: BTreeSet<StationId>,
    /// The algorithms that ran. None means the census.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub algorithms: Vec<String>,
    /// The class bounds that the mesh breaks. Progress is not owed where it does.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outside_class: Vec<String>,
    /// The runs in which it breaks any, not counting rovers that are out of its reach. Without this, all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runs_outside_class: Option<BTreeSet<Run>>,
    /// Whether the fleet was kept running for clients whose inputs are not in the history.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub open_to_clients: bool,
    /// Whatever else the writer reports.
    #[serde(flatten)]
    pub extra: Map<String, Value>,
}

impl Summary {
    pub(crate) fn is_outside_class(&self, run: Run) -> bool {
        let runs = self.runs_outside_class.as_ref();
        !self.outside_class.is_empty() && runs.is_none_or(|it| it.contains(&run))
    }

    /// Whether the clock waited at each deadline for every station, so that none can have been slow.
    pub(crate) fn clock_waited(&self) -> bool {
        self.extra.get("clock").is_some_and(|it| it == "virtual")
    }
}

/// Who is in the fleet and what it computes, from one run on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RecordedEpoch {
    /// The first run that the fleet played in it.
    pub run: Run,
    pub rovers: BTreeSet<StationId>,
    /// As [`Summary::voters`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub voters: BTreeSet<StationId>,
    /// The algorithms. None means the census.
    #[serde(default)]
    pub algorithms: Vec<String>,
    /// The fields that are 0 until they are set, whichever algorithm reads them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub plain_fields: Vec<String>,
    /// The season. A record begins in season 0.
    #[serde(default)]
    pub season: u32,
}

/// A reading of the radio's clock: every slot before this one is over. Between runs the slot stays
/// at the deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockReading {
    /// The latest run to have started, or -1.
    pub run: i64,
    /// The slot about to be played.
    pub slot: u64,
}

impl ClockReading {
    /// Before run 0 starts.
    pub const BEFORE_FIRST_RUN: ClockReading = ClockReading { run: -1, slot: 0 };

    /// Slot `slot` of `run`, which has started.
    pub fn at(run: Run, slot: u64) -> Self {
        ClockReading {
            run: run as i64,
            slot,
        }
    }
}

/// A line of `history.jsonl`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "kebab-case")]
pub enum Line {
    /// A station acknowledged an addition to its tally.
    Ack(AckLine),
    /// A station told its own outcome of a run.
    Outcome(OutcomeLine),
}

/// An acknowledged addition to the field `tally`. An offer is recorded as acknowledged once,
/// however often it was repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AckLine {
    pub station: StationId,
    pub add: u64,
    /// The first run that can count it.
    pub first_run: Run,
    /// The [`RecordedEvent::Offer`] that this answers, if one was recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offer: Option<u64>,
}

/// How a run ended at one station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ToldStatus {
    Committed,
    Aborted,
}

/// A station's own outcome of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutcomeLine {
    /// The station that was asked.
    pub station: StationId,
    pub run: Run,
    pub status: ToldStatus,
    /// The slot at which it ended.
    pub end_slot: u64,
    /// The rovers that are not members, on a commit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub excluded: Option<Vec<StationId>>,
    /// The result, on a commit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub result: Option<Value>,
}

/// What an input does to its field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum OfferedChange {
    /// Adds to a running total.
    Add(u64),
    /// Replaces a reading.
    Set(u64),
    /// Corrects a running total.
    Subtract(u64),
    /// Unsets a reading.
    Clear,
}

impl OfferedChange {
    /// What it adds to a running total.
    pub(crate) fn amount(self) -> Option<i128> {
        match self {
            OfferedChange::Add(amount) => Some(amount.into()),
            OfferedChange::Subtract(amount) => Some(-i128::from(amount)),
            OfferedChange::Set(_) | OfferedChange::Clear => None,
        }
    }
}

/// What can befall a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RecordedFault {
    /// It is killed or loses power, and keeps its disk.
    Crash,
    /// It is frozen.
    Pause,
    /// It is killed and comes back with an empty store, or its id passes to new hardware.
    Wipe,
    /// It is killed, and comes back with an older store.
    Rollback,
    /// It has no link to the stations outside its group.
    Cut,
    /// Its disk is slow, full or failing.
    Disk,
}

/// A fact that `history.jsonl` has no line for. Each kind is optional, and makes the check stricter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "kebab-case")]
pub enum RecordedEvent {
    /// A client is about to send an input for the first time. Until it is acknowledged or
    /// refused, it may or may not count.
    Offer {
        /// Unique in the record.
        offer: u64,
        station: StationId,
        /// The field's name: `tally` for the census.
        field: String,
        change: OfferedChange,
    },
    /// An offer was acknowledged that is no addition to `tally`.
    Taken {
        offer: u64,
        /// The first run that can count it.
        first_run: Run,
    },
    /// Every attempt at an offer was refused and no more will be made, so it must not count.
    Refused { offer: u64 },
    /// A fault begins.
    Fault {
        kind: RecordedFault,
        stations: Vec<StationId>,
    },
    /// A fault ends: the stations are started again, woken or joined.
    Healed {
        kind: RecordedFault,
        stations: Vec<StationId>,
    },
    /// A station's latest rollback left it no `identity/own-entry` that shows its store to be old. It
    /// then takes its disk for sound, and counts toward a quorum.
    Unnoticed { station: StationId },
    /// That rollback was an image of its whole disk, and its clients send no dates. It may drop what it takes until its
    /// next commit of a whole run.
    Imaged { station: StationId },
    /// A station's latest wipe or rollback took its store alone. Its log's second copy has every input.
    LogKept { station: StationId },
    /// The clock was read after the record's first so many acknowledgements had come.
    Clock { acks: u64 },
    /// The radio has taken up an epoch with another length of run. If the clock is at a deadline,
    /// that of the run just ended may be the old or the new, and the first outcome told shows which.
    Retimed {
        /// The deadline of every later run.
        slots_per_run: u64,
    },
    /// The fleet has gone on to another epoch. It is recorded before any commit of that epoch.
    Epoch(RecordedEpoch),
    /// The rovers that were up for all of a run and joined to a quorum of such voters, recorded
    /// after its deadline. Progress is owed to these.
    Joined { run: Run, stations: Vec<StationId> },
    /// Those that were joined if links too long to rely on count as well, where that is more.
    JoinedByLongLinks { run: Run, stations: Vec<StationId> },
    /// How the fence stood in a run, recorded after its deadline. Relays whose state changed
    /// are in neither list.
    Relays {
        run: Run,
        /// Those that were up for all of it, in the part of the fence that had a quorum.
        up: Vec<StationId>,
        /// Those that were down for all of it.
        down: Vec<StationId>,
    },
    /// A client is about to send an order for the first time.
    Order {
        /// The sender.
        station: StationId,
        /// Unique among the sender's orders.
        text: String,
        /// The addressee, or none for all.
        to: Option<StationId>,
        /// No later run may carry it.
        last_run: Option<Run>,
        #[serde(default)]
        urgent: bool,
    },
    /// A client was told how its order stands. The clock is read after the answer.
    OrderFate {
        /// The sender.
        station: StationId,
        text: String,
        #[serde(flatten)]
        told: ToldOrder,
    },
    /// A station's outcome has an order that is not in its result.
    Received {
        station: StationId,
        run: Run,
        from: StationId,
        text: String,
    },
    /// A client first saw this outcome. The clock is read after the answer.
    Seen { station: StationId, run: Run },
    /// A station said that a run has not ended. The clock is read before the question.
    Pending { station: StationId, run: Run },
    /// A station said that it has no record of a run that is over.
    NoRecord { station: StationId, run: Run },
    /// A station told a result that it learned later, and did not commit itself.
    Learned {
        station: StationId,
        run: Run,
        /// The rovers that are not members.
        excluded: Vec<StationId>,
        result: Value,
    },
    /// A station said that it has finished recovering.
    Recovered {
        station: StationId,
        /// The tally that it came back with, before any later input.
        tally: u64,
    },
    /// A client asked after an acknowledged offer, and was told its fate.
    Fate { offer: u64, fate: ToldFate },
}

/// What a client is told of an acknowledged input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ToldFate {
    /// A committed run has counted it.
    Counted,
    /// It is safe on the disk and waits for a run, or the station is still recovering.
    Waiting,
    /// The station came back without it.
    Lost,
    /// The station's records of it went with a disk, so it cannot tell.
    Unknown,
}

/// What a client is told of an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "kebab-case")]
pub enum ToldOrder {
    /// It is on the disk.
    Waiting,
    /// It is in a result.
    Carried { run: Run },
    /// Its addressee has the result of a run that carried it. For an order to all, a quorum has.
    Delivered {
        run: Run,
        /// For an order to all, the rovers that did not say so.
        #[serde(default)]
        unconfirmed: u16,
    },
    /// Its last run has passed.
    Expired,
    /// No later run carries it, unless the disk is lost.
    Withdrawing,
    /// No later run carries it.
    Withdrawn,
    /// It came back with an old disk.
    Unknown,
}

/// A line of `events.jsonl`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventLine {
    /// How many lines `history.jsonl` had by then, which orders the two files.
    pub after: u64,
    /// The radio's clock.
    pub at: ClockReading,
    #[serde(flatten)]
    pub event: RecordedEvent,
}
