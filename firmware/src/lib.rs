//! A rover on a fence, for a microcontroller. A board gives it [`Nor`] flash, and drives it as a
//! radio drives the daemon, through [`Host`](quiet_mesh_core::Host).

#![no_std]

#[macro_use]
extern crate alloc;

mod console;
mod epochs;
mod forgotten;
mod packing;
mod pulse;
mod rover;
mod store;
mod vault;

pub use epochs::provision;
pub use pulse::{PulseClock, Tick};
pub use rover::Rover;
pub use store::FlashStore;
pub use vault::Vault;

pub const PAGE_LEN: usize = 4096;

/// The store has the flash's first pages, and the vault the rest.
pub const STORE_PAGES: usize = 72;
pub const PAGES: usize = 80;

pub type Error = alloc::boxed::Box<dyn core::error::Error + Send + Sync>;

/// A handle to [`PAGES`] of NOR flash. A loss of power may leave any bits of one call undone.
pub trait Nor: Copy {
    fn read(&self, at: usize, bytes: &mut [u8]);

    /// Clears the bits that are 0 in `word`. It may be called twice for a word between erasures.
    fn program(&self, at: usize, word: u32);

    /// Sets every bit of a page.
    fn erase(&self, page: usize);

    /// Programs whole words, and the first two bytes last. Those mark each of `ekv`'s headers, and it
    /// would take a marked header that is torn for a damaged store.
    fn write(&self, at: usize, bytes: &[u8]) {
        for (nth, &word) in bytes.as_chunks().0.iter().enumerate().rev() {
            let word = u32::from_le_bytes(word);
            if nth == 0 {
                self.program(at, word | 0xFFFF);
            }
            self.program(at + 4 * nth, word);
        }
    }
}

/// An image of a flash.
impl Nor for &core::cell::RefCell<alloc::vec::Vec<u8>> {
    fn read(&self, at: usize, bytes: &mut [u8]) {
        bytes.copy_from_slice(&self.borrow()[at..][..bytes.len()]);
    }

    fn program(&self, at: usize, word: u32) {
        (self.borrow_mut()[at..].iter_mut().zip(word.to_le_bytes()))
            .for_each(|(it, new)| *it &= new);
    }

    fn erase(&self, page: usize) {
        self.borrow_mut()[page * PAGE_LEN..][..PAGE_LEN].fill(0xFF);
    }
}

/// The packets of the nRF52840's driver, which every radio of its fleet must share.
pub mod nrf52840 {
    /// With the slot's sync word, it makes a packet's address.
    pub const PREFIX: u8 = 0xA7;

    /// From a slot's edge to its preamble: the interrupt, and 40 µs for the transmitter to ramp up.
    pub const PACKET_AFTER_US: i64 = 80;

    pub const US_A_BYTE: i64 = 8;

    /// With a preamble, the address, a length, a CRC and the guard time.
    pub const OVERHEAD_US: i64 = PACKET_AFTER_US + 9 * US_A_BYTE + 10;
}
