//! What reaches the posts in the cells of a fence, one colour at a time.

use std::borrow::Cow;
use std::collections::HashMap;

use quiet_mesh_scenario::RadioPath;

use super::receiver::Ears;
use crate::features::{Counts, Groups, Slots};
use crate::world::{CellRun, Receiver, voices_of};

pub(super) fn listen(
    run: &CellRun,
    groups: &Groups,
    earshots: &[Vec<RadioPath>],
    receiver: Receiver,
) -> Counts {
    let (mut ears, order) = (Ears::new(groups, receiver), groups.by_component());
    for colour in 0..run.cells.map.colours() {
        ears.clear();
        let (mut rows, mut voice_rows): (Vec<Cow<[Slots]>>, _) = (Vec::new(), HashMap::new());
        for &post in order
            .iter()
            .filter(|&&it| !run.is_covered(&earshots[it], colour))
        {
            for (path, range) in run.cells.covers(&earshots[post], colour) {
                for beats in run.on_air(path.station, colour) {
                    ears.add(post, rows.len(), false, [range, path.needs]);
                    rows.push(beats);
                }
            }
            for path in &earshots[post] {
                let voices = run.voices.iter().flat_map(|it| voices_of(it, path.station));
                for voice in voices.filter(|it| it.colour == colour && it.range >= path.needs) {
                    let row = *voice_rows.entry(voice.beats.as_ptr()).or_insert(rows.len());
                    rows.extend((row == rows.len()).then(|| Cow::from(&voice.beats)));
                    ears.add(post, row, true, [voice.range, path.needs]);
                }
            }
        }
        for word in 0..run.cells.words {
            ears.listen(&Vec::from_iter(rows.iter().map(|it| it[word])));
            for &post in &ears.hearing {
                let heard = ears.heard[post];
                ears.counts
                    .poll(post, heard, Slots(heard.0.map(|it| it << 1)));
            }
        }
    }
    ears.counts
}
