//! A voter's entry as one word. Equal entries have equal words, and so share a bitmap on the air.

use crate::chain::{Disk, Entrant, Version};
use crate::{Run, StationId};

/// The bits of a snapshot's key.
const KEY: u32 = u32::BITS + 1;

/// Orders snapshots as their versions do. It is 0 for none.
pub(super) fn key_of(version: Option<Version>) -> u64 {
    version.map_or(0, |it| u64::from(it.is_current) << u32::BITS | (it.run + 1))
}

/// Of the entries of two copies of a station, the greater word is that of the sounder disk.
pub(super) fn pack(entrant: Entrant, run: Run) -> u64 {
    let disk = match entrant.disk {
        Disk::Unmarked => 0,
        Disk::Behind { idle_from } => {
            Disk::age(idle_from, run).map_or(0, |age| 1 << u16::BITS | u64::from(age))
        }
        Disk::Sound => 2 << u16::BITS,
    };
    (disk << KEY | key_of(entrant.snapshot)) << 1 | u64::from(entrant.has_committed)
}

pub(super) fn unpack(id: StationId, word: u64, run: Run) -> Entrant {
    let (key, disk) = (word >> 1, word >> 1 >> KEY);
    let version = |run: u32| Version {
        is_current: key >> u32::BITS & 1 == 1,
        run: run.into(),
    };
    Entrant {
        id,
        snapshot: (key as u32).checked_sub(1).map(version),
        has_committed: word & 1 == 1,
        disk: match disk >> u16::BITS {
            2 => Disk::Sound,
            1 => Disk::of_age(disk as u16, run),
            _ => Disk::Unmarked,
        },
    }
}

#[test]
fn every_entry_reads_back_and_fits_its_frame() {
    let versions = [(true, 0), (false, 7), (true, u32::MAX - 1)];
    let versions = versions.map(|(is_current, run)| {
        Some(Version {
            is_current,
            run: run.into(),
        })
    });
    for disk in [
        Disk::Sound,
        Disk::Behind { idle_from: 0 },
        Disk::Behind { idle_from: 8 },
        Disk::Unmarked,
    ] {
        for (snapshot, has_committed) in versions
            .into_iter()
            .chain([None])
            .zip([true, false].repeat(2))
        {
            let entrant = Entrant {
                id: 9,
                snapshot,
                has_committed,
                disk,
            };
            assert_eq!(unpack(9, pack(entrant, 8), 8), entrant);
            assert!(pack(entrant, 8) < 1 << (crate::fence::frames::VOTER_ENTRY - 2));
        }
    }
}
