//! A radio that says whatever a test has it say.

use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};

use quiet_mesh_core::{Place, Run, Time};
use quiet_mesh_radio::Address;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::{self, FromStation, ToStation};

use crate::fixture::*;

pub struct Script(UnixListener);

impl Script {
    pub fn of(site: &Site) -> Self {
        std::fs::create_dir(site.path("air")).unwrap();
        Script(UnixListener::bind(site.path("air").join(Address::SOCKET)).unwrap())
    }

    /// A fleet of which only station 0 runs, on this radio.
    pub fn start(roster: &quiet_mesh_station::Roster) -> (Site, Self) {
        let mut site = Site::provision(roster);
        let script = Script::of(&site);
        site.start_stations([0]);
        (site, script)
    }

    /// Takes the station's next attachment, tells it that a run starts, and asks for its plan.
    /// Returns the attachment if the station would go on the air.
    pub fn start_run(&self, run: Run) -> Option<UnixStream> {
        let [time, ask] = start_of(run);
        let mut stream = self.attach(&[ToStation::Welcome(Clock::Virtual), time, ask]);
        answers(&mut stream, 1)?[0].then_some(stream)
    }

    /// Takes the station's next attachment, and sends it `messages`.
    pub fn attach(&self, messages: &[ToStation]) -> UnixStream {
        let script = encoded(messages);
        loop {
            let (mut stream, _) = self.0.accept().unwrap();
            // An attachment of a station that has since stopped takes no bytes.
            if stream.write_all(&script).is_ok() {
                stream.set_read_timeout(Some(LONG)).unwrap();
                return stream;
            }
        }
    }
}

/// Says that `run` starts, and asks for the plan of its first block.
pub fn start_of(run: Run) -> [ToStation<'static>; 2] {
    let (block, place) = (0, Place::default());
    let time = ToStation::Time(Time::At { run, slot: 0 });
    [time, ToStation::AskPlan { run, block, place }]
}

pub fn encoded(messages: &[ToStation]) -> Vec<u8> {
    let mut bytes = Vec::new();
    (messages.iter()).for_each(|message| wire::encode(message, &mut bytes));
    bytes
}

/// Whether each of the next `count` answers is other than silence or filler. `None` if the station
/// hangs up.
pub fn answers(stream: &mut UnixStream, count: usize) -> Option<Vec<bool>> {
    messages(stream, count, false)
}

/// The same, but with `counts_questions` a question for the time is one of them.
pub fn messages(
    stream: &mut UnixStream,
    count: usize,
    counts_questions: bool,
) -> Option<Vec<bool>> {
    let (mut answers, mut input, mut chunk) = (Vec::new(), Vec::new(), [0; 4096]);
    while answers.len() < count {
        let Some((message, used)) = wire::decode(&input, usize::MAX).unwrap() else {
            let count = stream.read(&mut chunk).ok().filter(|&count| count > 0)?;
            input.extend(&chunk[..count]);
            continue;
        };
        match message {
            FromStation::Plan(plan) => answers.push(plan.is_some()),
            FromStation::Frame(frame) => answers.push(frame.is_some()),
            FromStation::Done => answers.push(true),
            FromStation::AskTime => answers.extend(counts_questions.then_some(true)),
            _ => {}
        }
        input.drain(..used);
    }
    Some(answers)
}
