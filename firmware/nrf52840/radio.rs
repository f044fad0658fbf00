//! The nRF52840's radio. Interrupts play a queue of timed acts, and the timer itself starts each packet, so
//! the air does not show what the processor is doing.

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::cell::RefCell;
use core::ops::Range;

use cortex_m::interrupt::{Mutex, free};
use nrf_pac::radio::vals::{Crcstatus, Len, Mode, Ru, State, Txpower};
use nrf_pac::{PPI, RADIO};
use quiet_mesh_core::SyncWords;
use quiet_mesh_firmware::nrf52840::{PACKET_AFTER_US, PREFIX, US_A_BYTE};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::clock;

/// A frame that finds so many waiting is lost.
const MOST_HEARD: usize = 24;

/// The PPI channel that starts a packet.
const STARTER: usize = 1;

/// What the radio does from a slot's edge until the next act.
#[derive(PartialEq)]
pub enum Act {
    Sleep,
    Listen,
    /// So many random bytes, after a sync word that nobody listens for.
    Cover(u8),
    /// The same after the slot's word, unless its frame comes in time.
    Filler(u8),
    Frame(Vec<u8>),
}

/// A slot's times, and its sync word.
pub type Word = (Range<i64>, u32);

pub struct Radio {
    /// These two are in the order of their times.
    pub acts: VecDeque<(i64, Act)>,
    pub heard: VecDeque<(i64, Vec<u8>)>,
    /// Draws the word of any time in the run.
    pub words: Box<dyn Fn(i64) -> Word + Send>,
    drawn: Word,
    listens_for: Option<u32>,
    /// A length and then the bytes. The chip reads and writes it by DMA.
    packet: [u8; 256],
    /// Drawn ahead, since there is no time at a slot's edge.
    noise: [u8; 255],
    rng: ChaCha8Rng,
}

static STATE: Mutex<RefCell<Option<Radio>>> = Mutex::new(RefCell::new(None));

/// Interrupts wait for `work`, so it must take only a few µs.
pub fn with<T>(work: impl FnOnce(&mut Radio) -> T) -> T {
    free(|lock| work(STATE.borrow(lock).borrow_mut().as_mut().expect("started")))
}

pub fn start(seed: [u8; 32]) {
    RADIO.mode().write(|it| it.set_mode(Mode::Ble1mbit));
    RADIO.modecnf0().modify(|it| it.set_ru(Ru::Fast));
    RADIO.frequency().write(|it| it.set_frequency(78));
    // The most that the chip has. It starts at 0 dBm, which reaches about half as far.
    RADIO.txpower().write(|it| it.set_txpower(Txpower::Pos8dBm));
    RADIO.pcnf0().write(|it| it.set_lflen(8));
    RADIO.pcnf1().write(|it| {
        it.set_maxlen(u8::MAX);
        it.set_balen(4);
    });
    RADIO
        .prefix0()
        .write(|it| it.0 = 0x0101 * u32::from(PREFIX));
    RADIO.rxaddresses().write(|it| it.0 = 1);
    RADIO.crccnf().write(|it| it.set_len(Len::Two));
    RADIO.crcpoly().write(|it| it.set_crcpoly(0x1_1021));
    RADIO.crcinit().write(|it| it.set_crcinit(0xFFFF));
    RADIO.shorts().write(|it| it.set_rxready_start(true));
    RADIO.intenset().write(|it| it.set_end(true));
    let mut radio = Radio {
        acts: VecDeque::new(),
        heard: VecDeque::with_capacity(MOST_HEARD),
        words: Box::new(|_| Word::default()),
        drawn: Word::default(),
        listens_for: None,
        packet: [0; _],
        noise: [0; _],
        rng: ChaCha8Rng::from_seed(seed),
    };
    radio.rng.fill_bytes(&mut radio.noise);
    free(|lock| STATE.borrow(lock).replace(Some(radio)));
}

impl Radio {
    /// Begins the acts that are due, and sets the timer for the next.
    pub fn serve(&mut self) {
        while let Some(&(edge, _)) = self.acts.front() {
            clock::set(clock::EDGE, edge);
            let Some(now) = clock::now() else {
                return self.stop();
            };
            let Some((_, act)) = self.acts.pop_front_if(|_| edge <= now) else {
                // There is no time to draw a word at its slot's edge.
                if let Some(&(next, _)) = self.acts.iter().find(|it| it.1 != Act::Sleep) {
                    self.word_at(next);
                }
                return;
            };
            self.begin(if act == Act::Listen { now } else { edge }, act);
        }
    }

    pub fn word_at(&mut self, us: i64) -> u32 {
        if !self.drawn.0.contains(&us) {
            self.drawn = (self.words)(us);
        }
        self.drawn.1
    }

    pub fn stop(&mut self) {
        self.acts.clear();
        self.begin(0, Act::Sleep);
    }

    fn begin(&mut self, edge: i64, act: Act) {
        let word = (act != Act::Sleep).then(|| self.word_at(edge));
        if act == Act::Listen {
            let end = self.drawn.0.end;
            if edge < end && self.acts.front().is_none_or(|it| end < it.0) {
                self.acts.push_front((end, Act::Listen));
            }
            if self.listens_for == word {
                return;
            }
        }
        self.end_packet();
        PPI.chenclr().write(|it| it.set_ch(STARTER, true));
        RADIO.tasks_disable().write_value(1);
        while RADIO.state().read().state() != State::Disabled {}
        (RADIO.packetptr()).write_value(self.packet.as_mut_ptr() as u32);
        self.listens_for = word.filter(|_| act == Act::Listen);
        RADIO.base0().write_value(word.unwrap_or(0));
        RADIO.base1().write_value(word.map_or(0, SyncWords::cover));
        let bytes = match &act {
            Act::Sleep => return,
            Act::Listen => return RADIO.tasks_rxen().write_value(1),
            &Act::Cover(len) | &Act::Filler(len) => &self.noise[..len.into()],
            Act::Frame(bytes) => bytes,
        };
        RADIO.tasks_txen().write_value(1);
        let (len, is_cover) = (bytes.len(), matches!(act, Act::Cover(_)));
        self.packet[0] = len as u8;
        self.packet[1..=len].copy_from_slice(bytes);
        cortex_m::asm::dmb();
        (RADIO.txaddress()).write(|it| it.set_txaddress(is_cover.into()));
        clock::set(clock::PACKET, edge + PACKET_AFTER_US);
        let due = clock::TIMER.events_compare(clock::PACKET);
        clock::connect(STARTER, due.as_ptr(), RADIO.tasks_start().as_ptr());
        self.rng.fill_bytes(&mut self.noise[..len]);
    }

    /// Keeps any frame that has arrived, with the time of its middle, and listens on.
    pub fn end_packet(&mut self) {
        if RADIO.events_end().read() == 0 {
            return;
        }
        RADIO.events_end().write_value(0);
        if self.listens_for.is_none() {
            return;
        }
        cortex_m::asm::dmb();
        let is_whole = RADIO.crcstatus().read().crcstatus() == Crcstatus::CrcOk;
        if let Some(now) = clock::now().filter(|_| is_whole && self.heard.len() < MOST_HEARD) {
            let len = core::mem::take(&mut self.packet[0]);
            let frame = self.packet[1..][..len.into()].to_vec();
            (self.heard).push_back((now - i64::from(len) * US_A_BYTE / 2, frame));
        }
        RADIO.tasks_start().write_value(1);
    }
}
