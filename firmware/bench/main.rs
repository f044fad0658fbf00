//! `firmware-bench image FOLDER FILE` makes the flash of the rover that `provision` wrote to FOLDER.
//!
//! `firmware-bench air CHANNEL FOLDER EMULATOR...` is the air around an emulated board, in the fleet of the
//! station in FOLDER. The board's time follows the channel's virtual clock, and the channel is told only what its
//! radio has really sent. Lines of input are commands for `Board.cs`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Lines, Write, stdin};
use std::os::unix::fs::OpenOptionsExt;
use std::process::{ChildStdin, ChildStdout, Command, Stdio};
use std::sync::mpsc::{self, TryRecvError};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::fence::access::Act;
use quiet_mesh_core::{Catalog, Keys, Plan, Run, Slot, SyncWords, Time};
use quiet_mesh_firmware::nrf52840::{OVERHEAD_US, PACKET_AFTER_US, PREFIX, US_A_BYTE};
use quiet_mesh_firmware::{PAGE_LEN, PAGES, provision};
use quiet_mesh_radio::mio::{Events, Poll, Token};
use quiet_mesh_radio::{Address, Driver, Fix, Host, Planning, PublicFleet};
use quiet_mesh_station::{Folder, outfit_of};

/// How far a packet may be from its place in its slot.
const TOLERANCE_US: u64 = 4;

/// The bench has only the first epoch's keys, so it checks sync words in the runs before any other.
const KEYED_RUNS: Run = 5;

fn main() -> Result<()> {
    let words = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["image", folder, file] => image(&Folder::new(folder), file),
        ["air", channel, folder, emulator, ref arguments @ ..] => {
            let channel = Address::of_channel(channel.as_ref());
            air(
                channel,
                &Folder::new(folder),
                Command::new(emulator).args(arguments),
            )
        }
        _ => bail!("say `image FOLDER FILE` or `air CHANNEL FOLDER EMULATOR...`"),
    }
}

fn image(folder: &Folder, file: &str) -> Result<()> {
    ensure!(
        !folder.store().exists(),
        "that station has run, and its log would be lost"
    );
    let (outfit, fleet) = outfit_of(folder, &Catalog::default())?;
    let radio = outfit.charter.class.radio;
    ensure!(
        radio.bits_per_s == 8_000_000 / US_A_BYTE as u64
            && radio.overhead_us >= OVERHEAD_US as u64
            && radio.turnaround_slots > 1
            && fleet.timing.frame_len <= u8::MAX.into(),
        "the board cannot play this fleet's radio: docs/firmware.md has one that it can"
    );
    let flash = RefCell::new(vec![0xFF; PAGES * PAGE_LEN]);
    provision(&flash, outfit, &Catalog::default()).map_err(anyhow::Error::from_boxed)?;
    let mut options = std::fs::File::options();
    let mut file = options
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(file)?;
    Ok(file.write_all(&flash.into_inner())?)
}

fn air(mut channel: Address, folder: &Folder, emulator: &mut Command) -> Result<()> {
    let (outfit, fleet) = outfit_of(folder, &Catalog::default())?;
    let mut emulator = emulator
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let mut board = Board {
        input: emulator.stdin.take().context("no pipe")?,
        output: BufReader::new(emulator.stdout.take().context("no pipe")?).lines(),
        fleet: fleet.clone(),
        run: 0,
        keys: outfit.keys,
        beacon: SyncWords::of_beacon(&outfit.recipient.courier_key),
        sent: BTreeMap::new(),
    };
    board.tell("wait 0");
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1));
    let mut radio = channel.open(outfit.id, fleet, poll.registry(), Token(0))?;
    let (sender, lines) = mpsc::channel();
    std::thread::spawn(move || stdin().lines().try_for_each(|it| sender.send(it)));
    loop {
        radio.serve(&mut board);
        match lines.try_recv() {
            Ok(line) => {
                board.tell(&line?);
                println!("done");
            }
            Err(TryRecvError::Empty) => _ = poll.poll(&mut events, Some(Duration::from_millis(5))),
            Err(TryRecvError::Disconnected) => break,
        }
    }
    drop(board);
    Ok(emulator.wait().map(drop)?)
}

struct Board {
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
    fleet: PublicFleet,
    run: Run,
    keys: Keys,
    beacon: u32,
    /// The packets of the block under way: frames, and None for covers.
    sent: BTreeMap<Slot, Option<Vec<u8>>>,
}

impl Board {
    fn us_at(&self, slot: Slot) -> i64 {
        let timing = &self.fleet.timing;
        (self.fleet.shift_ns + (self.run * timing.period_ns + timing.ns_at(slot)) as i64) / 1000
    }

    fn word(&mut self, slot: Slot) -> Option<u32> {
        (self.run < KEYED_RUNS && self.keys.advance_to(self.run))
            .then(|| SyncWords::new(&self.keys, Some(self.beacon)).frame(&self.fleet.timing, slot))
    }

    fn tell(&mut self, line: &str) {
        writeln!(self.input, "{line}").expect("the emulator runs");
        loop {
            let line = self
                .output
                .next()
                .and_then(Result::ok)
                .expect("the emulator runs");
            let line = line.trim();
            match line.split_once(' ').unwrap_or((line, "")) {
                ("done", _) => return,
                ("sent", packet) if self.take(packet, true).is_some() => {}
                ("covered", packet) if self.take(packet, false).is_some() => {}
                ("sent" | "covered", _) => panic!("a packet fits no slot of an open cell: {line}"),
                ("said", text) if text.starts_with('{') => println!("{text}"),
                ("torn", _) => println!("torn"),
                ("said" | "fault", text) => panic!("{text}"),
                _ if line.contains("non existing") => {
                    panic!("the firmware has left its memory: {line}")
                }
                _ if line.contains("error") => panic!("{line}"),
                _ => eprintln!("{line}"),
            }
        }
    }

    fn take(&mut self, packet: &str, is_frame: bool) -> Option<()> {
        let (us, bytes) = packet.split_once(' ')?;
        let (us, bytes) = (us.parse::<i64>().ok()?, const_hex::decode(bytes).ok()?);
        let (&[word @ .., _, len], rest) = bytes.split_first_chunk::<6>()?;
        let timing = &self.fleet.timing;
        let slot = timing.slot_at((1000 * (us - self.us_at(0))).try_into().ok()?);
        let block = timing.block_at(slot).filter(|it| it.kind.opens_cells())?;
        let frame = rest
            .get(..len.into())
            .filter(|it| it.len() == block.frame_len)?;
        self.sent.insert(slot, is_frame.then(|| frame.into()));
        let due = self
            .word(slot)
            .map(|it| if is_frame { it } else { SyncWords::cover(it) });
        assert!(
            due.is_none_or(|it| it.to_le_bytes() == word),
            "a wrong sync word"
        );
        (us.abs_diff(self.us_at(slot) + PACKET_AFTER_US) <= TOLERANCE_US).then_some(())
    }
}

impl Host for Board {
    fn advance(&mut self, now: Time) {
        if let Time::At { run, slot } = now {
            self.run = run;
            self.sent.clear();
            self.tell(&format!("until {}", self.us_at(slot)));
        }
    }

    fn latest(&self) -> Time {
        Time::BeforeFirstRun
    }

    fn planning(&self) -> Planning {
        Planning::Cued
    }

    /// A rover hears nothing while cells are open, so the board can play such a block ahead of the channel.
    fn plan(&mut self, _: Run, block: u64, _: Option<Fix>) -> Option<Plan> {
        let block = self.fleet.timing.block(block);
        if !block.kind.opens_cells() {
            return Some(Plan::of_rover(&vec![Act::Listen; block.slots as usize]));
        }
        self.tell(&format!("until {}", self.us_at(block.end_slot())));
        let acts = (block.first_slot..block.end_slot()).map(|slot| match self.sent.get(&slot) {
            Some(Some(_)) => Act::Frame(()),
            Some(None) => Act::Noise(()),
            None => Act::Sleep,
        });
        Some(Plan::of_rover(&Vec::from_iter(acts)))
    }

    fn frame(&mut self, slot: Slot) -> Option<Vec<u8>> {
        self.sent.remove(&slot)?
    }

    fn hear(&mut self, slot: Slot, frame: &[u8]) {
        let word = self.word(slot).unwrap_or(0).to_le_bytes();
        let packet = const_hex::encode([&word[..], &[PREFIX, frame.len() as u8], frame].concat());
        self.tell(&format!(
            "air {} {packet}",
            self.us_at(slot) + PACKET_AFTER_US
        ));
    }
}
