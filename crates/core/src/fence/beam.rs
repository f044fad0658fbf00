//! Shares out a few labels, turns or colours, so that relays with the same label are far apart.
//!
//! A fence is long and thin. So a search can walk along it, and need remember only the few relays
//! at its front. It keeps the best ways to label those, and drops the others.

use alloc::vec::Vec;

/// The parts of a slot in which times are counted.
const SLOT: u32 = 256;

/// How often news fails to cross a link: a twentieth of the relays are down, and a tenth of frames lost.
/// Planning for that gives each relay a second source that is nearly as quick as its first.
const FAILS_ONE_IN: u32 = 7;

/// For each relay, those that it should not share a label with, and what that would cost.
pub(super) type Rivals = Vec<Vec<(usize, u64)>>;

/// An order in which to label the relays.
pub(super) struct Walk {
    steps: Vec<Step>,
    relays: usize,
    /// The most relays at the front at once.
    seats: usize,
}

struct Step {
    relay: usize,
    /// Where the front keeps this relay's time.
    seat: usize,
    /// The relays at the front, with this one.
    seated: u64,
    /// The seats of its rivals that have labels already, and what it costs to share with each.
    rivals: Vec<(usize, u64)>,
    /// The seats of those that it can have the news from.
    sources: Vec<usize>,
    /// The seats of the relays that have no rival left to label.
    freed: Vec<usize>,
}

/// What a search is for.
#[derive(Clone, Copy)]
pub(super) struct Search {
    /// The labels to share out.
    pub labels: u32,
    /// The slots that a relay needs to pass news on.
    pub turnaround: u32,
    /// What it costs to have the front one slot later.
    pub lateness: u64,
    /// The ways that are kept at each step.
    pub width: usize,
}

/// What a relay has been given. A free seat holds the default.
#[derive(Clone, Copy, Default)]
struct Given {
    /// When it is expected to pass the news on, in parts of a [`SLOT`].
    time: u32,
    label: u32,
}

/// The ways that are kept, from the best.
#[derive(Default)]
struct Beam {
    /// Each way's seats.
    fronts: Vec<Given>,
    /// What each way's shared labels have cost.
    costs: Vec<u64>,
}

/// One way to go on: its score, the way that it continues, what the next relay is given, and its cost.
type Choice = (u64, u32, Given, u64);

impl Search {
    /// When a relay with `label` would pass on what it heard from `source`.
    fn arrival(&self, source: Given, label: u32) -> u32 {
        let ready = (source.label + self.turnaround) % self.labels;
        let wait = if label < ready {
            label + self.labels - ready
        } else {
            label - ready
        };
        source.time + SLOT * (self.turnaround + wait)
    }

    /// The mean of the first of these to succeed. What fails comes again a period later.
    fn expected(&self, arrivals: &mut [u32]) -> Option<u32> {
        arrivals.sort_unstable();
        let again = arrivals.first()? + SLOT * self.labels;
        let or_later =
            |later: u32, &time: &u32| later.min(time) + later.saturating_sub(time) / FAILS_ONE_IN;
        Some(arrivals.iter().rev().fold(again, or_later))
    }
}

impl Walk {
    /// Follows `by_rank`, but takes one branch to its end before the next. A relay's `sources` are
    /// among its rivals.
    pub fn new<'a>(
        by_rank: &[usize],
        rivals: &Rivals,
        sources: impl Fn(usize) -> &'a [usize],
    ) -> Walk {
        let mut waiting: Vec<usize> = rivals.iter().map(Vec::len).collect();
        let mut seat_of: Vec<Option<usize>> = vec![None; rivals.len()];
        let (mut free, mut seats) = (Vec::new(), 0);
        let step = |relay: usize| {
            let seat = free.pop().unwrap_or(seats);
            seats = seats.max(seat + 1);
            let at_front = |&(rival, cost): &(usize, u64)| Some((seat_of[rival]?, cost));
            let mut step = Step {
                relay,
                seat,
                seated: (seats - free.len()) as u64,
                rivals: rivals[relay].iter().filter_map(at_front).collect(),
                sources: sources(relay)
                    .iter()
                    .filter_map(|&it| seat_of[it])
                    .collect(),
                freed: Vec::new(),
            };
            seat_of[relay] = Some(seat);
            rivals[relay].iter().for_each(|it| waiting[it.0] -= 1);
            let around = rivals[relay].iter().map(|it| it.0).chain([relay]);
            step.freed.extend(
                around
                    .filter(|&it| waiting[it] == 0)
                    .filter_map(|it| seat_of[it]),
            );
            free.extend(&step.freed);
            step
        };
        let steps = branch_by_branch(by_rank, rivals)
            .into_iter()
            .map(step)
            .collect();
        Walk {
            steps,
            relays: rivals.len(),
            seats,
        }
    }

    /// Each relay's label, and the slots until the last is expected to pass the news on. One that is
    /// not on the walk has 0.
    pub fn label(&self, search: Search) -> (Vec<usize>, usize) {
        let mut beam = Beam {
            fronts: vec![Given::default(); self.seats],
            costs: vec![0],
        };
        let (mut next, mut choices) = (Beam::default(), Vec::new());
        let mut trail = Vec::with_capacity(self.steps.len());
        for step in &self.steps {
            self.offer(&beam, step, search, &mut choices);
            trail.push(self.keep(&beam, step, search, &mut choices, &mut next));
            core::mem::swap(&mut beam, &mut next);
        }
        let (mut labels, mut last, mut way) = (vec![0; self.relays], 0, 0);
        for (step, kept) in self.steps.iter().zip(&trail).rev() {
            let (before, given) = kept[way as usize];
            (labels[step.relay], last, way) = (given.label as usize, last.max(given.time), before);
        }
        (labels, (last / SLOT) as usize + 1)
    }

    fn offer(&self, beam: &Beam, step: &Step, search: Search, choices: &mut Vec<Choice>) {
        choices.clear();
        let mut arrivals = Vec::new();
        let mut clashes = vec![0; search.labels as usize];
        for ((way, front), before) in (0..).zip(beam.fronts.chunks(self.seats)).zip(&beam.costs) {
            clashes.fill(0);
            for &(seat, cost) in &step.rivals {
                clashes[front[seat].label as usize] += cost;
            }
            let count = match step.sources.len() {
                // The labels that are not in use are all alike, so one of them is enough.
                0 if step.seated == 1 => 1,
                0 => front.iter().fold(0, |most, it| most.max(it.label)) + 2,
                _ => search.labels,
            };
            let times: u64 = front.iter().map(|it| u64::from(it.time)).sum();
            for (label, clash) in (0..count).zip(&clashes) {
                arrivals.clear();
                arrivals.extend(
                    step.sources
                        .iter()
                        .map(|&it| search.arrival(front[it], label)),
                );
                let time = search.expected(&mut arrivals).unwrap_or(SLOT * label);
                let (cost, late) = (before + clash, times + u64::from(time));
                let score = u64::from(SLOT) * cost * step.seated + search.lateness * late;
                choices.push((score, way, Given { time, label }, cost));
            }
        }
    }

    /// Makes `next` the best choices that differ at the front. Gives the way that each continues, and with what.
    fn keep(
        &self,
        beam: &Beam,
        step: &Step,
        search: Search,
        choices: &mut [Choice],
        next: &mut Beam,
    ) -> Vec<(u32, Given)> {
        let count = choices.len().min(2 * search.width);
        // No two choices have the same key, so every machine keeps the same ones.
        let key =
            |it: &Choice| u128::from(it.0) << 64 | u128::from(it.1) << 32 | u128::from(it.2.label);
        choices.select_nth_unstable_by_key(count - 1, key);
        choices[..count].sort_unstable_by_key(key);
        next.fronts.clear();
        next.costs.clear();
        let (mut kept, mut marks) = (Vec::with_capacity(search.width), Vec::with_capacity(count));
        for &(_, way, given, cost) in &choices[..count] {
            let start = next.fronts.len();
            next.fronts
                .extend(&beam.fronts[way as usize * self.seats..][..self.seats]);
            let front = &mut next.fronts[start..];
            front[step.seat] = given;
            step.freed
                .iter()
                .for_each(|&it| front[it] = Given::default());
            // Should two fronts share a mark, a way is lost and no more.
            let mark = front.iter().fold(0_u32, |mark, it| {
                (mark.rotate_left(5) ^ it.label).wrapping_mul(0x9e37_79b9)
            });
            if marks.contains(&mark) {
                next.fronts.truncate(start);
                continue;
            }
            marks.push(mark);
            next.costs.push(cost);
            kept.push((way, given));
            if kept.len() == search.width {
                break;
            }
        }
        kept
    }
}

fn branch_by_branch(by_rank: &[usize], rivals: &Rivals) -> Vec<usize> {
    // From the ends inward, each relay becomes the parent of the branches that it touches.
    let mut heads: Vec<Option<usize>> = vec![None; rivals.len()];
    let mut parents = heads.clone();
    for &relay in by_rank.iter().rev() {
        heads[relay] = Some(relay);
        for &(mut at, _) in &rivals[relay] {
            while let Some(head) = heads[at].filter(|&head| head != relay) {
                parents[at].get_or_insert(relay);
                (heads[at], at) = (Some(relay), head);
            }
        }
    }
    let (mut open, mut children) = (Vec::new(), vec![Vec::new(); rivals.len()]);
    for &relay in by_rank {
        parents[relay]
            .map_or(&mut open, |it| &mut children[it])
            .push(relay);
    }
    let mut order = Vec::new();
    while let Some(relay) = open.pop() {
        order.push(relay);
        open.extend(&children[relay]);
    }
    order
}
