//! What reaches the posts among rovers alone, one packing at a time.

use itertools::{iproduct, izip};
use quiet_mesh_core::{FULL_RANGE, Run};
use quiet_mesh_scenario::{Fault, FaultKind, Mesh, RadioPath};

use super::key::{Coin, Duties, RunKey};
use super::receiver::Ears;
use crate::features::{ALL_PARTS, Counts, Groups, PARTS, Slots};
use crate::world::{Receiver, Subject, Trial};

/// Marks a packing in which some frame can reach a post.
const AUDIBLE: u8 = 1 << PARTS;

/// One run of a mesh with no cells.
pub(super) struct PackedRun<'a> {
    subject: &'a Subject,
    run: Run,
    key: &'a mut RunKey,
    up: Vec<u8>,
    /// Worked out when a post first hears the station.
    duties: Vec<Option<Duties>>,
}

impl<'a> PackedRun<'a> {
    pub fn new(subject: &'a Subject, trial: &Trial, run: Run, key: &'a mut RunKey) -> Self {
        let up = parts_up(&trial.faults, trial.mesh.stations.len());
        PackedRun {
            duties: vec![None; up.len()],
            subject,
            run,
            key,
            up,
        }
    }

    pub fn listen(&mut self, mesh: &Mesh, groups: &Groups, paths: &[Vec<RadioPath>]) -> Counts {
        let (subject, run, key) = (self.subject, self.run, &mut *self.key);
        let (up, duties) = (&self.up, &mut self.duties);
        for path in paths.iter().flatten() {
            let id = usize::from(path.station);
            duties[id].get_or_insert_with(|| key.duties(subject, id, mesh.fix(path.station, run)));
        }
        let source = |&path: &RadioPath| {
            let id = usize::from(path.station);
            let (duties, up) = (duties[id].as_ref()?, up[id]);
            (up != 0 && !duties.coins.is_empty()).then_some(Source {
                id,
                duties,
                up,
                path,
            })
        };
        let sources = |paths: &Vec<_>| paths.iter().filter_map(source).collect();
        let earshots: Vec<Vec<Source>> = paths.iter().map(sources).collect();
        play(key, groups, &earshots, up.len(), subject)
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

/// A station in one post's earshot.
struct Source<'a> {
    id: usize,
    duties: &'a Duties,
    up: u8,
    path: RadioPath,
}

/// A station whose coin matters in the open packing. It has two rows: its frames and its covers.
struct Contender {
    coin: Coin,
    /// How far its level's column lies from the slots' own, and its place among that level's coins.
    shift: usize,
    place: usize,
    up: u8,
}

/// For each packing, the parts in which a steady cover reaches a post, and [`AUDIBLE`].
fn marks(earshot: &[Source], powers_add: bool) -> Vec<u8> {
    let mut marks = vec![0; earshot.first().map_or(0, |it| it.duties.coins.len())];
    for it in earshot {
        let up = it.up * u8::from(!powers_add);
        let Duties {
            coins,
            frames,
            covers,
        } = it.duties;
        for (mark, &coin, &frame, &cover) in izip!(&mut marks, coins, frames, covers) {
            let is_steady = (coin == Coin::TAILS) & (cover >= it.path.needs);
            *mark |= (u8::from(frame >= it.path.needs) * AUDIBLE) | (u8::from(is_steady) * up);
        }
    }
    marks
}

fn play(
    key: &mut RunKey,
    groups: &Groups,
    earshots: &[Vec<Source>],
    stations: usize,
    subject: &Subject,
) -> Counts {
    let (receiver, powers_add) = (subject.conditions.receiver, subject.powers_add());
    let marks = Vec::from_iter(earshots.iter().map(|it| marks(it, powers_add)));
    let (mut ears, mut order) = (Ears::new(groups, subject), groups.by_component());
    order.retain(|&post| !earshots[post].is_empty());
    // For each station, the last packing in which it contended, and its first row there.
    let mut rows = vec![(usize::MAX, 0); stations];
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
            ears.add(
                post,
                steady.into(),
                false,
                FULL_RANGE,
                &earshots[post][0].path,
            );
            let earlier_levels = levels.len();
            for &Source {
                id,
                duties,
                up,
                path,
            } in &earshots[post]
            {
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
                ears.add(post, rows[id].1, true, duties.frames[packing], &path);
                ears.add(post, rows[id].1 + 1, false, duties.covers[packing], &path);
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
