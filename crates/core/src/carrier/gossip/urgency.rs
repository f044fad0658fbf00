//! Which of the things that a station could say gets a frame.

/// How soon something should be said.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Some neighbour may not have had its chance to hear it yet.
    News,
    /// The run still waits for it, here or at a neighbour.
    Wanted,
    /// The run can do without it.
    Idle,
}

impl Urgency {
    pub fn of(is_news: bool, is_wanted: bool) -> Self {
        match (is_news, is_wanted) {
            (true, _) => Urgency::News,
            (false, true) => Urgency::Wanted,
            (false, false) => Urgency::Idle,
        }
    }
}

/// Lines `subjects` up by urgency, and then as they are given. Each takes three in four of the frames
/// that those before it leave, and the last takes the rest. The idle line up only if all are idle.
pub(crate) fn choose<T: Copy>(subjects: &mut [Option<(Urgency, T)>], mut draw: u64) -> Option<T> {
    subjects.sort_by_key(|it| it.map(|it| it.0));
    let is_busy = subjects.iter().flatten().any(|it| it.0 < Urgency::Idle);
    let mut chosen = None;
    for &(urgency, subject) in subjects.iter().flatten() {
        if is_busy && urgency == Urgency::Idle {
            break;
        }
        chosen = Some(subject);
        if draw % 16 >= 4 {
            break;
        }
        draw /= 16;
    }
    chosen
}

#[test]
fn each_subject_takes_three_in_four_of_what_is_left_and_the_idle_wait() {
    use Urgency::{Idle, News, Wanted};
    let shares = |urgencies: [Urgency; 4]| {
        let mut shares = [0; 4];
        for draw in 0..16 * 16 * 16 {
            let mut subjects = [0, 1, 2, 3].map(|it| Some((urgencies[it], it)));
            shares[choose(&mut subjects, draw).unwrap()] += 1;
        }
        shares.map(|it| it / 64)
    };
    assert_eq!(shares([Wanted, Idle, News, Wanted]), [12, 0, 48, 4]);
    assert_eq!(shares([Idle; 4]), [48, 12, 3, 1]);
}
