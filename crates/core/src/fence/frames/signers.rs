//! The frames that bring the fixed stations' entries and votes to the root, at a bit a station.

use super::format::{DISTANCE, Format};
use super::frame::Frame;
use crate::fence::Index;
use crate::wire::bits::{BitReader, BitWriter, Malformed, width_of};

/// The most stations on a page. Its frame is then no longer than one of the naming, so any radio has room.
pub(crate) const PAGE: usize = 512;

/// A bit for each of so many stations.
pub(crate) type Bitmap = [u64; PAGE / 64];

/// One page of the stations that have each made one statement, of `BITS` bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Signers<const BITS: u32> {
    /// The sender's, from the root.
    pub distance: u16,
    pub statement: u64,
    pub page: usize,
    pub stations: Bitmap,
}

/// The width of a voter's entry.
pub(crate) const VOTER_ENTRY: u32 = 56;

/// Those that have made one entry, under the list that the frame is sealed for.
pub(crate) type VoterEntries = Signers<VOTER_ENTRY>;

/// Those that have saved the proposal that the frame is sealed for.
pub(crate) type Count = Signers<0>;

impl Format {
    pub fn pages(&self) -> usize {
        self.stations.div_ceil(PAGE)
    }

    /// The stations on each page. The last may have fewer.
    pub fn page_len(&self) -> usize {
        self.stations.div_ceil(self.pages())
    }

    /// The width of each word of a page.
    fn page_words(&self) -> impl Iterator<Item = u32> + use<> {
        let len = self.page_len();
        (0..len)
            .step_by(64)
            .map(move |it| (len - it).min(64) as u32)
    }
}

/// The `stations` of a `page`, in ascending order.
pub(crate) fn on_page(
    format: &Format,
    page: usize,
    stations: Bitmap,
) -> impl Iterator<Item = Index> + use<> {
    let len = format.page_len();
    let places = (0..len).filter(move |it| stations[it / 64] >> (it % 64) & 1 == 1);
    places.map(move |it| (page * len + it) as Index)
}

impl<const BITS: u32> Frame for Signers<BITS> {
    fn bits(format: &Format) -> u32 {
        DISTANCE + BITS + width_of(format.pages() as u64 - 1) + format.page_len() as u32
    }

    fn emit(&self, format: &Format, bits: &mut BitWriter) {
        bits.put(self.distance.into(), DISTANCE);
        bits.put(self.statement, BITS);
        bits.put(self.page as u64, width_of(format.pages() as u64 - 1));
        for (word, width) in self.stations.into_iter().zip(format.page_words()) {
            bits.put(word, width);
        }
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let (distance, statement) = (bits.take(DISTANCE)? as u16, bits.take(BITS)?);
        let page = bits.take(width_of(format.pages() as u64 - 1))? as usize;
        let mut stations = Bitmap::default();
        for (word, width) in stations.iter_mut().zip(format.page_words()) {
            *word = bits.take(width)?;
        }
        let is_beyond = |it: Index| usize::from(it) >= format.stations;
        let is_short = (page + 1) * format.page_len() > format.stations;
        if page >= format.pages() || is_short && on_page(format, page, stations).any(is_beyond) {
            return Err(Malformed::OutOfRange);
        }
        Ok(Signers {
            distance,
            statement,
            page,
            stations,
        })
    }
}
