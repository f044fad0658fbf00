//! The file `identity/mark`, which has a voter's [`Record::Mark`] where no backup of the store replaces it.
//!
//! It is written in place, which a full disk allows and takes one sync. It has two slots, and a write goes to the
//! older. So one that a power cut tears leaves the mark before it, which shows that the store has the later one.
//!
//! Each slot has two copies, and a vote follows the sync of both. So any whole copy shows what its slot has been
//! voted on, and no one page that goes bad costs the mark.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use quiet_mesh_core::layout::MarkRecord;
use quiet_mesh_core::{Boot, Record, Store};
use quiet_mesh_upgrade::{Traces, first_mark};
use serde::{Deserialize, Serialize};

use crate::DiskStore;
use crate::fleet::Identity;
use crate::folder::{Folder, remove_if_present, replace_file};

/// Each copy of a slot has a page of the disk to itself. The slots take the pages in turn.
const PAGE_LEN: usize = 4096;
const SLOTS: usize = 2;
const PAGES: usize = 2 * SLOTS;

/// In `identity/may-have-voted`, once the station has had its first mark. Release 0.15.0 left that file empty.
const HAS_HAD_MARK: &[u8] = b"marked\n";

/// A station's hold on the file.
pub(crate) struct MarkFile {
    folder: Folder,
    owner: String,
    /// The count of writes up to the latest slot. None if the file must be made anew.
    writes: Option<u64>,
    latest: Option<MarkRecord>,
    /// Whether a slot has no whole copy.
    is_damaged: bool,
    is_first_noted: bool,
}

#[derive(Serialize, Deserialize)]
struct Slot {
    record: MarkRecord,
    writes: u64,
    /// The station and its fleet. Another's mark says nothing of this one's votes.
    owner: String,
}

/// What `identity/may-have-voted` says. It can be lost, so its absence proves nothing.
enum Note {
    Missing,
    /// Release 0.15.0 has run here, the first in which fixed stations voted.
    Unmarked,
    Marked,
}

impl MarkFile {
    /// Reads that of `folder`. One that cannot be read, or is not that of this `identity`, has no mark.
    pub fn open(folder: &Folder, identity: &Identity) -> Self {
        let (bytes, owner) = (fs::read(path(folder)), identity.card.owner());
        let bytes = bytes.unwrap_or_default();
        let own = |page| Slot::read(page).filter(|it| it.owner == owner);
        let pages = Vec::from_iter(bytes.chunks(PAGE_LEN).map(own));
        let latest = pages.iter().flatten().max_by_key(|it| it.writes);
        let is_damaged =
            (0..SLOTS).any(|slot| pages.iter().skip(slot).step_by(SLOTS).all(Option::is_none));
        MarkFile {
            folder: folder.clone(),
            owner,
            writes: latest.map(|it| it.writes).filter(|_| !is_damaged),
            is_damaged,
            latest: latest.map(|it| it.record),
            is_first_noted: matches!(note(folder), Note::Marked),
        }
    }

    pub fn latest(&self) -> Option<MarkRecord> {
        self.latest
    }

    /// Whether the station has had one, and has none now.
    pub fn is_lost(&self) -> bool {
        self.latest.is_none() && self.is_first_noted
    }

    /// Gives a folder that has never started its mark, while it still says so. Otherwise a power cut would leave
    /// neither. After a failure, [`begin`](Self::begin) tries again.
    pub fn precede_first_start(&mut self, home: u64) {
        if self.folder.never_started().exists() && self.latest.is_none() && !self.is_first_noted {
            drop(self.save(blank(home)));
        }
    }

    /// Mends a torn mark, or gives a station that has never had one its first, for the folder that is named `home`.
    /// The `store` must be as this start has found it.
    pub fn begin(&mut self, identity: &Identity, boot: Boot, store: &DiskStore, home: u64) {
        if let Some(whole) = self.latest.filter(|_| self.is_damaged) {
            // The other slot may have had a later mark. If so, a current store has that too.
            self.latest = stored_mark(store).filter(|it| it.mark.saved > whole.mark.saved);
            return;
        }
        if self.latest.is_some() || self.is_first_noted {
            return;
        }
        let (link, joined) = (
            identity.fleet.link(),
            identity.card.roster.joined_in(identity.id()),
        );
        self.latest = match boot {
            Boot::First { .. } => Some(blank(home)),
            // A new folder. That of an epoch by hand may be for an id that has voted from another.
            _ if link.number > 0 && !identity.is_entered() && !store.was_converted => {
                (joined == link.number || link.begins_era()).then_some(blank(home))
            }
            _ => self.upgraded(identity, store),
        };
        // No vote is cast until this has succeeded.
        drop(match self.latest {
            Some(first) => self.save(first),
            None => self.note_first(),
        });
    }

    /// The first mark of a folder that an earlier release has last run from, if anything proves that.
    fn upgraded(&self, identity: &Identity, store: &DiskStore) -> Option<MarkRecord> {
        let (folder, fleet) = (&self.folder, &identity.fleet);
        // It has saved a proposal and could make no file since, so it has cast no vote on this release.
        let stored = stored_mark(store).filter(|it| it.mark.saved.is_some());
        if stored.is_some() && matches!(note(folder), Note::Unmarked) {
            return stored;
        }
        let traces = Traces {
            has_fence_voted: matches!(note(folder), Note::Unmarked),
            has_second_copy: folder.log().exists(),
            gauges: fs::read(folder.link_estimates()).ok(),
        };
        // The relays of early releases had no store. None of those releases made an epoch in which relays vote.
        let has_no_files = !(folder.store().exists() || traces.has_second_copy);
        let is_old = store.was_converted || has_no_files && !fleet.is_rover(identity.id());
        let may_lack_note = fleet.fence().is_none() || !fleet.link().floor.is_fixed;
        (is_old && identity.is_entered() && (traces.has_fence_voted || may_lack_note))
            .then_some(())?;
        let first = first_mark(store, fleet, identity.id(), &traces)?;
        // That is the home of a folder which `bind` has never doubted.
        let home = first.home.or(folder.birth().ok());
        Some(MarkRecord { home, ..first })
    }

    /// Syncs a new mark. After an error the file has this one or the last.
    pub fn save(&mut self, record: MarkRecord) -> io::Result<()> {
        let page = |writes| {
            let owner = self.owner.clone();
            Slot {
                record,
                writes,
                owner,
            }
            .page()
        };
        let in_place = |writes: u64| {
            let file = File::options().write(true).open(path(&self.folder))?;
            for place in (writes % SLOTS as u64..PAGES as u64).step_by(SLOTS) {
                file.write_all_at(&page(writes), place * PAGE_LEN as u64)?;
            }
            file.sync_data().map(|()| writes)
        };
        let anew = || replace_file(&path(&self.folder), &page(0).repeat(PAGES)).map(|()| 0);
        let writes = match self.writes.map(|it| in_place(it + 1)) {
            Some(Err(error)) if error.kind() == ErrorKind::NotFound => anew(),
            written => written.unwrap_or_else(anew),
        }?;
        (self.writes, self.latest, self.is_damaged) = (Some(writes), Some(record), false);
        self.note_first()
    }

    /// Leaves the station with no mark until its next vote.
    pub fn erase(mut self) -> io::Result<()> {
        remove_if_present(&path(&self.folder))?;
        // That syncs the removal too.
        self.is_first_noted = false;
        self.note_first()
    }

    fn note_first(&mut self) -> io::Result<()> {
        if !self.is_first_noted {
            replace_file(&note_path(&self.folder), HAS_HAD_MARK)?;
            self.is_first_noted = true;
        }
        Ok(())
    }
}

fn blank(home: u64) -> MarkRecord {
    MarkRecord {
        mark: Default::default(),
        home: Some(home),
    }
}

fn stored_mark(store: &DiskStore) -> Option<MarkRecord> {
    Record::Mark.decode(&store.get(Record::Mark).ok()??).ok()
}

fn path(folder: &Folder) -> PathBuf {
    folder.identity().join("mark")
}

fn note_path(folder: &Folder) -> PathBuf {
    folder.identity().join("may-have-voted")
}

fn note(folder: &Folder) -> Note {
    match fs::read(note_path(folder)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Note::Missing,
        Ok(note) if note.is_empty() => Note::Unmarked,
        _ => Note::Marked,
    }
}

impl Slot {
    /// The length of its checksummed bytes, those bytes, and zeros.
    fn page(&self) -> Vec<u8> {
        let bytes = Record::Mark.encode(self);
        let mut page = [&(bytes.len() as u16).to_le_bytes(), &bytes[..]].concat();
        page.resize(PAGE_LEN, 0);
        page
    }

    fn read(page: &[u8]) -> Option<Slot> {
        let (len, rest) = page.split_first_chunk()?;
        let bytes = rest.get(..u16::from_le_bytes(*len).into())?;
        Record::Mark.decode(bytes).ok()
    }
}
