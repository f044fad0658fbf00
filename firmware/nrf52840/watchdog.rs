//! Restarts the board if its main loop stops, which is as safe as a loss of power.

use nrf_pac::WDT;
use nrf_pac::wdt::vals::{Rr, Sleep};

/// Several times the longest step: rewriting every page of the store takes 7 s.
const TIMEOUT_S: u32 = 60;

/// Nothing can stop it again.
pub fn start() {
    WDT.config().write(|it| it.set_sleep(Sleep::Run));
    WDT.crv().write_value(TIMEOUT_S * 32_768);
    WDT.rren().write(|it| it.set_rr(0, true));
    WDT.tasks_start().write_value(1);
}

/// Call it only from the main loop, since interrupts go on while that is stuck.
pub fn feed() {
    WDT.rr(0).write(|it| it.set_rr(Rr::Reload));
}
