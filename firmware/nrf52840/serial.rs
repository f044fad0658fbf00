//! Lines of text, at 115,200 baud with flow control, on the pins of Nordic's development kit.

use alloc::collections::VecDeque;
use alloc::string::String;
use alloc::vec::Vec;
use core::cell::RefCell;
use core::fmt;
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::Relaxed;

use cortex_m::interrupt::{Mutex, free};
use nrf_pac::UART0;
use nrf_pac::uart::vals::{Baudrate, Enable};

use crate::clock;

/// It fits `add` with a key of 64 bytes and the longest date.
const LONGEST_LINE: usize = 160;

/// Any more are refused, each in its turn.
const MOST_LINES: usize = 32;

static IS_ON: AtomicBool = AtomicBool::new(false);
static LINE: Mutex<RefCell<Vec<u8>>> = Mutex::new(RefCell::new(Vec::new()));
static LINES: Mutex<RefCell<Lines>> = Mutex::new(RefCell::new(Lines {
    waiting: VecDeque::new(),
    received: 0,
    answered: 0,
}));

/// Every line gets one answer, in order.
struct Lines {
    /// Those for which there was room, each with the count of all lines before it.
    waiting: VecDeque<(u64, String)>,
    received: u64,
    answered: u64,
}

/// A line that came while [`MOST_LINES`] were waiting.
pub struct NoRoom;

pub fn start() {
    let pins = UART0.psel();
    for (pin, number) in [pins.rts(), pins.txd(), pins.cts(), pins.rxd()]
        .iter()
        .zip(5..)
    {
        pin.write(|it| it.0 = number);
    }
    UART0
        .baudrate()
        .write(|it| it.set_baudrate(Baudrate::Baud115200));
    UART0.config().write(|it| it.set_hwfc(true));
    UART0.enable().write(|it| it.set_enable(Enable::Enabled));
    UART0.intenset().write(|it| it.set_rxdrdy(true));
    wake();
}

/// Stops the line, which draws about 0.6 mA. Flow control holds the client's bytes until [`wake`].
pub fn sleep() {
    IS_ON.store(false, Relaxed);
    UART0.tasks_stoprx().write_value(1);
    UART0.tasks_stoptx().write_value(1);
}

pub fn wake() {
    if !IS_ON.swap(true, Relaxed) {
        UART0.tasks_startrx().write_value(1);
        UART0.tasks_starttx().write_value(1);
    }
}

/// Serves the line's interrupt. That of a sent byte only wakes the main loop.
pub fn serve() {
    if UART0.events_rxdrdy().read() != 0 {
        receive();
    } else {
        UART0.intenclr().write(|it| it.set_txdrdy(true));
    }
}

/// The time is taken here, since it would be stale by when the rover got to it.
fn receive() {
    UART0.events_rxdrdy().write_value(0);
    let byte = UART0.rxd().read().rxd();
    let line = free(|lock| {
        let mut line = LINE.borrow(lock).borrow_mut();
        if byte != b'\n' && line.len() <= LONGEST_LINE {
            line.push(byte);
        }
        (byte == b'\n').then(|| core::mem::take(&mut *line))
    });
    let Some(line) = line else { return };
    // An empty line is refused, where one that was cut short might be obeyed.
    let line = String::from_utf8(line)
        .ok()
        .filter(|it| it.len() <= LONGEST_LINE);
    let line = line.unwrap_or_default();
    match line.trim().strip_prefix("time ").map(str::parse) {
        Some(Ok(second)) => clock::name(second),
        _ => free(|lock| {
            let lines = &mut *LINES.borrow(lock).borrow_mut();
            if lines.waiting.len() < MOST_LINES {
                lines.waiting.push_back((lines.received, line));
            }
            lines.received += 1;
        }),
    }
}

pub fn line() -> Option<Result<String, NoRoom>> {
    free(|lock| {
        let lines = &mut *LINES.borrow(lock).borrow_mut();
        let nth = (lines.answered < lines.received).then_some(lines.answered)?;
        lines.answered += 1;
        let line = lines.waiting.pop_front_if(|it| it.0 == nth);
        Some(line.map(|it| it.1).ok_or(NoRoom))
    })
}

/// The line that is going out. The host may stop taking bytes for good, so nothing waits for it.
#[derive(Default)]
pub struct Answer {
    unsent: VecDeque<u8>,
    is_byte_out: bool,
}

impl Answer {
    pub fn is_sent(&self) -> bool {
        self.unsent.is_empty() && self.has_byte_gone()
    }

    fn has_byte_gone(&self) -> bool {
        !self.is_byte_out || UART0.events_txdrdy().read() != 0
    }

    pub fn begin(&mut self, line: impl fmt::Display) {
        assert!(self.is_sent(), "one answer at a time");
        wake();
        self.unsent = alloc::format!("{line}\n").into_bytes().into();
    }

    /// Returns whether it has sent a byte. If not, an interrupt tells when it can.
    pub fn send_some(&mut self) -> bool {
        if !self.has_byte_gone() {
            return false;
        }
        let Some(byte) = self.unsent.pop_front() else {
            return false;
        };
        self.is_byte_out = true;
        send(byte);
        UART0.intenset().write(|it| it.set_txdrdy(true));
        true
    }
}

fn send(byte: u8) {
    UART0.events_txdrdy().write_value(0);
    UART0.txd().write(|it| it.set_txd(byte));
}

/// For a panic, when there may be no heap. It gives up on a host that does not read.
pub fn say_last_words(line: impl fmt::Display) {
    wake();
    _ = fmt::write(&mut Impatient, format_args!("{line}\n"));
}

struct Impatient;

impl fmt::Write for Impatient {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        // A byte takes 87 µs, and this is over a millisecond.
        const POLLS: usize = 20_000;
        for byte in text.bytes() {
            send(byte);
            let is_taken = (0..POLLS).any(|_| UART0.events_txdrdy().read() != 0);
            is_taken.then_some(()).ok_or(fmt::Error)?;
        }
        Ok(())
    }
}
