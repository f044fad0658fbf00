//! Many requests to stations at once.

use std::time::Duration;

use quiet_mesh_client::{Error, Pending};
use rayon::prelude::*;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::de::DeserializeOwned;

/// Few enough for the commonest limit on open files.
const AT_ONCE: usize = 512;

/// Sends a request for each item, and returns the answers in order.
pub(crate) fn ask_all<I: Sync, T: DeserializeOwned + Send>(
    items: &[I],
    send: impl Fn(&I) -> Result<Pending<T>, Error> + Sync,
) -> Vec<Result<T, Error>> {
    let batches = items.par_chunks(AT_ONCE.div_ceil(rayon::current_num_threads()));
    let sent = batches.map(|items| Vec::from_iter(items.iter().map(&send)));
    (sent.flat_map_iter(|sent| sent.into_iter().map(|it| it?.finish()))).collect()
}

/// Requests under way, each with a label.
pub(super) struct Exchanges<L, T>(pub Vec<(L, Pending<T>)>);

impl<L, T> Exchanges<L, T> {
    /// Takes the requests whose answers have begun to arrive, after waiting up to `timeout` for one.
    pub fn ready(&mut self, timeout: Duration) -> Vec<(L, Pending<T>)> {
        let requests = self.0.iter();
        let mut watched = Vec::from_iter(requests.map(|(_, it)| PollFd::new(it, PollFlags::IN)));
        // A poll that is interrupted finds nothing ready.
        let _ = poll(&mut watched, Timespec::try_from(timeout).ok().as_ref());
        let ready = Vec::from_iter(watched.iter().map(|it| !it.revents().is_empty()));
        let mut ready = ready.into_iter();
        self.0
            .extract_if(.., |_| ready.next() == Some(true))
            .collect()
    }
}
