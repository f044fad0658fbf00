//! What clients and misfortune can do to a fleet between two blocks.

use quiet_mesh_core::{Change, Place, Run, StationId};
use quiet_mesh_scenario::Link;
use quiet_mesh_sim::Disk;

use crate::MarkKind;

/// One step of a history. An action that makes no sense for a station's state does nothing.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// A client offers an input, and keeps offering it until it is acknowledged.
    Offer(StationId, Change),
    /// A client adds to the tally, and sends that again until it is counted.
    Deliver(StationId, u32, Manner),
    /// A client sends an order to one rover or to all, with a last run or none, and sees it through.
    Order(StationId, Option<StationId>, Option<Run>),
    /// A client withdraws the station's latest order.
    Withdraw(StationId),
    /// A client repeats the station's latest acknowledged input, with its key.
    Repeat(StationId),
    /// Clients send more keyed inputs than a station holds in memory.
    Flood(StationId),
    /// Every client asks after its inputs.
    AskFates,
    /// Kills a station. A write in flight is lost.
    Crash(StationId),
    /// Kills it just after a write in flight has landed.
    CrashAfterWrite(StationId),
    /// Silences a dead station's radio, whatever it has pledged.
    CutPower(StationId),
    /// Starts a station that is down, or wakes one that is paused.
    Start(StationId),
    /// Stops a station, which keeps its memory.
    Pause(StationId),
    /// Copies a station's store, keys and mark.
    Backup(StationId),
    /// Kills a station and empties its store. Its mark stays.
    Wipe(StationId),
    /// Kills a station and puts back the backup that is so many before its latest. Unless its log outlives that, it is
    /// an image of the whole disk.
    Rollback(StationId, usize),
    /// The same for its store and its log alone, so its mark shows them to be old.
    PutBack(StationId, usize),
    /// Kills a station and takes its mark, as a new card does.
    LoseMark(StationId),
    /// Makes a disk slow, failing or sound.
    Disk(StationId, Disk),
    /// Makes a disk fail in the middle of a write, until [`Action::Disk`] mends it.
    Tear(StationId),
    /// Replaces the cuts: each group loses its links to the rest.
    Cut(Vec<Vec<StationId>>),
    /// Replaces the links, with their loss and direction. None restores the mesh as it began.
    Links(Option<Vec<Link>>),
    Move(StationId, Place),
    /// Replaces the stations that hear nothing.
    Deafen(Vec<StationId>),
    /// Replaces the stations that nobody can hear.
    Mute(Vec<StationId>),
    /// Sets the share of frames that are damaged or replaced by an earlier one.
    Jam(f64),
    /// Shows a station a clock that is so many blocks behind.
    ClockBack(StationId, u64),
    /// Between runs, begins an epoch that retires these rovers and reinstates any others.
    NewEpoch(Vec<StationId>),
    /// Between runs, begins an epoch with a new season.
    NewSeason,
    /// Between runs, begins an epoch that gives the [marked](crate::World::mark) id to another machine.
    Replace(Heir),
    /// New hardware with the marked id starts on an epoch that the fleet has put off.
    Spare,
    /// A copy of the marked rover's folder starts out of reach.
    Copy,
    /// Between runs, the machine of this number takes the marked rover's place, if it has the epoch.
    Trade(usize),
    /// Restarts the machine of this number, which is out of reach.
    RestartAway(usize),
    /// Does these while the marked rover's clock is so many runs ahead.
    ClockAhead(Run, Vec<Action>),
    /// A client sends a mark with this digit to the machine of this number.
    Mark(MarkKind, u32, usize, Visit),
    /// The client of this mark goes to the machine of this number.
    Visit(usize, usize, Visit),
}

/// Which machine an epoch gives the id to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heir {
    /// New hardware.
    New,
    /// New hardware, with a copy of the last one's files.
    WithFiles,
    /// This machine out of reach, by `--replace`.
    Named(usize),
    /// The same, by taking back the epochs that replaced it.
    TakenBack(usize),
}

/// What a client does about its mark, at one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Visit {
    /// It sends the mark or asks after it, whichever is due.
    Next,
    /// The same, and no answer to a sending arrives.
    Unanswered,
    /// A new process goes on from the key and the receipt that was kept so many before the latest.
    Resume(usize),
    /// It asks by the key and the first run, with no receipt, and does nothing about the answer.
    ByKey,
    /// The key is sent again with nothing else, as from a shell.
    Bare,
}

/// How a client behaves that sends an addition again until it is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// It waits on the station, and so hears of each run.
    Waits,
    /// It asks only at [`Action::AskFates`].
    Asks,
    /// The same, and its first acknowledgement never arrives.
    MissesAck,
}
