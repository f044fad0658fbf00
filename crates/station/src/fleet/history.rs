//! Every epoch that was ever made for a fleet, whether or not its folder is still there.
//!
//! Any of them may have been given out, and may begin somewhere. So each is recorded before it is
//! made, in the folder of every epoch that the operator could go back to.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{Calendar, Role, StationId};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::identity::{parse_roster, parse_versioned};
use super::{OperatorFolder, Roster};
use crate::folder::{ROSTER_FILE, create_private_file, sync};

/// One [`Record`] a line.
const HISTORY: &str = "history";

/// The same, as one file under a name in each folder, so it gets a line wherever on the disk a folder
/// has been moved. It cannot be the only one, since whatever overwrites one folder overwrites it in all.
const HISTORY_LINK: &str = "history-link";

/// Release 0.3.0 noted no more than the calendar of each epoch that it made directly after this one.
const SUCCESSORS_AIR: &str = "successors-air";

/// Release 0.2.0 noted only where it had made the latest of those.
const SUCCESSOR: &str = "successor";

/// When an epoch was made, and its number. Two copies of a folder can give one number twice.
type Rank = (u64, u32);

/// What is kept of an epoch. It holds no key.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    pub roster: Roster,
    pub calendar: Calendar,
    /// Where its folder was made.
    place: String,
    /// Whether it was carried by hand, and so began a key tree.
    pub is_by_hand: bool,
    /// If a release that kept no history made it, the calendars that were noted beside it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unrecorded_successors: Option<Vec<Calendar>>,
}

/// What is known of a fleet's epochs.
#[derive(Default)]
pub(super) struct History {
    records: BTreeMap<Rank, Record>,
    /// The operator's folders that are still there.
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
    fn rank(&self) -> Rank {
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

impl OperatorFolder {
    /// The epochs that were made after this one, less their names and fences.
    pub fn successors(&self) -> Result<Vec<Roster>> {
        let history = History::around(self)?;
        let later = history.since(&self.roster);
        Ok(later.map(|it| it.roster.clone()).collect())
    }

    /// All the fleet's folders, from the oldest. It fails unless they reach every epoch that a station has `held`.
    pub fn all(&self, held: &[u32]) -> Result<Vec<Self>> {
        let history = History::around(self)?;
        let open = |path: &PathBuf| {
            Ok(OperatorFolder {
                is_chosen: true,
                ..Self::open(path)?
            })
        };
        let all: Vec<_> = history.folders().map(open).collect::<Result<_>>()?;
        let kept = all.last().map(|it| it.roster.epoch);
        match history
            .rosters()
            .rfind(|it| Some(it.epoch) > kept && held.contains(&it.epoch))
        {
            Some(Roster { epoch, .. }) => anyhow::bail!(
                "the folder of epoch {epoch} is gone: put it back, or take that epoch back with `provision --after`"
            ),
            None => Ok(all),
        }
    }
}

impl History {
    /// Reads the folder of `last`, and the fleet's other folders: those in it, around it and beside it, and those at
    /// any place on record.
    pub fn around(last: &OperatorFolder) -> Result<Self> {
        let (mut history, home) = (History::default(), fs::canonicalize(last.path())?);
        let (mut to_see, mut seen) = (Vec::from_iter(near(&home)), BTreeSet::new());
        to_see.push(home);
        while let Some(place) = to_see.pop() {
            let place = fs::canonicalize(place).ok();
            let Some(place) = place.filter(|it| seen.insert(it.clone())) else {
                continue;
            };
            if fleet_at(&place).is_some_and(|id| id == last.roster.fleet_id) {
                let cannot = || format!("cannot read the history in {}", place.display());
                to_see.extend(history.read(&place).with_context(cannot)?);
            }
        }
        Ok(history)
    }

    /// Takes in one folder, and returns the places that it names.
    fn read(&mut self, place: &Path) -> Result<Vec<PathBuf>> {
        let [own, linked] = [HISTORY, HISTORY_LINK].map(|it| text_of(&place.join(it)));
        let mut places = Vec::new();
        for line in own?.lines().chain(linked?.lines()) {
            let new = Some(line).filter(|&it| !self.lines.contains_key(it));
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
        let latest = self
            .folders
            .iter()
            .max_by_key(|(_, made)| **made)
            .filter(|_| !last.is_chosen);
        if let Some((path, made)) = latest.filter(|(_, made)| **made > last.roster.rank()) {
            bail!(
                "epoch {} follows this one already, so say --after {1}. To undo its changes, erase {1} first",
                made.1,
                path.display()
            );
        }
        Ok(())
    }

    /// A folder of each epoch that still has one, from the oldest.
    pub fn folders(&self) -> impl Iterator<Item = &PathBuf> {
        BTreeMap::from_iter(self.folders.iter().map(|(path, rank)| (rank, path))).into_values()
    }

    pub fn rosters(&self) -> impl DoubleEndedIterator<Item = &Roster> {
        self.records.values().map(|it| &it.roster)
    }

    /// The epoch that began the key tree of `last`, or an earlier one.
    pub fn planted(&self, last: &Roster) -> u32 {
        let began = |it: &&Record| it.is_by_hand && it.roster.lineage == last.lineage;
        (self.records.values().find(began)).map_or(0, |it| it.roster.epoch)
    }

    /// The epochs that one after `last` takes back, from the oldest.
    pub fn since(&self, last: &Roster) -> impl Iterator<Item = &Record> {
        let made = last.rank();
        (self.records.values()).filter(move |it| it.roster.rank() > made)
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
    pub fn extend(last: &OperatorFolder, next: &Roster, out: &Path) -> Result<()> {
        let turn = File::open(last.path())?;
        turn.lock()?;
        let mut history = Self::around(last)?;
        history.check_is_latest(last)?;
        ensure!(
            history.rosters().all(|it| it.epoch < next.epoch),
            "another epoch {} has been made meanwhile",
            next.epoch
        );
        let record = Record::of(next, &fs::canonicalize(out)?);
        history.records.insert(next.rank(), record);
        let cannot = |place: &Path| {
            format!(
                "cannot record the new epoch in {}, which must be writable",
                place.display()
            )
        };
        history
            .write_to(&last.path())
            .with_context(|| cannot(&last.path()))?;
        let folders = history.folders.iter();
        let (written, failed): (Vec<_>, Vec<_>) =
            folders.partition(|it| history.write_to(it.0).is_ok());
        // A copy may be read-only, and so may an epoch before one that has committed.
        for (place, made) in failed {
            let still_counts = made.1 >= next.reached;
            ensure!(
                !still_counts || written.iter().any(|it| it.1 == made),
                cannot(place)
            );
        }
        // Another file system takes no link, and is found by its place alone.
        let link = last.path().join(HISTORY_LINK);
        drop((history.append_to(&link)).and_then(|()| fs::hard_link(link, out.join(HISTORY_LINK))));
        (history.write_to(out)).with_context(|| format!("cannot write to {}", out.display()))
    }

    fn write_to(&self, place: &Path) -> io::Result<()> {
        self.append_to(&place.join(HISTORY))?;
        sync(place)
    }

    /// Adds the records that the file at `path` lacks.
    fn append_to(&self, path: &Path) -> io::Result<()> {
        let rank = |line| {
            (self.lines.get(line).copied()).or_else(|| Some(Record::parse(line)?.roster.rank()))
        };
        let text = text_of(path)?;
        let held = BTreeSet::from_iter(text.lines().filter_map(rank));
        let mut file =
            quiet_mesh_private::open_private(path, File::options().create(true).append(true))?;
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

/// Nothing, if there is no such file.
fn text_of(file: &Path) -> io::Result<String> {
    match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        read => Ok(String::from_utf8(read?)
            .unwrap_or_else(|it| String::from_utf8_lossy(it.as_bytes()).into())),
    }
}
