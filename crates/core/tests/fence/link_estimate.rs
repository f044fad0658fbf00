//! Measuring, on paths that lose one frame in ten.

use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Design, Fence, Index, LinkEstimates, Step, decibels};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const LISTENER: Index = 14;
const NEIGHBOUR: Index = 13;
const GUARD: Index = 42;

/// One station, and the true paths from it to the 28 listeners.
struct Station {
    fence: Fence,
    index: Index,
    place: Place,
    link_estimates: LinkEstimates,
    /// What each path loses beyond its distance.
    losses_db: [f64; 28],
    random: SmallRng,
}

impl Station {
    fn laid(index: Index, shadowing_db: f64, seed: u64) -> Station {
        let design = Design {
            muffle: 0,
            ..Design::reference(2)
        };
        let (fence, mut random) = (
            super::rows(design, 12, 490.0, 0.0),
            SmallRng::seed_from_u64(seed),
        );
        Station {
            index,
            place: fence.stations[usize::from(index)].place(),
            link_estimates: LinkEstimates::new(&fence, index),
            losses_db: [(); 28].map(|_| shadowing_db * random.random_range(-1.0..1.0)),
            fence,
            random,
        }
    }

    fn reaches(&self, listener: Index, step: Step) -> bool {
        let apart_m = self
            .place
            .distance(self.fence.stations[usize::from(listener)].place());
        let range_m = self.fence.design.ladder().range_m(step);
        decibels(range_m / apart_m) >= self.losses_db[usize::from(listener)]
    }

    /// One roll call of each listener. Its word comes back only if the path can be spanned.
    fn roll_calls(&mut self, count: usize) {
        for listener in (0..28).cycle().take(28 * count) {
            for choose in [LinkEstimates::probe, LinkEstimates::answer_step] {
                let Some(step) = choose(&self.link_estimates, listener) else {
                    continue;
                };
                let heard = self.reaches(listener, step) && self.random.random_bool(0.9);
                if self.reaches(listener, Step(224)) && self.random.random_bool(0.9) {
                    self.link_estimates.learn(listener, step, heard);
                }
            }
        }
        let listeners = (0..28).filter(|&it| self.reaches(it, Step(224)));
        let listeners = Vec::from_iter(listeners);
        (self.link_estimates).judge((&self.fence, self.index), &listeners, false, &[]);
    }

    /// Whether the cover is the highest step that is clear of the listener.
    fn is_tight(&self) -> bool {
        let cover = self.link_estimates.cover(&[LISTENER], |_| 0).unwrap();
        !self.reaches(LISTENER, cover) && self.reaches(LISTENER, Step(cover.0 + 1))
    }

    /// The roll calls until it is, and the station answers.
    fn settle(&mut self) -> usize {
        let settled = (1..200).find(|_| {
            self.roll_calls(1);
            self.is_tight() && self.link_estimates.answers(LISTENER, &[LISTENER]).is_some()
        });
        settled.expect("it never settles")
    }
}

#[test]
fn a_station_finds_its_step_from_the_survey_and_again_after_a_jump_either_way() {
    for (shadowing_db, jump_db, most) in [
        (0.5, 0.0, 25),
        (4.0, 0.0, 45),
        (9.0, 0.0, 60),
        (0.5, 0.5, 30),
        (0.5, -0.5, 30),
        (0.5, 6.0, 50),
        (0.5, -6.0, 50),
    ] {
        let roll_calls = (0..100).map(|seed| {
            let mut station = Station::laid(GUARD, shadowing_db, seed);
            if jump_db != 0.0 {
                station.roll_calls(40);
                station.losses_db[usize::from(LISTENER)] += jump_db;
            }
            station.settle()
        });
        let mut roll_calls = Vec::from_iter(roll_calls);
        roll_calls.sort_unstable();
        println!(
            "{shadowing_db} dB, jump {jump_db}: {} and at most {}",
            roll_calls[50], roll_calls[99]
        );
        assert!(roll_calls[99] <= most);
    }
}

#[test]
fn covers_follow_a_day_of_drift_and_never_overshoot_by_more_than_half_a_decibel() {
    let (mut counted, mut tight, mut over) = (0, 0, [0; 3]);
    for seed in 0..40 {
        let mut station = Station::laid(GUARD, 2.0, seed);
        station.roll_calls(60);
        let usual_db = station.losses_db;
        for run in 0..144 {
            let drift_db = (f64::from(run) / 144.0 * std::f64::consts::TAU).sin();
            station.losses_db = usual_db.map(|it| it + drift_db);
            let cover = station.link_estimates.cover(&[LISTENER], |_| 0).unwrap();
            for (steps, over) in (0..).zip(&mut over) {
                *over += usize::from(station.reaches(LISTENER, Step(cover.0 - steps)));
            }
            let answer = station.link_estimates.answers(LISTENER, &[LISTENER]);
            counted +=
                usize::from(answer.is_some_and(|it| station.reaches(LISTENER, it[1].sent_at)));
            tight += usize::from(answer.is_some_and(|it| it[0].sent_at.over(it[0].cover) == 1));
            assert!(!station.link_estimates.has_moved());
            station.roll_calls(1);
        }
    }
    println!(
        "of 5760 roll calls: counted {counted}, tight {tight}, over by 1, 2, 3 steps {over:?}"
    );
    assert!(counted > 5760 * 98 / 100 && over[2] == 0);
    assert!(over[0] > 0, "the drift tests nothing");
}

#[test]
fn a_station_that_was_moved_stops_answering_and_its_neighbours_go_on() {
    let noticed = |index, moved_m: f64| {
        let noticed = (0..40).filter(|&seed| {
            let mut station = Station::laid(index, 2.0, seed);
            station.roll_calls(60);
            let (north, east) = (seed as f64).sin_cos();
            station.place.x_m += moved_m * east;
            station.place.y_m += moved_m * north;
            // All receivers drift, and a rockfall has carried off two listeners.
            for (listener, loss_db) in (0..).zip(&mut station.losses_db) {
                *loss_db += station.random.random_range(0.25..0.75);
                *loss_db += if [15, 16].contains(&listener) {
                    3.0
                } else {
                    0.0
                };
            }
            station.roll_calls(40);
            let answers = station
                .link_estimates
                .answers(LISTENER, &[LISTENER])
                .is_some();
            assert!(
                !(answers && station.link_estimates.has_moved()),
                "{}",
                station.index
            );
            station.link_estimates.has_moved()
        });
        noticed.count()
    };
    for index in [NEIGHBOUR, GUARD] {
        let counts = [0.0, 25.0, 50.0, 100.0, 200.0].map(|it| noticed(index, it));
        println!("station {index} notices 0, 25, 50, 100 and 200 m: {counts:?} of 40");
        assert_eq!((counts[0], counts[4]), (0, 40));
    }
}

#[test]
fn a_station_recovers_from_any_nonsense_that_it_was_told() {
    for seed in 0..50 {
        let mut station = Station::laid(GUARD, 2.0, seed);
        for _ in 0..300 {
            let any = Step(station.random.random());
            let steps = [
                Some(any),
                station.link_estimates.probe(LISTENER),
                station.link_estimates.answer_step(LISTENER),
            ];
            let step = steps[station.random.random_range(0..3)].unwrap_or(any);
            station
                .link_estimates
                .learn(LISTENER, step, station.random.random());
        }
        station.roll_calls(100);
        station.settle();
    }
}

#[test]
fn a_listener_tells_even_ground_from_rough_whatever_its_own_power() {
    let listeners = Vec::from_iter((10..18).filter(|&it| it != NEIGHBOUR));
    let even = [0.0, 3.0].map(|shadowing_db| {
        let finds_it_even = |&seed: &u64| {
            let mut station = Station::laid(NEIGHBOUR, shadowing_db, seed);
            let off_db = station.random.random_range(-3.0..3.0);
            station.losses_db = station.losses_db.map(|it| it + off_db);
            station.roll_calls(60);
            (station.link_estimates).finds_ground_even((&station.fence, NEIGHBOUR), &listeners)
        };
        (0..40).filter(finds_it_even).count()
    });
    assert_eq!(even, [40, 0]);
}
