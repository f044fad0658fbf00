"""Reads a station's chain keys from its folder."""

import struct
from pathlib import Path

IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A]
ORDER = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
LANES = [
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
]


def derive(key: bytes, text: bytes) -> bytes:
    """BLAKE3's keyed hash of at most 64 bytes."""
    v = [*struct.unpack("<8I", key), *IV, 0, 0, len(text), 1 | 2 | 8 | 16]
    m = struct.unpack("<16I", text.ljust(64, b"\0"))
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(LANES):
            for word, r, s in ((m[2 * i], 16, 12), (m[2 * i + 1], 8, 7)):
                v[a] = (v[a] + v[b] + word) & 0xFFFFFFFF
                v[d] = ((v[d] ^ v[a]) >> r | (v[d] ^ v[a]) << 32 - r) & 0xFFFFFFFF
                v[c] = (v[c] + v[d]) & 0xFFFFFFFF
                v[b] = ((v[b] ^ v[c]) >> s | (v[b] ^ v[c]) << 32 - s) & 0xFFFFFFFF
        m = [m[i] for i in ORDER]
    return struct.pack("<8I", *(v[i] ^ v[i + 8] for i in range(8)))


def chains(file: Path) -> tuple[int, bytes, bytes]:
    """The run (under 128) that a `keys` file is at, and its two chains' keys."""
    it = file.read_bytes()
    return it[0], it[1:33], it[34:66]
