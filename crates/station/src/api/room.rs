//! How many clients the API takes. Each holds a descriptor, and the store must never lack one.

use std::fs;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The descriptors that no client gets: for the store, the keys, a new epoch, the radio and the sockets.
const RESERVE: usize = 64;

/// The most connections of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Room {
    /// Those that have sent nothing yet. These cost next to no memory.
    pub idle: usize,
    /// Those that have sent part of a request. Each costs 23 KiB.
    pub arriving: usize,
    /// Those that wait for news. Each costs 11 KiB.
    pub waiting: usize,
    /// Those that wait for the disk.
    pub saving: usize,
    /// Those that follow the events.
    pub streams: usize,
    /// Further requests, so that slow and waiting clients cannot keep out those who only read.
    pub others: usize,
}

impl Room {
    const FULL: Room = Room {
        idle: 512,
        arriving: 32,
        waiting: 128,
        saving: 256,
        streams: 16,
        others: 16,
    };

    /// Raises the process's limit on descriptors as far as it may, and fits the room to it.
    pub fn claim() -> Self {
        let maximum = getrlimit(Resource::Nofile).maximum;
        // A limit that stays is read back.
        let _ = setrlimit(
            Resource::Nofile,
            Rlimit {
                current: maximum,
                maximum,
            },
        );
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let open = fs::read_dir("/proc/self/fd").map_or(RESERVE, Iterator::count);
        Room::within(
            usize::try_from(limit)
                .unwrap_or(usize::MAX)
                .saturating_sub(open + RESERVE),
        )
    }

    /// Idle connections give way first, down to a fifth of the `descriptors`. Then all kinds shrink alike.
    fn within(descriptors: usize) -> Self {
        let (full, descriptors) = (Room::FULL, descriptors.min(Room::FULL.descriptors()));
        let needed = full.descriptors() - full.idle;
        let given = needed.min(descriptors - descriptors / 5);
        let share = |count: usize| (count * given / needed).max(1);
        Room {
            idle: (descriptors - given).max(1),
            arriving: share(full.arriving),
            waiting: share(full.waiting),
            saving: share(full.saving),
            streams: share(full.streams),
            others: share(full.others),
        }
    }

    /// The most requests under way.
    pub fn requests(self) -> usize {
        self.watched() + self.saving
    }

    /// The most of those that are watched for a hang-up, which takes a second descriptor.
    pub fn watched(self) -> usize {
        self.arriving + self.waiting + self.streams + self.others
    }

    fn descriptors(self) -> usize {
        self.idle + self.requests() + self.watched()
    }
}

#[test]
fn the_room_keeps_within_its_descriptors() {
    assert!((64..2000).all(|it| Room::within(it).descriptors() <= it));
    assert_eq!(Room::within(usize::MAX), Room::FULL);
    let usual = Room::within(1024 - 2 * RESERVE);
    assert_eq!(
        usual,
        Room {
            idle: 256,
            ..Room::FULL
        }
    );
}
