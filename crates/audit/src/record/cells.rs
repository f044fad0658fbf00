//! The channel's rule at the posts, in the cells of a fence, one colour at a time.

use std::borrow::Cow;

use quiet_mesh_core::StationId;
use quiet_mesh_scenario::RadioPath;

use super::channel::CAPTURE_RANGE_RATIO;
use crate::features::{Counts, Groups, Slots};
use crate::world::{CellRun, Receiver, voices_of};

/// One station's frames or covers, as they reach a post.
struct Arrival<'a> {
    /// None for a cover.
    speaker: Option<StationId>,
    /// Its range, over the least that would do.
    strength: f32,
    beats: Cow<'a, [Slots]>,
}

pub(super) fn listen(
    run: &CellRun,
    groups: &Groups,
    earshots: &[Vec<RadioPath>],
    receiver: Receiver,
) -> Counts {
    let mut counts = Counts::new(groups);
    let order = groups.by_component();
    for colour in 0..run.cells.map.colours() {
        let arrive = |earshot: &Vec<_>| arrivals(run, colour, earshot);
        let arrivals: Vec<Vec<Arrival>> = earshots.iter().map(arrive).collect();
        let mut hearing = order.clone();
        hearing.retain(|&post| !arrivals[post].is_empty());
        let mut heard = vec![Slots::NONE; earshots.len()];
        for word in 0..run.cells.words {
            for &post in &hearing {
                heard[post] = frames(&arrivals[post], word, receiver);
                counts.poll(post, heard[post], Slots(heard[post].0.map(|it| it << 1)));
                if receiver == Receiver::Energy {
                    counts.sense(post, any(arrivals[post].iter(), word));
                }
            }
            counts.add(groups, &hearing, &heard, |a, b| {
                let reaches_b = |it: &&Arrival| {
                    let mut others = arrivals[b].iter();
                    others.any(|at| it.speaker.is_some() && at.beats.as_ptr() == it.beats.as_ptr())
                };
                any(arrivals[a].iter().filter(reaches_b), word)
            });
        }
    }
    counts
}

/// All that reaches a post while a colour is open, or nothing if it is covered throughout.
fn arrivals<'a>(run: &'a CellRun, colour: usize, earshot: &[RadioPath]) -> Vec<Arrival<'a>> {
    let mut arrivals = Vec::new();
    if run.is_covered(earshot, colour) {
        return arrivals;
    }
    for (path, range) in run.cells.covers(earshot, colour) {
        arrivals.extend(run.on_air(path.station, colour).map(|beats| Arrival {
            speaker: None,
            strength: f32::from(range) / f32::from(path.needs),
            beats,
        }));
    }
    for path in earshot {
        let voices = run.voices.iter().flat_map(|it| voices_of(it, path.station));
        let voices = voices.filter(|it| it.colour == colour && it.range >= path.needs);
        arrivals.extend(voices.map(|voice| Arrival {
            speaker: Some(path.station),
            strength: f32::from(voice.range) / f32::from(path.needs),
            beats: (&voice.beats).into(),
        }));
    }
    arrivals
}

/// The slots of one word in which a post gets a frame.
fn frames(arrivals: &[Arrival], word: usize, receiver: Receiver) -> Slots {
    if receiver == Receiver::Capture {
        let captured = |frame: &Arrival| {
            let least = frame.strength / CAPTURE_RANGE_RATIO;
            let is_loud = |it: &&Arrival| it.speaker != frame.speaker && it.strength >= least;
            frame.beats[word] & !any(arrivals.iter().filter(is_loud), word)
        };
        let frames = arrivals.iter().filter(|it| it.speaker.is_some());
        return frames.fold(Slots::NONE, |heard, it| heard | captured(it));
    }
    let (mut once, mut spoiled) = (Slots::NONE, Slots::NONE);
    for arrival in arrivals {
        let beats = arrival.beats[word];
        spoiled = spoiled | arrival.speaker.map_or(beats, |_| once & beats);
        once = once | beats;
    }
    once & !spoiled
}

fn any<'a>(arrivals: impl Iterator<Item = &'a Arrival<'a>>, word: usize) -> Slots {
    arrivals.fold(Slots::NONE, |any, it| any | it.beats[word])
}
