//! What reaches the posts in the cells of a fence, one half at a time.

use std::collections::HashMap;
use std::iter::zip;

use itertools::Itertools;
use quiet_mesh_scenario::RadioPath;

use super::receiver::Ears;
use crate::features::{Groups, Heard, Slots};
use crate::world::{Beats, CellRun, Receiver, Subject, Voice};

pub(super) fn listen(
    run: &CellRun,
    groups: &Groups,
    earshots: &[Vec<RadioPath>],
    subject: &Subject,
) -> Heard {
    let (mut ears, order) = (Ears::new(groups, subject), groups.by_component());
    let is_judged = subject.conditions.receiver == Receiver::Packet && !subject.powers_add();
    let mut is_bared = false;
    for half in 0..run.cells.halves() {
        ears.clear();
        let (mut rows, mut voice_rows, mut sounds) = (Vec::new(), HashMap::new(), Vec::new());
        let is_bare = |post: &usize| !run.is_covered(&earshots[*post], half);
        for post in order.iter().copied().filter(is_bare) {
            let reaching = || run.reaching(&earshots[post], half);
            for (voice, path) in reaching() {
                let row = *voice_rows.entry(voice.beats.as_ptr()).or_insert(rows.len());
                rows.extend((row == rows.len()).then_some(&voice.beats));
                ears.add(post, row, voice.is_frame, voice.range, path);
            }
            let voices = reaching().take_while(|_| is_judged).map(|it| it.0);
            sounds.extend(Sound::of(run, voices.collect()));
        }
        for word in 0..run.cells.words {
            ears.listen(&Vec::from_iter(rows.iter().map(|it| it[word])));
        }
        is_bared = is_bared || sounds.iter().any(|it| it.bares_a_rover(run, &sounds));
    }
    Heard {
        counts: ears.counts,
        details: Vec::new(),
        failures: run.failures(earshots),
        is_bared: is_judged.then_some(is_bared),
    }
}

/// What reaches one post in one half, if that is ever more than covers.
struct Sound<'a> {
    /// The slots with no cover.
    bare: Beats,
    speakers: Vec<&'a Voice>,
}

impl<'a> Sound<'a> {
    fn of(run: &CellRun, voices: Vec<&'a Voice>) -> Option<Self> {
        let (speakers, covers): (Vec<_>, Vec<_>) =
            (voices.into_iter()).partition(|it| it.is_frame || it.cell.is_some());
        let mut bare = union(run, speakers.iter().map(|it| run.on_air(it)));
        for cover in covers {
            zip(&mut bare, &cover.beats).for_each(|(bare, &cover)| *bare = *bare & !cover);
        }
        meet(&bare, &bare).then_some(Sound { bare, speakers })
    }

    /// Whether a rover reaches the post outside the terms of the law. Those are that the post hears one
    /// cell, with a live caller, and that every other post which hears that cell hears the same speakers.
    fn bares_a_rover(&self, run: &CellRun, all: &[Sound]) -> bool {
        let (rovers, callers): (Vec<&Voice>, Vec<_>) =
            self.speakers.iter().partition(|it| run.is_rover(it));
        let spoken = union(run, rovers.iter().map(|it| it.beats.clone()));
        let heard = Vec::from_iter(zip(spoken, &self.bare).map(|(spoken, &bare)| spoken & bare));
        let called = union(run, callers.iter().map(|it| run.on_air(it)));
        let uncalled = Vec::from_iter(called.into_iter().map(|it| !it));
        let law = |it: &&Voice| it.cell;
        let stations = |it: &Sound| Vec::from_iter(it.speakers.iter().map(|it| it.station).dedup());
        let own_law = law(&self.speakers[0]);
        let differs = |other: &Sound| {
            let is_in_cell = other.speakers.iter().map(law).contains(&own_law);
            is_in_cell && meet(&heard, &other.bare) && stations(other) != stations(self)
        };
        let is_mixed = !self.speakers.iter().map(law).all_equal();
        meet(&heard, &heard) && (is_mixed || meet(&heard, &uncalled) || all.iter().any(differs))
    }
}

fn union(run: &CellRun, sets: impl Iterator<Item = Beats>) -> Beats {
    let add = |all: Beats, set: Beats| zip(all, set).map(|(a, b)| a | b).collect();
    sets.fold(run.cells.no_beats(), add)
}

fn meet(a: &Beats, b: &Beats) -> bool {
    zip(a, b).any(|(&a, &b)| a & b != Slots::NONE)
}
