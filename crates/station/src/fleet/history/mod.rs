//! Every epoch that was ever made for a fleet, whether or not its folder is still there.
//!
//! Any of them may have been given out, and may begin somewhere. So each is recorded before it is
//! made, in the folder of every epoch that the operator could go back to.

mod duplicates;
mod handed_out;
mod lost;
mod questions;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{Calendar, Role, StationId};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::identity::{parse_roster, parse_versioned};
use super::turn::UNFINISHED;
use super::{OperatorFolder, Roster};
use crate::folder::{ROSTER_FILE, create_private_file, sync};

/// One [`Record`] or [`Note`] a line.
const HISTORY: &str = "history";

/// The same, as one file under a name in each folder, so it gets a line wherever on the disk a folder
/// has been moved. It cannot be the only one, since whatever overwrites one folder overwrites it in all.
const HISTORY_LINK: &str = "history-link";

/// Release 0.3.0 noted no more than the calendar of each epoch that it made directly after this one.
const SUCCESSORS_AIR: &str = "successors-air";

/// Release 0.2.0 noted only where it had made the latest of those.
const SUCCESSOR: &str = "successor";

/// When an epoch was made, and its number. Two copies of a folder can give one number twice.
pub(super) type Rank = (u64, u32);

/// What is kept of an epoch. It holds no key.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    pub roster: Roster,
    pub calendar: Calendar,
    /// Where its folder was made. It is empty if only a station has told of the epoch.
    place: String,
    /// Whether it was carried by hand, and so began a key tree.
    pub is_by_hand: bool,
    /// The epoch that it was made after. Releases up to 0.10.0 noted none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    parent: Option<Rank>,
    /// If a release that kept no history made it, the calendars that were noted beside it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unrecorded_successors: Option<Vec<Calendar>>,
}

/// What has been learned, and holds whichever folders are erased.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Note {
    /// Any hardware that had this id before that epoch may be in a thief's hands.
    Stolen { id: StationId, before: u32 },
    /// The folder of that epoch was never whole, so no station has any of it.
    Unfinished(Rank),
    /// That epoch was taken back, and the fleet was seen to lack it.
    NeverBegun(Rank),
    /// A station has been given that epoch.
    HandedOut(Rank),
}

/// What is known of a fleet's epochs.
#[derive(Default)]
pub(super) struct History {
    records: BTreeMap<Rank, Record>,
    pub notes: BTreeSet<Note>,
    /// The folder that the operator named.
    home: PathBuf,
    /// The folders that are being made, or whose making was interrupted.
    pub unfinished: BTreeMap<PathBuf, Rank>,
    /// The operator's folders that are still there, and any copies of them.
    folders: BTreeMap<PathBuf, Rank>,
    /// Every folder repeats every line, so each is parsed only once.
    lines: BTreeMap<String, Rank>,
}

/// Where a folder that has no history may hide epochs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Gap {
    /// After the last epoch.
    After,
    /// Anywhere, so the last epoch may share its number, and its stations their leaves.
    Anywhere,
}

impl Roster {
    pub(super) fn rank(&self) -> Rank {
        (self.issued_ms, self.epoch)
    }
}

impl Record {
    fn of(roster: &Roster, place: &Path) -> Self {
        let mut readers = roster.readers.clone();
        readers.iter_mut().for_each(|it| it.grants.clear());
        Record {
            calendar: roster.calendar(),
            roster: Roster {
                names: Vec::new(),
                leaves: Vec::new(),
                leaves_given: roster.unused_leaf(),
                readers,
                ..roster.clone()
            },
            place: place.to_string_lossy().into(),
            is_by_hand: roster.leaves.is_empty(),
            parent: None,
            unrecorded_successors: None,
        }
    }

    /// A line is torn only if its epoch was never made.
    fn parse(line: &str) -> Option<Self> {
        let mut record = Value::Object(serde_json::from_str(line).ok()?);
        record["roster"] = serde_json::json!(parse_roster(record["roster"].take()).ok()?);
        Record::deserialize(record).ok()
    }

    fn line(&self) -> String {
        serde_json::to_string(self).expect("plain data")
    }
}

impl Note {
    fn parse(line: &str) -> Option<Self> {
        serde_json::from_str(line).ok()
    }
}

impl History {
    /// Reads the folder of `last`, and the fleet's other folders: those in it, around it and beside it, those at
    /// any place on record, and those that have moved with one of them.
    pub fn around(last: &OperatorFolder) -> Result<Self> {
        let (mut history, home) = (History::default(), fs::canonicalize(&last.home)?);
        let (mut to_see, mut seen) = (Vec::from_iter(near(&home)), BTreeSet::new());
        to_see.push(home.clone());
        history.home = home;
        while let Some(place) = to_see.pop().or_else(|| history.moved_folder(&seen)) {
            let place = fs::canonicalize(place).ok();
            let Some(place) = place.filter(|it| seen.insert(it.clone())) else {
                continue;
            };
            if fleet_at(&place).is_some_and(|id| id == last.roster.fleet_id) {
                let cannot = || format!("cannot read the history in {}", place.display());
                to_see.extend(history.read(&place).with_context(cannot)?);
            } else if let Some(roster) =
                unfinished_at(&place).filter(|it| it.fleet_id == last.roster.fleet_id)
            {
                history.unfinished.insert(place, roster.rank());
            }
        }
        if !last.adopted.is_empty() {
            history.adopt(&last.roster, &last.adopted)?;
        }
        Ok(history)
    }

    /// A place, not yet `seen`, where an epoch that was made in or beside a folder would have moved with that.
    fn moved_folder(&self, seen: &BTreeSet<PathBuf>) -> Option<PathBuf> {
        let (folders, mut moves) = (self.folders(), BTreeSet::new());
        for (rank, is) in &folders {
            let was = Path::new(&self.records[rank].place);
            moves.extend(was.ancestors().zip(is.ancestors()).take(2));
        }
        moves.retain(|(was, is)| was != is);
        let mut missing = self.records.iter().filter(|it| !folders.contains_key(it.0));
        missing.find_map(|(_, Record { place, .. })| {
            moves.iter().find_map(|(was, is)| {
                let moved = is.join(Path::new(place).strip_prefix(was).ok()?);
                fs::canonicalize(moved).ok().filter(|it| !seen.contains(it))
            })
        })
    }

    /// Takes in one folder, and returns the places that it names.
    fn read(&mut self, place: &Path) -> Result<Vec<PathBuf>> {
        let [own, linked] = [HISTORY, HISTORY_LINK].map(|it| text_of(&place.join(it)));
        let mut places = Vec::new();
        for line in own?.lines().chain(linked?.lines()) {
            let new = Some(line).filter(|&it| !self.lines.contains_key(it));
            self.notes.extend(new.and_then(Note::parse));
            let Some(record) = new.and_then(Record::parse) else {
                continue;
            };
            self.lines.insert(line.into(), record.roster.rank());
            places.push(PathBuf::from(&record.place));
            let known = self.records.get(&record.roster.rank());
            if known.is_none() || record.unrecorded_successors.is_none() {
                self.records.insert(record.roster.rank(), record);
            }
        }
        let roster = parse_roster(parse_versioned(&fs::read(place.join(ROSTER_FILE))?)?)?;
        let record = self.records.entry(roster.rank()).or_insert(Record {
            unrecorded_successors: Some(Vec::new()),
            ..Record::of(&roster, place)
        });
        if let Some(successors) = &mut record.unrecorded_successors {
            let noted = text_of(&place.join(SUCCESSORS_AIR))?;
            let mut noted = Vec::from_iter(noted.lines().flat_map(serde_json::from_str));
            let latest = text_of(&place.join(SUCCESSOR))?;
            if noted.is_empty() && !latest.is_empty() {
                // There may have been more than that one.
                noted = vec![record.calendar; 2];
            }
            if noted.len() > successors.len() {
                *successors = noted;
            }
            places.push(latest.into());
        }
        self.folders.insert(place.into(), roster.rank());
        Ok(places)
    }

    /// An epoch is taken back only on purpose, by erasing its folder.
    pub fn check_is_latest(&self, last: &OperatorFolder) -> Result<()> {
        let latest = self.folders().pop_last();
        match latest.filter(|(made, _)| *made > last.roster.rank()) {
            None => self.check_none_is_lost_since(&last.roster),
            Some(_) if last.is_chosen => Ok(()),
            Some((made, path)) => bail!(
                "epoch {} follows this one already, so say --after {1}. To undo its changes, erase {1} first",
                made.1,
                path.display()
            ),
        }
    }

    /// A folder of each epoch that still has one. Of several, it is the one that belongs with the folder
    /// which the operator named, and not a backup.
    fn folders(&self) -> BTreeMap<Rank, &PathBuf> {
        let mut all = Vec::from_iter(self.folders.iter().map(|(path, &rank)| (rank, path)));
        all.sort_by_cached_key(|(rank, path)| {
            let made_at = Path::new(&self.records[rank].place);
            (
                self.home.starts_with(path),
                path.starts_with(&self.home),
                path.file_name() == made_at.file_name(),
                path.parent() == self.home.parent(),
                Reverse(path.as_os_str().len()),
            )
        });
        all.into_iter().collect()
    }

    /// Those of the oldest epoch that has one. Every command on the fleet finds them.
    pub fn oldest_folders(&self) -> impl Iterator<Item = &Path> {
        let oldest = self.folders.values().min();
        (self.folders.iter().filter(move |it| Some(it.1) == oldest)).map(|it| it.0.as_path())
    }

    /// The epoch that this one was made after, or else the one that was made last before it.
    fn parent(&self, of: Rank) -> Option<Rank> {
        let noted = self.records.get(&of).and_then(|it| it.parent);
        noted.or_else(|| self.records.range(..of).next_back().map(|it| *it.0))
    }

    /// The epochs that are not taken back: `last`, those that have a folder, and all that they were made after.
    pub fn kept(&self, last: &Roster) -> BTreeSet<Rank> {
        let mut kept = BTreeSet::new();
        for &end in self
            .folders
            .values()
            .chain(self.unfinished.values())
            .chain([&last.rank()])
        {
            let mut next = Some(end);
            while let Some(rank) = next.filter(|&it| kept.insert(it)) {
                next = self.parent(rank);
            }
        }
        kept
    }

    pub fn was_never_begun(&self, epoch: &Roster) -> bool {
        self.notes.contains(&Note::NeverBegun(epoch.rank())) || !self.was_finished(epoch)
    }

    pub fn was_finished(&self, epoch: &Roster) -> bool {
        !self.notes.contains(&Note::Unfinished(epoch.rank()))
    }

    pub fn is_by_hand(&self, epoch: &Roster) -> bool {
        self.records
            .get(&epoch.rank())
            .is_some_and(|it| it.is_by_hand)
    }

    /// The ids whose hardware in `last` is stolen.
    pub fn stolen_from(&self, last: &Roster) -> BTreeSet<StationId> {
        let noted = self.notes.iter().filter_map(|it| match *it {
            Note::Stolen { id, before } if last.has(id) && last.membership(id).since < before => {
                Some(id)
            }
            _ => None,
        });
        // Releases up to 0.10.0 noted no theft, so whatever `fleet stolen` may have done is not taken back.
        let kept = self.kept(last);
        let is_by_old_command = |it: &&Record| {
            !kept.contains(&it.roster.rank())
                && it.parent.is_none()
                && !it.is_by_hand
                && it.place.ends_with(&format!("/epoch-{}", it.roster.epoch))
        };
        let guessed =
            self.since(last)
                .filter(is_by_old_command)
                .flat_map(|Record { roster, .. }| {
                    last.ids().filter(|&id| match last.role(id) {
                        Role::Relay => roster.membership(id).since == roster.epoch,
                        _ => roster.role(id) == Role::Retired,
                    })
                });
        noted.chain(guessed).collect()
    }

    pub fn rosters(&self) -> impl DoubleEndedIterator<Item = &Roster> {
        self.records.values().map(|it| &it.roster)
    }

    /// The same, less those of a release that kept no history, and so could give a number twice.
    pub fn numbered_once(&self) -> impl Iterator<Item = &Roster> {
        self.rosters()
            .filter(|it| self.unrecorded_successors(it).is_none())
    }

    /// The epoch that began the key tree of `last`, or an earlier one.
    pub fn planted(&self, last: &Roster) -> u32 {
        let began = |it: &&Record| it.is_by_hand && it.roster.lineage == last.lineage;
        (self.records.values().find(began)).map_or(0, |it| it.roster.epoch)
    }

    /// The epochs that one after `last` takes back, from the oldest.
    pub fn since(&self, last: &Roster) -> impl Iterator<Item = &Record> {
        let made = last.rank();
        (self.records.values())
            .filter(move |it| it.roster.rank() > made && self.was_finished(&it.roster))
    }

    /// Every epoch and its calendar, from the oldest. `last` is among them, on record or not.
    pub fn through<'a>(&'a self, last: &'a Roster) -> Vec<(&'a Roster, Calendar)> {
        let all = (self.records.iter()).map(|(&rank, it)| (rank, (&it.roster, it.calendar)));
        let all = all.chain([(last.rank(), (last, last.calendar()))]);
        BTreeMap::from_iter(all).into_values().collect()
    }

    /// None if `last` has a history.
    pub fn gap(&self, last: &Roster) -> Option<Gap> {
        self.unrecorded_successors(last)?;
        let earlier = self.rosters().filter(|it| it.rank() < last.rank());
        let has_one_successor = |it| self.unrecorded_successors(it).is_none_or(|it| it <= 1);
        let line = earlier.map(|it| has_one_successor(it).then_some(it.epoch));
        match line.eq((0..last.epoch).map(Some)) {
            true => Some(Gap::After),
            false => Some(Gap::Anywhere),
        }
    }

    fn unrecorded_successors(&self, roster: &Roster) -> Option<usize> {
        let record = self.records.get(&roster.rank())?;
        record.unrecorded_successors.as_ref().map(Vec::len)
    }

    /// What `id` was until `last`, or until it was retired.
    pub fn role_until(&self, last: &Roster, id: StationId) -> Option<Role> {
        let earlier = self.rosters().rev().filter(|it| it.rank() < last.rank());
        let rosters = [last].into_iter().chain(earlier);
        let mut roles = rosters.filter(|it| it.has(id)).map(|it| it.role(id));
        roles.find(|&role| role != Role::Retired)
    }

    /// Starts the history of a fleet whose epoch is made in `out`.
    pub fn begin(roster: &Roster, out: &Path) -> io::Result<()> {
        let line = Record::of(roster, &fs::canonicalize(out)?).line();
        create_private_file(&out.join(HISTORY), line.as_bytes()).map(drop)
    }

    /// Records, for good, that `next` is about to be made in `out`.
    pub fn extend(mut self, last: &OperatorFolder, next: &Roster, out: &Path) -> Result<()> {
        self.check_is_latest(last)?;
        self.check_none_is_lost_since(&last.roster)?;
        ensure!(
            self.rosters().all(|it| it.epoch < next.epoch),
            "another epoch {} has been made meanwhile",
            next.epoch
        );
        let is_out = |&id: &StationId| next.role(id) == Role::Retired;
        ensure!(
            self.stolen_from(next).iter().all(is_out),
            "the new epoch has stolen hardware"
        );
        let record = Record {
            parent: Some(last.roster.rank()),
            ..Record::of(next, &fs::canonicalize(out)?)
        };
        self.records.insert(next.rank(), record);
        self.save(last, next.reached)?;
        // Another file system takes no link, and is found by its place alone.
        drop(fs::hard_link(
            last.home.join(HISTORY_LINK),
            out.join(HISTORY_LINK),
        ));
        (self.write_to(out)).with_context(|| format!("cannot write to {}", out.display()))
    }

    /// Writes it to the fleet's folders, and to no backup. Those before the epoch that the fleet has
    /// `reached` may be read-only, but not that of `last`.
    pub fn save(&self, last: &OperatorFolder, reached: u32) -> Result<()> {
        let cannot = |place: &Path| {
            format!(
                "cannot record the new epoch in {}, which must be writable",
                place.display()
            )
        };
        self.write_to(&last.home)
            .with_context(|| cannot(&last.home))?;
        let own = self.folders();
        let is_original = |(path, rank): &(&PathBuf, &Rank)| {
            own[rank] == *path || Path::new(&self.records[rank].place) == *path
        };
        let (written, failed): (Vec<_>, Vec<_>) =
            (self.folders.iter().filter(is_original)).partition(|it| self.write_to(it.0).is_ok());
        for (place, made) in failed {
            ensure!(
                made.1 < reached || written.iter().any(|it| it.1 == made),
                cannot(place)
            );
        }
        drop(self.append_to(&last.home.join(HISTORY_LINK)));
        Ok(())
    }

    fn write_to(&self, place: &Path) -> io::Result<()> {
        self.append_to(&place.join(HISTORY))?;
        sync(place)
    }

    /// Adds the notes and records that the file at `path` lacks.
    fn append_to(&self, path: &Path) -> io::Result<()> {
        let rank = |line| {
            (self.lines.get(line).copied()).or_else(|| Some(Record::parse(line)?.roster.rank()))
        };
        let text = text_of(path)?;
        let held = BTreeSet::from_iter(text.lines().filter_map(rank));
        let mut file =
            quiet_mesh_private::open_private(path, File::options().create(true).append(true))?;
        let noted = BTreeSet::from_iter(text.lines().filter_map(Note::parse));
        for note in self.notes.difference(&noted) {
            file.write_all(format!("\n{}", serde_json::to_string(note)?).as_bytes())?;
        }
        for (_, record) in self.records.iter().filter(|it| !held.contains(it.0)) {
            file.write_all(format!("\n{}", record.line()).as_bytes())?;
        }
        file.sync_all()
    }
}

fn near(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let parent = folder.join("..");
    let entries = [folder, &parent].map(fs::read_dir).into_iter().flatten();
    entries
        .flatten()
        .flatten()
        .map(|it| it.path())
        .chain([parent])
}

/// The id of the fleet whose operator's folder is at `place`, if one is.
fn fleet_at(place: &Path) -> Option<Option<String>> {
    #[derive(Deserialize)]
    struct Named {
        fleet_id: Option<String>,
    }
    let file = Some(place.join(ROSTER_FILE)).filter(|it| it.is_file())?;
    let named: Named = serde_json::from_slice(&fs::read(file).ok()?).ok()?;
    Some(named.fleet_id)
}

fn unfinished_at(place: &Path) -> Option<Roster> {
    serde_json::from_slice(&fs::read(place.join(UNFINISHED)).ok()?).ok()
}

/// Nothing, if there is no such file.
fn text_of(file: &Path) -> io::Result<String> {
    match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        read => Ok(String::from_utf8(read?)
            .unwrap_or_else(|it| String::from_utf8_lossy(it.as_bytes()).into())),
    }
}
