//! When each key was first sent from this machine, which a rover forgets with its log.
//!
//! The Python client shares these files, and `python/quiet_mesh/notes.py` must read them alike. Keys are
//! spread over 256 of them, by the last byte of their CRC-32. A delivery appends a line as it first
//! sends its key, and after each loss: `FLEET/STATION/KEY-IN-HEX`, and a [`Sending`] in JSON. A `null`
//! in its place says that the station took no earlier sending. Orders have lines under
//! `FLEET/STATION/order/KEY-IN-HEX`, withdrawals under `FLEET/STATION/withdrawn/ID-IN-HEX`, and a
//! correction that had to wait for its station has a run under `FLEET/STATION/wait/KEY-IN-HEX`.
//!
//! `FLEET/STATION/sent/` has a [`Visit`] for each run in which any key was noted. The empty file `unnoted` has the
//! time at which one last could not be.
//!
//! **The rule.** Every sending is noted with its true date, and each later one carries the first. That it *was* the
//! first is a claim of its own, which only [`doubt`] decides. Without that claim a sending says `unsure`, and the
//! station takes it only if no log that it has lost can have had the key.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use quiet_mesh_core::{Lapse, Receipt, Resend, Stamp, StationId};
use quiet_mesh_private::{create_private_folder, open_private};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, Status};

const MISSED: &str = "unnoted";
const DAY: Duration = Duration::from_secs(86_400);

/// The lines of one key at one station.
pub(crate) struct Note {
    path: PathBuf,
    name: String,
}

/// The first sending of a run.
#[derive(Default, Serialize, Deserialize)]
struct Visit {
    #[serde(flatten)]
    date: Stamp,
    /// The [checksums](checksum) of the keys that the station had taken since the last, from any client.
    /// A sender by MQTT cannot list them.
    #[serde(skip_serializing_if = "Option::is_none")]
    keys: Option<String>,
    /// Such a sender's first visit has this, if its gateway had taken requests before: the Unix time until
    /// which their keys can come again.
    #[serde(skip_serializing_if = "Option::is_none")]
    unsure_until: Option<f64>,
    /// Whether the station has since said `undated` to a key that its lapse had put in doubt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    lacks: bool,
}

/// One line of a key.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sending {
    #[serde(flatten)]
    pub resend: Resend,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub doubt: Option<Doubt>,
}

/// Why a key may have a sending that the notes lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Doubt {
    /// They have no visit from the station's lapse. That of a restart ends with the next commit.
    Lapse,
    /// The station had the key from another client, or from before the notes were lost or put back.
    Lasting,
}

/// The folder in which the user's programs keep their state.
pub(crate) fn default_folder() -> Option<PathBuf> {
    let named = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty());
    let in_home = || Some(std::env::home_dir()?.join(".local/state"));
    Some((named.map(PathBuf::from).or_else(in_home))?.join("quiet-mesh"))
}

/// A key's CRC-32, in hex.
pub(crate) fn checksum(key: &str) -> String {
    format!("{:08x}", crc32fast::hash(key.as_bytes()))
}

/// Why `key` may have a sending that the notes lack. It is about to go to the station with this `status`, which
/// lists its keys in `checksums_since`.
pub(crate) fn doubt(
    folder: &Path,
    status: &Status,
    key: &str,
    checksums_since: impl FnOnce(Stamp) -> Result<String, Error>,
) -> Result<Option<Doubt>, Error> {
    let (visits, is_whole) = visit(folder, status, checksums_since)?;
    let (lines, checksum) = (sendings(folder, status, key), checksum(key));
    let was_taken = || (visits.iter().flat_map(|it| &it.keys)).any(|it| it.contains(&checksum));
    // A lapse that has the key's own line is a later one than that which put it in doubt.
    let is_earlier = |lapse: Lapse| open(&lines).all(|it| it.resend.unanswered > lapse.until.run);
    Ok(match open(&lines).map(|it| it.doubt).min() {
        Some(Some(Doubt::Lapse)) if is_whole && status.lapse.is_some_and(is_earlier) => None,
        Some(noted) => noted,
        // Only the Python client can read its database of 0.10.0, and converts it at its first call.
        None if was_taken() || folder.join("keys.sqlite").exists() => Some(Doubt::Lasting),
        None => (!is_whole).then_some(Doubt::Lapse),
    })
}

/// Notes this run's visit. Returns them all, and whether the notes have each key that the station may have lost.
fn visit(
    folder: &Path,
    status: &Status,
    checksums_since: impl FnOnce(Stamp) -> Result<String, Error>,
) -> Result<(Vec<Visit>, bool), Error> {
    let note = Note::under("sent/", folder, status, "");
    let mut visits = note.read::<Visit>();
    // With no clock, a folder that has lost everything takes itself for a new one.
    let Some(run) = status.next_run.as_ref().map(|it| it.run) else {
        return Ok((visits, false));
    };
    let date = Stamp {
        epoch: status.epoch,
        run,
    };
    let last = (visits
        .iter()
        .rfind(|it| it.date.run <= run && it.keys.is_some()))
    .map(|it| it.date);
    let mut is_whole =
        (status.lapse).is_none_or(|it| have_outlived(&visits, it) && !has_missed_a_key(folder));
    // Notes that lack lost keys must not seem to have them all after a second loss.
    if last != Some(date) && (is_whole || !status.forgot_keys) {
        let keys = Some(checksums_since(last.unwrap_or_default())?);
        let visit = Visit {
            date,
            keys,
            ..Visit::default()
        };
        is_whole &= note.append_if(&visit, |_| true).is_ok();
        visits.push(visit);
    }
    Ok((visits, is_whole))
}

/// Whether notes with these `visits` were kept through a `lapse`. Those that went with the log have none from within it.
fn have_outlived(visits: &[Visit], lapse: Lapse) -> bool {
    let Some((first, last)) = visits.first().zip(visits.last()) else {
        return false;
    };
    let now = jiff::Timestamp::now().as_second() as f64;
    let began_in_time =
        lapse.after >= Some(first.date.run) || first.unsure_until.is_none_or(|it| it < now);
    let mut within = visits.iter().filter(|it| lapse.has(it.date));
    !last.lacks && within.any(|it| began_in_time || it.keys.is_some())
}

/// A key could not be noted. An empty file says so, for which even a full disk mostly has room.
pub(crate) fn note_miss(folder: &Path) {
    let file = open_private(
        &folder.join(MISSED),
        File::options().append(true).create(true),
    );
    // The sender has warned of notes that cannot be written.
    let _ = file.and_then(|it| it.set_modified(SystemTime::now()).and(it.sync_all()));
    let _ = File::open(folder).and_then(|it| it.sync_all());
}

/// Whether such a key can still come again.
fn has_missed_a_key(folder: &Path) -> bool {
    (fs::metadata(folder.join(MISSED)).and_then(|it| it.modified()))
        .is_ok_and(|it| it + DAY > SystemTime::now())
}

/// The station has said `undated` to a key that its lapse had put in doubt. Until it takes such keys again, no
/// earlier visit may vouch for one after a second loss.
pub(crate) fn note_lack(folder: &Path, status: &Status) {
    let note = Note::under("sent/", folder, status, "");
    if let Some(Visit { date, .. }) = note.read::<Visit>().pop().filter(|it| !it.lacks) {
        let lack = Visit {
            date,
            lacks: true,
            ..Visit::default()
        };
        // Notes that cannot be written vouch for nothing.
        let _ = note.append_if(&lack, |_| true);
    }
}

/// The lines of `key`. Release 0.16.0 kept that of a key in doubt apart, and it is brought over here.
fn sendings(folder: &Path, status: &Status, key: &str) -> Vec<Option<Sending>> {
    let note = Note::of(folder, status, key);
    if let Some(resend) = Note::under("unsure/", folder, status, key).read().pop() {
        let doubt = Some(Doubt::Lasting);
        let _ = note.append_if(&Some(Sending { resend, doubt }), |lines| lines == 0);
    }
    note.read()
}

/// The sendings that the station may have taken.
fn open(lines: &[Option<Sending>]) -> impl Iterator<Item = &Sending> {
    lines.rsplit(Option::is_none).take(1).flatten().flatten()
}

/// The earliest of those, and whether it was noted first.
pub(crate) fn first_sending(lines: &[Option<Sending>]) -> Option<(&Resend, bool)> {
    let earliest = (open(lines).enumerate()).min_by_key(|it| it.1.resend.unanswered);
    earliest.map(|(at, it)| (&it.resend, at == 0))
}

/// Stands for a first sending of which nothing is known.
pub(crate) fn at_any_time() -> Resend {
    Resend {
        unanswered: 0,
        epoch: 0,
        date: Some(Receipt::unanswered(0)),
    }
}

impl Note {
    pub fn of(folder: &Path, status: &Status, key: &str) -> Self {
        Note::under("", folder, status, key)
    }

    /// The same for a key of another `kind` than an input's.
    pub fn under(kind: &str, folder: &Path, status: &Status, key: &str) -> Self {
        Note::new(kind, folder, (&status.fleet, status.station), key)
    }

    /// The run from which a correction has waited for its station.
    pub fn of_wait(folder: &Path, fleet: &str, station: StationId, key: &str) -> Self {
        Note::new("wait/", folder, (fleet, station), key)
    }

    fn new(kind: &str, folder: &Path, (fleet, station): (&str, StationId), key: &str) -> Self {
        let hex = String::from_iter(key.bytes().map(|it| format!("{it:02x}")));
        Note {
            path: folder.join(format!(
                "keys/{:02x}",
                crc32fast::hash(key.as_bytes()) as u8
            )),
            name: format!("{fleet}/{station}/{kind}{hex} "),
        }
    }

    /// A torn line is left out. It was never synced, so no sending followed it.
    pub fn read<T: DeserializeOwned>(&self) -> Vec<T> {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines = text.lines().filter_map(|it| it.strip_prefix(&self.name));
        lines.flat_map(serde_json::from_str).collect()
    }

    /// Appends `line` if the number of lines before it `is_right`. Returns those.
    pub fn append_if<T: Serialize + DeserializeOwned>(
        &self,
        line: &T,
        is_right: impl FnOnce(usize) -> bool,
    ) -> io::Result<Vec<T>> {
        create_private_folder(self.path.parent().expect("it is in a folder"))?;
        let mut file = open_private(&self.path, File::options().append(true).create(true))?;
        file.lock()?;
        let (earlier, is_new) = (self.read(), file.metadata()?.len() == 0);
        if is_right(earlier.len()) {
            file.write_all(format!("\n{}{}", self.name, serde_json::to_string(&line)?).as_bytes())?;
            file.sync_data()?;
        }
        for folder in self.path.ancestors().skip(1).take(2).filter(|_| is_new) {
            File::open(folder)?.sync_all()?;
        }
        Ok(earlier)
    }
}
