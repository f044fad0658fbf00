//! Compares two taps of one fence slot by slot, with no classifier.
//!
//! The rovers may change only which slots of an open cell have a frame. They must not change who hears
//! it, nor how often.

use std::collections::BTreeMap;
use std::f64::consts::TAU;
use std::path::Path;

use quiet_mesh_core::{Place, Slot, Timing};
use quiet_mesh_scenario::{FenceDuty, Post, Scenario};

/// Posts in every hole, round its edge, and on the ground that a guard's failure bares.
pub fn dense_posts(scenario: &Scenario) -> Vec<Post> {
    let stations = scenario.stations.iter();
    let listeners = stations
        .filter(|it| it.duty == Some(FenceDuty::Listener))
        .map(|it| it.place);
    let spiral = |Place { x_m, y_m }| {
        (0..24).map(move |step| {
            let (metres, angle) = (0.5 * 1.27_f64.powi(step), 0.382 * TAU * f64::from(step));
            Place {
                x_m: x_m + metres * angle.cos(),
                y_m: y_m + metres * angle.sin(),
            }
        })
    };
    Post::numbered(listeners.flat_map(spiral))
}

/// The posts that heard one frame, in the tap's order.
type Audience = Vec<u32>;

/// One run's tap, without what the rovers may change.
pub struct Recording {
    /// Each frame outside the open cells: its slot, its length and who heard it.
    frames: Vec<(Slot, usize, Audience)>,
    /// The frames that the open cells of each roll call gave each audience.
    pub contests: BTreeMap<(Option<u64>, Audience), usize>,
    /// The most times that one frame is counted in those.
    repeats: usize,
}

impl Recording {
    /// The tap must keep enough of each frame to tell it from the others of its slot.
    pub fn read(csv: &Path, timing: &Timing) -> Self {
        let mut heard = BTreeMap::<(Slot, usize, &str), Audience>::new();
        let (text, mut last) = (std::fs::read_to_string(csv).unwrap(), None);
        for row in text.lines().skip(1) {
            let [slot, post, len, frame] = Vec::from_iter(row.split(',')).try_into().unwrap();
            let (slot, post) = (slot.parse().unwrap(), post.parse().unwrap());
            assert!(last.replace((slot, post)) < Some((slot, post)), "{row}");
            let frame = (slot, len.parse().unwrap(), frame);
            heard.entry(frame).or_default().push(post);
        }
        let (mut frames, mut contests) = (Vec::new(), BTreeMap::new());
        for ((slot, len, _), audience) in heard {
            let block = timing.block_at(slot).unwrap();
            match block.kind.opens_cells() {
                true => *contests.entry((block.pledged_at, audience)).or_default() += 1,
                false => frames.push((slot, len, audience)),
            }
        }
        frames.sort_unstable();
        Recording {
            frames,
            contests,
            repeats: 1,
        }
    }

    /// What posts learn of the open cells if they do not compare their recordings.
    pub fn singly(mut self) -> Self {
        for ((roll_call, audience), count) in std::mem::take(&mut self.contests) {
            self.repeats = self.repeats.max(audience.len());
            (audience.iter())
                .for_each(|&it| *self.contests.entry((roll_call, vec![it])).or_default() += count);
        }
        self
    }
}

/// The first sign that `with` had rovers and `without` had none. Each is the same runs.
pub fn difference(with: &[Recording], without: &[Recording]) -> Option<String> {
    assert_eq!(with.len(), without.len());
    let mut counts = BTreeMap::<_, [usize; 2]>::new();
    for (run, (with, without)) in with.iter().zip(without).enumerate() {
        let frames = 0..with.frames.len().max(without.frames.len());
        let mut pairs = frames.map(|at| [with, without].map(|it| it.frames.get(at)));
        if let Some([with, without]) = pairs.find(|[a, b]| a != b) {
            return Some(format!("run {run} has {with:?} in place of {without:?}"));
        }
        for (side, recording) in [with, without].into_iter().enumerate() {
            for (hole, count) in &recording.contests {
                if !without.contests.contains_key(hole) {
                    return Some(format!(
                        "run {run} has a contest in {hole:?}, which is no hole"
                    ));
                }
                counts.entry(Some(hole)).or_default()[side] += count;
                counts.entry(None).or_default()[side] += count;
            }
        }
    }
    // Six deviations, since a start that is not the first has a random salt.
    let differ = |[a, b]: [usize; 2], repeats: usize| a.abs_diff(b).pow(2) > 36 * repeats * (a + b);
    // A sum that counts a frame many times varies so much more.
    let repeats = with.iter().map(|it| it.repeats).max()?;
    let (hole, counts) = counts
        .into_iter()
        .find(|it| differ(it.1, it.0.map_or(repeats, |_| 1)))?;
    let place = hole.map_or("all holes".to_owned(), |it| format!("{it:?}"));
    Some(format!("the contests in {place} have {counts:?} frames"))
}
