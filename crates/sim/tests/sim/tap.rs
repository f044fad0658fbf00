//! What the tap writes, also when it is continued after a torn write.

use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use pcap_file::pcapng::{Block, PcapNgReader};
use quiet_mesh_core::{Class, Timing};
use quiet_mesh_sim::air::{Tap, TapFormat, TapOptions};

fn timing() -> Timing {
    Timing::of(&Class::new(10, 5, 2, 4))
}

/// Records two slots of run 3, tears the second, and goes on with a third.
fn record_with_a_tear(dir: &Path, tap: TapFormat, file: &str) {
    let snaplen = Some(2);
    let open = || Tap::open(dir, TapOptions { tap, snaplen }, &timing(), &[7, 40], 3).unwrap();
    let mut tap = open();
    tap.record(5, &[0, 1], &[0xab, 0x01, 0xff]).unwrap();
    tap.record(6, &[0], &[1, 2, 3]).unwrap();
    tap.flush().unwrap();
    let file = File::options().write(true).open(dir.join(file)).unwrap();
    file.set_len(file.metadata().unwrap().len() - 3).unwrap();
    let mut tap = open();
    tap.record(90, &[1], &[4, 5, 6]).unwrap();
    tap.flush().unwrap();
}

#[test]
fn csv_has_a_row_for_each_post() {
    let dir = tempfile::tempdir().unwrap();
    record_with_a_tear(dir.path(), TapFormat::Csv, "run-3.csv");
    assert_eq!(
        fs::read_to_string(dir.path().join("run-3.csv")).unwrap(),
        "slot,post,len,frame\n5,7,3,ab01\n5,40,3,ab01\n90,40,3,0405\n"
    );
}

#[test]
fn pcapng_has_an_interface_for_each_post() {
    let dir = tempfile::tempdir().unwrap();
    record_with_a_tear(dir.path(), TapFormat::Pcapng, "run-3.pcapng");
    let mut blocks =
        PcapNgReader::new(File::open(dir.path().join("run-3.pcapng")).unwrap()).unwrap();
    let mut packets = Vec::new();
    while let Some(block) = blocks.next_block() {
        if let (Block::EnhancedPacket(p), _) = block.unwrap() {
            packets.push((p.timestamp, p.interface_id, p.original_len, p.data.to_vec()));
        }
    }
    let at = |slot| Duration::from_nanos(3 * timing().period_ns + slot * timing().slot_ns);
    let expected = [
        (at(5), 0, 3, vec![0xab, 1]),
        (at(5), 1, 3, vec![0xab, 1]),
        (at(90), 1, 3, vec![4, 5]),
    ];
    assert_eq!(packets, expected);
    assert_eq!(blocks.interfaces().len(), 2);
}

#[test]
fn a_tap_does_not_show_in_which_order_a_slot_s_speakers_came() {
    for (tap, file) in [
        (TapFormat::Csv, "run-0.csv"),
        (TapFormat::Pcapng, "run-0.pcapng"),
    ] {
        let written = |speeches: [(&[u16], u8); 2]| {
            let (dir, options) = (
                tempfile::tempdir().unwrap(),
                TapOptions { tap, snaplen: None },
            );
            let mut tap = Tap::open(dir.path(), options, &timing(), &[0, 1, 2], 0).unwrap();
            for slot in [5, 6] {
                for (posts, byte) in speeches {
                    tap.record(slot, posts, &[byte]).unwrap();
                }
            }
            tap.flush().unwrap();
            fs::read(dir.path().join(file)).unwrap()
        };
        let usual = written([(&[0, 2], 7), (&[1], 8)]);
        assert_eq!(usual, written([(&[1], 8), (&[2, 0], 7)]));
        assert_ne!(usual, written([(&[0, 2], 8), (&[1], 7)]));
    }
}

#[test]
fn no_tap_makes_no_folder() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path().join("tap");
    let mut tap = Tap::open(&folder, TapOptions::default(), &timing(), &[0], 0).unwrap();
    tap.record(0, &[0], &[1]).unwrap();
    assert!(!folder.exists());
}
