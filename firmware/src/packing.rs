//! A result as the flash holds it. Its JSON lists every excluded rover, which at night is nearly all, so that list
//! becomes a bit for each id.

use alloc::string::ToString;
use alloc::vec::Vec;

const LIST: &[u8] = br#""excluded":["#;

/// No record begins with this, since its first byte is its format.
const PACKED: u8 = u8::MAX;

/// None if the `record` would not come back the same, or be no shorter.
pub(crate) fn pack(record: &[u8]) -> Option<Vec<u8>> {
    let (head, rest) =
        record.split_at(record.windows(LIST.len()).position(|it| it == LIST)? + LIST.len());
    let (list, tail) = rest.split_at(rest.iter().position(|&it| it == b']')?);
    let mut bits = Vec::new();
    for id in str::from_utf8(list).ok()?.split(',') {
        let id = usize::from(id.parse::<u16>().ok()?);
        bits.resize(bits.len().max(id / 8 + 1), 0);
        bits[id / 8] |= 1 << (id % 8);
    }
    let [head_len, bits_len] = [head.len(), bits.len()].map(|it| (it as u16).to_le_bytes());
    let packed = [&[PACKED], &head_len[..], &bits_len, head, &bits, tail].concat();
    (packed.len() < record.len() && unpack(&packed)? == record).then_some(packed)
}

/// None unless those `bytes` are packed.
pub(crate) fn unpack(bytes: &[u8]) -> Option<Vec<u8>> {
    let (&[PACKED, a, b, c, d], rest) = bytes.split_first_chunk()? else {
        return None;
    };
    let (head, rest) = rest.split_at_checked(u16::from_le_bytes([a, b]).into())?;
    let (bits, tail) = rest.split_at_checked(u16::from_le_bytes([c, d]).into())?;
    let mut record = head.to_vec();
    for id in (0..8 * bits.len()).filter(|id| bits[id / 8] >> (id % 8) & 1 == 1) {
        record.extend(id.to_string().bytes().chain([b',']));
    }
    record.pop();
    record.extend(tail);
    Some(record)
}
