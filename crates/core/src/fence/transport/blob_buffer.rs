//! All that is too long for an entry, as it travels in random sums of its pieces.
//!
//! A station keeps each blob's sums, and which of them have been sent past it. A turn goes to a sum
//! that has not, so a hundred cells that bring one snapshot cost the fence one snapshot.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;
use core::hash::{Hash, Hasher};

use crate::fence::frames::{BlobShare, Kind, Label};
use crate::fence::timetable::{Budget, SHORT_STATE, Timetable};
use crate::wire::blob::Blob;
use crate::wire::mix::mix;

/// A blob is kept for so many runs after it was last heard. It is sent on only in a run in which it is
/// heard or offered, so it dies out with its last offer.
const IDLE_RUNS: u8 = 4;

/// One turn in so many may repeat a more urgent blob, in case a frame of it was lost.
const REPEATS: u64 = 4;

/// Where a frame takes a sum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    /// To the stations in range, as every frame does.
    Around,
    Inward,
    Outward,
}

/// The blobs that share a turn. Each lane's turns are chosen before the next one's, so no blob of a rover
/// changes when a relay's arrives.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Replica,
    /// Announcements that the fence may lack.
    News,
    /// Those that it has had, which are repeated for latecomers.
    Repeats,
    Rovers,
}

/// One station's blobs. They last from run to run.
#[derive(Clone, Default)]
pub(super) struct BlobBuffer {
    budget: Budget,
    blobs: BTreeMap<Label, PendingBlob>,
    /// Whether it delivers urgent orders in this run, since no text has brought them.
    pub delivers_urgent: bool,
}

#[derive(Clone, Default)]
struct PendingBlob {
    blob: Blob,
    /// By [`Way`]. Each is part of `blob`, without the bytes.
    sent: [Blob; 3],
    idle_runs: u8,
    is_own: bool,
    was_own: bool,
    /// Whether a delivery has had it from a relay that held it whole: in this run, and in the last.
    is_delivered: bool,
    was_delivered: bool,
}

impl Kind {
    /// Whether it is for every station. The others are for the acceptors.
    fn is_for_all(self) -> bool {
        matches!(self, Kind::Results | Kind::Announcement)
    }

    /// The most that a station keeps, besides its own. Holders of results mostly offer the same ones.
    fn most(self) -> usize {
        match self {
            Kind::Results => 1,
            Kind::Announcement => 8,
            Kind::Urgent => 24,
            Kind::Orders | Kind::State | Kind::Snapshot | Kind::Replica => 4,
        }
    }
}

impl BlobBuffer {
    pub fn new(timetable: &Timetable) -> BlobBuffer {
        BlobBuffer {
            budget: timetable.budget(),
            blobs: BTreeMap::new(),
            delivers_urgent: false,
        }
    }

    /// Its own blobs are sent only if they are offered again.
    pub fn start_run(&mut self) {
        self.delivers_urgent = false;
        self.blobs.retain(|label, it| {
            it.idle_runs += 1;
            it.was_own = core::mem::take(&mut it.is_own);
            it.was_delivered = core::mem::take(&mut it.is_delivered);
            (it.sent.iter_mut().filter(|it| it.is_whole())).for_each(|it| *it = Blob::default());
            ![Kind::Orders, Kind::Urgent].contains(&label.kind) && it.idle_runs <= IDLE_RUNS
        });
    }

    /// Sends `bytes` in this run. All who use one label must have the same.
    pub fn offer(&mut self, label: Label, bytes: &[u8]) {
        let pieces = self.budget.replica * usize::from(label.kind == Kind::Replica);
        if let Some(blob) = Blob::pack_padded(&label, &bytes, self.budget.piece_len, pieces) {
            let it = self.blobs.entry(label).or_default();
            (it.blob, it.idle_runs, it.is_own) = (blob, 0, true);
        }
    }

    /// Those of its own that the fence may lack.
    pub fn lacked(&self) -> impl Iterator<Item = Label> {
        let own = self.blobs.iter().filter(|(_, it)| it.is_own);
        own.filter(|(label, it)| it.lane(label) != Lane::Repeats)
            .map(|(&label, _)| label)
    }

    /// How many its own urgent orders have.
    pub fn urgent_pieces(&self) -> usize {
        self.own_urgent().count()
    }

    /// The `nth` of those, over and over.
    pub fn urgent_piece(&self, nth: usize) -> Option<BlobShare> {
        let (&label, blob, row) = self
            .own_urgent()
            .nth(nth.checked_rem(self.urgent_pieces())?)?;
        Some(BlobShare {
            label,
            share: blob.row(row)?,
        })
    }

    fn own_urgent(&self) -> impl Iterator<Item = (&Label, &Blob, usize)> {
        let own =
            (self.blobs.iter().rev()).filter(|(label, it)| it.is_own && label.kind == Kind::Urgent);
        own.flat_map(|(label, it)| (0..it.blob.pieces()).map(move |row| (label, &it.blob, row)))
    }

    /// Whether it offers a blob of this `kind` that it did not in the last run.
    pub fn has_new_offer(&self, kind: Kind) -> bool {
        (self.blobs.iter()).any(|(label, it)| label.kind == kind && it.is_own && !it.was_own)
    }

    /// The key and the bytes of each whole blob of a `kind`, from the greatest.
    pub fn whole(&self, kind: Kind) -> impl Iterator<Item = (u64, Vec<u8>)> {
        let blobs = self
            .live(Way::Around)
            .filter(move |(label, _)| label.kind == kind);
        (blobs.rev()).filter_map(|(label, it)| Some((label.key, it.blob.unpack(label)?)))
    }

    /// The urgent orders that a rover has had whole from the delivery.
    pub fn delivered_urgent(&self) -> impl Iterator<Item = Vec<u8>> {
        let urgent = self
            .blobs
            .iter()
            .filter(|(label, _)| label.kind == Kind::Urgent);
        let delivered = urgent.filter(|(_, it)| !it.is_own || it.is_delivered);
        delivered.filter_map(|(label, it)| it.blob.unpack(label))
    }

    /// Whether a relay has delivered the whole of its own blob of this `kind` in this run.
    pub fn has_delivered(&self, kind: Kind) -> bool {
        (self.blobs.iter()).any(|(label, it)| label.kind == kind && it.is_own && it.is_delivered)
    }

    /// Takes the root's word on whether the fence has this blob. A delivery shows less, since the relays that
    /// heard it may have restarted since, or be far from the root.
    pub fn note_roots_word(&mut self, label: Label, has_it: bool) {
        (self.blobs.entry(label)).and_modify(|it| it.was_delivered = has_it);
    }

    /// The greatest key of a `kind` of which it has any part.
    pub fn first(&self, kind: Kind) -> Option<u64> {
        let (label, _) = (self.live(Way::Around)).rfind(|(label, _)| label.kind == kind)?;
        Some(label.key)
    }

    /// Whether it has anything for every station.
    pub fn has_deliveries(&self) -> bool {
        self.live(Way::Outward).next().is_some()
    }

    /// Whether a `lane` has a sum that has not been sent that `way`.
    pub fn has_news(&self, lane: Lane, way: Way) -> bool {
        (self.live(way)).any(|(label, it)| it.lane(label) == lane && it.has_news(way))
    }

    fn live(&self, way: Way) -> impl DoubleEndedIterator<Item = (&Label, &PendingBlob)> {
        self.blobs.iter().filter(move |(label, it)| {
            it.idle_runs == 0
                && it.blob.rank() > 0
                && (way != Way::Outward
                    || label.kind.is_for_all()
                    || label.kind == Kind::Urgent && self.delivers_urgent)
        })
    }

    /// What the next frame that goes that `way` carries of these `lanes`.
    pub fn due(&self, lanes: &[Lane], way: Way, draw: u64) -> Option<BlobShare> {
        let live = self.live(way);
        let mut keen = Vec::from_iter(live.filter(|(label, it)| lanes.contains(&it.lane(label))));
        let has_snapshot = self.first(Kind::Snapshot).is_some();
        keen.sort_by_key(|&(&label, it)| {
            Reverse(match label.kind == Kind::State {
                // A short state costs the others little.
                true if it.blob.pieces() <= SHORT_STATE => Kind::Replica.label(u64::MAX),
                // Only one cell has the others, and every cell the state. Where it may come late, it takes what they leave.
                true if self.budget.few_rovers > 0 && way == Way::Around => Kind::Results.label(0),
                // A snapshot has its state with it.
                true if self.budget.has_time_for_state && !has_snapshot => {
                    Kind::Announcement.label(u64::MAX)
                }
                true | false => label,
            })
        });
        let among = match keen.iter().position(|(_, it)| it.has_news(way)) {
            Some(first) if mix(draw, 1).is_multiple_of(REPEATS) => &keen[..=first],
            Some(first) => &keen[first..=first],
            None => &keen[..],
        };
        let pieces = among.iter().map(|(_, it)| it.blob.rank() as u64).sum();
        let mut each =
            (among.iter()).flat_map(|pair @ (_, it)| core::iter::repeat_n(pair, it.blob.rank()));
        let (label, it) = each.nth(mix(draw, 2).checked_rem(pieces)? as usize)?;
        // What nobody has heard is news every way, and a far guard has no turn to waste.
        let way = if it.has_news(Way::Around) {
            Way::Around
        } else {
            way
        };
        let share = it.blob.share_beyond(&it.sent[way as usize], draw)?;
        Some(BlobShare {
            label: **label,
            share,
        })
    }

    /// Notes that this station, or one further that `way`, has sent a sum.
    pub fn note_sent(&mut self, way: Way, BlobShare { label, share }: &BlobShare) {
        if let Some(it) = self.blobs.get_mut(label)
            && it.blob.pieces() == share.count
        {
            it.sent[Way::Around as usize].add(share.bare());
            it.sent[way as usize].add(share.bare());
        }
    }

    /// Takes a sum. One from a relay has been `sent` some way past this station.
    pub fn hear(
        &mut self,
        BlobShare { label, share }: BlobShare,
        sent: Option<Way>,
        is_delivery: bool,
    ) {
        let (it, bare) = (self.blobs.entry(label).or_default(), share.bare());
        let is_false = |it: &Blob| it.is_whole() && it.unpack::<Vec<u8>>(&label).is_none();
        if it.idle_runs > 0 && is_false(&it.blob) {
            *it = PendingBlob::default();
        }
        let is_new = core::mem::take(&mut it.idle_runs) > 0 || it.blob.rank() == 0;
        it.is_delivered |= is_delivery && share.is_whole;
        if !it.blob.is_whole() {
            it.blob.add(share);
        }
        if is_new {
            self.make_room(label.kind);
        }
        sent.inspect(|&way| self.note_sent(way, &BlobShare { label, share: bare }));
    }

    /// Drops the blobs of a `kind` that those before them leave no time for.
    fn make_room(&mut self, kind: Kind) {
        let mut pieces = 0;
        let blobs = self
            .live(Way::Around)
            .rev()
            .filter(|(label, _)| label.kind == kind);
        let first_late = blobs.enumerate().find(|(nth, (_, it))| {
            pieces += it.blob.pieces();
            // An announcement has two runs, and must not lose what the first has brought. The newest snapshot may
            // have too few holders to arrive.
            let is_late = ![Kind::Announcement, Kind::Urgent, Kind::Replica].contains(&kind)
                && pieces - it.blob.pieces() >= self.budget.inward;
            *nth == kind.most() || is_late
        });
        if let Some((_, (&late, _))) = first_late {
            (self.blobs).retain(|label, it| {
                it.is_own || it.idle_runs > 0 || label.kind != kind || *label > late
            });
        }
    }
}

impl PendingBlob {
    fn lane(&self, label: &Label) -> Lane {
        match label.kind {
            Kind::Replica => Lane::Replica,
            Kind::Announcement if self.was_delivered => Lane::Repeats,
            Kind::Announcement => Lane::News,
            Kind::Snapshot | Kind::State | Kind::Orders | Kind::Urgent | Kind::Results => {
                Lane::Rovers
            }
        }
    }

    fn has_news(&self, way: Way) -> bool {
        self.blob.rank() > self.sent[way as usize].rank()
    }
}

/// What has arrived of each blob that a proposal may need. In two histories one label has other bytes.
impl Hash for BlobBuffer {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let blobs = self
            .live(Way::Around)
            .filter(|(label, _)| !label.kind.is_for_all());
        for (label, it) in blobs {
            match it.blob.unpack::<Vec<u8>>(label) {
                Some(bytes) => (label, bytes).hash(state),
                None => {
                    let rows = (0..it.blob.pieces()).filter_map(|row| it.blob.row(row));
                    rows.for_each(|row| (label, row.combination.bytes).hash(state));
                }
            }
        }
    }
}
