//! The cipher of the fence's frames, most of which are shorter than two tags of GCM-SIV.
//!
//! It is the SIV construction of Rogaway and Shrimpton, as in RFC 5297 but with a shorter IV: the tag is AES-CMAC of
//! the slot, the binding and the body, cut to 64 bits, and with the slot it begins the counter of AES-CTR. So many
//! may seal in one slot. A forgery opens once in 2^64 tries, and each try takes a slot on the air.

use aes::Aes128Enc;
use aes::cipher::crypto_common::InnerInit;
use aes::cipher::{InnerIvInit, KeyInit, StreamCipherCore};
use cmac::{Cmac, CmacCore, Mac};
use ctr::CtrCore;
use ctr::flavors::Ctr32BE;

use super::erased::Erased;
use super::keys::Key;
use super::stack::without_traces;
use crate::Slot;
use crate::wire::SHORT_TAG_LEN;

#[derive(Clone)]
pub(super) struct ShortSiv {
    tags: Erased<Aes128Enc>,
    stream: Erased<Aes128Enc>,
}

impl ShortSiv {
    pub fn new(key: &Key) -> Self {
        let aes = |half: usize| {
            without_traces(|| Erased::new(Aes128Enc::new(key.0[16 * half..][..16].into())))
        };
        ShortSiv {
            tags: aes(0),
            stream: aes(1),
        }
    }

    /// In place, with the tag last.
    pub fn seal(&self, slot: Slot, binding: u64, frame: &mut [u8]) {
        let (body, tag) = frame.split_last_chunk_mut().expect("room for a tag");
        let whole = self.mac(slot, binding, body).finalize().into_bytes();
        *tag = *whole.first_chunk().expect("a block is longer");
        self.mask(slot, tag, body);
    }

    /// A frame that does not open is left garbled.
    pub fn open<'a>(&self, slot: Slot, binding: u64, frame: &'a mut [u8]) -> Option<&'a [u8]> {
        let (body, tag) = frame.split_last_chunk_mut()?;
        self.mask(slot, tag, body);
        let mac = self.mac(slot, binding, body);
        mac.verify_truncated_left(tag).is_ok().then_some(body)
    }

    fn mac(&self, slot: Slot, binding: u64, body: &[u8]) -> Cmac<&Aes128Enc> {
        let mac = Cmac::from_core(CmacCore::inner_init(&*self.tags));
        let head = [slot, binding].map(u64::to_le_bytes);
        mac.chain_update(head.as_flattened()).chain_update(body)
    }

    fn mask(&self, slot: Slot, tag: &[u8; SHORT_TAG_LEN], body: &mut [u8]) {
        // A run has fewer than 2^32 slots, which leaves the last word to the counter.
        let first = u128::from(u64::from_be_bytes(*tag)) << 64 | u128::from(slot << 32);
        CtrCore::<_, Ctr32BE>::inner_iv_init(&*self.stream, &first.to_be_bytes().into())
            .apply_keystream_partial(body.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cipher() -> ShortSiv {
        ShortSiv::new(&Key(core::array::from_fn(|it| it as u8)))
    }

    fn sealed(slot: Slot, last_byte: u8) -> [u8; 48] {
        let mut frame = [0; 48];
        frame[39] = last_byte;
        cipher().seal(slot, 9, &mut frame);
        frame
    }

    /// Worked out with OpenSSL's CMAC and CTR.
    #[test]
    fn a_frame_is_as_another_program_seals_it() {
        assert_eq!(
            const_hex::encode(sealed(7, 1)),
            "6ca969ad4bd2f25d4933c444d73105c0e915d5d491eaa3a622ed6eec55c5749595ee690bfcbe42f9a78a1feec3400c97"
        );
    }

    #[test]
    fn a_frame_opens_only_whole_and_for_its_slot_and_binding() {
        let opens = |slot, binding, mut frame: [u8; 48]| {
            (cipher().open(slot, binding, &mut frame)).is_some_and(|it| it[39] == 1)
        };
        let frame = sealed(7, 1);
        assert!(opens(7, 9, frame) && !opens(7 + (1 << 32), 9, frame) && !opens(7, 8, frame));
        for bit in 0..8 * frame.len() {
            let mut bad = frame;
            bad[bit / 8] ^= 1 << (bit % 8);
            assert!(cipher().open(7, 9, &mut bad).is_none(), "bit {bit}");
        }
    }

    #[test]
    fn frames_of_one_slot_do_not_show_where_they_agree() {
        let pairs = sealed(7, 0).into_iter().zip(sealed(7, 1));
        assert!(pairs.filter(|(a, b)| a == b).count() < 4);
    }
}
