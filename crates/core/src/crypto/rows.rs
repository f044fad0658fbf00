//! The key that rovers have and relays lack.

use alloc::vec::Vec;

use aes::Aes128Enc;
use fpe::ff1::FF1;

use super::erased::Erased;
use super::keys::Key;
use super::numerals::Numerals;
use super::seal::Cipher;
use super::stack::erasing_stack;
use crate::{Fleet, Keys, StationId, TAG_LEN};

/// It lasts for an epoch, as an absent rover's row may.
pub(crate) struct RowKey {
    /// FF1 of NIST SP 800-38G adds no bit to a row. A pad would not either, but a copy of a rover would use
    /// it twice.
    blocks: Erased<FF1<Aes128Enc>>,
    messages: Cipher,
    lots: Key,
    id: [u8; 16],
}

impl RowKey {
    pub fn new(fleet: &Fleet, keys: &Keys) -> Option<RowKey> {
        erasing_stack(|| {
            let key = keys.row_key()?.derive(fleet.binding());
            Some(RowKey {
                blocks: Erased::new(
                    FF1::new(key.derive(b"blocks").short(), 2).expect("a valid radix"),
                ),
                messages: Cipher::new(&key.derive(b"messages")),
                lots: key.derive(b"lots"),
                id: *key.derive(b"id").short(),
            })
        })
    }

    /// Tells it from any other, and gives nothing of it away.
    pub fn id(&self) -> [u8; 16] {
        self.id
    }

    /// A secret random number for each rover.
    pub fn lot(&self, id: StationId) -> [u8; 16] {
        *self.lots.derive(&id.to_le_bytes()).short()
    }

    /// Takes a `block` of three bytes or more.
    pub fn encipher(&self, tweak: &[u8], block: &[u8]) -> Vec<u8> {
        let sealed = self.blocks.encrypt(tweak, &Numerals::from_bytes(block));
        sealed.expect("long enough").bytes().collect()
    }

    pub fn decipher(&self, tweak: &[u8], block: &[u8]) -> Vec<u8> {
        let opened = self.blocks.decrypt(tweak, &Numerals::from_bytes(block));
        opened.expect("long enough").bytes().collect()
    }

    /// Equal messages of one `kind` give equal bytes, so several rovers can each send a part of one.
    pub fn seal(&self, kind: u64, mut message: Vec<u8>) -> Vec<u8> {
        message.extend([0; TAG_LEN]);
        self.messages.seal(kind, &mut message);
        message
    }

    pub fn open(&self, kind: u64, sealed: &[u8]) -> Option<Vec<u8>> {
        (self.messages.open(kind, &mut sealed.to_vec())).map(<[u8]>::to_vec)
    }
}
