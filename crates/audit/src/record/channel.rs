//! The channel's rule at the posts, for the stations that they can hear, one packing at a time.

use itertools::{iproduct, izip};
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
        let (subject, run, key) = (self.subject, self.run, &mut *self.key);
        let (up, duties) = (&self.up, &mut self.duties);
        for path in paths.iter().flatten() {
            let id = usize::from(path.station);
            duties[id].get_or_insert_with(|| key.duties(subject, id, mesh.fix(path.station, run)));
        }
        let source = |path: &RadioPath| {
            let id = usize::from(path.station);
            let (duties, up, needs) = (duties[id].as_ref()?, up[id], path.needs);
            (up != 0 && !duties.coins.is_empty()).then_some(Source {
                id,
                duties,
                up,
                needs,
            })
        };
        let sources = |paths: &Vec<_>| paths.iter().filter_map(source).collect();
        let earshots: Vec<Vec<Source>> = paths.iter().map(sources).collect();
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
            for it in earshot {
                let up = it.up * u8::from(receiver != Receiver::Capture);
                let Duties {
                    coins,
                    frames,
                    covers,
                } = it.duties;
                for (mark, &coin, &frame, &cover) in izip!(&mut marks, coins, frames, covers) {
                    let is_steady = (coin == Coin::TAILS) & (cover >= it.needs);
                    *mark |= (u8::from(frame >= it.needs) * AUDIBLE) | (u8::from(is_steady) * up);
                }
            }
            marks
        };
        let mut order = groups.by_component();
        order.retain(|&post| !earshots[post].is_empty());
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
        // Each level's coin, its shift, and its contenders so far.
        let mut levels: Vec<(Coin, u32, u16)> = Vec::new();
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
            for source in &self.earshots[post] {
                let (id, duties, up, needs) = (source.id, source.duties, source.up, source.needs);
                let coin = duties.coins[packing];
                if coin == Coin::TAILS && self.receiver != Receiver::Capture {
                    continue;
                }
                if self.places[id].0 != packing {
                    // Each level has a column to itself, which no post meets twice in a run.
                    let number = 4 * post + levels.len() - earlier_levels;
                    let own = usize::from(coin != Coin::SHARED) * number * (columns >> 9);
                    let (_, shift, rows) = match levels.iter().rposition(|it| it.0 == coin) {
                        Some(level) => &mut levels[level],
                        None => levels.push_mut((coin, own as u32, 0)),
                    };
                    self.places[id] = (packing, self.contenders.len() as u16);
                    self.contenders.push(Contender {
                        coin,
                        shift: *shift,
                        row: *rows,
                        up,
                        posts: 0,
                    });
                    *rows += 1;
                }
                let contender = self.places[id].1;
                let ranges = [duties.frames[packing], duties.covers[packing]];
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
            [0, 1].map(|kind| on_air[kind] & Slots::all_if(arrival.ranges[kind] >= least))
        };
        for &post in &self.hearing {
            let (arrivals, mut heard) = (&self.arrivals[post], Slots::NONE);
            if self.receiver == Receiver::Capture {
                for speaker in arrivals {
                    let strength = f32::from(speaker.ranges[0]) / f32::from(speaker.needs);
                    let spare = (strength / CAPTURE_RANGE_RATIO).max(1.0);
                    let mut clear = within(speaker, speaker.needs)[0];
                    for other in arrivals
                        .iter()
                        .filter(|it| it.contender != speaker.contender)
                    {
                        if let Ok(least) = u16::try_from((spare * f32::from(other.needs)) as u32) {
                            let [frame, cover] = within(other, least);
                            clear = clear & !(frame | cover);
                        }
                    }
                    heard = heard | clear;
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
