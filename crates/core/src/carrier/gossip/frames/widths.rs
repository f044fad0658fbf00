use crate::basics::set::StationSet;
use crate::carrier::gossip::table::{Table, row::COLUMNS};

/// How many bits of each column a usual row has. The few wider rows are written apart, so that one
/// large tally does not make every entry long.
pub(crate) type Widths = [u32; COLUMNS];

/// The widths that make parities shortest, if a bit more in each costs as much as `rows_per_bit`
/// wide rows.
pub(crate) fn choose_widths(table: &Table, rows_per_bit: usize) -> Widths {
    let mut widths = Widths::default();
    for ((width, counts), planes) in widths.iter_mut().zip(table.widths()).zip(table.planes()) {
        let mut wider = 0;
        let costs = (0..=planes.len()).rev().map(|bits| {
            let cost = rows_per_bit * bits + wider;
            wider += usize::from(counts[bits]);
            (cost, bits as u32)
        });
        *width = costs.min().map_or(0, |(_, bits)| bits);
    }
    widths
}

/// Every row of `table` with a value that is wider than `widths`.
pub(crate) fn wide_rows(table: &Table, widths: &Widths) -> StationSet {
    let mut wide = table.present().emptied();
    for (planes, &width) in table.planes().iter().zip(widths) {
        for plane in &planes[width as usize..] {
            wide |= plane;
        }
    }
    wide
}
