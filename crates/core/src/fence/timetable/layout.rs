//! Which slots of a block are whose. It follows from the fence, and is the same on every machine.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use fixedbitset::FixedBitSet;
use once_cell::race::OnceBox;

use super::shape::Shape;
use super::waves::{CYCLE, Waves};
use crate::fence::{Fence, Index, Step};
use crate::wire::mix::mix;

/// Terrain may carry an answer this much further than to its listener.
const ANSWER_MARGIN: f64 = 1.4;

/// The same for a call request and its acknowledgement.
const CALL_REQUEST_MARGIN: f64 = 1.2;

/// In rovers' ranges. Listeners that are further apart invite and echo in one slot: on flat ground,
/// and on ground that had to be sounded.
const ECHOES_APART: [f64; 2] = [3.0, 5.0];

/// In reaches. The same for verdicts, and for the round in which every station has a slot.
const VERDICTS_APART: f64 = 2.5;

/// In rovers' ranges. A listener that is further from one that is down has too unlike covers to borrow its slots.
const BORROWERS_APART: f64 = 1.25;

/// A fence, with all that is worked out from it.
pub struct Layout {
    fence: Fence,
    /// The listeners of each colour.
    open: Vec<Vec<Index>>,
    turnaround: u64,
    shape: Option<Shape>,
    slotting: OnceBox<Slotting>,
}

/// What only fixed stations need.
struct Slotting {
    /// For each listener its roll, and for each station the listeners that it answers.
    rolls: Vec<Vec<(Index, u16)>>,
    answers: Vec<Vec<(Index, u16)>>,
    call_slots: BTreeMap<Index, usize>,
    echo_slots: BTreeMap<Index, usize>,
    verdict_slots: BTreeMap<Index, usize>,
    heartbeat_slots: BTreeMap<Index, usize>,
    /// The stations that each one reaches at full power.
    links: Vec<Vec<Index>>,
    turns: Vec<u64>,
    through_turns: Vec<u64>,
    depths_m: Vec<f64>,
    depth_m: f64,
    ranks: Vec<u16>,
    shape: Shape,
}

impl Layout {
    /// For a [valid](Fence::validate) fence, whose radios need `turnaround` slots to pass a frame on.
    pub fn new(fence: Fence, turnaround: u64) -> Layout {
        let layout = Layout::of_shape(fence, turnaround, None);
        layout.slotting();
        layout
    }

    /// The same for a rover, whose class has the `shape`. It is spared the work of giving out the slots.
    pub fn of_shape(fence: Fence, turnaround: u64, shape: Option<Shape>) -> Layout {
        Layout {
            open: (0..fence.colours()).map(|it| fence.listeners(it)).collect(),
            fence,
            turnaround,
            shape,
            slotting: OnceBox::new(),
        }
    }

    /// The same with the time for news that its class has `stated`, which is what rovers go by.
    pub fn timed_as(self, stated: Shape) -> Layout {
        let shape = Some(Shape {
            crossing: stated.crossing,
            pace: stated.pace,
            ..self.shape()
        });
        Layout { shape, ..self }
    }

    fn slotting(&self) -> &Slotting {
        crate::basics::Fixed::station();
        self.slotting.get_or_init(|| self.give_out_slots().into())
    }

    fn give_out_slots(&self) -> Slotting {
        let (fence, open) = (&self.fence, &self.open);
        let places = &Vec::from_iter(fence.stations.iter().map(|it| it.place()));
        let stations = || 0..places.len() as Index;
        let reaches = |a, b| a != b && fence.path_m(a, b) <= fence.design.reach_m;
        let reached = |a| Vec::from_iter(stations().filter(|&b| reaches(a, b)));
        let links = Vec::from_iter(stations().map(reached));
        let waves = Waves::new(
            (places, &links),
            |it| fence.stations[it].colour.is_none(),
            fence.design.reach_m,
            self.turnaround,
        );
        let nearest_first = |distances_m: &[f64]| {
            let mut all = Vec::from_iter(stations());
            all.sort_by_key(|&it| distances_m[usize::from(it)].to_bits());
            all
        };
        let mut ranks = vec![0; places.len()];
        for (rank, it) in (0..).zip(nearest_first(&waves.depths_m)) {
            ranks[usize::from(it)] = rank;
        }
        let (mut rolls, mut answers) = (
            vec![Vec::new(); places.len()],
            vec![Vec::new(); places.len()],
        );
        let mut pairs = Vec::new();
        for open in open {
            for &listener in open {
                pairs.extend(
                    fence
                        .roll(listener, open)
                        .into_iter()
                        .map(|it| (it, listener)),
                );
            }
        }
        // Every path of every station would take 30 MB on a fence of 1,700.
        let mut loudest_m = vec![0.0f64; places.len()];
        for &(station, listener) in &pairs {
            let loudest_m = &mut loudest_m[usize::from(station)];
            *loudest_m = loudest_m.max(ANSWER_MARGIN * fence.path_m(station, listener));
        }
        let paths_from = |station: Index| {
            let paths = (open.iter().flatten()).map(|&it| (fence.path_m(station, it), it));
            let mut paths =
                Vec::from_iter(paths.filter(|it| it.0 <= loudest_m[usize::from(station)]));
            paths.sort_unstable_by_key(|(path_m, _)| path_m.to_bits());
            paths
        };
        let paths = Vec::from_iter((0..places.len() as Index).map(paths_from));
        let all = nearest_first(&waves.from_middle_m);
        let is_listener = |&it: &Index| fence.stations[usize::from(it)].colour.is_some();
        let listeners = Vec::from_iter(all.iter().copied().filter(is_listener));
        let (range_m, reach_m) = (fence.design.range_m, fence.design.reach_m);
        let apart_m = |a: Index, b: Index| places[usize::from(a)].distance(places[usize::from(b)]);
        let echoes_m = ECHOES_APART[usize::from(!fence.soundings.is_empty())] * range_m;
        let echo_slots = pack(&listeners, |a, b| apart_m(a, b) < echoes_m);
        let call_slots = pack_call_requests(fence, open, &listeners);
        // A sounded path may be far longer than the reach.
        let jams = |a: Index, b: Index| {
            let is_near = |&&it: &&Index| apart_m(it, b) <= reach_m;
            (links[usize::from(a)].iter().filter(is_near))
                .any(|it| links[usize::from(b)].contains(it))
        };
        let clashes = |a, b| match apart_m(a, b) / reach_m {
            ..VERDICTS_APART => true,
            _ => !fence.soundings.is_empty() && (jams(a, b) || jams(b, a)),
        };
        let [verdict_slots, heartbeat_slots] = [&listeners, &all].map(|it| pack(it, clashes));
        let packing = match fence.design.powers_add {
            // One frame at full power answers every listener.
            true => Vec::from_iter(
                pairs
                    .iter()
                    .map(|(station, _)| heartbeat_slots[station] as u16),
            ),
            false => pack_answers(fence, &paths, &pairs),
        };
        for (&slot, &(station, listener)) in packing.iter().zip(&pairs) {
            rolls[usize::from(listener)].push((station, slot));
            answers[usize::from(station)].push((listener, slot));
        }
        let answer_slots = packing.iter().map(|&it| usize::from(it) + 1);
        let shape = Shape {
            stations: places.len(),
            colours: open.len(),
            callers: 1 + usize::from(fence.design.callers),
            answer_slots: answer_slots.max().unwrap_or(1),
            call_slots: call_slots.values().max().map_or(1, |it| it + 1),
            echo_slots: echo_slots.values().max().map_or(1, |it| it + 1),
            verdict_slots: verdict_slots.values().max().map_or(1, |it| it + 1),
            heartbeat_slots: heartbeat_slots.values().max().map_or(1, |it| it + 1),
            crossing: waves.crossing,
            pace: waves.pace,
        };
        Slotting {
            turns: waves.turns,
            through_turns: waves.through_turns,
            depth_m: waves.depths_m.iter().copied().fold(1.0, f64::max),
            depths_m: waves.depths_m,
            links,
            rolls,
            answers,
            call_slots,
            echo_slots,
            verdict_slots,
            heartbeat_slots,
            ranks,
            shape,
        }
    }

    /// The fence.
    pub fn fence(&self) -> &Fence {
        &self.fence
    }

    /// What a class says of it.
    pub fn shape(&self) -> Shape {
        self.shape.unwrap_or_else(|| self.slotting().shape)
    }

    /// None for a guard.
    pub fn colour(&self, station: Index) -> Option<usize> {
        let station = self.fence.stations.get(usize::from(station))?;
        station.colour.map(usize::from)
    }

    /// The listeners of a colour.
    pub fn open(&self, colour: usize) -> &[Index] {
        &self.open[colour]
    }

    /// The two halves of a colour's slots. Slots in which cells are open fall to all halves in turn.
    pub fn halves(&self, colour: usize) -> [usize; 2] {
        [colour, colour + self.open.len()]
    }

    /// Those that borrow the halves of a `listener` that is down: its nearest neighbour on each side.
    /// Only callers can keep it from opening beside them, so a fence with none lends nothing.
    pub fn borrowers(&self, listener: Index) -> Vec<Index> {
        let (design, own) = (self.fence.design, self.colour(listener));
        let mut near = Vec::from_iter(self.links(listener).iter().copied().filter(|&it| {
            self.colour(it).zip(own).is_some_and(|(a, b)| a != b)
                && self.apart_m(it, listener) <= BORROWERS_APART * design.range_m
                && design.callers > 0
        }));
        near.sort_by_key(|&it| self.apart_m(it, listener).to_bits());
        let is_opposite = |&&it: &&Index| self.apart_m(it, near[0]) > self.apart_m(it, listener);
        let both = near
            .first()
            .into_iter()
            .chain(near.iter().find(is_opposite));
        both.copied().collect()
    }

    /// The distance between two stations.
    pub fn apart_m(&self, a: Index, b: Index) -> f64 {
        let place = |it: Index| self.fence.stations[usize::from(it)].place();
        place(a).distance(place(b))
    }

    /// The power of a listener's first turns: half way to the next of its colour, which has the same ones.
    pub(crate) fn first_turns_step(&self, listener: Index) -> Step {
        let (design, own) = (self.fence.design, self.colour(listener));
        let rivals = (own.iter().flat_map(|&it| self.open(it))).filter(|&&it| it != listener);
        let next_m = (rivals.map(|&it| self.apart_m(it, listener))).fold(design.reach_m, f64::min);
        (design.ladder().short_of(next_m / 2.0)).unwrap_or(design.ladder().top())
    }

    /// How ill one station would do in another's turns. To be as far along the fence counts most, so
    /// that guards bridge a flood.
    pub(crate) fn unlikeness_m(&self, a: Index, b: Index) -> f64 {
        let [depth_a, depth_b] = [a, b].map(|it| self.slotting().depths_m[usize::from(it)]);
        (depth_a - depth_b).abs() + self.apart_m(a, b) / 4.0
    }

    /// What a link adds to a way. One across the neck of a bend counts as the way round, which can carry a load.
    pub(crate) fn hop_m(&self, a: Index, b: Index) -> f64 {
        let [depth_a, depth_b] = [a, b].map(|it| self.slotting().depths_m[usize::from(it)]);
        self.apart_m(a, b).max((depth_a - depth_b).abs())
    }

    /// From the centre to the furthest station.
    pub(crate) fn depth_m(&self) -> f64 {
        self.slotting().depth_m
    }

    /// How much of that way out `station` stands.
    pub(crate) fn depth_share(&self, station: Index) -> f64 {
        self.slotting().depths_m[usize::from(station)] / self.depth_m()
    }

    /// Whether the waves of both sides reach `station`, so that it would do as a root.
    pub(crate) fn is_near_centre(&self, station: Index) -> bool {
        self.slotting().depths_m[usize::from(station)] <= self.fence.design.reach_m / 2.0
    }

    /// 0 at the centre, and higher further out.
    pub fn rank(&self, station: Index) -> u16 {
        self.slotting().ranks[usize::from(station)]
    }

    /// The listeners that `station` answers.
    pub(crate) fn answers(&self, station: Index) -> impl Iterator<Item = (Index, u16)> {
        self.slotting().answers[usize::from(station)]
            .iter()
            .copied()
    }

    /// Whether a listener in its reach has `station` on its roll. None has a guard far between two floors.
    pub(crate) fn is_on_a_roll(&self, station: Index) -> bool {
        (self.answers(station)).any(|(listener, _)| self.links(station).contains(&listener))
    }

    /// The stations that answer `listener`.
    pub(crate) fn roll(&self, listener: Index) -> &[(Index, u16)] {
        &self.slotting().rolls[usize::from(listener)]
    }

    pub(crate) fn heartbeat_slot(&self, station: Index) -> usize {
        self.slotting().heartbeat_slots[&station]
    }

    pub(crate) fn verdict_slot(&self, listener: Index) -> Option<usize> {
        self.slotting().verdict_slots.get(&listener).copied()
    }

    /// A listener's slot in each round of call requests or acknowledgements.
    pub(crate) fn call_slot(&self, listener: Index) -> Option<usize> {
        self.slotting().call_slots.get(&listener).copied()
    }

    /// A listener's slot in each round of invitations or echoes.
    pub(crate) fn echo_slot(&self, listener: Index) -> Option<usize> {
        self.slotting().echo_slots.get(&listener).copied()
    }

    pub(crate) fn links(&self, station: Index) -> &[Index] {
        &self.slotting().links[usize::from(station)]
    }

    /// Whether it speaks at `offset` in the beacon. That comes before the roll call, so nobody takes another's turns.
    pub(crate) fn sends_beacon(&self, station: Index, offset: usize) -> bool {
        self.turns(station) >> (offset % CYCLE) & 1 == 1
    }

    /// Its turns in a cycle of the waves while all are up, as bits.
    pub(crate) fn turns(&self, station: Index) -> u64 {
        self.slotting().turns[usize::from(station)]
    }

    /// The same in the waves that go through the centre.
    pub(crate) fn through_turns(&self, station: Index) -> u64 {
        self.slotting().through_turns[usize::from(station)]
    }
}

/// Gives each answer the first slot in which it reaches no listener that waits for another, and no
/// other reaches its own. The loudest go first, and equals in no order.
/// `paths` has each station's to the listeners that its answers may reach, the shortest first.
fn pack_answers(fence: &Fence, paths: &[Vec<(f64, Index)>], pairs: &[(Index, Index)]) -> Vec<u16> {
    let reach_m = fence.design.reach_m;
    let mut due = Vec::from_iter(0..pairs.len());
    due.sort_by_cached_key(|&nth| {
        let (station, listener) = pairs[nth];
        let tenths = (10.0 * fence.path_m(station, listener) / reach_m) as u64;
        (Reverse(tenths), mix(0, nth as u64))
    });
    // For each station: the slots in which it is reached, must hear, and speaks.
    let mut busy = vec![FixedBitSet::new(); fence.stations.len()];
    let mut waits = busy.clone();
    let (mut speaks, mut slots) = (busy.clone(), vec![0; pairs.len()]);
    for nth in due {
        let (station, listener) = pairs[nth];
        let loud_m = ANSWER_MARGIN * fence.path_m(station, listener);
        let paths = &paths[usize::from(station)];
        let reached = &paths[..paths.partition_point(|&(path_m, _)| path_m <= loud_m)];
        let mut taken = busy[usize::from(listener)].clone();
        taken.union_with(&speaks[usize::from(station)]);
        (reached.iter()).for_each(|&(_, it)| taken.union_with(&waits[usize::from(it)]));
        let slot = taken.zeroes().next().unwrap_or(taken.len());
        (reached.iter()).for_each(|&(_, it)| busy[usize::from(it)].grow_and_insert(slot));
        waits[usize::from(listener)].grow_and_insert(slot);
        speaks[usize::from(station)].grow_and_insert(slot);
        slots[nth] = slot as u16;
    }
    slots
}

/// Two listeners share a slot if neither's call request reaches the other's standby, nor its acknowledgements the other.
fn pack_call_requests(
    fence: &Fence,
    open: &[Vec<Index>],
    listeners: &[Index],
) -> BTreeMap<Index, usize> {
    let standbys =
        |open: &Vec<Index>| Vec::from_iter(open.iter().map(|&it| (it, fence.standby(it, open))));
    let standby = BTreeMap::from_iter(open.iter().flat_map(standbys));
    let loud_m = |from, to| CALL_REQUEST_MARGIN * fence.path_m(from, to);
    let jams = |a: Index, b: Index| {
        let call_request_m = (standby[&a].iter().map(|&it| loud_m(a, it))).fold(0.0, f64::max);
        standby[&b]
            .iter()
            .any(|&it| fence.path_m(a, it) <= call_request_m)
            || (standby[&a].iter()).any(|&it| fence.path_m(it, b) <= loud_m(it, a))
    };
    // Where paths are distances, no jam spans more than a standby's and a call request's.
    let longest_m = (standby.iter()).flat_map(|(&a, all)| all.iter().map(move |&it| (a, it)));
    let longest_m = longest_m.fold(1.0f64, |most, (a, it)| most.max(fence.path_m(a, it)));
    let is_far = |a, b| {
        fence.soundings.is_empty() && fence.path_m(a, b) > (CALL_REQUEST_MARGIN + 1.01) * longest_m
    };
    pack(listeners, |a, b| {
        !is_far(a, b) && (jams(a, b) || jams(b, a))
    })
}

/// Gives each station the first slot that is not taken by one with which it `clashes`.
fn pack(stations: &[Index], clashes: impl Fn(Index, Index) -> bool) -> BTreeMap<Index, usize> {
    let mut slots = BTreeMap::new();
    for &station in stations {
        let near = slots.iter().filter(|&(&other, _)| clashes(other, station));
        let taken = Vec::from_iter(near.map(|(_, &slot)| slot));
        let slot = (0..).find(|it| !taken.contains(it));
        slots.insert(station, slot.expect("slots have no end"));
    }
    slots
}
