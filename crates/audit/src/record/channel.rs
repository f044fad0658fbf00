//! The channel's rule at the posts, for the stations that they can hear, one packing at a time.

use quiet_mesh_core::Run;
use quiet_mesh_scenario::{Fault, FaultKind, Mesh, RadioPath};

use super::coins::Coins;
use super::key::{Coin, Duties, RunKey};
use crate::features::{ALL_PARTS, Counts, Groups, PARTS, Slots};
use crate::world::{Receiver, Subject, Trial};

/// A frame is captured if it is 6 dB the stronger. Power falls with the cube of the distance.
pub(super) const CAPTURE_RANGE_RATIO: f32 = 1.587;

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
        let PackedRun {
            subject,
            run,
            key,
            up,
            duties,
        } = self;
        for path in paths.iter().flatten() {
            let id = usize::from(path.station);
            duties[id].get_or_insert_with(|| key.duties(subject, id, mesh.fix(path.station, *run)));
        }
        let source = |path: &RadioPath| {
            let id = usize::from(path.station);
            let duties = duties[id]
                .as_ref()
                .filter(|it| up[id] != 0 && !it.coins.is_empty())?;
            Some(Source {
                id,
                duties,
                up: up[id],
                needs: path.needs,
            })
        };
        let earshots: Vec<Vec<Source>> = paths
            .iter()
            .map(|it| it.iter().filter_map(source).collect())
            .collect();
        let mut air = Air::new(groups, &earshots, up.len(), subject.conditions.receiver);
        let mut word = 0;
        for (packing, slots) in key.slots.iter().enumerate() {
            air.open(packing, key.coins.columns());
            for (at, &slots) in slots.iter().enumerate() {
                air.listen(slots, word + at, &mut key.coins);
            }
            word += slots.len();
        }
        air.counts
    }
}

/// For each station, the parts in whose middle it is on the air. Posts hear across a cut.
fn parts_up(faults: &[Fault], stations: usize) -> Vec<u8> {
    let mut up = vec![ALL_PARTS; stations];
    for fault in faults.iter().filter(|it| it.kind != FaultKind::Cut) {
        let span = fault.at..fault.until.unwrap_or(1.0);
        for part in (0..PARTS).filter(|&part| span.contains(&((part as f64 + 0.5) / PARTS as f64)))
        {
            fault
                .stations
                .iter()
                .for_each(|&id| up[usize::from(id)] &= !(1 << part));
        }
    }
    up
}

/// A station in one post's earshot.
struct Source<'a> {
    id: usize,
    duties: &'a Duties,
    up: u8,
    /// The least range that reaches the post.
    needs: u16,
}

/// A station whose coin matters in the open packing.
#[derive(Clone, Copy)]
struct Contender {
    coin: Coin,
    /// How far its level's column lies from the slots' own, and its place among that level's coins.
    shift: u32,
    row: u16,
    up: u8,
    /// The posts that its frames reach.
    posts: u128,
}

/// A contender's way to one post.
#[derive(Clone, Copy)]
struct Arrival {
    contender: u16,
    needs: u16,
    /// The ranges of its frame and of its cover.
    ranges: [u16; 2],
}

struct Air<'a> {
    groups: &'a Groups,
    receiver: Receiver,
    earshots: &'a [Vec<Source<'a>>],
    /// For each post and packing, the parts in which a steady cover reaches it, and [`AUDIBLE`].
    marks: Vec<Vec<u8>>,
    /// The posts, component by component.
    order: Vec<usize>,
    counts: Counts,
    packing: usize,
    /// The posts that can hear something in the open packing, and what reaches each.
    hearing: Vec<usize>,
    arrivals: Vec<Vec<Arrival>>,
    contenders: Vec<Contender>,
    /// For each station, the last packing in which it contended, and its place there.
    places: Vec<(usize, u16)>,
    /// The slots being played in which each contender speaks and covers, and each post hears.
    on_air: Vec<[Slots; 2]>,
    heard: Vec<Slots>,
}

impl<'a> Air<'a> {
    fn new(
        groups: &'a Groups,
        earshots: &'a [Vec<Source<'a>>],
        stations: usize,
        receiver: Receiver,
    ) -> Self {
        let marks = |earshot: &Vec<Source>| {
            let mut marks = vec![0; earshot.first().map_or(0, |it| it.duties.coins.len())];
            for &Source {
                duties, up, needs, ..
            } in earshot
            {
                let up = if receiver == Receiver::Capture { 0 } else { up };
                let duties = duties.coins.iter().zip(&duties.frames).zip(&duties.covers);
                for (mark, ((&coin, &frame), &cover)) in marks.iter_mut().zip(duties) {
                    let is_steady = (coin == Coin::TAILS) & (cover >= needs);
                    *mark |= (u8::from(frame >= needs) * AUDIBLE) | (u8::from(is_steady) * up);
                }
            }
            marks
        };
        let mut order: Vec<usize> = (0..earshots.len())
            .filter(|&it| !earshots[it].is_empty())
            .collect();
        order.sort_by_key(|&post| groups.component[post]);
        Air {
            groups,
            receiver,
            earshots,
            marks: earshots.iter().map(marks).collect(),
            order,
            counts: Counts::new(groups),
            packing: 0,
            hearing: Vec::new(),
            arrivals: vec![Vec::new(); earshots.len()],
            contenders: Vec::new(),
            places: vec![(usize::MAX, 0); stations],
            on_air: Vec::new(),
            heard: vec![Slots::NONE; earshots.len()],
        }
    }

    /// Finds the posts that can hear something in a packing, and the stations that decide what.
    fn open(&mut self, packing: usize, columns: usize) {
        self.hearing
            .drain(..)
            .for_each(|post| self.heard[post] = Slots::NONE);
        self.contenders.clear();
        self.packing = packing;
        // The last contender at each level.
        let mut levels: Vec<Contender> = Vec::new();
        for &post in &self.order {
            let mark = self.marks[post][packing];
            if self.receiver != Receiver::Energy
                && (mark & AUDIBLE == 0 || mark & ALL_PARTS == ALL_PARTS)
            {
                continue;
            }
            self.hearing.push(post);
            self.arrivals[post].clear();
            let earlier_levels = levels.len();
            for &Source {
                id,
                duties,
                up,
                needs,
            } in &self.earshots[post]
            {
                let coin = duties.coins[packing];
                if coin == Coin::TAILS && self.receiver != Receiver::Capture {
                    continue;
                }
                if self.places[id].0 != packing {
                    let level = levels
                        .iter()
                        .rposition(|it| it.coin == coin)
                        .unwrap_or_else(|| {
                            // Each level has a column to itself, which no post meets twice in a run.
                            let number = 4 * post + levels.len() - earlier_levels;
                            let shift = if coin == Coin::SHARED {
                                0
                            } else {
                                number * (columns >> 9)
                            } as u32;
                            levels.push(Contender {
                                coin,
                                shift,
                                row: 0,
                                up,
                                posts: 0,
                            });
                            levels.len() - 1
                        });
                    self.places[id] = (packing, self.contenders.len() as u16);
                    self.contenders.push(Contender {
                        up,
                        ..levels[level]
                    });
                    levels[level].row += 1;
                }
                let (contender, ranges) = (
                    self.places[id].1,
                    [duties.frames[packing], duties.covers[packing]],
                );
                self.contenders[usize::from(contender)].posts |=
                    u128::from(ranges[0] >= needs) << post;
                self.arrivals[post].push(Arrival {
                    contender,
                    needs,
                    ranges,
                });
            }
        }
    }

    /// Plays some slots of the open packing, which are the run's `word`th.
    fn listen(&mut self, slots: Slots, word: usize, coins: &mut Coins) {
        let (columns, word) = (coins.columns(), word % coins.columns());
        self.on_air.clear();
        self.on_air.extend(self.contenders.iter().map(|it| {
            let column = word + it.shift as usize;
            let heads = match it.coin {
                Coin::HEADS => !Slots::NONE,
                Coin::TAILS => Slots::NONE,
                _ => coins.heads(column.checked_sub(columns).unwrap_or(column), it.row.into()),
            };
            let up = Slots::of_parts(it.up) & slots;
            [up & heads, up & !heads]
        }));
        // The slots in which a contender's frame, and its cover, have at least a range.
        let within = |arrival: &Arrival, least: u16| {
            let on_air = &self.on_air[usize::from(arrival.contender)];
            let reaching = |range: u16| Slots::all_if(range >= least);
            [
                on_air[0] & reaching(arrival.ranges[0]),
                on_air[1] & reaching(arrival.ranges[1]),
            ]
        };
        for &post in &self.hearing {
            let (arrivals, mut heard) = (&self.arrivals[post], Slots::NONE);
            if self.receiver == Receiver::Capture {
                for speaker in arrivals {
                    let spare = (f32::from(speaker.ranges[0])
                        / f32::from(speaker.needs)
                        / CAPTURE_RANGE_RATIO)
                        .max(1.0);
                    let others = arrivals
                        .iter()
                        .filter(|it| it.contender != speaker.contender);
                    let loud = others
                        .map(|it| (it, spare * f32::from(it.needs)))
                        .filter(|it| it.1 <= u16::MAX.into());
                    let noises = loud.flat_map(|(it, least)| within(it, least as u16));
                    heard = heard
                        | noises.fold(within(speaker, speaker.needs)[0], |clear, noise| {
                            clear & !noise
                        });
                }
            } else {
                let mut spoiled = Slots::of_parts(self.marks[post][self.packing]) & slots;
                for [frame, cover] in arrivals.iter().map(|it| within(it, it.needs)) {
                    (heard, spoiled) = (heard | frame, spoiled | cover | heard & frame);
                }
                if self.receiver == Receiver::Energy {
                    self.counts.sense(post, heard | spoiled);
                }
                heard = heard & !spoiled;
            }
            self.heard[post] = heard;
        }
        self.counts
            .add(self.groups, &self.hearing, &self.heard, |a, b| {
                let both: u128 = 1 << a | 1 << b;
                let contenders = self.arrivals[a].iter().map(|it| usize::from(it.contender));
                let shared = contenders.filter(|&it| self.contenders[it].posts & both == both);
                shared.fold(Slots::NONE, |same, it| same | self.on_air[it][0])
            });
    }
}
