//! Exact calculation on the laws of speaking. The product's functions are played with random streams that take
//! every outcome in turn, so nothing is sampled, and only the rounding of `f64` is left.

use std::collections::BTreeMap;

use quiet_mesh_core::Draws;
use quiet_mesh_core::fence::access::{KeyedStream, StreamOwner};
use quiet_mesh_core::fence::timetable::{Law, RandomStream, Round, Voice};

/// What rounding may add up to.
const ROUNDING: f64 = 1e-11;

/// Follows one path of choices, and notes how many there were at each step.
#[derive(Default)]
struct Path {
    taken: Vec<(u32, u32)>,
    depth: usize,
    weight: f64,
    /// A choice among so many always gives 0.
    pinned: u32,
}

impl Path {
    fn choose(&mut self, count: u32) -> u32 {
        if self.depth == self.taken.len() {
            self.taken.push((0, count));
        }
        self.depth += 1;
        self.taken[self.depth - 1].0
    }
}

impl RandomStream for Path {
    fn below(&mut self, count: u32) -> u32 {
        if count == self.pinned {
            return 0;
        }
        self.weight /= f64::from(count);
        self.choose(count)
    }

    fn chance(&mut self, probability: f64) -> bool {
        let happens = self.choose(2) == 1;
        self.weight *= if happens {
            probability
        } else {
            1.0 - probability
        };
        happens
    }

    /// The tanh-sinh rule, which integrates a smooth function to the last digits, whatever its ends.
    fn fraction(&mut self) -> f64 {
        const STEP: f64 = 0.05;
        let node = (f64::from(self.choose(125)) - 62.0) * STEP;
        let fraction = 1.0 / (1.0 + (std::f64::consts::PI * node.sinh()).exp());
        self.weight *= STEP * std::f64::consts::PI * node.cosh() * fraction * (1.0 - fraction);
        fraction
    }
}

/// Every outcome of `throw`, with its chance.
fn outcomes<T>(pinned: u32, throw: impl Fn(&mut Path) -> T) -> Vec<(T, f64)> {
    let (mut path, mut all) = (
        Path {
            pinned,
            ..Path::default()
        },
        Vec::new(),
    );
    loop {
        (path.depth, path.weight) = (0, 1.0);
        let outcome = throw(&mut path);
        all.extend((path.weight > 0.0).then_some((outcome, path.weight)));
        while path.taken.pop_if(|it| it.0 + 1 == it.1).is_some() {}
        match path.taken.last_mut() {
            Some(last) => last.0 += 1,
            None => return all,
        }
    }
}

/// A round is the first attempt that does not fail.
fn rounds(law: &Law, pinned: u32) -> Vec<(Round, f64)> {
    let attempts = outcomes(pinned, |random_stream| law.attempt(random_stream));
    let mut rounds = Vec::from_iter(attempts.into_iter().filter_map(|it| Some((it.0?, it.1))));
    let total: f64 = rounds.iter().map(|it| it.1).sum();
    rounds.iter_mut().for_each(|it| it.1 /= total);
    rounds
}

/// The chances that a rover is silent, and that it sends a frame.
fn voice(law: &Law, round: Round, number: u32) -> [f64; 2] {
    struct Coin(Option<f64>, bool);
    impl RandomStream for Coin {
        fn chance(&mut self, probability: f64) -> bool {
            assert!(self.0.replace(probability).is_none(), "one toss");
            self.1
        }
        fn below(&mut self, _: u32) -> u32 {
            unreachable!("one toss")
        }
        fn fraction(&mut self) -> f64 {
            unreachable!("one toss")
        }
    }
    let (mut heads, mut tails) = (Coin(None, true), Coin(None, false));
    let [on, off] = [&mut heads, &mut tails].map(|it| law.voice(round, number, it));
    let p = heads.0.unwrap_or(0.0);
    [Voice::Silent, Voice::Frame]
        .map(|it| p * f64::from(on == it) + (1.0 - p) * f64::from(off == it))
}

/// The chance that a post hears a frame in `round`, if these rovers and callers reach it.
fn heard(law: &Law, round: Round, crowd: impl Iterator<Item = u32>, callers: u8) -> f64 {
    let [none, one] = crowd.fold([1.0, 0.0], |[none, one], number| {
        let [silent, frame] = voice(law, round, number);
        [none * silent, one * silent + none * frame]
    });
    match members(callers.into())
        .filter(|&it| round.calls(it as u8))
        .count()
    {
        0 => one,
        1 => none,
        _ => 0.0,
    }
}

fn members(set: u32) -> impl Iterator<Item = u32> {
    (0..u32::BITS).filter(move |it| set >> it & 1 == 1)
}

#[test]
fn a_slot_sounds_alike_for_every_set_of_rovers_and_every_set_of_live_callers() {
    for (rovers, callers) in [
        (1, 1),
        (1, 2),
        (1, 3),
        (1, 4),
        (2, 3),
        (5, 1),
        (6, 3),
        (5, 4),
    ] {
        for ceiling in [0.02, 0.4, 1.0] {
            let law = Law::contest(rovers, callers, ceiling);
            let rounds = rounds(&law, 0);
            for (crowd, live) in
                (0..1 << rovers).flat_map(|it| (1..1 << callers).map(move |live| (it, live)))
            {
                let each = rounds
                    .iter()
                    .map(|it| it.1 * heard(&law, it.0, members(crowd), live));
                let off = each.sum::<f64>() - 1.0 / law.slots_a_frame();
                assert!(off.abs() < ROUNDING, "{law:?}, {crowd:b}, {live:b}: {off}");
            }
        }
    }
}

/// To turn a crowd round the roster is to draw another leader, so one leader stands for all.
#[test]
fn a_slot_sounds_alike_from_an_empty_cell_to_a_depot_of_800() {
    for ceiling in [0.07, 0.7] {
        let law = Law::contest(800, 3, ceiling);
        let rounds = rounds(&law, 800);
        for apart in [800, 20, 1] {
            let crowd = |turn| (turn..800).step_by(apart as usize);
            let turned = |round| {
                (0..apart)
                    .map(|it| heard(&law, round, crowd(it), 0b100))
                    .sum::<f64>()
            };
            let each = rounds
                .iter()
                .map(|it| it.1 * turned(it.0) / f64::from(apart));
            let off = each.sum::<f64>() - 1.0 / law.slots_a_frame();
            assert!(off.abs() < ROUNDING, "{ceiling}, one in {apart}: {off}");
        }
    }
}

/// They take turns from the run after one has heard the other admitted.
#[test]
#[should_panic(expected = "copies show")]
fn known_issue_two_copies_of_one_rover_that_have_not_met_leave_a_post_s_rate_alone() {
    let law = Law::contest(6, 3, 0.4);
    let each =
        (rounds(&law, 0).into_iter()).map(|it| it.1 * heard(&law, it.0, [2, 2].into_iter(), 1));
    let off = each.sum::<f64>() - 1.0 / law.slots_a_frame();
    assert!(off.abs() < ROUNDING, "copies show: {off}");
}

/// Each takes every turn of the hail for its own.
#[test]
#[should_panic(expected = "they show")]
fn known_issue_two_rovers_that_hail_in_one_cell_leave_a_post_s_rate_alone() {
    let law = Law::poll(3);
    let each =
        (rounds(&law, 0).into_iter()).map(|it| it.1 * heard(&law, it.0, [0, 0].into_iter(), 1));
    let off = each.sum::<f64>() - 1.0 / law.slots_a_frame();
    assert!(off.abs() < ROUNDING, "they show: {off}");
}

const SLOTS: usize = 3;
const ROVERS: u32 = 3;
const ALL: u8 = 0b111;

/// One broken rule.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    FramesForNoise,
    NoNoise,
    CeilingFollowsCrowd,
    SharedReservation,
    DrawsSoundTwice,
}

/// What one post hears of a block of a contest or a poll.
#[derive(Clone, Copy, Debug)]
struct Case {
    is_poll: bool,
    flaw: Flaw,
    /// The callers that reach it in each slot, and the rovers.
    callers: [u8; SLOTS],
    rovers: u32,
}

/// All that bears on a slot: the poll's turn, and the rovers that still speak in the cell.
type State = (u32, u32);

/// For each set of rovers that send frames, each that sends noise, and each of callers: its chance.
type Sendings = BTreeMap<(u32, u32, u8), f64>;

fn sendings(case: Case, slot: usize, (turn, crowd): State) -> Sendings {
    let law = match case.flaw {
        _ if case.is_poll => Law::poll(3),
        Flaw::CeilingFollowsCrowd => {
            Law::contest(ROVERS, 3, 1.0 / f64::from(crowd.count_ones() + 1))
        }
        _ => Law::contest(ROVERS, 3, (slot + 1) as f64 / 4.0),
    };
    let has_turn = |rover| rover == turn || case.flaw == Flaw::SharedReservation;
    let speakers = Vec::from_iter(members(crowd).filter(|&it| !case.is_poll || has_turn(it)));
    let mut all = Sendings::new();
    for (round, chance) in rounds(&law, 0) {
        let callers = (0..3).map(|it| u8::from(round.calls(it)) << it).sum();
        let sets = |random_stream: &mut Path| {
            speakers.iter().fold((0, 0), |(frames, noise), &rover| {
                match (
                    law.voice(round, rover * u32::from(!case.is_poll), random_stream),
                    case.flaw,
                ) {
                    (Voice::Silent, _) | (Voice::Noise, Flaw::NoNoise) => (frames, noise),
                    (Voice::Frame, _) | (_, Flaw::FramesForNoise) => (frames | 1 << rover, noise),
                    (Voice::Noise, _) => (frames, noise | 1 << rover),
                }
            })
        };
        for ((frames, noise), own) in outcomes(0, sets) {
            *all.entry((frames, noise, callers)).or_default() += chance * own;
        }
    }
    all
}

#[derive(Default)]
struct Recorder(BTreeMap<(usize, State), Sendings>);

impl Recorder {
    /// The chance of each recording, if each rover is silent from the slot of its death on. One that
    /// the listener hears in a contest mostly hears its echo, and then stops.
    fn recordings(&mut self, case: Case, deaths: [usize; ROVERS as usize]) -> [f64; 1 << SLOTS] {
        let mut states = BTreeMap::from([((0, (0, (1 << ROVERS) - 1), None), 1.0)]);
        for slot in 0..SLOTS {
            let live: u32 = (0..ROVERS)
                .map(|it| u32::from(slot < deaths[it as usize]) << it)
                .sum();
            for ((recording, (turn, crowd), first), before) in std::mem::take(&mut states) {
                let state = (turn, crowd & live);
                let drawn = self
                    .0
                    .entry((slot, state))
                    .or_insert_with(|| sendings(case, slot, state));
                let again = first.map(|it| Sendings::from([(it, 1.0)]));
                for (&sent @ (frames, noise, callers), chance) in again.as_ref().unwrap_or(drawn) {
                    let reaching = (frames & case.rovers).count_ones()
                        + (callers & case.callers[slot]).count_ones();
                    let is_heard = reaching == 1 && noise & case.rovers == 0;
                    let is_admitted = !case.is_poll && frames.count_ones() == 1 && callers == 0;
                    let turn = (turn + u32::from(case.is_poll && callers == 0)) % ROVERS;
                    let first = Some(sent).filter(|_| case.flaw == Flaw::DrawsSoundTwice);
                    for (left, share) in [
                        (state.1 & !(frames * u32::from(is_admitted)), 0.8),
                        (state.1, 0.2),
                    ] {
                        let first = first.map(|it| (it.0 & live, it.1 & live, it.2));
                        let next = (recording << 1 | usize::from(is_heard), (turn, left), first);
                        *states.entry(next).or_default() += before * chance * share;
                    }
                }
            }
        }
        let mut recordings = [0.0; 1 << SLOTS];
        states
            .into_iter()
            .for_each(|(it, chance)| recordings[it.0] += chance);
        recordings
    }

    /// The most that any rovers, dying at any time, move the recordings from those of an empty cell.
    fn leak(&mut self, case: Case) -> f64 {
        let empty = self.recordings(case, [0; 3]);
        let distance = |deaths| {
            let apart = self.recordings(case, deaths).into_iter().zip(empty);
            apart.map(|(a, b)| (a - b).abs() / 2.0).sum()
        };
        every_death().map(distance).fold(0.0, f64::max)
    }
}

/// Each way for three stations to die in a slot, or to live.
fn every_death() -> impl Iterator<Item = [usize; 3]> {
    (0..(SLOTS + 1).pow(3)).map(|it| [0, 1, 2].map(|nth| it / (SLOTS + 1).pow(nth) % (SLOTS + 1)))
}

/// A caller that does not reach the post is one that died before the first slot.
#[test]
fn a_recording_has_one_distribution_whichever_rovers_and_two_callers_die_in_any_slot() {
    for is_poll in [false, true] {
        let (mut recorder, mut cases) = (Recorder::default(), 0);
        for deaths in every_death().filter(|it| it.contains(&SLOTS)) {
            let live = |slot| (0..3).map(|it| u8::from(slot < deaths[it]) << it).sum();
            for rovers in 1..1 << ROVERS {
                let (flaw, callers) = (Flaw::None, std::array::from_fn(live));
                let case = Case {
                    is_poll,
                    flaw,
                    callers,
                    rovers,
                };
                assert!(recorder.leak(case) < ROUNDING, "{case:?}");
                cases += 1;
            }
        }
        assert_eq!(cases, 37 * 7);
    }
}

/// The chance of each recording of two polls, with two slots each. The listener names first the rover that it has not
/// heard, and any rover may miss that echo. `stale` ones then keep the turns that they had.
fn polled_recordings(deaths: [usize; 2], is_stale: bool) -> BTreeMap<Vec<bool>, f64> {
    let law = Law::poll(3);
    let record = |luck: &mut Path| {
        let (mut recording, mut named, mut places) = (Vec::new(), vec![0, 1], [None; 2]);
        for poll in 0..2 {
            let (cycle, mut turn, mut heard) = (named.len().max(1), 0, Vec::new());
            for (rover, place) in places.iter_mut().enumerate() {
                let own = named.iter().position(|&it| it == rover);
                *place = match luck.chance(0.7) {
                    true => own.map(|it| (it, cycle)),
                    false => place.filter(|_| is_stale),
                };
            }
            for slot in 2 * poll..2 * poll + 2 {
                let has_turn = |&it: &usize| {
                    slot < deaths[it] && places[it].is_some_and(|(own, cycle)| turn % cycle == own)
                };
                let speakers = Vec::from_iter((0..2).filter(has_turn));
                // A round of a poll is one of rovers with the weight 1, or one of callers.
                if luck.chance(1.0 / law.slots_a_frame()) {
                    recording.push(speakers.len() == 1);
                    heard.extend(speakers.into_iter().filter(|_| luck.chance(0.9)));
                    turn += 1;
                } else {
                    let is_one_call = luck.chance(1.0 / (law.slots_a_frame() - 1.0));
                    recording.push(is_one_call && speakers.is_empty());
                }
            }
            named.retain(|it| !heard.contains(it));
        }
        recording
    };
    let mut recordings = BTreeMap::new();
    for (recording, chance) in outcomes(0, record) {
        *recordings.entry(recording).or_default() += chance;
    }
    recordings
}

#[test]
fn polls_that_follow_what_was_heard_have_one_distribution_unless_a_rover_keeps_old_turns() {
    let leak = |is_stale| {
        let empty = polled_recordings([0; 2], is_stale);
        let distance = |deaths| {
            let apart = polled_recordings(deaths, is_stale).into_iter();
            apart
                .map(|(it, chance)| (chance - empty[&it]).abs() / 2.0)
                .sum()
        };
        let deaths = (0..25).map(|it| [it / 5, it % 5]);
        deaths.map(distance).fold(0.0, f64::max)
    };
    assert!(leak(false) < ROUNDING, "{}", leak(false));
    assert!(leak(true) > 0.01, "the control: {}", leak(true));
}

#[test]
fn each_broken_rule_leaks() {
    let controls = [
        (false, Flaw::None, [ALL, ALL, 0]),
        (true, Flaw::None, [ALL, ALL, 0]),
        (false, Flaw::FramesForNoise, [ALL, 0b11, 0b11]),
        (true, Flaw::FramesForNoise, [ALL, 0b11, 0b11]),
        (false, Flaw::NoNoise, [ALL; SLOTS]),
        (true, Flaw::NoNoise, [ALL; SLOTS]),
        (false, Flaw::CeilingFollowsCrowd, [ALL; SLOTS]),
        (true, Flaw::SharedReservation, [ALL; SLOTS]),
        (false, Flaw::DrawsSoundTwice, [ALL, ALL, 0b1]),
    ];
    for (is_poll, flaw, callers) in controls {
        let case = Case {
            is_poll,
            flaw,
            callers,
            rovers: ALL.into(),
        };
        let leak = Recorder::default().leak(case);
        println!("{case:?}: {leak:.3}");
        assert!(leak > 0.01, "{case:?}: {leak}");
    }
}

/// The calculation takes the random stream for fair and independent. Luck moves these rates by 0.0008.
#[test]
fn keyed_stream_give_the_rate_that_was_calculated() {
    const SLOTS: u64 = 200_000;
    let (law, draws) = (Law::contest(800, 3, 0.07), Draws::new(&[7; 32]));
    for crowd in [0, 1, 40] {
        let is_heard = |&slot: &u64| {
            let round = law.round(&mut KeyedStream::new(&draws, slot, StreamOwner::Cell(0), 9));
            let random_stream = |it| KeyedStream::new(&draws, slot, StreamOwner::Rover(it), 9);
            let voices = (0..crowd).map(|it| law.voice(round, it.into(), &mut random_stream(it)));
            let calls = (0..3).filter(|&it| round.calls(it)).map(|_| Voice::Frame);
            (voices.chain(calls).filter(|&it| it != Voice::Silent)).eq([Voice::Frame])
        };
        let rate = (0..SLOTS).filter(is_heard).count() as f64 / SLOTS as f64;
        assert!(
            (rate - 1.0 / law.slots_a_frame()).abs() < 0.003,
            "{crowd}: {rate}"
        );
    }
}
