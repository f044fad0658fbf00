//! Erases the copies of keys that work leaves on the stack.

use crate::basics::IS_SMALL;

/// Runs a short piece of `work` on keys, and overwrites the stack that it used. What is left there
/// does not stay there: it reaches the heap in the unused bytes of the next values to be moved.
pub(crate) fn without_traces<T>(work: impl FnOnce() -> T) -> T {
    let result = below(work);
    zeroize::zeroize_stack::<{ 4 << 10 }>();
    result
}

/// Runs longer `work` on keys, and then [erases](erase_stack) the stack that it used. An erasure
/// further up may not reach so deep, and misses what has been inlined into its caller.
pub fn erasing_stack<T>(work: impl FnOnce() -> T) -> T {
    let result = below(work);
    erase_stack();
    result
}

#[inline(never)]
fn below<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// Overwrites the stack below the caller, where hashing and key expansion leave copies of keys.
/// Each thread that has handled [`Keys`](crate::Keys) calls it once they have moved on.
pub fn erase_stack() {
    zeroize::zeroize_stack::<{ if IS_SMALL { 6 << 10 } else { 64 << 10 } }>();
}
