//! The period of a fence of 0.9.0 to 0.14.0, which followed from the length of its run.
//!
//! This never changes, so it takes no size from the core. `tests/periods-of-0.14.0` has that release's answers.

use quiet_mesh_core::fence::timetable::Shape;
use quiet_mesh_core::{Class, RadioRate};

const TAG_LEN: usize = 16;

/// What a run had to carry. Lengths are in bytes.
#[derive(Clone, Copy)]
struct Run {
    shape: Shape,
    radio: RadioRate,
    rovers: usize,
    reservations: usize,
    values: usize,
    has_orders: bool,
    bundle: usize,
    state: usize,
    proposal: usize,
    shares_blobs: bool,
}

/// The least multiple of `period_s` that held the shortest run that a station would play.
pub(crate) fn period_s(class: &Class) -> Option<u64> {
    let (fence, has_orders) = (class.fence?, class.order_bytes > 0);
    let shape = fence.shape;
    let relays = shape.stations.saturating_sub(fence.parked) + fence.retired;
    let rovers = class.stations.saturating_sub(relays);
    let values = (class.input_bits + 1).div_ceil(8).clamp(3, 64);
    let with_orders = |len: usize| len * usize::from(has_orders);
    let (state, room) = (
        48 + class.state_bytes + with_orders(256),
        class.order_bytes + 16,
    );
    let bundles = |count: usize| with_orders(1 + room + room / 16 * 9 + 58 * count);
    let rows = (rovers * (8 * values + 11) + class.stations).div_ceil(8);
    let crowd = class.max_degree.max(3 * rovers / shape.stations.max(1));
    let unsalted = 96 + rows + state + bundles(4);
    let choices = [(shape.callers == 1, 2), (false, 2), (false, 0)];
    let air_ns = choices.iter().filter_map(|&(shares_blobs, salt)| {
        let run = Run {
            shape,
            radio: class.radio,
            rovers: rovers.max(1),
            reservations: crowd.max(24).min(rovers.max(1)),
            values,
            has_orders,
            bundle: bundles(1),
            state,
            proposal: unsalted + salt * rovers,
            shares_blobs,
        };
        run.air_ns()
    });
    let run_ns = air_ns.min()? + 3_000_000 * (class.save_ms - class.save_ms / 6);
    Some((run_ns.div_ceil(1_000_000_000)).next_multiple_of(class.period_s))
}

impl Run {
    fn air_ns(&self) -> Option<u64> {
        let Shape {
            stations,
            colours,
            callers,
            heartbeat_slots: round,
            ..
        } = self.shape;
        let width = |it: usize| (usize::BITS - it.leading_zeros()) as usize;
        let body = |bits: usize| 3 + bits.div_ceil(8);
        let (blob_len, blobs) = self.quickest(|len| self.blob_slots(len))?;
        let (text_len, spread) = self.quickest(|len| self.spread_slots(len))?;
        let (count_len, count) =
            self.quickest(|len| Some([self.inward(self.frames(len, 0, 0)?)]))?;

        let (raise, down) = (
            8 + 8 * colours,
            48 + (stations / 2).min(24) * width(stations),
        );
        let (flood, calls) = (3 * self.shape.crossing / 2 + 32, 3 * self.shape.call_slots);
        let entry = width(self.longest_row())
            + 8 * self.longest_row()
            + if self.has_orders { 9 } else { 4 };
        let crowd = self.reservations.max(24);
        let frames = crowd as f64 + self.margin(crowd, 0.55, 3.0);
        let ceiling = (3.0 / (self.reservations as f64 / 2.0)).min(1.0);
        let contests = (frames * self.slots_a_frame(self.rovers, ceiling) / 16.0).ceil() as usize;
        let votes = self.reservations as f64 + self.margin(self.reservations, -2.0, 1.5);
        let openings = 2 * usize::from(callers > 1);
        // How many blocks had so many slots, and a body of so many bytes.
        let blocks = [
            (1, 3 * self.shape.answer_slots, body(40)),
            (1, self.shape.verdict_slots, body(143)),
            (2, round, body(raise + down + 344)),
            (1, flood - 16, body(down + 344)),
            (openings, calls, body(40 + 24 * callers)),
            (openings, calls * (callers - 1), body(0)),
            (2, 3 * self.shape.echo_slots, body(184)),
            ((contests - 1) / 5, colours, blob_len),
            (contests, 16 * colours, body(entry)),
            (
                contests,
                self.shape.echo_slots,
                body(146 + 6 * width(self.reservations + 1)),
            ),
            (1, round, body(48)),
            (1, 2 * round, body(down)),
            (2, 22, body(80)),
            (1, 2 * round, body(raise)),
            (2, round, body(raise)),
            (1, self.poll_slots(votes), body(0)),
            (1, count[0], count_len),
            (1, flood, body(0)),
            (
                1,
                self.shape.verdict_slots,
                112.min(self.radio.max_frame_len - TAG_LEN),
            ),
        ];
        let blocks = (blocks.into_iter())
            .chain(blobs.map(|slots| (1, slots, blob_len)))
            .chain(spread.map(|slots| (1, slots, text_len)));
        let pause = self.radio.turnaround_slots as usize - 1;
        Some(
            blocks
                .map(|(count, slots, len)| self.ns(count * (slots + pause), len))
                .sum(),
        )
    }

    fn ns(&self, slots: usize, body_len: usize) -> u64 {
        let frame_ns =
            ((body_len + TAG_LEN) as u64 * 8_000_000_000).div_ceil(self.radio.bits_per_s);
        slots as u64 * (self.radio.overhead_us * 1_000 + frame_ns)
    }

    /// The length of a body whose blocks took the least time, and their slots.
    fn quickest<const N: usize>(
        &self,
        slots: impl Fn(usize) -> Option<[usize; N]>,
    ) -> Option<(usize, [usize; N])> {
        let lens = 1..=self.radio.max_frame_len.min(2_048).checked_sub(TAG_LEN)?;
        let sized = lens.filter_map(|len| Some((len, slots(len)?)));
        sized.min_by_key(|(len, slots)| self.ns(slots.iter().sum(), *len))
    }

    /// Those of the blobs, the gather, the pool and the delivery.
    fn blob_slots(&self, len: usize) -> Option<[usize; 4]> {
        let piece_len = len.checked_sub(17).filter(|&it| it > 0)?;
        let pieces = |len: usize| len.min(1) * (len + 12).div_ceil(piece_len);
        let snapshot = Some(pieces(self.proposal)).filter(|&it| it <= 2_048)?;
        let (bundle, state, outward) = (pieces(self.bundle), pieces(self.state), pieces(1_500));
        let turns = |pieces: usize| 1.2 * pieces as f64 + 3.0 * (pieces as f64).sqrt();
        let quorum = (self.rovers + self.rovers.div_ceil(20).min(self.rovers - 1)) / 2 + 1;
        let share = (self.reservations as f64 / quorum as f64).min(1.0);
        let announcing = (0.6 * outward as f64).max(share * turns(outward) / 2.0);
        let turns = (share * turns(snapshot))
            .max(turns(bundle + state))
            .max(announcing);
        let senders = if self.shares_blobs {
            self.reservations
        } else {
            1
        };
        let of_one_cell = (bundle + state)
            .max(outward.div_ceil(2))
            .max((share * snapshot as f64) as usize);
        let frames =
            self.frames(len, self.values + 2, self.longest_row())? + self.shape.stations / len;
        let inward = outward
            .max(2 * bundle + state)
            .max(snapshot.saturating_sub(frames / 4));
        let handing_on = self.crossing(0) + self.shape.heartbeat_slots.min(32) * (of_one_cell + 2);
        Some([
            self.poll_slots(turns * senders as f64),
            self.inward(frames + inward)
                .max(2 * self.shape.colours + handing_on),
            25 * frames.div_ceil(128),
            self.crossing(outward + 2),
        ])
    }

    /// Those of the launch and the spread.
    fn spread_slots(&self, len: usize) -> Option<[usize; 2]> {
        let piece_len = len.checked_sub(22).filter(|&it| it > 0)?;
        let pieces = |len: usize| Some((len + 12).div_ceil(piece_len)).filter(|&it| it <= 4_096);
        let usual = pieces(self.proposal)?;
        let longest = self.proposal + (self.proposal / 2).max(self.proposal.min(1_500));
        let least = self.crossing(0) + 8 * (usual + 2).min(12);
        let spread = self.crossing(usual + usual / 8 + 2 * usual.div_ceil(32));
        Some([pieces(longest)?, spread.max(least)])
    }

    fn longest_row(&self) -> usize {
        self.values + if self.has_orders { 10 } else { 8 }
    }

    fn frames(&self, len: usize, usual_row: usize, longest_row: usize) -> Option<usize> {
        let room = (8 * len)
            .checked_sub(91)
            .filter(|&it| it >= 8 * longest_row + 18)?;
        Some(self.rovers.div_ceil(room / (8 * usual_row + 3).max(4)))
    }

    fn crossing(&self, frames: usize) -> usize {
        let slots = (2.1 * 64.0 / self.shape.pace as f64).clamp(4.5, 9.0);
        2 * self.shape.crossing + (slots * frames as f64) as usize + self.spare(frames)
    }

    fn inward(&self, frames: usize) -> usize {
        let due = 3 * (self.shape.crossing + frames) + self.spare(frames);
        2 * self.shape.colours + self.crossing(frames).max(due)
    }

    fn spare(&self, frames: usize) -> usize {
        24 + (self.radio.turnaround_slots as usize).saturating_sub(12) / 2 * frames
    }

    fn margin(&self, crowd: usize, least: f64, most: f64) -> f64 {
        let camps = self.rovers as f64 / crowd as f64;
        4.0 + (7.0 - camps / 2.0).clamp(least, most) * (crowd as f64).sqrt()
    }

    fn poll_slots(&self, turns: f64) -> usize {
        (turns * self.slots_a_frame(1, 1.0)).ceil() as usize * self.shape.colours
    }

    fn slots_a_frame(&self, rovers: usize, ceiling: f64) -> f64 {
        let callers = (1..=self.shape.callers).map(|it| 1.0 / it as f64);
        let rovers =
            (1..=rovers).map(|it| -libm::expm1(it as f64 * libm::log1p(-ceiling)) / it as f64);
        callers.chain(rovers).sum()
    }
}
