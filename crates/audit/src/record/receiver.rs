//! The channel's rule at the posts, for each kind of receiver, on 256 slots at a time.

use quiet_mesh_scenario::{Channel, RadioPath};

use crate::features::{Counts, Groups, PARTS, Slots};
use crate::world::{Receiver, Subject};

/// One station's frames or covers, as they reach a post.
pub(super) struct Arrival {
    /// Its row among all that is on the air, which is the same at every post.
    row: usize,
    is_frame: bool,
    /// Where powers add.
    strength: f32,
    /// The slots in which the post has last got a frame of it.
    heard: Slots,
}

/// Some posts, and what reaches each while a colour or a packing is open.
pub(super) struct Ears<'a> {
    pub counts: Counts,
    /// The posts that anything reaches, and the slots in which each post last got a frame.
    pub hearing: Vec<usize>,
    pub heard: Vec<Slots>,
    groups: &'a Groups,
    subject: &'a Subject,
    arrivals: Vec<Vec<Arrival>>,
}

impl<'a> Ears<'a> {
    pub fn new(groups: &'a Groups, subject: &'a Subject) -> Self {
        Ears {
            counts: Counts::new(groups),
            hearing: Vec::new(),
            heard: vec![Slots::NONE; groups.posts()],
            arrivals: (0..groups.posts()).map(|_| Vec::new()).collect(),
            groups,
            subject,
        }
    }

    /// Forgets what reaches the posts.
    pub fn clear(&mut self) {
        for post in self.hearing.drain(..) {
            self.heard[post] = Slots::NONE;
            self.arrivals[post].clear();
        }
    }

    /// Sends a row with this `range` along a path to a post. Posts must come in the order of
    /// [`Groups::by_component`].
    pub fn add(&mut self, post: usize, row: usize, is_frame: bool, range: u16, path: &RadioPath) {
        let strength = match self.subject.powers_add() {
            true => self.subject.scenario.impairments.power(range) * path.strength(),
            false => f32::from(range >= path.needs),
        };
        if strength > 0.0 {
            self.hearing
                .extend(self.arrivals[post].is_empty().then_some(post));
            self.arrivals[post].push(Arrival {
                row,
                is_frame,
                strength,
                heard: Slots::NONE,
            });
        }
    }

    /// Counts some slots, given those in which each row is on the air.
    pub fn listen(&mut self, on_air: &[Slots]) {
        let senses = self.subject.conditions.receiver == Receiver::Energy;
        for &post in &self.hearing {
            let arrivals = &mut self.arrivals[post];
            let busy = senses.then_some(&mut self.counts.busy[post]);
            match self.subject.powers_add() {
                true => add_powers(arrivals, on_air, busy),
                false => collide(arrivals, on_air, busy),
            }
            self.heard[post] = (arrivals.iter()).fold(Slots::NONE, |all, it| all | it.heard);
        }
        (self.counts).add(self.groups, &self.hearing, &self.heard, |a, b| {
            let frames = self.arrivals[a].iter().filter(|it| it.heard != Slots::NONE);
            frames.fold(Slots::NONE, |same, it| {
                let at_b = self.arrivals[b].iter().find(|at| at.row == it.row);
                at_b.map_or(same, |at| same | it.heard & at.heard)
            })
        });
    }
}

/// A receiver that detects energy counts the slots that are `busy`.
fn collide(arrivals: &mut [Arrival], on_air: &[Slots], busy: Option<&mut [u32; PARTS]>) {
    let (mut once, mut spoiled) = (Slots::NONE, Slots::NONE);
    for it in &*arrivals {
        spoiled = spoiled | on_air[it.row] & (once | Slots::all_if(!it.is_frame));
        once = once | on_air[it.row];
    }
    (arrivals.iter_mut()).for_each(|it| it.heard = on_air[it.row] & !spoiled);
    for (busy, slots) in busy.into_iter().flatten().zip(once.0) {
        *busy += slots.count_ones();
    }
}

/// Here it measures, as a software radio does: a slot counts once for each 3 dB over the threshold.
fn add_powers(arrivals: &mut [Arrival], on_air: &[Slots], busy: Option<&mut [u32; PARTS]>) {
    let mut totals = [[0.0_f32; 64]; PARTS];
    for it in &*arrivals {
        on_air[it.row].for_each(|part, slot| totals[part][slot] += it.strength);
    }
    for it in arrivals.iter_mut().filter(|it| it.is_frame) {
        it.heard = Slots::NONE;
        on_air[it.row].for_each(|part, slot| {
            it.heard.0[part] |=
                u64::from(Channel::decodes(it.strength, totals[part][slot])) << slot;
        });
    }
    for (busy, totals) in busy.into_iter().flatten().zip(totals) {
        *busy += totals
            .iter()
            .map(|it| (1.0 + it.log2()) as u32)
            .sum::<u32>();
    }
}
