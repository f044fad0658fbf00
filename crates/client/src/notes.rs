//! When each key was first sent from this machine, which a rover forgets with its log.
//!
//! The Python client shares these files, and `python/quiet_mesh/notes.py` must read them alike. Keys are
//! spread over 256 of them, by the last byte of their CRC-32. A delivery appends a line as it first
//! sends its key, and after each loss: `FLEET/STATION/KEY-IN-HEX`, and a [`Resend`] in JSON. A `null`
//! in its place says that the station took no earlier sending. Orders have lines under
//! `FLEET/STATION/order/KEY-IN-HEX`, withdrawals under `FLEET/STATION/withdrawn/ID-IN-HEX`, and a
//! correction that had to wait for its station has a run under `FLEET/STATION/wait/KEY-IN-HEX`.
//!
//! `FLEET/STATION/sent/` has a [`Visit`] for each run in which any key was noted. They show whether the notes have
//! outlived a log, and which keys it had from others. Only then is a key that they lack known to be new. Any other's
//! sending is noted under `FLEET/STATION/unsure/KEY-IN-HEX`, which dates a correction. It vouches for nothing, unless
//! it [turns out](was_first) to have been the first.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use quiet_mesh_core::{Receipt, Resend, Stamp, StationId};
use quiet_mesh_private::{create_private_folder, open_private};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, Status};

/// The lines of one key at one station.
pub(crate) struct Note {
    path: PathBuf,
    name: String,
}

/// The first sending of a run.
#[derive(Serialize, Deserialize)]
struct Visit {
    #[serde(flatten)]
    date: Stamp,
    /// The [checksums](checksum) of the keys that the station had taken since the last, from any client.
    /// A sender by MQTT cannot list them.
    keys: Option<String>,
}

/// What the notes know of a key's earlier sendings.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Knowledge {
    /// They have each that the station may have lost.
    Whole,
    /// The station may have lost one that they lack.
    Partial,
    /// They lack one that the station had. It came from another client, or before they were lost or put back.
    SentByAnother,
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

/// Notes that `key` is sent now to the station with this `status`, which lists its keys in `checksums_since`.
pub(crate) fn note_sending(
    folder: &Path,
    status: &Status,
    key: &str,
    checksums_since: impl FnOnce(Stamp) -> Result<String, Error>,
) -> Result<Knowledge, Error> {
    let note = Note::under("sent/", folder, status, "");
    let mut visits = note.read::<Visit>();
    // With no clock, a folder that has lost everything takes itself for a new one.
    let Some(run) = status.next_run.as_ref().map(|it| it.run) else {
        return Ok(Knowledge::Partial);
    };
    let (epoch, mut dates) = (status.epoch, visits.iter().map(|it| it.date));
    let date = Stamp { epoch, run };
    let last = (visits
        .iter()
        .rfind(|it| it.date.run <= run && it.keys.is_some()))
    .map(|it| it.date);
    let mut is_whole = (status.lapse).is_none_or(|lapse| dates.any(|it| lapse.has(it)));
    // Notes that lack lost keys must not seem to have them all after a second loss.
    if last != Some(date) && (is_whole || !status.forgot_keys) {
        let keys = Some(checksums_since(last.unwrap_or_default())?);
        let visit = Visit { date, keys };
        is_whole &= note.append_if(&visit, |_| true).is_ok();
        visits.push(visit);
    }
    let checksum = checksum(key);
    let was_taken = (visits.iter().flat_map(|it| &it.keys)).any(|it| it.contains(&checksum));
    let is_unnoted = || {
        Note::of(folder, status, key)
            .read::<Option<Resend>>()
            .is_empty()
    };
    Ok(match is_whole {
        _ if was_taken && is_unnoted() => Knowledge::SentByAnother,
        true => Knowledge::Whole,
        false => Knowledge::Partial,
    })
}

/// Whether an `unsure` sending was the first, for notes that are whole. It was in doubt only because the station had
/// yet to recover, if that has lost no key since.
pub(crate) fn was_first(unsure: &Resend, status: &Status) -> bool {
    let (epoch, run) = (unsure.epoch, unsure.unanswered);
    (status.lapse).is_some_and(|it| !it.until.covers(Stamp { epoch, run }))
}

/// The earliest sending in `lines` that the station may have taken, and whether it was noted first.
pub(crate) fn first_sending(lines: &[Option<Resend>]) -> Option<(&Resend, bool)> {
    let open = lines.rsplit(Option::is_none).next()?;
    let earliest = open
        .iter()
        .flatten()
        .enumerate()
        .min_by_key(|it| it.1.unanswered);
    earliest.map(|(at, it)| (it, at == 0))
}

/// The `resend` of now, for a key that may have been sent within the station's lapse. No clock may date that later.
pub(crate) fn from_before_the_lapse(mut resend: Resend, status: &Status) -> Resend {
    if let Some(lapse) = status.lapse {
        (resend.unanswered, resend.epoch) = (resend.unanswered.min(lapse.after.unwrap_or(0)), 0);
        resend.date.iter_mut().for_each(Receipt::forget_leap);
    }
    resend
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
