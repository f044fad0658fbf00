//! The fleet's time, in µs. A GPS receiver's pulse on P0.03 starts each second, and the serial line names it.

use core::cell::RefCell;
use core::sync::atomic::AtomicU32;
use core::sync::atomic::Ordering::Relaxed;

use cortex_m::interrupt::{Mutex, free};
use nrf_pac::gpio::vals::Pull;
use nrf_pac::gpiote::vals::{Mode, Polarity};
use nrf_pac::timer::vals::Bitmode;
use nrf_pac::{CLOCK, GPIOTE, PPI};
use quiet_mesh_firmware::{PulseClock, Tick};

/// It is never cleared, so no edge can disturb it.
pub use nrf_pac::TIMER3 as TIMER;

/// The timer's channels.
const READING: usize = 0;
pub const ALARM: usize = 1;
pub const EDGE: usize = 2;
pub const PACKET: usize = 3;
const PIN: usize = 4;
const UPKEEP: usize = 5;

const UPKEEP_US: Tick = 1_000_000;

/// After so many edges the pin is ignored until the next upkeep, so that noise cannot take all the processor's time.
const MOST_EDGES: u32 = 250;

static CLOCK_STATE: Mutex<RefCell<PulseClock>> = Mutex::new(RefCell::new(PulseClock::new()));
static EDGES: AtomicU32 = AtomicU32::new(0);

fn with<T>(work: impl FnOnce(&mut PulseClock) -> T) -> T {
    free(|lock| work(&mut CLOCK_STATE.borrow(lock).borrow_mut()))
}

fn read() -> Tick {
    TIMER.tasks_capture(READING).write_value(1);
    TIMER.cc(READING).read()
}

pub fn start() {
    CLOCK.tasks_hfclkstart().write_value(1);
    while CLOCK.events_hfclkstarted().read() == 0 {}
    TIMER.bitmode().write(|it| it.set_bitmode(Bitmode::_32bit));
    TIMER.prescaler().write(|it| it.set_prescaler(4));
    TIMER.cc(UPKEEP).write_value(UPKEEP_US);
    for channel in [ALARM, EDGE, UPKEEP] {
        TIMER.intenset().write(|it| it.set_compare(channel, true));
    }
    TIMER.tasks_start().write_value(1);
    // A wire that nothing drives would pick up hum.
    nrf_pac::P0.pin_cnf(3).write(|it| {
        it.0 = 0;
        it.set_pull(Pull::Pulldown);
    });
    GPIOTE.config(0).write(|it| {
        it.set_mode(Mode::Event);
        it.set_psel(3);
        it.set_polarity(Polarity::LoToHi);
    });
    GPIOTE.intenset(0).write(|it| it.0 = 1);
    connect(
        0,
        GPIOTE.events_in(0).as_ptr(),
        TIMER.tasks_capture(PIN).as_ptr(),
    );
}

/// Has an `event` start a `task` with no help from the processor.
pub fn connect(channel: usize, event: *mut u32, task: *mut u32) {
    PPI.ch(channel).eep().write_value(event as u32);
    PPI.ch(channel).tep().write_value(task as u32);
    PPI.chenset().write(|it| it.set_ch(channel, true));
}

/// Serves the pin's interrupt.
pub fn take_edge() {
    GPIOTE.events_in(0).write_value(0);
    with(|clock| {
        clock.take_edge(TIMER.cc(PIN).read());
        if EDGES.fetch_add(1, Relaxed) >= MOST_EDGES {
            GPIOTE.intenclr(0).write(|it| it.0 = 1);
            clock.skip_edges();
        }
    });
}

/// Serves the timer's interrupt, which thus wakes the processor each second, with or without pulses.
pub fn take_alarms() {
    for channel in [ALARM, EDGE] {
        TIMER.events_compare(channel).write_value(0);
    }
    if TIMER.events_compare(UPKEEP).read() == 0 {
        return;
    }
    TIMER.events_compare(UPKEEP).write_value(0);
    with(|clock| {
        let tick = read();
        clock.expire(tick);
        TIMER.cc(UPKEEP).write_value(tick.wrapping_add(UPKEEP_US));
    });
    if EDGES.swap(0, Relaxed) > MOST_EDGES {
        GPIOTE.events_in(0).write_value(0);
        GPIOTE.intenset(0).write(|it| it.0 = 1);
    }
}

/// Says which second the last pulse began.
pub fn name(second: i32) {
    with(|clock| clock.take_line(read(), second));
}

pub fn now() -> Option<i64> {
    with(|clock| clock.time_at(read()))
}

/// Has a channel raise its event at `us`. A pulse may move that by a few µs, and calls for setting it again.
pub fn set(channel: usize, us: i64) {
    if let Some(tick) = with(|clock| clock.tick_at(us)) {
        TIMER.cc(channel).write_value(tick);
    }
}
