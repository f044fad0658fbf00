//! What a program has each of a station's threads do before it handles a key.

use std::sync::OnceLock;

static PREPARATION: OnceLock<fn()> = OnceLock::new();

/// Has every later one begin with `prepare`. Only the first call counts.
pub fn prepare_threads_with(prepare: fn()) {
    _ = PREPARATION.set(prepare);
}

pub(crate) fn prepare() {
    PREPARATION.get().inspect(|prepare| prepare());
}
