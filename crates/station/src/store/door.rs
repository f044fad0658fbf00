//! Opens a store: verifies it, has an older one converted, and takes one of the log's two copies whole.

use std::fs;
use std::io::ErrorKind;
use std::sync::{Arc, RwLock};
use std::thread;

use quiet_mesh_core::{Record, StoreError};
use quiet_mesh_upgrade::{Files, convert, is_older_store};

use super::frame::{Key, PAGE, synced_by};
use super::seat::{Seat, forget_folios};
use super::tape::{Draft, Tape};
use super::{
    Bytes, DiskStore, Fault, FileVolume, NO_PANIC, OWNER, View, Volume, Writer, is_logged,
};
use crate::Folder;
use crate::fleet::Identity;

/// What lies under a file's name.
enum Found {
    Nothing,
    Frames(Box<Tape>),
    /// It has no whole write of this format.
    Other(Arc<dyn Bytes>),
}

impl DiskStore {
    /// Opens a store of fleet `fleet_id` that has no log beside it.
    pub fn open(volume: impl Volume, fleet_id: &str) -> Result<Self, StoreError> {
        let (seat, found) = find_store(volume)?;
        Self::of(seat, found, fleet_id, |file| match file {
            Some(_) => Err(no_store().into()),
            None => Ok(Vec::new()),
        })
    }

    /// Opens the store of the station in `folder`, of any format, with the log beside its `identity`.
    pub(crate) fn open_in(
        volume: impl Volume,
        folder: &Folder,
        identity: &Identity,
    ) -> Result<Self, StoreError> {
        let is_looked_at = |kind| kind == OWNER.0 || kind == Record::OwnEntry.key().0;
        let of_log = |fault| Fault::Disk(format!("identity/own-entry cannot be read: {fault}"));
        let (store, log) = thread::scope(|scope| {
            let log = scope.spawn(|| find(FileVolume(folder.log()), is_looked_at));
            (find_store(volume), log.join().expect(NO_PANIC))
        });
        let ((seat, found), (mut log_seat, log)) = (store?, log.map_err(of_log)?);
        let mut store = Self::of(seat, found, identity.fleet_id(), |file| {
            let is_older = |file| start_of(file).map(|it| is_older_store(&it));
            if file.map(is_older).transpose()? == Some(false) {
                return Err(no_store().into());
            }
            let own_entry = match &log {
                Found::Other(file) => Some(whole(&**file).map_err(of_log)?),
                _ => None,
            };
            let files = Files {
                store: file.map(whole).transpose()?,
                own_entry,
                taken_keys: read_taken_keys(folder)?,
            };
            let converted = convert(files, identity.fleet_id(), &identity.fleet, identity.id());
            converted.map_err(|error| {
                (error.downcast()).unwrap_or_else(|it| Fault::Damaged(format!("{it:#}")).into())
            })
        })?;
        let view = store.view.get_mut().expect(NO_PANIC);
        let writer = store.writer.get_mut().expect(NO_PANIC);
        if let Found::Frames(log) = log
            && log.get(OWNER)? == view.store.get(OWNER)?
        {
            let [own, copy] = [&*log, &view.store].map(|it| it.get(Record::OwnEntry.key()));
            let (own, copy) = (own.map_err(of_log)?, copy?);
            let version = |head: &Option<Vec<u8>>| head.as_deref().and_then(log_version);
            if own == copy {
                log_seat.tip = Some(log.tip);
            } else if version(&own) >= version(&copy) {
                view.log = Some(Tape::read(log.file.clone(), is_logged).map_err(of_log)?);
                (writer.store.tip, log_seat.tip) = (None, Some(log.tip));
            }
            forget_folios(&*log.file);
        }
        writer.log = Some(log_seat);
        writer.outdated = folder.taken_keys().into();
        Ok(store)
    }

    /// If no store of this format was `found`, it has the records that `otherwise` makes of any file.
    fn of(
        mut seat: Seat,
        found: Found,
        fleet_id: &str,
        otherwise: impl FnOnce(Option<&dyn Bytes>) -> Result<Vec<(Key, Vec<u8>)>, StoreError>,
    ) -> Result<Self, StoreError> {
        let store = match found {
            Found::Frames(tape) => {
                seat.tip = Some(tape.tip);
                *tape
            }
            Found::Other(file) => in_memory(otherwise(Some(&*file))?, fleet_id)?,
            Found::Nothing => in_memory(otherwise(None)?, fleet_id)?,
        };
        if store.get(OWNER)?.as_deref() != Some(fleet_id.as_bytes()) {
            return Err(StoreError::Foreign("another fleet".into()));
        }
        let writer = Writer {
            store: seat,
            log: None,
            outdated: Vec::new(),
        };
        Ok(DiskStore {
            view: View { store, log: None }.into(),
            writer: writer.into(),
            condemned: Default::default(),
            log_error: Default::default(),
        })
    }
}

fn find(volume: impl Volume, wanted: fn(u8) -> bool) -> Result<(Seat, Found), Fault> {
    let (seat, file) = Seat::open(volume)?;
    let found = match file.map(|it| Tape::read(it, wanted)).transpose()? {
        Some(tape) if tape.get(OWNER)?.is_some() => Found::Frames(tape.into()),
        Some(tape) => Found::Other(tape.file),
        None => Found::Nothing,
    };
    Ok((seat, found))
}

fn find_store(volume: impl Volume) -> Result<(Seat, Found), Fault> {
    let (seat, found) = find(volume, |_| true)?;
    if let Found::Frames(tape) = &found {
        if synced_by(&start_of(&*tape.file)?) > Some(tape.tip.end) {
            return Err(Fault::Damaged(format!("at byte {}", tape.tip.end)));
        }
        forget_folios(&*tape.file);
    }
    Ok((seat, found))
}

/// A store with these records, which is on no disk yet.
fn in_memory(records: Vec<(Key, Vec<u8>)>, fleet_id: &str) -> Result<Tape, Fault> {
    let mut draft = Draft::new(Arc::new(RwLock::new(Vec::new())));
    let mut records = records.into_iter().chain([(OWNER, fleet_id.into())]);
    records.try_for_each(|(key, value)| draft.push(key, &value))?;
    Tape::read(draft.finish()?.0, |_| true)
}

fn log_version(_: &[u8]) -> Option<u8> {
    None
}

fn no_store() -> Fault {
    Fault::Damaged("it has no whole write".into())
}

fn start_of(file: &dyn Bytes) -> Result<Vec<u8>, Fault> {
    let mut bytes = vec![0; file.len()?.min(2 * PAGE) as usize];
    file.read(0, &mut bytes)?;
    Ok(bytes)
}

fn whole(file: &dyn Bytes) -> Result<Vec<u8>, Fault> {
    let mut bytes = vec![0; file.len()? as usize];
    file.read(0, &mut bytes)?;
    Ok(bytes)
}

fn read_taken_keys(folder: &Folder) -> Result<Vec<Vec<u8>>, Fault> {
    let read = |path| match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read.map_err(|error| Fault::Disk(format!("{path:?} cannot be read: {error}"))),
    };
    folder.taken_keys().into_iter().map(read).collect()
}
