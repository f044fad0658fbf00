//! What reaches the posts among rovers alone, one packing at a time.

use itertools::{Itertools, iproduct, izip};
use quiet_mesh_core::{FULL_RANGE, Run};
use quiet_mesh_scenario::{Fault, FaultKind, RadioPath};

use super::key::{Coin, Duties, RunKey};
use super::receiver::Ears;
use crate::features::{ALL_PARTS, Counts, Groups, PARTS, Slots};
use crate::world::{Receiver, Subject, Trial};

/// Marks a packing in which some frame can reach a post.
const AUDIBLE: u8 = 1 << PARTS;

/// One run of a mesh with no cells.
pub(super) struct PackedRun<'a> {
    subject: &'a Subject,
    key: &'a mut RunKey,
    /// By station, the parts in which it is on the air.
    up: Vec<u8>,
    /// By station. They are empty unless it is ever on the air in some post's earshot.
    duties: Vec<Duties>,
}

impl<'a> PackedRun<'a> {
    /// `earshots` are those of all the posts that will listen.
    pub fn new(
        subject: &'a Subject,
        trial: &Trial,
        run: Run,
        key: &'a mut RunKey,
        earshots: &[Vec<RadioPath>],
    ) -> Self {
        let up = parts_up(&trial.faults, trial.mesh.stations.len());
        let mut duties = vec![Duties::default(); up.len()];
        let heard = earshots.iter().flatten().map(|it| it.station).unique();
        for id in heard.filter(|&it| up[usize::from(it)] != 0) {
            duties[usize::from(id)] = key.duties(subject, id.into(), trial.mesh.fix(id, run));
        }
        PackedRun {
            subject,
            key,
            up,
            duties,
        }
    }

    /// For each packing, the parts in which a steady cover reaches a post, and [`AUDIBLE`].
    fn marks(&self, earshot: &[RadioPath]) -> Vec<u8> {
        let mut marks = vec![0; self.key.slots.len()];
        for path in earshot {
            let up = self.up[usize::from(path.station)] * u8::from(!self.subject.powers_add());
            let it = &self.duties[usize::from(path.station)];
            for (mark, &coin, &frame, &cover) in
                izip!(&mut marks, &it.coins, &it.frames, &it.covers)
            {
                let is_steady = (coin == Coin::TAILS) & (cover >= path.needs);
                *mark |= (u8::from(frame >= path.needs) * AUDIBLE) | (u8::from(is_steady) * up);
            }
        }
        marks
    }

    pub fn listen(&mut self, groups: &Groups, earshots: &[Vec<RadioPath>]) -> Counts {
        let mut earshots = earshots.to_vec();
        for paths in &mut earshots {
            paths.retain(|it| !self.duties[usize::from(it.station)].coins.is_empty());
        }
        let marks = Vec::from_iter(earshots.iter().map(|it| self.marks(it)));
        let (subject, key) = (self.subject, &mut *self.key);
        let (receiver, powers_add) = (subject.conditions.receiver, subject.powers_add());
        let (mut ears, mut order) = (Ears::new(groups, subject), groups.by_component());
        order.retain(|&post| !earshots[post].is_empty());
        // For each station, the last packing in which it contended, and its first row there.
        let mut rows = vec![(usize::MAX, 0); self.up.len()];
        let (mut contenders, mut on_air) = (Vec::new(), Vec::new());
        let (columns, mut words) = (key.coins.columns(), 0..);
        for (packing, slots) in key.slots.iter().enumerate() {
            ears.clear();
            contenders.clear();
            // Each level's coin, its shift, and its contenders so far.
            let mut levels: Vec<(Coin, usize, usize)> = Vec::new();
            for &post in &order {
                let steady = marks[post][packing] & ALL_PARTS;
                let is_deaf = marks[post][packing] & AUDIBLE == 0 || steady == ALL_PARTS;
                if is_deaf && receiver != Receiver::Energy {
                    continue;
                }
                // The first rows are the steady covers, one for each set of parts.
                ears.add(post, steady.into(), false, FULL_RANGE, &earshots[post][0]);
                let earlier_levels = levels.len();
                for path in &earshots[post] {
                    let id = usize::from(path.station);
                    let (duties, up) = (&self.duties[id], self.up[id]);
                    let coin = duties.coins[packing];
                    if coin == Coin::TAILS && !powers_add {
                        continue;
                    }
                    if rows[id].0 != packing {
                        // Each level has a column to itself, which no post meets twice in a run.
                        let number = 4 * post + levels.len() - earlier_levels;
                        let own = usize::from(coin != Coin::SHARED) * number * (columns >> 9);
                        let level = match levels.iter().rposition(|it| it.0 == coin) {
                            Some(level) => &mut levels[level],
                            None => levels.push_mut((coin, own, 0)),
                        };
                        let (_, shift, place) = *level;
                        (rows[id], level.2) =
                            ((packing, (1 << PARTS) + 2 * contenders.len()), place + 1);
                        contenders.push(Contender {
                            coin,
                            shift,
                            place,
                            up,
                        });
                    }
                    ears.add(post, rows[id].1, true, duties.frames[packing], path);
                    ears.add(post, rows[id].1 + 1, false, duties.covers[packing], path);
                }
            }
            for (&slots, word) in slots.iter().zip(&mut words) {
                on_air.clear();
                on_air.extend((0..=ALL_PARTS).map(|it| Slots::of_parts(it) & slots));
                for it in &contenders {
                    let heads = match it.coin {
                        Coin::HEADS | Coin::TAILS => Slots::all_if(it.coin == Coin::HEADS),
                        _ => key.coins.heads((word + it.shift) % columns, it.place),
                    };
                    let up = on_air[usize::from(it.up)];
                    on_air.extend([up & heads, up & !heads]);
                }
                ears.listen(&on_air);
            }
        }
        ears.counts
    }
}

/// For each station, the parts in whose middle it is on the air. Posts hear across a cut.
fn parts_up(faults: &[Fault], stations: usize) -> Vec<u8> {
    let mut up = vec![ALL_PARTS; stations];
    for fault in faults.iter().filter(|it| it.kind != FaultKind::Cut) {
        let span = fault.at..fault.until.unwrap_or(1.0);
        let is_down = |&part: &usize| span.contains(&((part as f64 + 0.5) / PARTS as f64));
        for (part, &id) in iproduct!((0..PARTS).filter(is_down), &fault.stations) {
            up[usize::from(id)] &= !(1 << part);
        }
    }
    up
}

/// A station whose coin matters in the open packing. It has two rows: its frames and its covers.
struct Contender {
    coin: Coin,
    /// How far its level's column lies from the slots' own, and its place among that level's coins.
    shift: usize,
    place: usize,
    up: u8,
}
