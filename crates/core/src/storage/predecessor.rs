//! The hardware that had a rover's id before it.

use alloc::sync::Arc;
use core::hash::{Hash, Hasher};
use core::sync::atomic::{AtomicBool, Ordering};

/// Earlier hardware whose uncounted inputs would count if it came back. So none of them can be called
/// lost until a run has given them up, and a client's question is what asks for that.
///
/// An [`Inquiry`](crate::Inquiry) has a clone, since it may be read away from its node.
#[derive(Clone, Default)]
pub(crate) struct Predecessor(Arc<AtomicBool>);

impl Predecessor {
    pub fn give_up(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_given_up(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

impl Hash for Predecessor {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.is_given_up().hash(state);
    }
}
