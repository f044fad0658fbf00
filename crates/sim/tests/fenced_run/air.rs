//! Plays whole runs, slot by slot, on a channel with collisions, loss and shadowing.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use quiet_mesh_core::cells::{Act, Block, Layout, Load, Stage, Timetable};
use quiet_mesh_core::fence::{Fence, Gauges, Index, Step, range_ratio};
use quiet_mesh_core::fenced::{Clerk, Gather, Relay, Rover, Text};
use quiet_mesh_core::{Draws, Place, RadioRate, Slot, quorum_of};

/// The census's row: a tally of 32 bits, and 12 more.
pub const ROW_LEN: usize = 6;

/// Even between 0 and 1, and the same for the same `key`.
pub fn luck(key: impl Hash) -> f64 {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    (hasher.finish() >> 11) as f64 / (1u64 << 53) as f64
}

/// A fence and its class.
pub struct Site {
    pub layout: Arc<Layout>,
    pub timetable: Arc<Timetable>,
    /// The deviation of the logarithm of each path's range.
    shadowing: f64,
    gauges: Vec<Gauges>,
}

impl Site {
    pub fn new(fence: Fence, rovers: usize, radio: RadioRate) -> Site {
        let gauges = (0..fence.stations.len())
            .map(|it| Gauges::new(&fence, it as Index))
            .collect();
        let layout = Layout::new(fence, radio.turnaround_slots);
        let load = Load {
            rovers,
            crowd: 40,
            longest_row: 8,
            usual_row: ROW_LEN,
            motion_len: motion_len(rovers),
            bundle_len: 0,
            state_len: 0,
            radio,
        };
        Site {
            timetable: Arc::new(Timetable::new(layout.shape(), load).unwrap()),
            layout: Arc::new(layout),
            shadowing: 0.0,
            gauges,
        }
    }

    /// The same on rough ground, once its stations have measured for so many runs.
    pub fn rough(mut self, shadowing: f64, runs: u64, loss: f64) -> Site {
        self.shadowing = shadowing;
        for seed in 1 << 32..(1 << 32) + runs {
            let trial = Trial {
                seed,
                loss,
                ..Trial::default()
            };
            let played = play_blocks(&self, &trial, self.block(Stage::Naming).index);
            self.gauges = played.relays.iter().map(|it| it.gauges().clone()).collect();
        }
        self
    }

    pub fn block(&self, stage: Stage) -> Block {
        let mut blocks = self.timetable.blocks().iter();
        *blocks.find(|it| it.stage == stage).unwrap()
    }

    pub fn slots(&self) -> Slot {
        self.timetable.blocks().last().unwrap().first_slot
    }
}

/// As long as the book's: a head of 96 bytes, and 43 bits a row.
fn motion_len(rovers: usize) -> usize {
    96 + (43 * rovers).div_ceil(8)
}

pub fn row(seed: u64, rover: usize) -> Vec<u8> {
    // One rover in twenty has a longer entry, as after a restart.
    let len = ROW_LEN + 2 * usize::from(luck((seed, "long", rover)) < 0.05);
    Vec::from_iter((0..len).map(|it| (256.0 * luck((seed, rover, it))) as u8))
}

/// Its motion has a bit for each member, and then a hash of their rows that fills the room.
struct Members(usize);

pub fn motion_of<'a>(rovers: usize, rows: impl Iterator<Item = (u16, &'a [u8])>) -> Vec<u8> {
    let (mut motion, mut hasher) = (vec![0; motion_len(rovers)], blake3::Hasher::new());
    for (rover, row) in rows {
        motion[usize::from(rover) / 8] |= 1 << (rover % 8);
        hasher.update(row);
    }
    hasher
        .finalize_xof()
        .fill(&mut motion[rovers.div_ceil(8)..]);
    motion
}

pub fn is_member(motion: &[u8], rover: usize) -> bool {
    motion[rover / 8] >> (rover % 8) & 1 == 1
}

impl Clerk for Members {
    fn draft(&self, entries: &Gather) -> Text {
        match entries.rows().len() >= quorum_of(self.0) {
            true => Text::Motion(motion_of(self.0, entries.rows())),
            false => Text::Report(entries.rows().len().to_le_bytes().to_vec()),
        }
    }

    fn is_quorum(&self, _: &[u8], votes: &Gather) -> bool {
        votes.rows().len() >= quorum_of(self.0)
    }
}

/// One run's luck. Stations are numbered from the fixed ones, through the rovers, to the posts.
#[derive(Clone, Default)]
pub struct Trial {
    pub seed: u64,
    pub rovers: Vec<Place>,
    pub posts: Vec<Place>,
    pub loss: f64,
    /// Each station that loses power, with its first silent slot.
    pub deaths: Vec<(usize, Slot)>,
    /// Each station that starts anew, with the block in which it does.
    pub restarts: Vec<(usize, usize)>,
}

pub struct Played {
    pub relays: Vec<Relay>,
    pub rovers: Vec<Rover>,
    /// The rovers that were up to the end.
    pub live: Vec<usize>,
    /// Those of them that heard an invitation to enter.
    pub invited: Vec<usize>,
    /// A hash of all the plans of all fixed stations.
    pub fixed_plans: u64,
    /// The stage and the sender of each frame that each post heard.
    pub heard: Vec<Vec<(Stage, usize)>>,
}

impl Played {
    pub fn motion(&self, rover: usize) -> Option<&[u8]> {
        match self.rovers[rover].text()? {
            Text::Motion(motion) => Some(motion),
            Text::Report(_) => None,
        }
    }

    pub fn was_heard(&self, rover: usize) -> bool {
        let mut rows = self.relays.iter().flat_map(|it| it.entries().rows());
        rows.any(|it| usize::from(it.0) == rover)
    }

    /// The live rovers that commit as members.
    pub fn counted(&self) -> usize {
        let commits = self.live.iter().filter(|&&it| self.rovers[it].is_decided());
        commits
            .filter(|&&it| is_member(self.motion(it).unwrap(), it))
            .count()
    }
}

pub fn shadow(shadowing: f64, seed: u64, from: usize, to: usize) -> f64 {
    let [a, b] = [0, 1].map(|it| luck((seed, from.min(to), from.max(to), it)));
    let normal = (-2.0 * a.ln()).sqrt() * (std::f64::consts::TAU * b).cos();
    (shadowing * normal.min(4.0)).exp()
}

/// For each station, those that can reach it, each with the range that it needs.
fn paths(site: &Site, trial: &Trial) -> Vec<Vec<(usize, f64)>> {
    let fence = site.layout.fence();
    let fixed = fence.stations.iter().map(|it| it.place());
    let places = Vec::from_iter(fixed.chain(trial.rovers.iter().chain(&trial.posts).copied()));
    let (fixed, design) = (fence.stations.len(), fence.design);
    let path = |from: usize, to: usize| {
        let reach_m = if from < fixed {
            design.reach_m
        } else {
            design.range_m
        };
        let mut needed_m = places[from].distance(places[to]);
        if site.shadowing > 0.0 && needed_m < 8.0 * reach_m {
            // Rovers move between trials, and the fence stays.
            let seed = trial.seed * u64::from(from.max(to) >= fixed);
            needed_m /= shadow(site.shadowing, seed, from, to);
        }
        (from != to && needed_m <= reach_m).then_some((from, needed_m))
    };
    let senders = 0..fixed + trial.rovers.len();
    Vec::from_iter(
        (0..places.len()).map(|to| senders.clone().filter_map(|it| path(it, to)).collect()),
    )
}

pub fn play(site: &Site, trial: &Trial) -> Played {
    play_blocks(site, trial, usize::MAX)
}

fn play_blocks(site: &Site, trial: &Trial, blocks: usize) -> Played {
    let (layout, timetable) = (&site.layout, &site.timetable);
    let (design, fixed, load) = (
        layout.fence().design,
        layout.shape().stations,
        timetable.load(),
    );
    let (paths, ladder, seed) = (paths(site, trial), design.ladder(), trial.seed);
    let salt = |station: usize, start: usize| luck((seed, station, start)).to_bits();
    let relay = |station: usize, start| {
        let own = (station as Index, salt(station, start));
        Relay::new(
            layout.clone(),
            timetable.clone(),
            own,
            seed,
            site.gauges[station].clone(),
            start > 0,
        )
    };
    let rover = |number: usize, start| {
        let own = (number as u16, salt(fixed + number, start));
        let mut rover = Rover::new(layout.clone(), timetable.clone(), own, start > 0);
        rover.enter(row(seed, number));
        rover
    };
    let mut relays = Vec::from_iter((0..fixed).map(|it| relay(it, 0)));
    let mut rovers = Vec::from_iter((0..trial.rovers.len()).map(|it| rover(it, 0)));
    let stations = fixed + rovers.len();
    let mut dies = vec![Slot::MAX; stations];
    (trial.deaths.iter()).for_each(|&(it, slot)| dies[it] = dies[it].min(slot));
    let draws = Draws::new(blake3::hash(&seed.to_le_bytes()).as_bytes());
    let ranges_m = Vec::from_iter((0..=ladder.top().0).map(|it| ladder.range_m(Step(it))));
    let (mut fixed_plans, mut heard) = (DefaultHasher::new(), vec![Vec::new(); trial.posts.len()]);

    let mut is_invited = vec![false; stations];
    let muffled = range_ratio(-f64::from(design.muffle) * design.step_db);
    for block in timetable.blocks().iter().take(blocks) {
        for &(station, _) in trial.restarts.iter().filter(|it| it.1 == block.index) {
            match station.checked_sub(fixed) {
                Some(number) => rovers[number] = rover(number, block.index),
                None => relays[station] = relay(station, block.index),
            }
        }
        relays
            .iter_mut()
            .for_each(|it| it.begin(block, &Members(load.rovers)));
        rovers.iter_mut().for_each(|it| it.begin(block));
        if block.stage == Stage::Silence {
            rovers.iter_mut().for_each(Rover::cast_vote);
        }
        let relay_plans = Vec::from_iter(relays.iter().map(|it| it.plan(&draws)));
        let rover_plans = Vec::from_iter(rovers.iter().map(|it| it.plan(&draws)));
        for act in relay_plans.iter().flatten() {
            with_power(*act, |it| it.0).hash(&mut fixed_plans);
        }
        // The frames that a slow radio has yet to hand over: each one's slot, receiver, seal and body.
        let mut arriving: Vec<(usize, usize, u64, Vec<u8>)> = Vec::new();
        let turnaround = load.radio.turnaround_slots as usize;
        for offset in 0..block.slots + turnaround {
            for (at, to, seal, body) in arriving.extract_if(.., |it| it.0 + turnaround <= offset) {
                is_invited[to] |= (block.stage, block.nth) == (Stage::Invitations, 0);
                match to.checked_sub(fixed) {
                    Some(it) if rovers[it].binding() == Some(seal) => rovers[it].hear(at, &body),
                    None if relays[to].binding() == Some(seal) => relays[to].hear(at, &body),
                    _ => None,
                };
            }
            let slot = block.first_slot + offset as Slot;
            let act = |it: usize| match it.checked_sub(fixed) {
                _ if slot >= dies[it] || offset >= block.slots => Act::Sleep,
                Some(number) => with_power(rover_plans[number][offset], |()| design.range_m),
                None => with_power(relay_plans[it][offset], |it| ranges_m[usize::from(it.0)]),
            };
            let acts = Vec::from_iter((0..stations).map(act));
            let mut frames = vec![None; stations];
            for (to, paths) in paths.iter().enumerate() {
                let hearing = match acts.get(to) {
                    None | Some(Act::Listen) => 1.0,
                    Some(Act::ListenMuffled) => muffled,
                    _ => continue,
                };
                let mut reaching = paths.iter().filter(|&&(from, needed_m)| {
                    matches!(acts[from], Act::Frame(m) | Act::Noise(m) if hearing * m >= needed_m)
                });
                let (Some(&(from, _)), None) = (reaching.next(), reaching.next()) else {
                    continue;
                };
                if matches!(acts[from], Act::Noise(_)) || luck((seed, slot, to)) < trial.loss {
                    continue;
                }
                if let Some(post) = to.checked_sub(stations) {
                    heard[post].push((block.stage, from));
                    continue;
                }
                let frame: &Option<(u64, Vec<u8>)> = frames[from].get_or_insert_with(|| {
                    let mut body = vec![0; block.body_len];
                    let seal = match from.checked_sub(fixed) {
                        Some(it) => rovers[it]
                            .frame(offset, &mut body)
                            .and(rovers[it].binding()),
                        None => relays[from]
                            .frame(offset, &mut body)
                            .and(relays[from].binding()),
                    };
                    Some((seal?, body))
                });
                arriving.extend(frame.clone().map(|(seal, body)| (offset, to, seal, body)));
            }
            let speakers = relays
                .iter_mut()
                .zip(&acts)
                .filter(|it| matches!(it.1, Act::Frame(_)));
            speakers.for_each(|it| it.0.note_sent(offset));
        }
    }
    let live = Vec::from_iter((0..rovers.len()).filter(|it| dies[fixed + it] == Slot::MAX));
    Played {
        invited: live
            .iter()
            .copied()
            .filter(|it| is_invited[fixed + it])
            .collect(),
        live,
        fixed_plans: fixed_plans.finish(),
        relays,
        rovers,
        heard,
    }
}

fn with_power<P, Q>(act: Act<P>, convert: impl Fn(P) -> Q) -> Act<Q> {
    match act {
        Act::Sleep => Act::Sleep,
        Act::Listen => Act::Listen,
        Act::ListenMuffled => Act::ListenMuffled,
        Act::Frame(power) => Act::Frame(convert(power)),
        Act::Noise(power) => Act::Noise(convert(power)),
    }
}
