//! Lines of text, at 115,200 baud with flow control, on the pins of Nordic's development kit.

use alloc::collections::VecDeque;
use alloc::string::String;
use alloc::vec::Vec;
use core::cell::RefCell;
use core::fmt;

use cortex_m::interrupt::{Mutex, free};
use nrf_pac::UART0;
use nrf_pac::uart::vals::{Baudrate, Enable};

use crate::clock;

const LONGEST_LINE: usize = 80;

/// Any more are refused, each in its turn.
const MOST_LINES: usize = 32;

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
    UART0.tasks_startrx().write_value(1);
    UART0.tasks_starttx().write_value(1);
}

/// The time is taken here, since it would be stale by when the rover got to it.
pub fn receive() {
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

pub fn say(line: impl fmt::Display) {
    _ = fmt::write(&mut Serial, format_args!("{line}\n"));
}

struct Serial;

impl fmt::Write for Serial {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for byte in text.bytes() {
            UART0.txd().write(|it| it.set_txd(byte));
            while UART0.events_txdrdy().read() == 0 {}
            UART0.events_txdrdy().write_value(0);
        }
        Ok(())
    }
}
