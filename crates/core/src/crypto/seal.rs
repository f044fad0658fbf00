use alloc::borrow::Cow;

use aes_gcm_siv::aead::{AeadInPlace, KeyInit};
use aes_gcm_siv::{AesGcmSiv, Nonce, Tag};

use super::keys::Key;
use super::short_siv::ShortSiv;
use super::stack::without_traces;
use crate::crypto::erased::Erased;
use crate::wire::FRAME_LAYOUT;
use crate::{Fleet, Keys, Received, Slot, Square, TAG_LEN};

/// Seals and opens the frames of one run. The slot is the nonce, so a frame is ciphertext and tag
/// alone, and opens in no other slot, run or fleet.
#[derive(Clone)]
pub struct Seal {
    cipher: FrameCipher,
    pub(crate) digest_key: Key,
}

#[derive(Clone)]
enum FrameCipher {
    Gossip(Cipher),
    Fence(ShortSiv),
    /// Its key alone, which is expanded for each frame.
    FenceKey(Key),
}

impl Seal {
    /// The seal of the run that `keys` are at. None for keys [without a seal](Keys::without_seal).
    pub fn new(fleet: &Fleet, keys: &Keys) -> Option<Self> {
        Some(Seal::under(fleet, &keys.seal_key()?).expanded())
    }

    /// The seal of the frames that show who is in `square`. None beyond a relay's stretch.
    pub fn of_square(fleet: &Fleet, keys: &Keys, square: Square) -> Option<Self> {
        Some(Seal::small_of_square(fleet, keys, square)?.expanded())
    }

    /// The same in a twentieth of the memory. Each frame takes about twice as long.
    pub(crate) fn small_of_square(fleet: &Fleet, keys: &Keys, square: Square) -> Option<Self> {
        let key = keys.seal_key()?.derive(&keys.square_key(square)?.0);
        Some(Seal::under(fleet, &key))
    }

    fn under(fleet: &Fleet, key: &Key) -> Self {
        let key = key.derive(fleet.binding());
        let frame_key = key.derive(FRAME_LAYOUT);
        Seal {
            cipher: match fleet.timetable() {
                None => FrameCipher::Gossip(Cipher::new(&frame_key)),
                Some(_) => FrameCipher::FenceKey(frame_key.derive(b"short tags")),
            },
            digest_key: key.derive(b"digests"),
        }
    }

    fn expanded(mut self) -> Self {
        if let FrameCipher::FenceKey(key) = &self.cipher {
            self.cipher = FrameCipher::Fence(ShortSiv::new(key));
        }
        self
    }

    /// Encrypts `frame` but for the room at its end, and puts the tag there.
    pub fn seal(&self, slot: Slot, frame: &mut [u8]) {
        self.seal_bound(slot, 0, frame);
    }

    /// Decrypts `frame` in place and returns its body, unless it was not sealed for this slot.
    pub fn open<'a>(&self, slot: Slot, frame: &'a mut [u8]) -> Option<&'a [u8]> {
        self.open_bound(slot, 0, frame)
    }

    /// Seals a frame that opens only for a station with the same `binding`. Gossip has none.
    pub(crate) fn seal_bound(&self, slot: Slot, binding: u64, frame: &mut [u8]) {
        match &self.cipher {
            FrameCipher::Gossip(it) => it.seal(slot, frame),
            FrameCipher::Fence(it) => it.seal(slot, binding, frame),
            FrameCipher::FenceKey(it) => ShortSiv::new(it).seal(slot, binding, frame),
        }
    }

    fn open_bound<'a>(&self, slot: Slot, binding: u64, frame: &'a mut [u8]) -> Option<&'a [u8]> {
        match &self.cipher {
            FrameCipher::Gossip(it) => it.open(slot, frame),
            FrameCipher::Fence(it) => it.open(slot, binding, frame),
            FrameCipher::FenceKey(it) => ShortSiv::new(it).open(slot, binding, frame),
        }
    }

    /// The body of a frame that was sealed for this slot, and with this `binding` or none.
    pub(crate) fn receive<'a>(
        &self,
        slot: Slot,
        binding: Option<u64>,
        frame: &'a dyn Received,
    ) -> Option<Cow<'a, [u8]>> {
        frame.body((&self.digest_key.0, binding), &|| {
            let mut body = frame.bytes().to_vec();
            let len = (self.open_bound(slot, binding.unwrap_or(0), &mut body)?).len();
            body.truncate(len);
            Some(body)
        })
    }
}

/// AES-128-GCM-SIV in place, with the tag last.
#[derive(Clone)]
pub(crate) struct Cipher(Erased<AesGcmSiv<aes::Aes128Enc>>);

impl Cipher {
    pub fn new(key: &Key) -> Self {
        without_traces(|| Cipher(Erased::new(AesGcmSiv::new(key.short().into()))))
    }

    pub fn seal(&self, nonce: u64, bytes: &mut [u8]) {
        let (body, tag) = bytes.split_at_mut(bytes.len() - TAG_LEN);
        let sealed = self.0.encrypt_in_place_detached(&widen(nonce), &[], body);
        tag.copy_from_slice(&sealed.expect("far below the cipher's limit"));
    }

    pub fn open<'a>(&self, nonce: u64, bytes: &'a mut [u8]) -> Option<&'a [u8]> {
        let (body, tag) = bytes.split_last_chunk_mut::<TAG_LEN>()?;
        self.0
            .decrypt_in_place_detached(&widen(nonce), &[], body, &Tag::from(*tag))
            .ok()?;
        Some(body)
    }
}

fn widen(number: u64) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    nonce
}

/// Fills `frame` with bytes that only a holder of `key` can tell from a sealed frame.
pub(crate) fn fill(key: &Key, position: [u64; 3], frame: &mut [u8]) {
    blake3::Hasher::new_keyed(&key.0)
        .update(position.map(u64::to_le_bytes).as_flattened())
        .finalize_xof()
        .fill(frame);
}
