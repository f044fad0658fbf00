//! News wakes every client that waits, and each looks in the store again. Together they must not
//! keep the API's one thread from anyone else.

use std::time::{Duration, Instant};

use tokio::sync::{Mutex, Notify};
use tokio::task::yield_now;

/// All the clients that may wait take about 30 ms for looks that are no longer than this.
const QUICK: Duration = Duration::from_micros(250);

/// Slow looks go one at a time, and whatever else is ready goes between them.
pub(super) struct Turns(Mutex<()>);

impl Turns {
    pub fn new() -> Self {
        Turns(Mutex::new(()))
    }

    /// What `look` finds now, or after any later `news`.
    pub async fn look_until<T>(&self, look: impl Fn() -> Option<T>, news: &Notify) -> T {
        let mut turn = None;
        loop {
            let began = Instant::now();
            if let Some(found) = look() {
                return found;
            }
            let was_slow = began.elapsed() > QUICK;
            drop(turn.take());
            news.notified().await;
            if was_slow {
                turn = Some(self.0.lock().await);
                yield_now().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::rc::Rc;

    use tokio::task::{LocalSet, spawn_local};

    use super::*;

    #[tokio::test]
    async fn a_request_does_not_wait_for_the_slow_looks_of_all_who_wait() {
        const WAITING: usize = 100;
        let shared = Rc::new((Turns::new(), Notify::new(), Cell::new(0)));
        let (_, news, looks) = &*shared;
        let play = async {
            for shared in vec![shared.clone(); WAITING] {
                spawn_local(async move {
                    let (turns, news, looks) = &*shared;
                    let look = || {
                        std::thread::sleep(2 * QUICK);
                        looks.update(|it| it + 1);
                        None::<()>
                    };
                    turns.look_until(look, news).await
                });
            }
            for round in 1..=2 {
                while looks.get() < round * WAITING {
                    yield_now().await;
                }
                news.notify_waiters();
                spawn_local(async {}).await.unwrap();
                assert!(looks.get() < round * WAITING + 10, "{}", looks.get());
            }
        };
        LocalSet::new().run_until(play).await;
    }
}
