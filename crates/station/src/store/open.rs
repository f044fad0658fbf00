//! Opens a store: verifies it, has an older one converted, and takes one of the log's two copies whole.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::ops::ControlFlow;
use std::sync::{Arc, RwLock};
use std::thread;

use quiet_mesh_core::layout::{Lineage, Log, list_passed_over};
use quiet_mesh_core::{FORMAT_VERSION, Record, Store, StoreError, Write};
use quiet_mesh_upgrade::{
    Files, SNAPSHOT, convert, convert_snapshot, is_older_store, to_format_13,
};

use super::frame::{Frame, Key, PAGE, synced_by};
use super::segment::{Draft, Segment};
use super::store_file::{StoreFile, forget_folios};
use super::{
    Bytes, DiskStore, FORMAT, Fault, FileVolume, NO_PANIC, OWNER, View, Volume, Writer, is_logged,
    packed,
};
use crate::Folder;
use crate::fleet::Identity;

const NO_OTHER_COPY: &str = "and the store has no copy of it. Put a backup of the store back, or move that file \
    away: the station then recovers its counted inputs from the mesh, and forgets its keys and any other input";

/// What lies under a file's name.
enum Found {
    Nothing,
    Frames(Box<Segment>),
    /// It has no whole write of this format.
    Other(Arc<dyn Bytes>),
}

/// A log of more bytes is read while the store is.
const WORTH_A_THREAD: u64 = 1 << 20;

impl DiskStore {
    /// Opens a store of fleet `fleet_id` that has no log beside it.
    pub fn open(volume: impl Volume, fleet_id: &str) -> Result<Self, StoreError> {
        let (store_file, found) = find_store(volume)?;
        Self::of(store_file, found, fleet_id, |file| match file {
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
        let find_log = || find_log(FileVolume(folder.log()));
        let is_long = (folder.log().metadata()).is_ok_and(|it| it.len() > WORTH_A_THREAD);
        let (store, log) = thread::scope(|scope| {
            let helper = is_long.then(|| thread::Builder::new().spawn_scoped(scope, find_log));
            let log = |it: thread::ScopedJoinHandle<_>| it.join().expect(NO_PANIC);
            (
                find_store(volume),
                helper.and_then(Result::ok).map_or_else(find_log, log),
            )
        });
        let ((store_file, found), (log_store_file, log, damage)) = (store?, log);
        let has_file = !matches!(found, Found::Nothing);
        let mut store = Self::of(store_file, found, identity.fleet_id(), |file| {
            let is_older = |file| start_of(file).map(|it| is_older_store(&it));
            if file.map(is_older).transpose()? == Some(false) {
                return Err(no_store().into());
            }
            let own_entry = match &log {
                Ok(Found::Other(file)) => Some(whole(&**file).map_err(of_log)?),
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
        if let Some(converted) = upgraded(&store.view().store, identity)? {
            *store.view.write().expect(NO_PANIC) = View::of(converted.into());
            store.writer().store.tip = None;
            store.was_converted = has_file;
        }
        let old_log = match &log {
            Ok(Found::Frames(log)) if log.get(FORMAT).map_err(of_log)?.is_none() => {
                upgraded(&Segment::read(log.file.clone(), |_| true)?, identity).transpose()
            }
            _ => None,
        };
        let is_converted = old_log.is_some();
        store.was_converted |= is_converted;
        let log = old_log.map_or(log, |it| {
            it.map(|it| Found::Frames(it.into())).map_err(of_log)
        });
        store.writer().outdated = folder.taken_keys().into();
        let store = store.take_log((log_store_file, log, damage))?;
        if let Some(log) = store.writer().log.as_mut().filter(|_| is_converted) {
            log.tip = None;
        }
        Ok(store)
    }

    /// Keeps a second copy of the log on `volume`, and goes by the later of the two.
    pub fn with_log(self, volume: impl Volume) -> Result<Self, StoreError> {
        self.take_log(find_log(volume))
    }

    fn take_log(
        mut self,
        (mut store_file, found, damage): (StoreFile, Result<Found, Fault>, Option<Fault>),
    ) -> Result<Self, StoreError> {
        let view = self.view.get_mut().expect(NO_PANIC);
        let writer = self.writer.get_mut().expect(NO_PANIC);
        let has_copy = view.store.get(Record::Log.key())?.is_some();
        match &damage {
            Some(damage) if has_copy => log::warn!("{damage}. It will be made again"),
            Some(damage) => return Err(Fault::Disk(format!("{damage}, {NO_OTHER_COPY}")).into()),
            None => {}
        }
        let found = found.or_else(|fault| match has_copy {
            true => {
                log::warn!("{fault}. It will be made again from the store");
                Ok(Found::Nothing)
            }
            false => Err(fault),
        });
        let found = found?;
        if let Found::Frames(log) = &found {
            if log.get(OWNER).map_err(of_log)? != view.store.get(OWNER)? {
                return Err(StoreError::Foreign(
                    "another fleet than identity/own-entry".into(),
                ));
            }
            let [own, copy] = [&**log, &view.store].map(|it| it.get(Record::Log.key()));
            let (own, copy) = (own.map_err(of_log)?, copy?);
            let lineage = |head: &Vec<u8>| Record::Log.decode::<(Lineage, Log)>(head);
            let [of_own, of_copy] = [&own, &copy].map(|it| it.as_ref().map(lineage).transpose());
            // The core refuses another station's store by the log in it.
            let (of_own, of_copy) = (of_own?, of_copy?);
            let is_foreign = (of_own.as_ref().zip(of_copy.as_ref()))
                .is_some_and(|(own, copy)| own.0.station != copy.0.station);
            let has_snapshot = log.get(Record::Snapshot.key()).map_err(of_log)?.is_some();
            if own == copy {
                // An earlier release kept no snapshot there.
                let lacks_snapshot =
                    !has_snapshot && view.store.get(Record::Snapshot.key())?.is_some();
                store_file.tip = Some(log.tip).filter(|_| !lacks_snapshot);
            } else if let Some(own) = of_own.filter(|_| !is_foreign) {
                let whole = Arc::new(Segment::read(log.file.clone(), is_logged).map_err(of_log)?);
                if has_snapshot && Lineage::has_newer_snapshot(&own, of_copy.as_ref()) {
                    view.snapshot = Some(whole.clone());
                }
                let listed = if of_copy.is_none_or(|copy| Lineage::prefers(&own, &copy)) {
                    (writer.store.tip, store_file.tip) =
                        (None, Some(log.tip).filter(|_| has_snapshot));
                    list_passed_over(&**view.log.insert(whole), &*view.store)?
                } else {
                    list_passed_over(&*view.store, &*whole)?
                };
                if !listed.is_empty() {
                    view.log = Some(view.log_with(&listed)?.into());
                    (writer.store.tip, store_file.tip) = (None, None);
                }
            }
            forget_folios(&*log.file);
        }
        store_file.tip.take_if(|_| damage.is_some());
        writer.log = Some(store_file);
        Ok(self)
    }

    /// If no store of this format was `found`, it has the records that `otherwise` makes of any file.
    fn of(
        mut store_file: StoreFile,
        found: Found,
        fleet_id: &str,
        otherwise: impl FnOnce(Option<&dyn Bytes>) -> Result<Vec<(Key, Vec<u8>)>, StoreError>,
    ) -> Result<Self, StoreError> {
        let store = match found {
            Found::Frames(segment) => {
                store_file.tip = Some(segment.tip);
                *segment
            }
            Found::Other(file) => in_memory(otherwise(Some(&*file))?, fleet_id.as_bytes())?,
            Found::Nothing => in_memory(otherwise(None)?, fleet_id.as_bytes())?,
        };
        if store.get(OWNER)?.as_deref() != Some(fleet_id.as_bytes()) {
            return Err(StoreError::Foreign("another fleet".into()));
        }
        let writer = Writer {
            store: store_file,
            log: None,
            outdated: Vec::new(),
        };
        Ok(DiskStore {
            view: View::of(store.into()).into(),
            writer: writer.into(),
            condemned: Default::default(),
            was_converted: false,
            log_error: Default::default(),
        })
    }
}

/// Also tells how far its head says that it was synced.
fn find(store_file: &mut StoreFile, wanted: fn(u8) -> bool) -> Result<(Found, Option<u64>), Fault> {
    let Some(file) = store_file.open()? else {
        return Ok((Found::Nothing, None));
    };
    // In this order, since a station may be adding to it.
    let synced = synced_by(&start_of(&*file)?);
    let segment = Segment::read(file, wanted)?;
    forget_folios(&*segment.file);
    let found = match segment.get(OWNER)? {
        Some(_) => Found::Frames(segment.into()),
        None => Found::Other(segment.file),
    };
    Ok((found, synced))
}

fn find_store(volume: impl Volume) -> Result<(StoreFile, Found), Fault> {
    let mut store_file = StoreFile::new(volume);
    match find(&mut store_file, |_| true)? {
        (Found::Frames(segment), synced) if synced > Some(segment.tip.end) => {
            Err(Fault::Damaged(format!("at byte {}", segment.tip.end)))
        }
        (found, _) => Ok((store_file, found)),
    }
}

/// A damaged log counts as far as it is sound, as an old one would, but only beside a store that has a
/// copy. So this also tells of any damage.
fn find_log(volume: impl Volume) -> (StoreFile, Result<Found, Fault>, Option<Fault>) {
    let is_compared =
        |kind| [OWNER, Record::Log.key(), Record::Snapshot.key()].contains(&(kind, 0));
    let mut store_file = StoreFile::new(volume);
    let found = find(&mut store_file, is_compared);
    let damaged_at = match &found {
        Ok((Found::Frames(segment), synced)) => {
            Some(segment.tip.end).filter(|&it| Some(it) < *synced)
        }
        Ok((_, synced)) => synced.and(Some(PAGE)),
        Err(_) => None,
    };
    let damage =
        damaged_at.map(|at| Fault::Disk(format!("identity/own-entry is damaged at byte {at}")));
    (store_file, found.map(|it| it.0).map_err(of_log), damage)
}

impl View {
    /// Its log once that has taken `write`, on no disk yet.
    fn log_with(&self, write: &Write) -> Result<Segment, Fault> {
        let mut draft = Draft::new(Arc::new(RwLock::new(Vec::new())));
        self.copy_to(&mut draft, is_logged)?;
        let (file, tip) = draft.finish()?;
        let mut frame = Frame::default();
        (write.iter()).for_each(|(record, value)| frame.push(record.key(), value));
        tip.write(&*file, &frame)?;
        Segment::read(file, is_logged)
    }
}

/// Lets the core compare two copies of a log.
impl Store for Segment {
    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(Segment::get(self, record.key())?)
    }

    fn put(&mut self, _: &Write) -> Result<(), StoreError> {
        unreachable!("a segment is written through its store file")
    }
}

/// The records of `file` in today's format, on no disk yet, unless it says that they are so already.
fn upgraded(file: &Segment, identity: &Identity) -> Result<Option<Segment>, Fault> {
    if file.get(FORMAT)?.is_some() {
        return Ok(None);
    }
    let damaged = |error: anyhow::Error| Fault::Damaged(format!("{error:#}"));
    let mut records = BTreeMap::new();
    file.walk((0, 0)..=OWNER, |key, value| {
        let value = match key == SNAPSHOT || key == Record::Snapshot.key() {
            true => lz4_flex::decompress_size_prepended(value).unwrap_or_default(),
            false => value.into(),
        };
        records.insert(key, value);
        Ok(ControlFlow::<()>::Continue(()))
    })?;
    if let Some(old) = records.remove(&SNAPSHOT) {
        let snapshot = convert_snapshot(&old, &identity.fleet).map_err(damaged)?;
        records.insert(Record::Snapshot.key(), snapshot);
    }
    let owner = records.remove(&OWNER).unwrap_or_default();
    let records = to_format_13(Vec::from_iter(records), &identity.fleet, identity.id());
    let mut records = records.map_err(damaged)?;
    records.push((FORMAT, vec![FORMAT_VERSION]));
    in_memory(records, &owner).map(Some)
}

/// A store with these records, which is on no disk yet.
fn in_memory(mut records: Vec<(Key, Vec<u8>)>, fleet_id: &[u8]) -> Result<Segment, Fault> {
    let mut draft = Draft::new(Arc::new(RwLock::new(Vec::new())));
    records.sort_unstable_by_key(|it| it.0);
    let mut records = records.into_iter().chain([(OWNER, fleet_id.into())]);
    records.try_for_each(|(key, value)| draft.push(key, &packed(key, &value)))?;
    Segment::read(draft.finish()?.0, |_| true)
}

fn of_log(fault: Fault) -> Fault {
    let (Fault::Disk(why) | Fault::Damaged(why)) = fault else {
        return fault;
    };
    Fault::Disk(format!("identity/own-entry cannot be read: {why}"))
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
