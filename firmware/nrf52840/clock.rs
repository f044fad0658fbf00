//! The fleet's time, in µs. A GPS receiver's pulse on P0.03 starts each second, and the serial line names it.
//!
//! Ticks come from a timer on the fast crystal, which draws about 1 mA. While the board sleeps they come from
//! the real-time counter, which draws a thousandth of that.

use core::cell::RefCell;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicU32};

use cortex_m::interrupt::{Mutex, free};
use nrf_pac::clock::vals::Lfclksrc;
use nrf_pac::gpio::vals::Pull;
use nrf_pac::gpiote::vals::{Mode, Polarity};
use nrf_pac::timer::vals::Bitmode;
use nrf_pac::{CLOCK, GPIOTE, PPI, RTC0};
use quiet_mesh_firmware::{PulseClock, Tick};

/// It is cleared only as the board wakes, so no edge can disturb it.
pub use nrf_pac::TIMER3 as TIMER;

/// The timer's channels.
const READING: usize = 0;
pub const ALARM: usize = 1;
pub const EDGE: usize = 2;
pub const PACKET: usize = 3;
const PIN: usize = 4;
const UPKEEP: usize = 5;

const UPKEEP_US: Tick = 1_000_000;

/// The real-time counter's steps in a second, and its bits.
const SLOW_SECOND: u32 = 32_768;
const SLOW_MASK: u32 = (1 << 24) - 1;

/// After so many edges the pin is ignored until the next upkeep, so that noise cannot take all the processor's time.
const MOST_EDGES: u32 = 250;

static CLOCK_STATE: Mutex<RefCell<PulseClock>> = Mutex::new(RefCell::new(PulseClock::new()));
static EDGES: AtomicU32 = AtomicU32::new(0);
static IS_ASLEEP: AtomicBool = AtomicBool::new(false);

/// The tick at which the timer was 0. In a sleep, that at which the real-time counter was [`SLOW_BASE`].
static BASE: AtomicU32 = AtomicU32::new(0);
static SLOW_BASE: AtomicU32 = AtomicU32::new(0);

fn with<T>(work: impl FnOnce(&mut PulseClock) -> T) -> T {
    free(|lock| work(&mut CLOCK_STATE.borrow(lock).borrow_mut()))
}

fn read() -> Tick {
    if IS_ASLEEP.load(Relaxed) {
        return slow_tick(RTC0.counter().read().0);
    }
    TIMER.tasks_capture(READING).write_value(1);
    captured(READING)
}

fn slow_tick(step: u32) -> Tick {
    let steps = step.wrapping_sub(SLOW_BASE.load(Relaxed)) & SLOW_MASK;
    let us = u64::from(steps) * u64::from(UPKEEP_US) / u64::from(SLOW_SECOND);
    BASE.load(Relaxed).wrapping_add(us as Tick)
}

fn captured(channel: usize) -> Tick {
    BASE.load(Relaxed).wrapping_add(TIMER.cc(channel).read())
}

fn set_tick(channel: usize, tick: Tick) {
    TIMER
        .cc(channel)
        .write_value(tick.wrapping_sub(BASE.load(Relaxed)));
}

/// Counts the sleep from `tick`, when the real-time counter was at `step`, and has it interrupt a second later.
fn set_slow_base(tick: Tick, step: u32) {
    BASE.store(tick, Relaxed);
    SLOW_BASE.store(step, Relaxed);
    RTC0.cc(0)
        .write(|it| it.0 = step.wrapping_add(SLOW_SECOND) & SLOW_MASK);
}

/// Stops the fast crystal, if the time is exact. From `until_us` on, there is no time unless it is so again.
pub fn sleep(until_us: i64) {
    with(|clock| {
        if clock.sleep(until_us) {
            set_slow_base(read(), RTC0.counter().read().0);
            IS_ASLEEP.store(true, Relaxed);
            TIMER.tasks_stop().write_value(1);
            CLOCK.tasks_hfclkstop().write_value(1);
        }
    });
}

/// Starts it again. The time is exact after three pulses.
pub fn wake() {
    if !IS_ASLEEP.load(Relaxed) {
        return;
    }
    start_fast_crystal();
    with(|clock| {
        BASE.store(read(), Relaxed);
        TIMER.tasks_clear().write_value(1);
        TIMER.tasks_start().write_value(1);
        TIMER.cc(UPKEEP).write_value(UPKEEP_US);
        IS_ASLEEP.store(false, Relaxed);
        // An edge that waits has no capture.
        GPIOTE.events_in(0).write_value(0);
        clock.wake();
    });
}

fn start_fast_crystal() {
    CLOCK.events_hfclkstarted().write_value(0);
    CLOCK.tasks_hfclkstart().write_value(1);
    while CLOCK.events_hfclkstarted().read() == 0 {}
}

pub fn start() {
    start_fast_crystal();
    CLOCK.lfclksrc().write(|it| it.set_src(Lfclksrc::Xtal));
    CLOCK.tasks_lfclkstart().write_value(1);
    RTC0.intenset().write(|it| it.set_compare(0, true));
    RTC0.tasks_start().write_value(1);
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

/// Takes any edge that waits.
pub fn take_edge() {
    if GPIOTE.events_in(0).read() == 0 || EDGES.load(Relaxed) > MOST_EDGES {
        return;
    }
    GPIOTE.events_in(0).write_value(0);
    with(|clock| {
        clock.take_edge(if IS_ASLEEP.load(Relaxed) {
            read()
        } else {
            captured(PIN)
        });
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
        set_tick(UPKEEP, tick.wrapping_add(UPKEEP_US));
    });
    heed_edges();
}

/// The same for the real-time counter, in a sleep.
pub fn take_slow_alarm() {
    RTC0.events_compare(0).write_value(0);
    if IS_ASLEEP.load(Relaxed) {
        with(|clock| {
            let step = RTC0.counter().read().0;
            set_slow_base(slow_tick(step), step);
            clock.expire(read());
        });
        heed_edges();
    }
}

fn heed_edges() {
    if EDGES.swap(0, Relaxed) > MOST_EDGES {
        GPIOTE.events_in(0).write_value(0);
        GPIOTE.intenset(0).write(|it| it.0 = 1);
    }
}

/// Says which second the last pulse began.
pub fn name(second: i32) {
    // The line's interrupt is served first, though its pulse may have come with it.
    take_edge();
    with(|clock| clock.take_line(read(), second));
}

pub fn now() -> Option<i64> {
    with(|clock| clock.time_at(read()))
}

/// Has a channel raise its event at `us`. A pulse may move that by a few µs, and calls for setting it again.
pub fn set(channel: usize, us: i64) {
    if let Some(tick) = with(|clock| clock.tick_at(us)) {
        set_tick(channel, tick);
    }
}
