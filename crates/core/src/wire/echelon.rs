//! Gaussian elimination over GF(2), for blobs and for the parities of entries.

/// An equation: what the XOR of some unknowns comes to.
pub(crate) trait Equation {
    /// One bit for each unknown in it.
    fn unknowns(&self) -> u64;

    /// XORs `other` into this one.
    fn add(&mut self, other: &Self);

    /// Takes out the lowest unknown for as long as a `known` equation begins with it. Returns the
    /// unknown that this one then begins with, or None if it follows from those that are known.
    fn eliminate<'a>(&mut self, known: impl Fn(usize) -> Option<&'a Self>) -> Option<usize>
    where
        Self: 'a,
    {
        while self.unknowns() != 0 {
            let first = self.unknowns().trailing_zeros() as usize;
            match known(first) {
                Some(known) => self.add(known),
                None => return Some(first),
            }
        }
        None
    }
}

impl Equation for (u64, u64) {
    fn unknowns(&self) -> u64 {
        self.0
    }

    fn add(&mut self, other: &Self) {
        *self = (self.0 ^ other.0, self.1 ^ other.1);
    }
}
