//! Each frame's literal bytes, and what holds of every frame in every format.

use core::fmt::Debug;

use proptest::collection::{btree_map, vec};
use proptest::option::of as maybe;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestRunner};

use super::*;
use crate::fence::{Index, MOST_CHANGE, ROLL, Step};
use crate::wire::bits::{BitReader, BitWriter, Malformed, Overflow};
use crate::wire::blob::{Combination, GENERATION, MAX_PIECES, Share};

/// That of the literal bytes.
const FORMAT: Format = Format {
    stations: 6,
    rovers: 300,
    colours: 3,
    callers: 3,
    reservations: 40,
    polled: 0,
    roll: 4,
    longest_row: 12,
    has_orders: true,
    has_long_state: false,
    blob_piece_len: 8,
    text_piece_len: 4,
};

const SALT: u64 = 0x0123_4567_89AB_CDEF;
const DIGEST: u64 = 0xFEDC_BA98_7654_3210;

/// Fails unless `frame` has these bytes after its sign, both ways.
#[track_caller]
fn pin<F: Frame + Debug + PartialEq>(frame: F, hex: &str) {
    let (format, sign, mut body) = (&FORMAT, station(5), vec![0xFF; F::body_len(&FORMAT)]);
    Outgoing {
        format,
        sign,
        body: &mut body,
    }
    .emit(&frame);
    let advice = "a frame's bytes have changed, so FRAME_LAYOUT must too";
    let body_hex = const_hex::encode(&body);
    let (sign_hex, fields_hex) = body_hex.split_at(6);
    assert_eq!(sign_hex, "ed547d", "{advice}");
    assert_eq!(fields_hex, hex, "{advice}");
    let incoming = Incoming::new(format, &body).unwrap();
    assert_eq!((incoming.sign, incoming.parse()), (sign, Ok(frame)));
}

/// The fields of `frame`, in `len` bytes, and how many of those it has filled.
fn emitted<F: Frame>(frame: &F, format: &Format, len: usize) -> Result<(Vec<u8>, usize), Overflow> {
    let mut bytes = vec![0; len];
    let mut bits = BitWriter::new(&mut bytes);
    frame.emit(format, &mut bits);
    bits.finish().map(|filled| (bytes, filled))
}

fn parsed<F: Frame>(format: &Format, bytes: &[u8]) -> Result<F, Malformed> {
    F::parse(format, &mut BitReader::new(bytes))
}

fn for_all<S: Strategy>(cases: S, test: impl Fn(S::Value)) {
    let config = Config {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::with_cases(400)
    };
    let passes = |case| {
        test(case);
        Ok(())
    };
    TestRunner::new(config).run(&cases, passes).unwrap();
}

/// Any of the `frames` fits its size and reads back. Cut short, it is never taken for another, unless it
/// `has_tail` that may be cut. No bytes make its parser panic.
fn check<F, S>(has_tail: bool, frames: impl Fn(Format) -> S)
where
    F: Frame + Clone + Debug + PartialEq,
    S: Strategy<Value = F>,
{
    let cases = formats().prop_flat_map(|format| (Just(format), frames(format)));
    for_all(cases, |(format, frame)| {
        let len = F::bits(&format).div_ceil(8) as usize;
        let (bytes, filled) = emitted(&frame, &format, len).expect("it fits its size");
        assert_eq!(parsed(&format, &bytes), Ok(frame.clone()));
        for cut in (0..filled).filter(|_| !has_tail) {
            assert_eq!(
                parsed::<F>(&format, &bytes[..cut]),
                Err(Malformed::Truncated)
            );
            assert_eq!(emitted(&frame, &format, cut), Err(Overflow));
        }
    });
    // Sparse bits make counts and numbers that are in range.
    let byte = prop_oneof![any::<u8>(), Just(0), (0..8).prop_map(|it| 1u8 << it)];
    for_all((formats(), vec(byte, 0..200)), |(format, bytes)| {
        if let Ok(frame) = parsed::<F>(&format, &bytes) {
            let (again, _) = emitted(&frame, &format, 1 << 16).unwrap();
            assert_eq!(parsed(&format, &again), Ok(frame));
        }
    });
}

fn formats() -> impl Strategy<Value = Format> {
    let fleet = (
        1..2_000usize,
        1..10_000usize,
        1..31usize,
        1..5usize,
        1..200usize,
    );
    let lens = (
        0..=ROLL,
        9..=RowList::LONGEST_ROW,
        any::<bool>(),
        1..120usize,
    );
    (fleet, lens).prop_map(|(fleet, lens)| {
        let (stations, rovers, colours, callers, reservations) = fleet;
        let (roll, longest_row, has_orders, piece_len) = lens;
        Format {
            stations,
            rovers,
            colours,
            callers,
            reservations,
            polled: roll % 13,
            roll,
            longest_row,
            has_orders,
            has_long_state: false,
            blob_piece_len: piece_len,
            text_piece_len: piece_len + 3,
        }
    })
}

fn station(number: Index) -> Sign {
    Sign::new(number, FORMAT.stations, SALT)
}

fn signs(count: usize) -> impl Strategy<Value = Sign> {
    (0..count as u16, any::<u64>()).prop_map(move |(number, salt)| Sign::new(number, count, salt))
}

#[test]
fn roll_answer() {
    let reply = Reply {
        sent_at: Step(0x51),
        cover: Some(Step(0xC2)),
        headroom: 9,
        change: Some(-3),
        is_deaf: true,
        has_moved: false,
    };
    pin(RollAnswer { reply, battery: 19 }, "51c3523501");
    check(false, |_| {
        let headroom = prop_oneof![0..31u8, Just(u8::MAX)];
        let steps = (
            any::<(u8, Option<u8>)>(),
            headroom,
            maybe(-MOST_CHANGE..=MOST_CHANGE),
        );
        (steps, any::<[bool; 2]>(), 0..=21u8).prop_map(|(steps, [is_deaf, has_moved], battery)| {
            let ((sent_at, cover), headroom, change) = steps;
            let (sent_at, cover) = (Step(sent_at), cover.map(Step));
            let reply = Reply {
                sent_at,
                cover,
                headroom,
                change,
                is_deaf,
                has_moved,
            };
            RollAnswer { reply, battery }
        })
    });
}

fn heard() -> impl Strategy<Value = Heard> {
    (0..1u64 << 48).prop_map(|stations| Heard { stations })
}

#[test]
fn verdict() {
    let verdict = Verdict {
        raise: 6,
        pleads: true,
        is_as_stated: false,
        is_away: false,
        passes: vec![7, 0, 1, 6],
        heard: 0x8000_0000_1235,
    };
    pin(verdict.clone(), "0639e21a0900000040");
    pin(
        Verdict {
            pleads: false,
            is_away: true,
            ..verdict
        },
        "063ce21a0900000040",
    );
    check(false, |format| {
        let fields = (any::<(u8, [bool; 3])>(), vec(0..8u8, format.roll), heard());
        fields.prop_map(
            |((raise, [pleads, is_as_stated, is_away]), passes, heard)| Verdict {
                raise,
                pleads,
                is_as_stated,
                is_away,
                passes,
                heard: heard.stations,
            },
        )
    });
}

fn raises(format: Format) -> impl Strategy<Value = Raise> {
    let covers = vec(maybe((0..200u8).prop_map(Step)), format.colours);
    (any::<u8>(), covers, 0..2 * format.colours).prop_map(|(asked, covers, louder)| {
        let mut covers = covers.repeat(2);
        covers[louder] = Some(Step(u8::MAX));
        Raise { asked, covers }
    })
}

fn downs(format: Format) -> impl Strategy<Value = Down> {
    let stations = vec(0..format.stations as Index, 0..=Down::most(&format));
    (heard(), stations).prop_map(|(heard, stations)| Down { heard, stations })
}

fn holdings() -> impl Strategy<Value = Holdings> {
    (0..1u64 << 40, any::<u16>()).prop_map(|(snapshot, announcement)| Holdings {
        snapshot,
        announcement,
    })
}

fn namings(format: Format) -> impl Strategy<Value = Naming> {
    let list = (
        any::<(u16, bool, bool, bool, usize)>(),
        holdings(),
        vec(signs(format.stations), 1..=ACCEPTORS),
    );
    let list = list.prop_map(|(head, holdings, acceptors)| NamedList {
        distance: head.0,
        holdings,
        is_weak: head.1,
        has_senior: head.2,
        is_summoned: head.3,
        lead: head.4 % acceptors.len(),
        acceptors,
    });
    (downs(format), maybe(list)).prop_map(|(down, list)| Naming { down, list })
}

const HOLDINGS: Holdings = Holdings {
    snapshot: 0x01_0000_0029,
    announcement: 0xBEEF,
};

#[test]
fn raises_and_the_naming_and_the_watch() {
    let (raise, heard) = (
        Raise {
            asked: 4,
            covers: [1, 0, 9, 1, 5, 9]
                .map(|it| (it > 0).then_some(Step(it)))
                .into(),
        },
        Heard {
            stations: 0x8000_0000_1235,
        },
    );
    let down = Down {
        heard,
        stations: vec![4, 0],
    };
    let list = NamedList {
        distance: 0x1234,
        holdings: HOLDINGS,
        is_weak: true,
        has_senior: false,
        is_summoned: true,
        lead: 2,
        acceptors: [2, 0, 3].map(station).into(),
    };
    let naming = Naming {
        down: down.clone(),
        list: Some(list),
    };
    pin(raise.clone(), "0402000a0505000000000000");
    pin(heard, "351200000080");
    pin(down, "3512000000800d00");
    pin(
        naming.clone(),
        "3512000000800d68245200000002de7d47aa4ed5874ed5b74ed50700000000000000000000000000\
         0000000000000000000000",
    );
    pin(
        RaiseAndNaming { raise, naming },
        "0402000a05050000000000003512000000800d68245200000002de7d47aa4ed5874ed5b74ed50700\
         0000000000000000000000000000000000000000000000",
    );
    check(false, raises);
    check(false, |_| self::heard());
    check(false, downs);
    check(false, namings);
    check(false, |format| {
        (raises(format), namings(format))
            .prop_map(|(raise, naming)| RaiseAndNaming { raise, naming })
    });
}

#[test]
fn a_raise_never_arrives_as_more_than_was_promised() {
    let covers = |format: Format| vec(maybe(any::<u8>().prop_map(Step)), 2 * format.colours);
    let cases = formats().prop_flat_map(move |format| (Just(format), covers(format)));
    for_all(cases, |(format, covers)| {
        let sent = Raise { asked: 0, covers };
        let arrived: Raise = parsed(&format, &emitted(&sent, &format, 99).unwrap().0).unwrap();
        assert!((arrived.covers.iter().zip(&sent.covers)).all(|(arrived, sent)| arrived <= sent));
    });
}

/// A relay once read a list from the zeros past the end of such a frame.
#[test]
fn a_frame_of_the_watch_is_no_frame_of_the_naming() {
    for_all(downs(FORMAT), |down| {
        let (bytes, _) = emitted(&down, &FORMAT, Down::bits(&FORMAT).div_ceil(8) as usize).unwrap();
        assert_eq!(parsed::<Naming>(&FORMAT, &bytes), Err(Malformed::Truncated));
    });
}

#[test]
fn call_requests_and_invitations() {
    let call = |(caller, step, half): (_, _, Option<u8>)| Call {
        caller,
        step: Step(step),
        borrowed: [half.map(|it| (it, Step(!step))), Some((1, Step(7)))],
    };
    pin(
        CallRequests {
            salt: SALT,
            calls: vec![call((4, 0x61, None))],
        },
        "efcdab89674523010500610002070000000000000000",
    );
    pin(
        Invitation {
            salt: SALT,
            name: Name(DIGEST),
            holdings: HOLDINGS,
            borrowed: [Some((5, ())), None],
        },
        "efcdab89674523011032547698badcfe2900000001efbe0600",
    );
    check(false, |format| {
        let half = maybe(0..2 * format.colours as u8);
        let calls = (0..format.stations as Index, any::<u8>(), half).prop_map(call);
        // A shorter list ends with the padding, which is not written.
        (any::<u64>(), vec(calls, format.callers - 1))
            .prop_map(|(salt, calls)| CallRequests { salt, calls })
    });
    check(false, |_| {
        (any::<[u64; 2]>(), holdings()).prop_map(|([salt, name], holdings)| Invitation {
            salt,
            name: Name(name),
            holdings,
            borrowed: [None, Some((1, ()))],
        })
    });
}

#[test]
fn frames_that_are_a_sign_and_little_else() {
    pin(Acknowledgement, "");
    pin(Knock, "");
    pin(Decision, "");
    pin(Summons, "");
    let request = RetryRequest {
        asks: true,
        last_list: Some(63),
        list: Some(2),
    };
    pin(request, "8103");
    assert_eq!(
        Incoming::new(&FORMAT, &[0; 2]).err(),
        Some(Malformed::Truncated)
    );
}

#[test]
fn entry() {
    let ask = Ask {
        age: 300,
        count: 5,
        earlier: 0x80_0000_0021,
    };
    let entry = |len, ask| Entry {
        urgency: 0xA5,
        announces: false,
        is_holder: true,
        halves: Halves::new(3),
        row: vec![0x3C; len],
        ask,
    };
    pin(entry(3, Some(ask)), "a576787878224b15020000000800");
    pin(entry(12, None), "a586878787878787878787878707");
    // What does not fit of an ask is left out.
    let [cut, left_out] = [8, 11].map(|len| {
        let (bytes, _) = emitted(&entry(len, Some(ask)), &FORMAT, 14).unwrap();
        parsed::<Entry>(&FORMAT, &bytes).unwrap().ask
    });
    assert_eq!(
        [cut, left_out],
        [
            Some(Ask {
                earlier: 0x21,
                ..ask
            }),
            None
        ]
    );
    check(true, |format| {
        let ask = (any::<u16>(), 1..=u8::MAX, 0..1u64 << Ask::EARLIER_BITS);
        let ask = ask.prop_map(|(age, count, earlier)| Ask {
            age,
            count,
            earlier,
        });
        let urgency = 0..=((1 << format.urgency_bits()) - 1) as u8;
        let fields = (
            urgency,
            any::<([bool; 2], u8)>(),
            vec(any::<u8>(), 0..=format.longest_row),
            maybe(ask),
        );
        fields.prop_map(
            move |(urgency, ([announces, is_holder], halves), row, ask)| {
                let ask = ask.filter(|_| row.len() + 10 <= format.longest_row);
                Entry {
                    urgency,
                    announces,
                    is_holder,
                    halves: Halves::new(usize::from(halves % 6)),
                    row,
                    ask,
                }
            },
        )
    });
}

#[test]
fn echo() {
    let admission = |(reservation, rover)| Admission { reservation, rover };
    let rover = |number| Sign::new(number, FORMAT.rovers, SALT);
    let admitted = [(0, rover(299)), (40, rover(7))].map(admission).into();
    pin(
        Echo {
            oldest_ask: [1, 2, 3],
            has_room: true,
            fewest_halves: Halves::new(4),
            granted: vec![9],
            polled: vec![],
            admitted,
        },
        "010203550000000000000000000000000000000000085676aad2039d2a000000000000000000000000",
    );
    // A list of fewer ends with the padding, which is not written.
    check(true, |format| {
        let admitted = (0..=format.reservations, signs(format.rovers)).prop_map(admission);
        let fields = (
            any::<([u8; 3], bool, u8)>(),
            vec(0..format.reservations, 0..=format.grants()),
            vec(signs(format.rovers), 0..=format.polled),
            vec(admitted, 0..=ECHOED),
        );
        fields.prop_map(
            |((oldest_ask, has_room, halves), granted, polled, admitted)| Echo {
                fewest_halves: Halves::new(usize::from(halves % 6)),
                has_room,
                oldest_ask,
                granted,
                polled,
                admitted,
            },
        )
    });
}

#[test]
fn offers_and_locks() {
    pin(
        Offer {
            merit: 0x0142,
            digest: DIGEST,
            backers: 0x0603,
        },
        "42011032547698badcfe0306",
    );
    pin(
        Locked {
            digest: DIGEST,
            lockers: 0x0405,
        },
        "1032547698badcfe0504",
    );
    check(false, |_| {
        (any::<(u16, u64)>(), 0..1u16 << ACCEPTORS).prop_map(|((merit, digest), backers)| Offer {
            merit,
            digest,
            backers,
        })
    });
    check(false, |_| {
        (any::<u64>(), 0..1u16 << ACCEPTORS)
            .prop_map(|(digest, lockers)| Locked { digest, lockers })
    });
}

fn share(bytes: &[u8]) -> Share {
    let combination = Combination {
        pieces: 0x89AB_CDEF,
        bytes: bytes.into(),
    };
    Share {
        count: 700,
        is_whole: true,
        generation: 5,
        combination,
    }
}

fn shares(piece_len: usize) -> impl Strategy<Value = Share> {
    let fields = (
        1..=MAX_PIECES,
        0..MAX_PIECES / GENERATION,
        any::<(bool, u32)>(),
        vec(any::<u8>(), piece_len),
    );
    fields.prop_map(|(count, generation, (is_whole, pieces), bytes)| Share {
        count,
        is_whole,
        generation,
        combination: Combination { pieces, bytes },
    })
}

fn blobs(format: Format) -> impl Strategy<Value = BlobShare> {
    let fields = (
        0..Kind::ALL.len(),
        any::<u64>(),
        shares(format.blob_piece_len),
    );
    fields.prop_map(|(kind, key, share)| BlobShare {
        label: Kind::ALL[kind].label(key),
        share,
    })
}

#[test]
fn blobs_and_pieces() {
    let blob = |kind: Kind| BlobShare {
        label: kind.label(0x12_3456_789A),
        share: share(b"a piece!"),
    };
    let (distance, text) = (
        0x0456,
        TextId {
            list: 0x2B,
            is_proposal: true,
            digest: DIGEST,
        },
    );
    pin(
        CellBlob {
            blob: blob(Kind::Orders),
        },
        "d1c4b3a291b82b85f7e6d54461207069656365210000",
    );
    pin(
        CellBlob {
            blob: blob(Kind::State),
        },
        "d2c4b3a291b82b85f7e6d54461207069656365210000",
    );
    pin(
        Gathered {
            distance,
            cargo: Cargo::Blob(blob(Kind::Announcement)),
        },
        "5604a98967452371570aefcdab896120706965636521",
    );
    pin(
        Delivery {
            distance,
            blob: blob(Kind::Results),
        },
        "5604a18967452371570aefcdab896120706965636521",
    );
    pin(
        Delivery {
            distance,
            blob: blob(Kind::Snapshot),
        },
        "5604a78967452371570aefcdab896120706965636521",
    );
    pin(
        Piece {
            distance,
            text,
            progress: 0x1021,
            share: share(b"text"),
        },
        "56046b08192a3b4c5d6eff1078570aefcdab8974657874",
    );
    check(false, |format| {
        blobs(format).prop_map(|blob| CellBlob { blob })
    });
    check(false, |format| {
        (any::<u16>(), blobs(format)).prop_map(|(distance, blob)| Gathered {
            distance,
            cargo: Cargo::Blob(blob),
        })
    });
    check(false, |format| {
        (any::<u16>(), blobs(format)).prop_map(|(distance, blob)| Delivery { distance, blob })
    });
    check(false, |format| {
        let fields = (
            any::<(u16, bool, u64)>(),
            0..=MAX_PIECES,
            shares(format.text_piece_len),
        );
        fields.prop_map(|((distance, is_proposal, digest), progress, share)| Piece {
            distance,
            text: TextId {
                list: digest as u8 % 64,
                is_proposal,
                digest,
            },
            progress,
            share,
        })
    });
}

#[test]
fn the_exchange() {
    let stock = |generation, rank| Stock { generation, rank };
    pin(
        Exchanged {
            shortfall: Some(stock(5, 64)),
            sums: vec![(stock(2, 9), b"a label, sum".to_vec())],
        },
        "0b0c500261206c6162656c2c2073756d000000000000",
    );
    pin(Rousing, "");
    check(false, |format| {
        let stocks = (0..format.rovers.div_ceil(56), 0..=64usize);
        let stocks = stocks.prop_map(move |(generation, rank)| stock(generation, rank));
        let sum = (stocks.clone(), vec(any::<u8>(), format.longest_row));
        (maybe(stocks), vec(sum, Exchanged::room(&format)))
            .prop_map(|(shortfall, sums)| Exchanged { shortfall, sums })
    });
}

/// Lists of as many rows, of up to `longest` bytes, as [`ListSize`] lets into this `room`.
fn lists(numbers: RowNumbers, longest: usize, room: usize) -> impl Strategy<Value = RowList> {
    let row = (prop::bool::weighted(0.05), vec(any::<u8>(), 0..=longest));
    btree_map(0..numbers.end, row, 0..numbers.end.min(60)).prop_map(move |rows| {
        let rows = rows.iter().map(|(&number, (is_holder, bytes))| Row {
            number,
            is_holder: *is_holder,
            bytes: if number < numbers.first_station {
                bytes
            } else {
                &[]
            },
        });
        let mut size = ListSize::new(numbers);
        rows.take_while(|&row| size.add(row) <= room).collect()
    })
}

#[test]
fn lists_of_rows() {
    let list = |rows: &[(usize, bool, &[u8])]| {
        RowList::from_iter(rows.iter().map(|&(number, is_holder, bytes)| Row {
            number,
            is_holder,
            bytes,
        }))
    };
    let (distance, last_station) = (0x0456, RowNumbers::of(&FORMAT).end - 1);
    let rows = list(&[
        (17, false, b"ab"),
        (19, true, b"cde"),
        (last_station, false, b""),
    ]);
    let bare = list(&[(3, false, b""), (4, false, b""), (299, false, b"")]);
    pin(
        Gathered {
            distance,
            cargo: Cargo::Rows(rows),
        },
        "56040600046204000b102636788cac0cba0000000000",
    );
    pin(
        Lacked { rows: bare },
        "0300006000800502d004000000000000000000000000",
    );
    check(false, |format| {
        let rows = lists(
            RowNumbers::of(&format),
            9,
            row_room(Gathered::body_len(&format)).unwrap(),
        );
        (any::<u16>(), rows).prop_map(|(distance, rows)| Gathered {
            distance,
            cargo: Cargo::Rows(rows),
        })
    });
    check(false, |format| {
        lists(RowNumbers::of(&format), 0, Lacked::row_room(&format))
            .prop_map(|rows| Lacked { rows })
    });
}

#[test]
fn voters_entries_and_votes() {
    fn signers<const BITS: u32>(format: Format) -> impl Strategy<Value = Signers<BITS>> {
        let members = vec(0..format.stations, 0..40);
        (any::<u16>(), 0..1u64 << BITS, 0..format.pages(), members).prop_map(
            move |(distance, statement, page, members)| {
                let (mut stations, len) = (Bitmap::default(), format.page_len());
                (members.iter().filter(|&it| it / len == page))
                    .for_each(|it| stations[it % len / 64] |= 1 << (it % len % 64));
                Signers {
                    distance,
                    statement,
                    page,
                    stations,
                }
            },
        )
    }
    let (distance, page, stations) = (0x0456, 0, [0x25, 0, 0, 0, 0, 0, 0, 0]);
    pin(
        VoterEntries {
            distance,
            statement: DIGEST >> 8,
            page,
            stations,
        },
        "560432547698badcfe25",
    );
    pin(
        Count {
            distance,
            statement: 0,
            page,
            stations,
        },
        "560425",
    );
    check(false, signers::<VOTER_ENTRY>);
    check(false, signers::<0>);
}

/// Each would index a table of the hearer's.
#[test]
fn a_number_that_the_fleet_lacks_is_refused() {
    fn refused<F: Frame + Debug + PartialEq>(frame: F) {
        let (bytes, _) = emitted(&frame, &FORMAT, 100).unwrap();
        assert_eq!(parsed::<F>(&FORMAT, &bytes), Err(Malformed::OutOfRange));
    }
    let down = |stations| Down {
        heard: Heard { stations: 0 },
        stations,
    };
    let naming = |acceptors| Naming {
        down: down(vec![]),
        list: Some(NamedList {
            acceptors,
            ..NamedList::default()
        }),
    };
    refused(down(vec![6]));
    refused(naming(vec![station(0), station(6)]));
    refused(naming(vec![station(0); ACCEPTORS + 1]));
    refused(CallRequests {
        salt: 0,
        calls: vec![Call {
            caller: 6,
            step: Step(0),
            borrowed: [None; 2],
        }],
    });
    refused(Entry {
        halves: Halves::MANY,
        urgency: 0,
        announces: false,
        is_holder: false,
        row: vec![0; 13],
        ask: None,
    });
    refused(Locked {
        digest: 0,
        lockers: 1 << ACCEPTORS,
    });
    let row = Row {
        number: RowNumbers::of(&FORMAT).end,
        is_holder: false,
        bytes: &[],
    };
    refused(Lacked {
        rows: RowList::from_iter([row]),
    });
}
