//! The fleet's time, in µs. A GPS receiver's pulse on P0.03 starts each second, and the serial line names it.

use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicI32};

use nrf_pac::gpiote::vals::{Mode, Polarity};
use nrf_pac::timer::vals::Bitmode;
use nrf_pac::{CLOCK, GPIOTE, PPI, TIMER0};

const SECOND_US: i64 = 1_000_000;

/// A second that lasts this long has lost its pulse.
const LOST_US: u32 = 1_000_100;

/// The timer's channels.
const READING: usize = 0;
pub const ALARM: usize = 1;
pub const EDGE: usize = 2;
pub const PACKET: usize = 3;

static SECOND: AtomicI32 = AtomicI32::new(0);
static HAS_PULSE: AtomicBool = AtomicBool::new(false);
static IS_NAMED: AtomicBool = AtomicBool::new(false);

/// The pulses keep the count, so it gives way only to so many lines in a row that agree. Runs that a
/// wrong time has passed can never be played.
const WITNESSES: i32 = 3;

/// By how much the latest lines were ahead of the count, and how many they were. It has no time meanwhile.
static LEAD: AtomicI32 = AtomicI32::new(0);
static DISSENTING: AtomicI32 = AtomicI32::new(0);

pub fn start() {
    CLOCK.tasks_hfclkstart().write_value(1);
    while CLOCK.events_hfclkstarted().read() == 0 {}
    TIMER0.bitmode().write(|it| it.set_bitmode(Bitmode::_32bit));
    TIMER0.prescaler().write(|it| it.set_prescaler(4));
    for channel in [ALARM, EDGE] {
        TIMER0.intenset().write(|it| it.set_compare(channel, true));
    }
    TIMER0.tasks_start().write_value(1);
    nrf_pac::P0.pin_cnf(3).write(|it| it.0 = 0);
    GPIOTE.config(0).write(|it| {
        it.set_mode(Mode::Event);
        it.set_psel(3);
        it.set_polarity(Polarity::LoToHi);
    });
    GPIOTE.intenset(0).write(|it| it.0 = 1);
    connect(
        0,
        GPIOTE.events_in(0).as_ptr(),
        TIMER0.tasks_clear().as_ptr(),
    );
}

/// Has an `event` start a `task` with no help from the processor.
pub fn connect(channel: usize, event: *mut u32, task: *mut u32) {
    PPI.ch(channel).eep().write_value(event as u32);
    PPI.ch(channel).tep().write_value(task as u32);
    PPI.chenset().write(|it| it.set_ch(channel, true));
}

/// Counts any pulse that has come, and returns the time since the last.
pub fn since_pulse() -> u32 {
    cortex_m::interrupt::free(|_| {
        loop {
            TIMER0.tasks_capture(READING).write_value(1);
            let us = TIMER0.cc(READING).read();
            if GPIOTE.events_in(0).read() == 0 {
                if us > LOST_US {
                    HAS_PULSE.store(false, Relaxed);
                    IS_NAMED.store(false, Relaxed);
                }
                return us;
            }
            GPIOTE.events_in(0).write_value(0);
            SECOND.fetch_add(1, Relaxed);
            HAS_PULSE.store(true, Relaxed);
        }
    })
}

/// Says which second the last pulse began.
pub fn name(second: i32) {
    since_pulse();
    let lead = second.wrapping_sub(SECOND.load(Relaxed));
    if LEAD.swap(lead, Relaxed) != lead {
        DISSENTING.store(0, Relaxed);
    }
    if lead != 0 && IS_NAMED.load(Relaxed) && DISSENTING.fetch_add(1, Relaxed) + 1 < WITNESSES {
        return;
    }
    DISSENTING.store(0, Relaxed);
    SECOND.store(second, Relaxed);
    IS_NAMED.store(HAS_PULSE.load(Relaxed), Relaxed);
}

pub fn now() -> Option<i64> {
    cortex_m::interrupt::free(|_| {
        let us = i64::from(since_pulse());
        let is_sure = IS_NAMED.load(Relaxed) && DISSENTING.load(Relaxed) == 0;
        is_sure.then(|| i64::from(SECOND.load(Relaxed)) * SECOND_US + us)
    })
}

/// Has a channel raise its event at `us`, and at that point of every other second.
pub fn set(channel: usize, us: i64) {
    (TIMER0.cc(channel)).write_value(us.rem_euclid(SECOND_US) as u32);
}
