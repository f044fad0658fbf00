//! How a listener shares out the turns of its cell's blobs, by the urgency that each entry states.

use alloc::vec::Vec;
use core::ops::Range;

use crate::fence::frames::Format;

/// An urgency from here on is of urgent orders, and says how many pieces they have.
const REPEATED: u8 = 236;
const UNHEARD: u8 = 244;
const MOST_PIECES: usize = 8;

/// Posts hear when a change takes force, so nothing else may bear on that. The holder of an announcement has these
/// turns whatever others want, and uses them for nothing else, nor any others for it.
pub(super) const EVEN_TURNS: u32 = 0x5555_5555;

/// Frames are lost, so each piece of an urgent order that no run has spread is sent so often, if there is time.
pub(super) const COPIES: usize = 3;

/// Those of a rover that would bring a snapshot, without orders and with them. Only urgent orders go before it.
pub(super) fn of_snapshots(format: &Format) -> Range<u8> {
    let end = u16::min(1 << format.urgency_bits(), REPEATED.into()) as u8;
    end - 2..end
}

/// That of a rover whose urgent orders have so many `pieces`.
pub(super) fn urgency(is_unheard: bool, pieces: usize) -> u8 {
    (if is_unheard { UNHEARD } else { REPEATED }) + pieces.clamp(1, MOST_PIECES) as u8 - 1
}

/// The reservation that has each of up to so many `turns`. Their number comes by luck, so what matters most is first.
/// Repeats leave half to the keenest other, since they go on for as long as no run commits.
pub(super) fn cycle(urgencies: &[u8], announcer: Option<usize>, turns: usize) -> Vec<usize> {
    let pieces = |first: u8| {
        let count = move |it: u8| {
            it.checked_sub(first)
                .map(usize::from)
                .filter(|&it| it < MOST_PIECES)
        };
        let each = urgencies.iter().enumerate();
        each.flat_map(move |(place, &it)| {
            core::iter::repeat_n(place, count(it).map_or(0, |it| it + 1))
        })
    };
    let others = (0..urgencies.len()).filter(|&it| (1..REPEATED).contains(&urgencies[it]));
    let keenest = others.rev().max_by_key(|&it| urgencies[it]);
    let copies = |first| (0..COPIES).flat_map(move |_| pieces(first));
    let mut cycle = Vec::from_iter(copies(UNHEARD).take(turns));
    cycle.extend(
        copies(REPEATED)
            .flat_map(|it| [Some(it), keenest])
            .flatten(),
    );
    let is_shared = !cycle.is_empty() || announcer.is_some();
    let len = if is_shared { turns } else { 1 };
    cycle.extend(keenest.or(announcer).into_iter().cycle().take(len));
    if let Some(announcer) = announcer {
        cycle = Vec::from_iter(cycle.into_iter().flat_map(|it| [announcer, it]));
    }
    cycle.truncate(len);
    cycle
}

#[test]
fn new_urgent_orders_go_first_and_repeats_starve_nothing() {
    let (new, long, old) = (urgency(true, 1), urgency(true, 2), urgency(false, 1));
    assert_eq!(cycle(&[2, 9, 9, 0], None, 8), [1]);
    assert_eq!(cycle(&[old, 9, new], None, 8), [2, 2, 2, 0, 1, 0, 1, 0]);
    assert_eq!(
        cycle(&[old, long, REPEATED - 1, new], None, 5),
        [1, 1, 3, 1, 1]
    );
    assert_eq!(cycle(&[old, old, old, old, 2], None, 4), [0, 4, 1, 4]);
    assert_eq!(cycle(&[new, 0, long], Some(1), 6), [1, 0, 1, 2, 1, 2]);
    assert_eq!(cycle(&[2, new], Some(1), 8), [1, 1, 1, 1, 1, 1, 1, 0]);
}
