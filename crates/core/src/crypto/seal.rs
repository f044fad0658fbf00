use alloc::borrow::Cow;

use aes_gcm_siv::aead::{AeadInPlace, KeyInit};
use aes_gcm_siv::{AesGcmSiv, Nonce, Tag};

use super::keys::Key;
use super::stack::without_traces;
use crate::crypto::erased::Erased;
use crate::wire::FRAME_LAYOUT;
use crate::{Fleet, Keys, Received, Slot, Square, TAG_LEN};

/// Seals and opens the frames of one run. The slot is the nonce, so a frame is ciphertext and tag
/// alone, and opens in no other slot, run or fleet.
#[derive(Clone)]
pub struct Seal {
    cipher: Cipher,
    pub(crate) digest_key: Key,
}

impl Seal {
    /// The seal of the run that `keys` are at. None for keys [without a seal](Keys::without_seal).
    pub fn new(fleet: &Fleet, keys: &Keys) -> Option<Self> {
        Some(Seal::under(fleet, &keys.seal_key()?))
    }

    /// The seal of the frames that show who is in `square`. None beyond a relay's stretch.
    pub fn of_square(fleet: &Fleet, keys: &Keys, square: Square) -> Option<Self> {
        let key = keys.seal_key()?.derive(&keys.square_key(square)?.0);
        Some(Seal::under(fleet, &key))
    }

    fn under(fleet: &Fleet, key: &Key) -> Self {
        let key = key.derive(fleet.binding());
        Seal {
            cipher: Cipher::new(&key.derive(FRAME_LAYOUT)),
            digest_key: key.derive(b"digests"),
        }
    }

    /// Encrypts all but the last [`TAG_LEN`] bytes of `frame`, and puts the tag in those.
    pub fn seal(&self, slot: Slot, frame: &mut [u8]) {
        self.cipher.seal(slot, frame);
    }

    /// Decrypts `frame` in place and returns its body, unless it was not sealed for this slot.
    pub fn open<'a>(&self, slot: Slot, frame: &'a mut [u8]) -> Option<&'a [u8]> {
        self.cipher.open(slot, frame)
    }

    /// Seals a frame that opens only for a station with the same `binding`.
    pub(crate) fn seal_bound(&self, slot: Slot, binding: u64, frame: &mut [u8]) {
        self.cipher.seal_with(slot, &binding.to_le_bytes(), frame);
    }

    /// The body of a frame that was sealed for this slot, and with this `binding` or none.
    pub(crate) fn receive<'a>(
        &self,
        slot: Slot,
        binding: Option<u64>,
        frame: &'a dyn Received,
    ) -> Option<Cow<'a, [u8]>> {
        frame.body((&self.digest_key.0, binding), &|| {
            let (mut body, context) = (frame.bytes().to_vec(), binding.map(u64::to_le_bytes));
            (self.cipher).open_with(slot, context.as_slice().as_flattened(), &mut body)?;
            body.truncate(body.len() - TAG_LEN);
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
        self.seal_with(nonce, &[], bytes);
    }

    pub fn open<'a>(&self, nonce: u64, bytes: &'a mut [u8]) -> Option<&'a [u8]> {
        self.open_with(nonce, &[], bytes)
    }

    fn seal_with(&self, nonce: u64, context: &[u8], bytes: &mut [u8]) {
        let (body, tag) = bytes.split_at_mut(bytes.len() - TAG_LEN);
        let sealed = self
            .0
            .encrypt_in_place_detached(&widen(nonce), context, body);
        tag.copy_from_slice(&sealed.expect("far below the cipher's limit"));
    }

    fn open_with<'a>(&self, nonce: u64, context: &[u8], bytes: &'a mut [u8]) -> Option<&'a [u8]> {
        let (body, tag) = bytes.split_last_chunk_mut::<TAG_LEN>()?;
        self.0
            .decrypt_in_place_detached(&widen(nonce), context, body, &Tag::from(*tag))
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
