use alloc::vec::Vec;
use core::ops::Deref;

use zeroize::Zeroize;

/// An expanded key. It is on the heap, so that a move leaves no copy behind, and in a vector of one, so
/// that the bytes which it does not use can be erased too.
#[derive(Clone)]
pub(crate) struct Erased<T>(Vec<T>);

impl<T> Erased<T> {
    pub fn new(cipher: T) -> Self {
        Erased(vec![cipher])
    }
}

impl<T> Deref for Erased<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0[0]
    }
}

impl<T> Drop for Erased<T> {
    fn drop(&mut self) {
        self.0.clear();
        self.0.spare_capacity_mut().zeroize();
    }
}
