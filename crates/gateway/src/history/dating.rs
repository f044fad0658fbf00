//! Which runs' times to believe. On the stand-in and up to 0.15.0 they are by the clock of base camp's computer, which may
//! have stepped.

use jiff::civil::Date;

/// The places of the `days` that a wrong clock may have given. They are those of runs in order, so none can be
/// before the last. Where one is, either the stretch before it or the one from it on is wrong.
pub(super) fn misdated(days: &[Date]) -> Vec<usize> {
    let (mut believed, mut wrong, mut next) = (Vec::<usize>::new(), Vec::new(), 0);
    while next < days.len() {
        let Some(last) = believed
            .last()
            .map(|&it| days[it])
            .filter(|&it| days[next] < it)
        else {
            believed.push(next);
            next += 1;
            continue;
        };
        let sound = believed.partition_point(|&it| days[it] <= days[next]);
        let behind = days[next..].iter().take_while(|&&it| it < last).count();
        // A computer that boots with an old date is the usual case. It falls before all, and comes back.
        let is_old_date = sound == 0 && next + behind < days.len();
        // One that was ahead has leapt there, and has now come back to about where it was.
        let has_leapt = sound.checked_sub(1).is_some_and(|it| {
            let [left, leapt] = [it, sound].map(|it| days[believed[it]]);
            2 * (days[next] - left).get_days() + 1 < (leapt - left).get_days()
        });
        if has_leapt || behind > believed.len() - sound && !is_old_date {
            wrong.extend(believed.drain(sound..));
        } else {
            wrong.extend(next..next + behind);
            next += behind;
        }
    }
    wrong
}

#[test]
fn a_stretch_that_is_out_of_step_is_found_whether_it_lies_behind_or_ahead() {
    let misdated = |days: &[i8]| {
        misdated(&Vec::from_iter(
            days.iter().map(|&it| jiff::civil::date(2027, 1, it)),
        ))
    };
    assert_eq!(misdated(&[5, 5, 6, 9]), [0; 0]);
    assert_eq!(misdated(&[20, 1, 1, 1, 20]), [1, 2, 3]);
    assert_eq!(misdated(&[19, 20, 1]), [2]);
    assert_eq!(misdated(&[5, 30, 5, 6, 7]), [1]);
    assert_eq!(misdated(&[5, 30, 30, 30, 5]), [1, 2, 3]);
    assert_eq!(misdated(&[30, 5, 6]), [0]);
}
