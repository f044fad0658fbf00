use crate::entry::COLUMNS;
use crate::set::StationSet;
use crate::table::Table;

/// How many bits of each column a usual row has. Frames spend more on the few wider rows, so that
/// one large tally does not make every entry long.
pub(crate) type Widths = [u32; COLUMNS];

/// The widths that make frames shortest if a bit more in every row costs as much as `rows_per_bit`
/// wide rows, and the rows that are wide then.
pub(crate) fn choose_widths(table: &Table, rows_per_bit: usize) -> (Widths, StationSet) {
    let mut widths = Widths::default();
    let mut wide = table.present().emptied();
    let mut wider = table.present().emptied();
    for (width, planes) in widths.iter_mut().zip(table.planes()) {
        let mut best = (rows_per_bit * planes.len(), planes.len());
        wider.words.fill(0);
        for (bit, plane) in planes.iter().enumerate().rev() {
            wider.merge(plane, |wider, set| wider | set);
            let rows = wider.len();
            if rows >= best.0 {
                break;
            }
            best = best.min((rows_per_bit * bit + rows, bit));
        }
        *width = best.1 as u32;
        for plane in &planes[best.1..] {
            wide.merge(plane, |wide, set| wide | set);
        }
    }
    (widths, wide)
}
