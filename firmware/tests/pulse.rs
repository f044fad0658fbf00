//! The clock under a crystal's error, and under what a wire picks up.

use quiet_mesh_firmware::{PulseClock, Tick};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const SECOND: i64 = 1_000_000;

/// A board whose counter is `ppm` fast, and wraps after five seconds.
struct Board {
    clock: PulseClock,
    ppm: f64,
}

impl Board {
    /// It knows the time from second 2.
    fn locked(ppm: f64) -> Board {
        let clock = PulseClock::new();
        let mut board = Board { clock, ppm };
        board.edge(SECOND);
        board.edge(2 * SECOND);
        board.line(2 * SECOND + 1_000, 2);
        board
    }

    fn tick(&self, us: i64) -> Tick {
        ((us as f64 * (1.0 + self.ppm / 1e6)) as i64 - 5 * SECOND) as Tick
    }

    fn edge(&mut self, us: i64) {
        self.clock.take_edge(self.tick(us));
    }

    fn line(&mut self, us: i64, second: i32) {
        self.clock.take_line(self.tick(us), second);
    }

    fn error_at(&self, us: i64) -> Option<i64> {
        Some((self.clock.time_at(self.tick(us))? - us).abs())
    }
}

#[test]
fn after_a_sleep_there_is_no_time_in_a_run_until_the_pulses_have_made_it_exact() {
    for (pulses, has_twin) in [(2, false), (3, false), (3, true)] {
        let mut board = Board::locked(20.0);
        assert!(board.clock.sleep(9 * SECOND + 500_000));
        // The slow counter reads each pulse up to 31 µs early. Hum that is as close could be the pulse.
        (3..7).for_each(|it| board.edge(it * SECOND - it % 2 * 31));
        has_twin.then(|| board.edge(6 * SECOND + 90));
        assert_eq!(board.error_at(6 * SECOND + 900).is_none(), has_twin);
        board.clock.wake();
        (7..7 + pulses).for_each(|it| board.edge(it * SECOND));
        let error = board.error_at(9 * SECOND + 600_000);
        assert_eq!(
            error.map(|it| it <= 2),
            (pulses == 3 && !has_twin).then_some(true)
        );
    }
}

#[test]
fn a_crystal_that_is_off_keeps_the_edges_of_slots() {
    for ppm in [-60.5, -20.0, 0.0, 0.4, 39.7, 99.0] {
        let mut board = Board::locked(ppm);
        for second in 3..40 {
            let late = second * SECOND - 7;
            assert!(board.error_at(late).unwrap() <= 2, "{ppm} ppm");
            let alarm = board.clock.tick_at(late).unwrap();
            assert!((late..=late + 1).contains(&board.clock.time_at(alarm).unwrap()));
            board.edge(second * SECOND);
        }
    }
}

#[test]
fn stray_edges_between_pulses_change_nothing() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut board = Board::locked(31.3);
    for second in 2..2_000 {
        let mut strays = Vec::from_iter((0..50).map(|_| rng.random_range(1..SECOND)));
        strays.sort();
        for us in strays.iter().map(|it| second * SECOND + it) {
            board.edge(us);
            assert!(board.error_at(us).unwrap() <= 8, "in second {second}");
        }
        board.edge((second + 1) * SECOND);
    }
}

#[test]
fn hum_with_no_pulse_gives_no_time_until_pulses_and_a_line_are_back() {
    let mut board = Board::locked(10.0);
    for us in (2 * SECOND + 7_000..22 * SECOND).step_by(20_000) {
        board.edge(us);
        board.line(us, (us / SECOND) as i32);
        match board.error_at(us) {
            Some(error) => assert!(us < 5 * SECOND + 400 && error <= 4),
            None => assert!(us > 5 * SECOND),
        }
    }
    board.edge(22 * SECOND);
    board.edge(23 * SECOND);
    assert_eq!(board.error_at(23 * SECOND + 5), None);
    board.line(23 * SECOND + 9, 23);
    assert!(board.error_at(23 * SECOND + 10).unwrap() <= 1);
}

#[test]
fn two_missed_pulses_cost_nothing_and_old_ones_never_come_round() {
    let mut board = Board::locked(-45.0);
    board.line(4 * SECOND + 500, 4);
    board.edge(5 * SECOND);
    assert!(board.error_at(5 * SECOND + 900_000).unwrap() <= 2);
    let last = board.tick(5 * SECOND);
    assert!(board.clock.time_at(last).is_some());
    board.clock.expire(board.tick(60 * SECOND));
    assert_eq!(board.clock.time_at(last), None);
}

#[test]
fn it_takes_three_lines_that_agree_to_change_the_time() {
    let mut board = Board::locked(0.0);
    let mut say = |second: i64, lead: i32| {
        board.edge(second * SECOND);
        board.line(second * SECOND + 50, second as i32 + lead);
        board.error_at(second * SECOND + 60)
    };
    assert_eq!([say(3, 900), say(4, 900), say(5, 0)], [None, None, Some(0)]);
    assert_eq!([say(6, 900), say(7, 800), say(8, 900)], [None; 3]);
    assert_eq!([say(9, 900), say(10, 900)], [None, Some(900 * SECOND)]);
}
