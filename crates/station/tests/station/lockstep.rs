//! A line to a virtual channel, on which a station takes the clock for a real one.
//!
//! The station then waits for no algorithm and no disk, while the channel still waits for each answer.
//! So what the posts hear does not depend on how busy the machine is.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::thread;
use std::time::Duration;

use quiet_mesh_core::Run;
use quiet_mesh_radio::Address;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::{self, FromStation, ToStation};

use crate::fixture::Site;

/// What becomes of the frames that the station builds.
#[derive(Clone, Copy, PartialEq)]
pub enum Frames {
    InTime,
    /// Its radio sends filler for each.
    Late,
}

/// Lays a line to the site's channel, in its folder `name`.
pub fn line(site: &Site, name: &str, frames: Frames) -> Address {
    let (dir, channel) = (site.path(name), site.path("air").join(Address::SOCKET));
    std::fs::create_dir(&dir).unwrap();
    let listener = UnixListener::bind(dir.join(Address::SOCKET)).unwrap();
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (station, channel) = (listener.accept()?.0, UnixStream::connect(&channel)?);
            pass(channel.try_clone()?, station.try_clone()?, |message| {
                matches!(decoded(message), ToStation::Welcome(_))
                    .then(|| encoded(&ToStation::Welcome(Clock::Real)))
            });
            pass(station, channel, move |message| {
                (frames == Frames::Late && matches!(decoded(message), FromStation::Frame(_)))
                    .then(|| encoded(&FromStation::Frame(None)))
            });
        }
    });
    Address::of_channel(&dir)
}

/// A station would not believe a real clock that ran far ahead of its computer's. It may lag by any time.
pub fn play_in_its_time(site: &mut Site, run: Run) {
    thread::sleep(Duration::from_nanos(site.timing().period_ns));
    site.play_through(run);
}

/// Passes on each message, or the one that is `put` in its place, until either end hangs up.
fn pass(
    mut from: UnixStream,
    mut to: UnixStream,
    put: impl Fn(&[u8]) -> Option<Vec<u8>> + Send + 'static,
) {
    thread::spawn(move || {
        let mut pass_one = || {
            let mut length = [0; 4];
            from.read_exact(&mut length)?;
            let mut body = vec![0; u32::from_le_bytes(length) as usize];
            from.read_exact(&mut body)?;
            let message = [&length, &body[..]].concat();
            to.write_all(&put(&message).unwrap_or(message))
        };
        while pass_one().is_ok() {}
        drop(to.shutdown(Shutdown::Write));
    });
}

fn decoded<'a, M: serde::Deserialize<'a>>(message: &'a [u8]) -> M {
    wire::decode(message, message.len()).unwrap().unwrap().0
}

fn encoded(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::encode(message, &mut bytes);
    bytes
}
