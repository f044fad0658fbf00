//! The rover on an nRF52840: a Cortex-M4 at 64 MHz, with 256 KiB of RAM, 1 MiB of flash and a radio.

#![no_std]
#![no_main]

extern crate alloc;

mod clock;
mod memory;
mod player;
mod radio;
mod serial;

use cortex_m::peripheral::{NVIC, SCB};
use nrf_pac::{Interrupt, RNG, interrupt};
use quiet_mesh_core::Catalog;
use quiet_mesh_firmware::Rover;
use serde_json::json;

use self::player::Player;

#[cortex_m_rt::entry]
fn main() -> ! {
    memory::start();
    clock::start();
    serial::start();
    radio::start(random());
    for it in [
        Interrupt::RADIO,
        Interrupt::TIMER0,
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
    loop {
        let epoch = rover.epoch();
        player.retune(rover.calendar());
        while rover.epoch() == epoch {
            if player.step(&mut rover) {
                continue;
            }
            match player.is_between_runs().then(serial::line).flatten() {
                Some(Ok(line)) if line.trim() == "usage" => {
                    serial::say(json!({ "memory": memory::usage(), "time": player.usage() }));
                }
                Some(Ok(line)) => serial::say(rover.answer(&line)),
                Some(Err(serial::NoRoom)) => {
                    serial::say(r#"{"error":"too many lines were waiting: send this one again"}"#);
                }
                // It returns at once if an interrupt has come since the last time.
                None => cortex_m::asm::wfe(),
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
fn TIMER0() {
    for channel in [clock::ALARM, clock::EDGE] {
        nrf_pac::TIMER0.events_compare(channel).write_value(0);
    }
    radio::with(|it| it.serve());
}

/// The pulse has cleared the timer, which may thus have skipped an edge.
#[interrupt]
fn GPIOTE() {
    clock::since_pulse();
    radio::with(|it| it.serve());
}

#[interrupt]
fn RADIO() {
    radio::with(|it| it.end_packet());
}

#[interrupt]
fn UARTE0() {
    serial::receive();
}

/// A restart is as safe as a loss of power.
#[panic_handler]
fn restart(panic: &core::panic::PanicInfo) -> ! {
    serial::say(format_args!(
        "panic: {}, at {:?}",
        panic.message(),
        panic.location()
    ));
    SCB::sys_reset()
}
