//! Headers and electorates lie in the middle of records and announcements. So what they have gained since
//! 0.14.0 goes where that release had values to spare, and its bytes read as they did.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Electorate, Header, Named};
use crate::Run;

const FIXED: u32 = 1 << u16::BITS;
const CRATES_SHIFT: u32 = u16::BITS + 1;

/// Its first two forms have the bytes of an `Option`.
#[derive(Serialize, Deserialize)]
enum Tail {
    Plain,
    Joining(Electorate),
    Naming(Option<Electorate>, (u64, Run, bool)),
    Idle(Run),
    Deferring(Option<Electorate>, (u64, Run, bool)),
}

impl Serialize for Electorate {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Electorate::serialize(self, to);
        }
        let quorum = u32::from(self.quorum)
            | (FIXED * u32::from(self.is_fixed))
            | u32::from(self.crates_age) << CRATES_SHIFT;
        (self.epoch, quorum).serialize(to)
    }
}

impl<'a> Deserialize<'a> for Electorate {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Electorate::deserialize(from);
        }
        let (epoch, quorum) = <(u32, u32)>::deserialize(from)?;
        Ok(Electorate {
            epoch,
            is_fixed: quorum & FIXED != 0,
            quorum: quorum as u16,
            crates_age: (quorum >> CRATES_SHIFT) as u16,
        })
    }
}

impl Serialize for Header {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Header::serialize(self, to);
        }
        let tail = match (self.joining, self.command) {
            (None, None) => self.idle_from.map_or(Tail::Plain, Tail::Idle),
            (Some(joining), None) => Tail::Joining(joining),
            (joining, Some(it)) if it.is_deferred => {
                Tail::Deferring(joining, (it.serial, it.since, it.ends_fence))
            }
            (joining, Some(it)) => Tail::Naming(joining, (it.serial, it.since, it.ends_fence)),
        };
        (self.run, self.epoch, self.season, self.voters, tail).serialize(to)
    }
}

impl<'a> Deserialize<'a> for Header {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Header::deserialize(from);
        }
        let (run, epoch, season, voters, tail) = <(Run, _, _, _, _)>::deserialize(from)?;
        let named = |(serial, since, ends_fence), is_deferred| Named {
            serial,
            since,
            ends_fence,
            is_deferred,
        };
        let (joining, command, idle_from) = match tail {
            Tail::Plain => (None, None, None),
            Tail::Joining(joining) => (Some(joining), None, None),
            Tail::Naming(joining, command) => (joining, Some(named(command, false)), None),
            Tail::Deferring(joining, command) => (joining, Some(named(command, true)), None),
            Tail::Idle(from) => (None, None, Some(from)),
        };
        Ok(Header {
            run,
            epoch,
            season,
            voters,
            joining,
            command,
            idle_from,
        })
    }
}

#[test]
fn a_header_of_0_14_0_keeps_its_bytes_and_a_later_one_reads_back() {
    let old = (9u64, 3u32, 1u32, (2u32, 421u16), Some((3u32, u16::MAX)));
    let bytes = postcard::to_allocvec(&old).unwrap();
    let mut header: Header = postcard::from_bytes(&bytes).unwrap();
    assert_eq!(postcard::to_allocvec(&header).unwrap(), bytes);
    assert!(!header.joining.unwrap().is_fixed && header.voters.quorum == 421);
    (header.voters.is_fixed, header.command) = (
        true,
        Some(Named {
            serial: u64::MAX,
            since: 8,
            ends_fence: true,
            is_deferred: true,
        }),
    );
    header.voters.crates_age = 2;
    let bytes = postcard::to_allocvec(&header).unwrap();
    assert_eq!(postcard::from_bytes(&bytes), Ok(header));
    let json = serde_json::to_vec(&header).unwrap();
    assert_eq!(serde_json::from_slice::<Header>(&json).unwrap(), header);
    (header.joining, header.command, header.idle_from) = (None, None, Some(7));
    let bytes = postcard::to_allocvec(&header).unwrap();
    assert_eq!(postcard::from_bytes(&bytes), Ok(header));
}
