//! The rover on an nRF52840: a Cortex-M4 at 64 MHz, with 256 KiB of RAM, 1 MiB of flash and a radio.

#![no_std]
#![no_main]

extern crate alloc;

mod clock;
mod memory;
mod player;
mod radio;
mod serial;
mod watchdog;

use cortex_m::peripheral::{NVIC, SCB};
use nrf_pac::{Interrupt, RNG, interrupt};
use quiet_mesh_core::Catalog;
use quiet_mesh_firmware::Rover;
use serde_json::json;

use self::player::Player;

#[cortex_m_rt::entry]
fn main() -> ! {
    watchdog::start();
    memory::start();
    memory::lock_debug_port();
    clock::start();
    serial::start();
    radio::start(random());
    for it in [
        Interrupt::RADIO,
        Interrupt::TIMER3,
        Interrupt::RTC0,
        Interrupt::GPIOTE,
        Interrupt::UARTE0,
    ] {
        // SAFETY: no critical section rests on these masks.
        #[allow(unsafe_code)]
        unsafe {
            NVIC::unmask(it)
        };
    }
    let salt = || u64::from_le_bytes(random());
    let rover = Rover::boot(memory::Flash, Catalog::default(), salt);
    let mut rover = rover.unwrap_or_else(|error| panic!("{error}"));
    let mut player = Player::new(rover.calendar());
    let mut answer = serial::Answer::default();
    loop {
        let epoch = rover.epoch();
        player.retune(rover.calendar());
        while rover.epoch() == epoch {
            watchdog::feed();
            let sleeps_until = player.sleeps_until();
            if sleeps_until.is_none() {
                clock::wake();
                serial::wake();
            }
            if player.step(&mut rover) || player.is_between_runs() && answer.send_some() {
                continue;
            }
            let is_free = player.is_between_runs() && answer.is_sent();
            match is_free.then(serial::line).flatten() {
                Some(Ok(line)) if line.trim() == "usage" => {
                    answer.begin(json!({ "memory": memory::usage(), "time": player.usage() }));
                }
                Some(Ok(line)) if line.trim() == "sleep" => serial::sleep(),
                Some(Ok(line)) => {
                    // A save halts the processor, and only the timer dates a pulse without it.
                    clock::wake();
                    answer.begin(rover.answer(&line));
                }
                Some(Err(serial::NoRoom)) => {
                    answer.begin(r#"{"error":"too many lines were waiting: send this one again"}"#);
                }
                None => {
                    sleeps_until.inspect(|&it| clock::sleep(it));
                    // It returns at once if an interrupt has come since the last time.
                    cortex_m::asm::wfe();
                }
            }
        }
    }
}

/// From thermal noise.
fn random<const N: usize>() -> [u8; N] {
    RNG.config().write(|it| it.set_dercen(true));
    RNG.tasks_start().write_value(1);
    let bytes = [(); N].map(|()| {
        RNG.events_valrdy().write_value(0);
        while RNG.events_valrdy().read() == 0 {}
        RNG.value().read().value()
    });
    RNG.tasks_stop().write_value(1);
    bytes
}

#[interrupt]
fn TIMER3() {
    clock::take_alarms();
    radio::with(|it| it.serve());
}

#[interrupt]
fn RTC0() {
    clock::take_slow_alarm();
}

/// A pulse may have moved the next slot's edge.
#[interrupt]
fn GPIOTE() {
    clock::take_edge();
    radio::with(|it| it.serve());
}

#[interrupt]
fn RADIO() {
    radio::with(|it| it.end_packet());
}

#[interrupt]
fn UARTE0() {
    serial::serve();
}

/// A restart is as safe as a loss of power.
#[panic_handler]
fn restart(panic: &core::panic::PanicInfo) -> ! {
    serial::say_last_words(format_args!("panic: {}", panic.message()));
    SCB::sys_reset()
}
