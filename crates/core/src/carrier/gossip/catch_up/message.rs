//! What follows the header in a frame that asks for a blob, or carries some of one.

use serde::Serialize;

use crate::KEPT_RUNS;
use crate::snapshot::Digest;
use crate::wire::bits::{BitReader, BitWriter, Malformed, width_of};
use crate::wire::blob::{MAX_PIECES, Share};
use crate::{MAX_STATIONS, Run, StationId};

const KIND_BITS: u32 = 2;
const AGE_BITS: u32 = width_of(KEPT_RUNS - 1);
const TAG_BITS: u32 = width_of(MAX_STATIONS as u64);
const INDEX_BITS: u32 = MAX_PIECES.ilog2();

/// How many runs in a row one ask is about.
pub(super) const ASKED_RUNS: u32 = u32::BITS - AGE_BITS;

/// Names a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(crate) enum Topic {
    /// What an earlier run decided.
    Decision(Run),
    /// What a proposal has beyond its table, under a few bits of the table's digest.
    Proposal(u16),
    /// The orders that one station has put into the run under way.
    Orders(StationId),
}

/// What the sender lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ask {
    Nothing,
    /// One bit for each run, from that of this age back. The one before the run under way has age 0.
    Decisions(usize, u32),
    /// The rest of a blob, of which it has this [progress](crate::wire::blob::Blob::progress).
    Rest(Topic, usize),
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Message {
    /// The run under way.
    pub(super) run: Run,
    pub(super) ask: Ask,
    pub(super) share: Option<(Topic, Share)>,
}

impl Topic {
    pub fn proposal(table: Digest) -> Self {
        Topic::Proposal((table % (1 << TAG_BITS)) as u16)
    }

    fn write(self, bits: &mut BitWriter<'_>, now: Run) {
        let (kind, value, width) = match self {
            Topic::Decision(run) => (0, now - 1 - run, AGE_BITS),
            Topic::Proposal(tag) => (1, tag.into(), TAG_BITS),
            Topic::Orders(sender) => (2, sender.into(), TAG_BITS),
        };
        bits.put(kind | value << KIND_BITS, KIND_BITS + width);
    }

    fn read(bits: &mut BitReader<'_>, now: Run) -> Result<Self, Malformed> {
        let topic = match bits.take(KIND_BITS)? {
            0 => (now.checked_sub(1 + bits.take(AGE_BITS)?)).map(Topic::Decision),
            1 => Some(Topic::Proposal(bits.take(TAG_BITS)? as u16)),
            2 => Some(Topic::Orders(bits.take(TAG_BITS)? as StationId)),
            _ => None,
        };
        topic.ok_or(Malformed::OutOfRange)
    }
}

impl Message {
    /// The same with another `number` for each decision's run. On the air, no number is skipped.
    pub(super) fn renumbered(mut self, number: impl Fn(Run) -> Option<Run>) -> Option<Self> {
        if let Ask::Rest(Topic::Decision(run), _) = &mut self.ask {
            *run = number(*run)?;
        }
        if let Some((Topic::Decision(run), _)) = &mut self.share {
            *run = number(*run)?;
        }
        Some(self)
    }

    pub fn write(&self, bits: &mut BitWriter<'_>) {
        match self.ask {
            Ask::Nothing => bits.put(0, KIND_BITS),
            Ask::Decisions(age, runs) => {
                bits.put(1, KIND_BITS);
                bits.put(age as u64, AGE_BITS);
                bits.put(runs.into(), ASKED_RUNS);
            }
            Ask::Rest(topic, progress) => {
                bits.put(2, KIND_BITS);
                topic.write(bits, self.run);
                bits.put(progress as u64, INDEX_BITS);
            }
        }
        bits.put(self.share.is_some().into(), 1);
        if let Some((topic, share)) = &self.share {
            topic.write(bits, self.run);
            share.write_head(bits);
            for &byte in &share.combination.bytes {
                bits.put(byte.into(), u8::BITS);
            }
        }
    }

    pub(super) fn read(
        bits: &mut BitReader<'_>,
        run: Run,
        piece_len: usize,
    ) -> Result<Self, Malformed> {
        let ask = match bits.take(KIND_BITS)? {
            0 => Ask::Nothing,
            1 => Ask::Decisions(bits.take(AGE_BITS)? as usize, bits.take(ASKED_RUNS)? as u32),
            2 => Ask::Rest(Topic::read(bits, run)?, bits.take(INDEX_BITS)? as usize),
            _ => return Err(Malformed::OutOfRange),
        };
        let mut share = None;
        if bits.take_flag()? {
            let (_, it) = share.insert((Topic::read(bits, run)?, Share::read_head(bits)?));
            bits.take_unaligned(piece_len, &mut it.combination.bytes)?;
        }
        Ok(Message { run, ask, share })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::carrier::gossip::frames::*;
    use crate::fleet::lengths::gossip::piece_len;
    use crate::wire::blob::Combination;
    use crate::{Class, TAG_LEN, Timing};

    fn share(topic: Topic, bytes: Vec<u8>) -> Option<(Topic, Share)> {
        let pieces = 0x89AB_CDEF;
        Some((
            topic,
            Share {
                is_whole: true,
                count: 700,
                generation: 5,
                combination: Combination { pieces, bytes },
            },
        ))
    }

    #[test]
    fn golden_messages() {
        let cases = [
            (
                "decision",
                Ask::Decisions(700, 0x20_1234),
                Topic::Decision(8),
            ),
            ("motion", Ask::Nothing, Topic::Proposal(0x1234)),
            (
                "orders",
                Ask::Rest(Topic::Orders(77), 0x123),
                Topic::Orders(99),
            ),
        ];
        for (name, ask, topic) in cases {
            let share = share(topic, b"piece".into());
            let mut body = [0; 24];
            Message {
                run: 40,
                ask,
                share,
            }
            .write(&mut BitWriter::new(&mut body));
            crate::crypto::golden::pin(&format!("catch-up-{name}"), &body);
        }
    }

    #[test]
    fn the_longest_message_fits_the_frames_of_any_roster() {
        let topic = Topic::Orders(9_999);
        let asks = [
            Ask::Decisions(KEPT_RUNS as usize - 1, u32::MAX >> AGE_BITS),
            Ask::Rest(topic, MAX_PIECES - 1),
        ];
        let rosters = [1, 40, 800, MAX_STATIONS].into_iter();
        for (stations, ask) in rosters.flat_map(|stations| asks.map(|ask| (stations, ask))) {
            let frame_len = Timing::of(&Class::new(stations, 10, 5, 40)).frame_len;
            let (run, share) = (40, share(topic, vec![0xA5; piece_len(frame_len)]));
            let message = Message { run, ask, share };
            let header = Header::CatchUp(Progress::Decided(Name {
                digest: 1,
                table: (stations, 2),
            }));
            let (mut body, layout) = (vec![0; frame_len - TAG_LEN], Layout::new(stations, &[]));
            let mut writer = FrameWriter::new(&mut body, layout, CallSign(7));
            writer.header(header);
            message.write(&mut writer.bits);
            let mut reader = FrameReader::new(&body, layout);
            assert_eq!(reader.header(), Ok((CallSign(7), header)));
            let read = Message::read(&mut reader.bits, run, piece_len(frame_len));
            assert_eq!(read, Ok(message));
        }
    }
}
