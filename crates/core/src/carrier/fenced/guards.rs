//! The guards that only late, replayed or missing frames test, which whole fleets seldom meet.

use alloc::collections::BTreeMap;

use super::*;
use crate::book::hash;
use crate::{Census, Class, FULL_RANGE, Fence, FleetPlanner, Place, Plan, Role};

const ROVERS: StationId = 5;

/// The frames that one station heard in a run.
type Tape = BTreeMap<Slot, Vec<u8>>;

struct Bench {
    fleet: Arc<Fleet>,
    keys: Keys,
}

impl Bench {
    fn new() -> Self {
        let map = FenceMap::new(Fence::straight(400.0, 250.0, ROVERS), 1).unwrap();
        let mut roles = vec![Role::Rover; ROVERS.into()];
        roles.extend(map.fence().relays.iter().map(|_| Role::Relay));
        let class = Class::new(roles.len(), 9, 1, 9);
        let fleet = Fleet::fenced(class, 0, roles, Arc::new(Census), map.into()).unwrap();
        let keys = Keys::new(&[1; 32], 0);
        Bench { fleet, keys }
    }

    fn root(&self) -> StationId {
        ROVERS + self.fleet.fence().unwrap().by_rank()[0] as StationId
    }

    fn outermost(&self) -> StationId {
        ROVERS + *self.fleet.fence().unwrap().by_rank().last().unwrap() as StationId
    }

    fn place(&self, id: StationId) -> Place {
        let (map, x_m) = (self.fleet.fence().unwrap(), 100.0 * f64::from(id));
        (map.index_of(id)).map_or(Place { x_m, y_m: 0.0 }, |it| map.place(it))
    }

    fn blocks(&self) -> impl Iterator<Item = Block> {
        (0..self.fleet.timing().blocks_per_run()).map(|it| self.fleet.timing().block(it))
    }

    fn start(&self, id: StationId, under_way_at_boot: bool) -> Fenced {
        let mut station = Fenced::new(self.fleet.clone(), id, id.into());
        station.start_run(&self.keys, under_way_at_boot);
        if id < ROVERS && station.takes_own_entry() {
            station.enter(Entry::of_lags(0, [0; 2], None, [0; _]).unwrap(), None);
        }
        station
    }

    /// Plays a run in which the rovers vote if they `save`, and a station is off where `is_off`.
    fn play(&self, save: bool, is_off: impl Fn(StationId, &Block) -> bool) -> Vec<(Fenced, Tape)> {
        let ids = 0..self.fleet.class().stations as StationId;
        let mut all = Vec::from_iter(ids.clone().map(|id| (self.start(id, false), Tape::new())));
        let (mut planner, mut plans) = (
            FleetPlanner::cells(&self.fleet),
            vec![Plan::default(); all.len()],
        );
        planner.start_run(&[2; 32]);
        for block in self.blocks() {
            for (station, _) in &mut all {
                station.advance(block.first_slot);
                if save
                    && station.station.id < ROVERS
                    && block.kind == PhaseKind::Silence
                    && station.motion().is_some()
                {
                    station.cast_vote();
                }
            }
            let cues = |id| all[usize::from(id)].0.cues();
            planner.plan_cued(block.index, |id| Some(self.place(id)), cues, &mut plans);
            let on = || ids.clone().filter(|&id| !is_off(id, &block));
            for (slot, at) in (block.first_slot..block.end_slot()).zip(0..) {
                for to in on() {
                    let reaches = |&from: &StationId| {
                        let plan = &plans[usize::from(from)];
                        let range = plan.ranges.get(at).unwrap_or(&FULL_RANGE);
                        let reach_m = 250.0 * f64::from(*range) / f64::from(FULL_RANGE);
                        let is_on = plan.transmit[at / 64] >> (at % 64) & 1 == 1;
                        is_on && self.place(from).distance(self.place(to)) <= reach_m
                    };
                    if let [from] = Vec::from_iter(on().filter(reaches))[..]
                        && from != to
                        && plans[usize::from(from)].speak.contains(&(at as u32))
                    {
                        let mut frame = vec![0; block.frame_len];
                        all[usize::from(from)].0.frame(slot, 0, &mut frame);
                        let (station, tape) = &mut all[usize::from(to)];
                        station.hear(slot, &frame);
                        tape.insert(slot, frame);
                    }
                }
            }
        }
        all
    }
}

fn replay(station: &mut Fenced, tape: &Tape, block: &Block) {
    station.advance(block.first_slot);
    let frames = tape.range(block.first_slot..block.end_slot());
    frames.for_each(|(&slot, frame)| station.hear(slot, frame));
}

/// Two tapes of one run with different motions: in the second, the last rover and the root are off.
fn two_motions(bench: &Bench) -> [Vec<(Fenced, Tape)>; 2] {
    let plays = [false, true].map(|is_short| {
        bench.play(true, |id, _| {
            is_short && [ROVERS - 1, bench.root()].contains(&id)
        })
    });
    assert!(digest(&plays[0][0].0) != digest(&plays[1][0].0));
    plays
}

fn digest(station: &Fenced) -> Option<u64> {
    station.round.as_ref().unwrap().spread.digest()
}

/// Hands over a tape's frames of the spreads late, as a driver may, or a fence that has met again.
fn hear_spreads(station: &mut Fenced, bench: &Bench, tape: &Tape) {
    let kind = |slot| bench.fleet.timing().block_at(slot).unwrap().kind;
    let frames = tape.iter().filter(|it| kind(*it.0) == PhaseKind::Spread);
    frames.for_each(|(&slot, frame)| station.hear(slot, frame));
}

#[test]
fn a_station_keeps_the_first_motion_that_it_holds_whole() {
    let bench = Bench::new();
    let [a, b] = two_motions(&bench);
    for (first, second) in [(&a[0], &b[0]), (&b[0], &a[0])] {
        // A parked rover is a relay too, and opens every frame of a spread.
        let mut station = bench.start(bench.outermost(), false);
        let last = bench
            .blocks()
            .filter(|it| it.kind == PhaseKind::Spread)
            .last();
        station.advance(last.unwrap().first_slot);
        hear_spreads(&mut station, &bench, &first.1);
        hear_spreads(&mut station, &bench, &second.1);
        assert!(
            digest(&station) == digest(&first.0),
            "guard: a second motion"
        );
    }
}

#[test]
fn a_relay_turns_to_no_other_motion_once_it_counts_for_one() {
    let bench = Bench::new();
    let (played, id) = (bench.play(true, |_, _| false), bench.outermost());
    let turns = [PhaseKind::Spread, PhaseKind::Endorsements].map(|kind| {
        let mut station = bench.start(id, false);
        station.advance(
            bench
                .blocks()
                .find(|it| it.kind == kind)
                .unwrap()
                .first_slot,
        );
        hear_spreads(&mut station, &bench, &played[usize::from(id)].1);
        digest(&station).is_some()
    });
    assert_eq!(turns, [true, false], "guard: one count for two motions");
}

/// Each block's frames from a run with one motion and from a run with another, mixed with any earlier ones.
#[test]
fn frames_in_any_order_give_a_station_no_motion_but_the_one_that_it_first_held() {
    let bench = Bench::new();
    let (played, mut given) = (two_motions(&bench), BTreeMap::new());
    for seed in 0..300 {
        let id = [0, bench.outermost()][seed as usize % 2];
        let mut station = bench.start(id, false);
        let (mut first, mut frames) = (None, Vec::new());
        for block in bench.blocks() {
            station.advance(block.first_slot);
            let tapes = played.iter().map(|it| &it[usize::from(id)].1);
            frames.extend(tapes.flat_map(|it| it.range(block.first_slot..block.end_slot())));
            let draw = |it: &(&Slot, &Vec<u8>)| mix(mix(seed, block.index), hash(it));
            frames.sort_by_cached_key(draw);
            for (&slot, frame) in Vec::from_iter(frames.extract_if(.., |it| draw(it) % 4 != 0)) {
                station.hear(slot, frame);
                let held = station.round.as_ref().unwrap().spread.motion.clone();
                first = first.or(held.clone());
                assert!(held == first, "guard: a second motion, in seed {seed}");
            }
        }
        // Each motion was endorsed in its own run, and nothing else may be.
        if let Some(motion) = station.motion() {
            let is_that_of = |it: &Vec<(Fenced, Tape)>| it[0].0.motion() == Some(motion);
            *given.entry(played.iter().position(is_that_of)).or_insert(0) += 1;
        }
    }
    assert_eq!(Vec::from_iter(given.into_keys()), [Some(0), Some(1)]);
}

#[test]
fn a_quorum_for_one_motion_is_none_for_another() {
    let bench = Bench::new();
    let (played, id) = (two_motions(&bench), 0);
    let is_given = played.each_ref().map(|counted| {
        let mut station = bench.start(id, false);
        for block in bench.blocks() {
            let is_counting = station
                .round
                .as_ref()
                .unwrap()
                .count_in(block.kind)
                .is_some();
            let heard = if is_counting { counted } else { &played[0] };
            replay(&mut station, &heard[usize::from(id)].1, &block);
        }
        station.motion().is_some()
    });
    assert_eq!(is_given, [true, false], "guard: another motion's quorum");
}

#[test]
fn no_motion_is_given_out_until_a_quorum_has_endorsed_it() {
    let bench = Bench::new();
    let quorum = bench.fleet.quorum() as StationId;
    for endorsers in [quorum - 1, quorum] {
        let played = bench.play(true, |id, block| {
            (endorsers..ROVERS).contains(&id) && block.kind == PhaseKind::Endorsements
        });
        let is_given = played.iter().any(|it| it.0.motion().is_some());
        assert_eq!(is_given, endorsers == quorum, "guard: too few endorsements");
    }
}

/// A clock that steps back lets a restarted station hear again what its earlier start answered.
#[test]
fn a_station_that_started_during_a_run_neither_enters_nor_seats_nor_endorses() {
    let bench = Bench::new();
    let played = bench.play(true, |_, _| false);
    let parts = [
        (0, PhaseKind::Entries, "a second entry"),
        (bench.root(), PhaseKind::Entries, "second seats"),
        (0, PhaseKind::Endorsements, "a second endorsement"),
    ];
    for (id, phase, harm) in parts {
        let takes_part = [false, true].map(|under_way_at_boot| {
            let mut station = bench.start(id, under_way_at_boot);
            bench.blocks().any(|block| {
                station.advance(block.first_slot);
                let (round, frame) = (
                    station.round.as_ref().unwrap(),
                    &mut vec![0; block.frame_len],
                );
                let speaks = |slot| round.speak(slot, &station.library, frame).is_some();
                let has_spoken =
                    block.kind == phase && (block.first_slot..block.end_slot()).any(speaks);
                replay(&mut station, &played[usize::from(id)].1, &block);
                has_spoken
            })
        });
        assert_eq!(takes_part, [true, false], "guard: {harm}");
    }
}

#[test]
fn a_seat_is_no_vote() {
    for save in [true, false] {
        let played = Bench::new().play(save, |_, _| false);
        assert!(played.iter().all(|it| it.0.motion().is_some()));
        let is_decided = played.iter().any(|it| it.0.is_decided());
        assert_eq!(is_decided, save, "guard: a vote with nothing saved");
    }
}

#[test]
fn a_relay_that_misses_the_roll_call_is_down_and_blames_no_other() {
    let bench = Bench::new();
    let sleeper = bench.outermost();
    let played = bench.play(true, |id, block| {
        id == sleeper && block.kind == PhaseKind::RollCall
    });
    let down = played[0].0.motion().unwrap().relays_down();
    assert_eq!(down, [sleeper], "guard: the wrong relays are down");
}

/// A rover that has missed the later echoes still takes the parcels for its own.
#[test]
fn parcels_stay_with_the_seat_that_they_were_given_to() {
    let bench = Bench::new();
    let timetable = bench.fleet.timing().timetable.as_ref().unwrap();
    let mut seating = Seating::default();
    for (id, want) in [(0, seats::Want::Idle), (1, seats::Want::Urgent)] {
        seating.hear(Sign { id, salt: 0 }, Some((want, 0)));
        seating.grant_parcels(timetable);
        let given = seating.echo(timetable).parcels;
        assert_eq!(given, Some(0), "guard: parcels for a second seat");
    }
}

/// The second attempt would hide it, and the run would have none to spare.
#[test]
fn a_relay_that_hears_nothing_names_no_root() {
    let bench = Bench::new();
    let played = bench.play(true, |_, _| false);
    let has_name = [&played[usize::from(bench.root())].1, &Tape::new()].map(|tape| {
        let mut station = bench.start(bench.root(), false);
        let blocks = bench
            .blocks()
            .take_while(|it| it.kind != PhaseKind::Entries);
        blocks.for_each(|block| replay(&mut station, tape, &block));
        station.round.unwrap().naming.standing.name.is_some()
    });
    assert_eq!(has_name, [true, false], "guard: a deaf root");
}
