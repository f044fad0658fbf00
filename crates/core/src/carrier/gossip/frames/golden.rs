//! The bytes of every kind of frame.

use super::{
    CallSign, FrameReader, FrameWriter, Header, Layout, Name, Nomination, Parities, Progress,
    Report, RowCode, Sample, Stage, choose_widths, hint,
};
use crate::algorithms::Values;
use crate::basics::set::StationSet;
use crate::carrier::gossip::table::Table;
use crate::crypto::golden::pin;
use crate::crypto::keys::Key;
use crate::crypto::seal::Cipher;
use crate::snapshot::Entry;
use crate::snapshot::claim::{Basis, Claim, EarlierClaims};
use crate::{Algorithm, Census, Run, StationId};

const STATIONS: StationId = 800;
const RUN: Run = 70;

/// No two neighbouring fields are alike, so that a swap shows.
const NOMINATION: Nomination = Nomination {
    name: Name {
        digest: 0x0123_4567_89AB_CDEF,
        table: (771, 0x65_4321),
    },
    support: 338,
    rank: 0x9_ABCD,
    stage: Stage::Proposed,
    held: true,
};

/// Pins the body that `write` adds to `header`, and has `read` check what follows the header.
fn pin_frame(
    name: &str,
    header: Header,
    write: impl FnOnce(&mut FrameWriter<'_>),
    read: impl FnOnce(&mut FrameReader<'_>),
) {
    let layout = Layout::new(STATIONS.into(), &Census.fields());
    let (mut body, sender) = ([0; 96], CallSign::new(5, 6));
    let mut writer = FrameWriter::new(&mut body, layout, sender);
    writer.header(header);
    write(&mut writer);
    pin(name, &body);
    let mut reader = FrameReader::new(&body, layout);
    assert_eq!(reader.header().unwrap(), (sender, header));
    read(&mut reader);
}

fn set_of(ids: impl IntoIterator<Item = StationId>) -> StationSet {
    let mut set = StationSet::new(STATIONS.into());
    ids.into_iter().for_each(|id| set.insert(id));
    set
}

/// Members whose snapshots lag by `lag`, and then one entry of each other kind.
fn table(lag: u32) -> Table {
    let members = (0..STATIONS).step_by(7);
    let members = members.map(|id| (id, [lag, u32::from(id % 23), 0]));
    let mut table = Table::of_census(STATIONS, RUN, members.chain([(1, [3, u32::MAX, 100])]));
    for (id, lags, salt) in [(2, [70, 0], 0), (3, [0, 2], 0x1234), (799, [5, 4], 0xFFFF)] {
        let earlier = Some(EarlierClaims { salt, age: 2 }).filter(|_| id == 799);
        let basis = Some(Basis {
            owned: 1,
            earlier: [earlier; 3],
            ..Basis::default()
        })
        .filter(|_| id > 2);
        let claim = Claim {
            is_early: false,
            gives_way: id == 2,
            salt,
            is_newcomer: id == 2,
            basis,
        };
        let claim = Entry::of_lags(RUN, lags, Some(claim), Values::default());
        table.put(id, claim.unwrap());
    }
    table
}

fn report(table: &Table, best: Option<u32>) -> Report {
    Report {
        settled: best.is_none(),
        len: table.len(),
        hint: hint(table.digest()),
        best,
    }
}

#[test]
fn plain_entries_and_a_sample() {
    let seed = CallSign::new(5, 6).frame_seed(RUN, 1_234);
    for (name, lag, best) in [("entries", 0, None), ("entries-lagging", 1, Some(0x1_2345))] {
        let (table, ids) = (table(lag), set_of([1, 2, 3, 14, 350, 799]));
        let rows = ids.iter().map(|id| table.row(id));
        let code = rows.fold(RowCode::of(&table), RowCode::with);
        let write = |writer: &mut FrameWriter<'_>| {
            writer.entries(&table, &ids, &code);
            writer.sample(table.present(), 12, seed, None);
        };
        pin_frame(
            name,
            Header::Entries(report(&table, best)),
            write,
            |reader| {
                let mut read = Vec::new();
                reader
                    .entries(|id, row| read.extend(table.holds(id, row).then_some(id)))
                    .unwrap();
                assert_eq!(set_of(read), ids);
                let sample = reader.sample(seed).unwrap();
                let held = sample.asked.iter().filter(|&id| table.get(id).is_some());
                assert_eq!(set_of(held), sample.held);
            },
        );
    }
}

#[test]
fn parities() {
    let (table, seed) = (table(0), 7);
    let mut sample = Sample::new(STATIONS.into());
    for place in Sample::order(STATIONS.into(), seed).take(20) {
        sample.add(place, table.present().byte(place));
    }
    let parities = Parities::of(&table, &sample.held, 9, choose_widths(&table, 4), seed);
    let write = |writer: &mut FrameWriter<'_>| {
        writer.entries(&table, &set_of([]), &RowCode::of(&table));
        writer.sample(table.present(), sample.bytes, seed, Some(&parities));
    };
    pin_frame(
        "parities",
        Header::Entries(report(&table, None)),
        write,
        |reader| {
            reader.entries(|_, _| panic!("there are none")).unwrap();
            assert_eq!(reader.sample(seed).as_ref(), Ok(&sample));
            assert_eq!(reader.parities().unwrap().as_ref(), Some(&parities));
        },
    );
}

#[test]
fn votes_and_absent_stations() {
    let (few, many) = (set_of([3, 64, 65, 700]), set_of((0..STATIONS).step_by(3)));
    let parts = || [12, 0, 5].into_iter();
    let in_parts = |id: &StationId| parts().any(|part| usize::from(id / 64) == part);
    let write = |writer: &mut FrameWriter<'_>| {
        writer.excerpt(&many, [few.clone()].into_iter());
        writer.set(&many, parts);
    };
    pin_frame("votes", Header::Votes(NOMINATION), write, |reader| {
        assert_eq!(reader.set().unwrap(), few);
        assert_eq!(reader.set().unwrap(), set_of(many.iter().filter(in_parts)));
    });
    let decided = Header::Absent(Nomination {
        held: false,
        ..Nomination::new(NOMINATION.name, Stage::Decided)
    });
    let write = |writer: &mut FrameWriter<'_>| writer.set(&few, parts);
    pin_frame("absent", decided, write, |it| {
        assert_eq!(it.set().unwrap(), few)
    });
}

#[test]
fn the_header_of_a_frame_that_is_lent() {
    let decided = Progress::Decided(NOMINATION.name);
    let undecided = Progress::Undecided(report(&table(0), Some(0x1_2345)));
    for (name, progress) in [("lent-decided", decided), ("lent-undecided", undecided)] {
        pin_frame(name, Header::CatchUp(progress), |_| {}, |_| {});
    }
}

#[test]
fn a_digest_and_a_seal() {
    pin("digest", &table(0).digest().to_le_bytes());
    let mut frame = *b"8 bytes!................";
    Cipher::new(&Key([2; 32])).seal(0x0102_0304_0506, &mut frame);
    pin("seal", &frame);
}
