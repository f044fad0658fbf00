//! How far long work has got: a line that changes on a terminal, and a new one now and then in a log.

use std::io::{Write, stderr};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

use indicatif::{HumanDuration, ProgressBar, ProgressStyle};

/// How long a log goes without a word.
pub const HEARTBEAT: Duration = Duration::from_secs(10);

/// Does `work`, and says on stderr that it is `doing` so. The work may give the bar a length and move it.
pub fn metered<T>(doing: &str, work: impl FnOnce(&ProgressBar) -> T) -> T {
    let style = ProgressStyle::with_template("{msg}, after {elapsed}");
    let bar = ProgressBar::new(0).with_style(style.expect("the template is valid"));
    let (period, show): (_, &(dyn Fn(String) + Sync)) = match bar.is_hidden() {
        true => (HEARTBEAT, &|it| {
            _ = writeln!(stderr(), "{it}, after {} s", bar.elapsed().as_secs())
        }),
        false => (Duration::from_millis(500), &|it| bar.set_message(it)),
    };
    let beat = || match bar.length().filter(|_| bar.position() > 0) {
        Some(all) => {
            let left = time_left(bar.position(), all, bar.elapsed());
            let left = left.map_or(String::new(), |it| {
                format!(", about {} left", HumanDuration(it))
            });
            show(format!("{doing}: {} of {all}{left}", bar.position()))
        }
        None => show(doing.to_owned()),
    };
    let result = beating(period, beat, || work(&bar));
    bar.finish_and_clear();
    result
}

/// By the mean pace so far. Steps are unlike and come in bursts, so the first fifth tells nothing.
fn time_left(done: u64, all: u64, elapsed: Duration) -> Option<Duration> {
    (5 * done >= all && done < all).then(|| elapsed.mul_f64((all - done) as f64 / done as f64))
}

/// Calls `beat` once a `period`, for as long as `work` takes.
fn beating<T>(period: Duration, beat: impl Fn() + Send, work: impl FnOnce() -> T) -> T {
    thread::scope(|scope| {
        let (_working, ended) = channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(period) == Err(RecvTimeoutError::Timeout) {
                beat();
            }
        });
        work()
    })
}

#[test]
fn a_slow_start_gives_no_estimate() {
    let minutes = |count: u64| Duration::from_secs(60 * count);
    assert_eq!(time_left(1, 5_016, minutes(1)), None);
    assert_eq!(time_left(25, 100, minutes(2)), Some(minutes(6)));
    assert_eq!(time_left(100, 100, minutes(2)), None);
}

#[test]
fn work_that_reports_nothing_still_has_a_heartbeat() {
    let (beat, beats) = channel();
    let work = || beats.iter().take(3).count();
    let heard = beating(Duration::from_millis(1), move || _ = beat.send(()), work);
    assert_eq!(heard, 3);
}
