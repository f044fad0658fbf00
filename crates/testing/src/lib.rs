//! What the tests of several crates share.

use std::thread::sleep;
use std::time::{Duration, Instant};

/// Longer than anything takes on a loaded machine.
pub const LONG: Duration = Duration::from_secs(120);

/// What `probe` finds, as soon as it finds anything.
#[track_caller]
pub fn eventually<T>(mut probe: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(started.elapsed() < LONG, "it never happened");
        sleep(Duration::from_millis(5));
    }
}

/// Returns as soon as `holds` does.
#[track_caller]
pub fn wait_until(mut holds: impl FnMut() -> bool) {
    eventually(|| holds().then_some(()));
}
